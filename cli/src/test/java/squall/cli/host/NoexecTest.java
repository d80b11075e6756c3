package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.cli.testing.TestCluster.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.cli.ExitCode;
import squall.cli.testing.Launcher;
import squall.cli.testing.Ports;

/** A hardened machine, from whose temporary folder no code may run. */
class NoexecTest {
  private final Path dir;
  private final Path temporary;
  private final Path log;

  NoexecTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
    temporary = Files.createDirectory(dir.resolve("tmp"));
    log = dir.resolve("log");
  }

  @BeforeEach
  void needsNamespaces() throws Exception {
    assumeTrue(
        new ProcessBuilder("unshare", "-Urm", "true").start().waitFor() == 0,
        "This system has no user namespaces.");
  }

  @Test
  void aServerLoadsItsLibrariesFromItsDataFolder() throws Exception {
    String address = "127.0.0.1:" + Ports.reserve();
    Launcher.run("cluster", "init", "--dir=" + dir + "/c", "--server=a=" + address).ok();
    String token = Files.readString(dir.resolve("c/admin.token"));
    var variables = Map.of("SQUALL_SERVERS", "http://" + address, "SQUALL_TOKEN", token);

    Process server = start("server", "--config=" + dir + "/c/a/server.toml");
    try {
      eventually(() -> Launcher.run(variables, "cluster", "status").out().contains("is healthy"));
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  @Test
  void theDoctorSaysSoIfTheDataFolderIsNoexecToo() throws Exception {
    Process doctor = start("doctor", "--data=" + temporary, "--machines=1");

    assertThat(doctor.waitFor()).isEqualTo(ExitCode.FAILED);
    assertThat(log).content().contains("noexec", "java.io.tmpdir");
  }

  private Process start(String... arguments) throws IOException {
    String mount =
        "mount -t tmpfs -o noexec none $0"
            + " && SQUALL_JAVA_OPTS=\"$SQUALL_JAVA_OPTS -Djava.io.tmpdir=$0\" exec \"$@\"";
    List<String> command =
        new ArrayList<>(List.of("unshare", "-Urm", "sh", "-c", mount, temporary.toString()));
    command.add(Launcher.script().toString());
    command.addAll(List.of(arguments));
    return Processes.start(command, log, Launcher.environment(Map.of()));
  }
}
