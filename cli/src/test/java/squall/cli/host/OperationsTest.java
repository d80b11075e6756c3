package squall.cli.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.cli.testing.TestCluster.eventually;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.api.Release;
import squall.cli.ExitCode;
import squall.cli.testing.Launcher;
import squall.cli.testing.Ports;

/** Follows the operations page on a cluster with TLS, with only a token and an address in hand. */
class OperationsTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");

  private final Path dir;
  private final int firstPort = Ports.reserve();
  private final Map<String, Process> servers = new LinkedHashMap<>();

  OperationsTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @AfterEach
  void killServers() throws InterruptedException {
    for (Process server : servers.values()) {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void aClusterIsMadeHandsOutTokensAndOutlivesADiskAndAServer() throws Exception {
    Launcher.run(
            "cluster",
            "init",
            "--dir=" + dir,
            "--tls",
            "--partitions=3",
            server("a"),
            server("b"),
            server("c"))
        .ok();
    for (String name : List.of("a", "b", "c")) {
      start(name);
    }
    awaitHealthy("a", "b", "c");

    tokensWorkAtOnceEverywhereUntilRevoked();
    aServerStopsCleanlyAndReturnsWithAnEmptyDisk();
    aLostServerIsReplaced();
  }

  private void tokensWorkAtOnceEverywhereUntilRevoked() throws IOException {
    String reader = admin("a", "token", "create", "viewer", "--role", "read-only").ok();
    assertThat(as(reader, "b", "cluster", "status").ok()).contains("is healthy", Release.VERSION);
    assertThat(as(reader, "b", "token", "list").err()).contains("role read-only");

    admin("a", "token", "revoke", "viewer").ok();
    assertThat(as(reader, "c", "cluster", "status").err()).contains("does not know the token");
  }

  private void aServerStopsCleanlyAndReturnsWithAnEmptyDisk() throws Exception {
    Process b = requireNonNull(servers.get("b"));
    b.destroy();
    assertThat(b.waitFor()).isZero();
    MoreFiles.deleteRecursively(dir.resolve("b/data"));

    start("b");
    awaitHealthy("a", "b", "c");
    assertThat(admin("b", "token", "list").ok()).contains("worker").doesNotContain("viewer");
  }

  private void aLostServerIsReplaced() throws Exception {
    requireNonNull(servers.get("c")).destroyForcibly().waitFor();
    eventually(() -> admin("a", "cluster", "status").ok().contains("unreachable"));

    admin("a", "cluster", "remove", "c", "--lost").ok();
    Launcher.run("cluster", "add", "--dir=" + dir, server("d")).ok();
    start("d");
    awaitHealthy("a", "b", "d");
    eventually(
        () ->
            admin("d", "cluster", "status", "--partitions")
                    .ok()
                    .lines()
                    .filter(line -> line.matches(".* [abd],[abd],[abd]"))
                    .count()
                == 3);
  }

  @Test
  void theDoctorSaysWhenAFleetWillNotFit() {
    Launcher.Result small =
        Launcher.run("doctor", "--data", dir.toString(), "--machines", "10", "--json");
    Launcher.Result huge =
        Launcher.run("doctor", "--data", dir.toString(), "--machines", "2000000000");

    assertThat(small.out()).contains("{\"check\":\"open files\",\"verdict\":\"ok\"", "fsync");
    assertThat(huge.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(huge.out()).contains("Raise 'ulimit -Hn', or add servers.");
    assertThat(dir).isEmptyDirectory();
  }

  private void awaitHealthy(String... names) {
    for (String name : names) {
      eventually(() -> admin(name, "cluster", "status").out().contains("is healthy"));
    }
  }

  private void start(String name) throws IOException {
    List<String> command =
        List.of(
            Launcher.script().toString(), "server", "--config", dir + "/" + name + "/server.toml");
    servers.put(
        name, Processes.start(command, dir.resolve(name + ".log"), Launcher.environment(Map.of())));
  }

  private Launcher.Result admin(String at, String... args) throws IOException {
    return as(Files.readString(dir.resolve("admin.token")), at, args);
  }

  private Launcher.Result as(String token, String at, String... args) {
    return Launcher.run(
        Map.of("SQUALL_SERVERS", "https://" + address(at), "SQUALL_TOKEN", token), args);
  }

  private String server(String name) {
    return "--server=" + name + "=" + address(name);
  }

  private String address(String name) {
    return "127.0.0.1:" + (firstPort + 2 * NAMES.indexOf(name));
  }
}
