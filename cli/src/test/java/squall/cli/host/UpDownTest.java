package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.cli.ExitCode;
import squall.cli.testing.Launcher;
import squall.cli.testing.Ports;
import squall.cli.testing.TestCluster;

class UpDownTest {
  private final Path dir;

  UpDownTest(@TempDir Path parent) {
    dir = parent.resolve("a cluster's föl der");
  }

  @Test
  void aServerStartsThoughNoCodeCanRunFromTheTemporaryFolder() {
    Map<String, String> hardened = Map.of("SQUALL_JAVA_OPTS", "-Djava.io.tmpdir=/proc");
    String port = "--port=" + Ports.reserve();
    try {
      Launcher.run(hardened, "up", "--dir=" + dir, "--server-count=1", "--workers=0", port).ok();
    } finally {
      Launcher.run("down", "--dir=" + dir);
    }
  }

  @Test
  void upWarnsThatJobsWillNotSeeOtherFilesInItsFolder() throws IOException {
    Files.createDirectories(dir.resolve("tests"));
    String port = "--port=" + Ports.reserve();
    // The running jobs of other tests must not be this user's.
    Map<String, String> home = Map.of("HOME", dir.resolveSibling("home").toString());
    try {
      assertThat(
              Launcher.run(home, "up", "--dir=" + dir, "--server-count=1", "--workers=0", port)
                  .err())
          .contains(
              "jobs cannot see into", "Squall is up", "token in " + dir.resolve("admin.token"));
      assertThat(dir.resolve("admin.token")).isNotEmptyFile();
    } finally {
      Launcher.run("down", "--dir=" + dir);
    }
  }

  @Test
  void aClusterIsStoppedWhateverBecameOfItsProcessesAndComesBackWithItsData() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, "--server-count", "1", "--workers", "1")) {
      String token = cluster.squall("token", "create", "kept").ok();
      assertThat(Files.getPosixFilePermissions(dir.resolve("cluster.json")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      assertRefused(cluster.up(), "already up");

      cluster.kill(cluster.worker(0));
      Process byHand = cluster.restart(cluster.worker(0));
      TestCluster.eventually(() -> !Processes.running(cluster.worker(0)).isEmpty());
      cluster.signal(cluster.server(0), "STOP");
      cluster.down().ok();
      assertThat(Processes.hasEnded(byHand.toHandle())).isTrue();
      assertThat(Processes.running(cluster.server(0))).isEmpty();
      assertThat(Files.readString(Path.of(cluster.server(0).log())))
          .contains("Stopped")
          .doesNotContain(token);

      assertRefused(cluster.up("--server-count", "3"), "has --server-count 1");
      cluster.up("--workers", "0").ok();
      assertThat(cluster.get(0, token, "/v1/cluster").statusCode()).isEqualTo(200);
      assertThat(cluster.file().workers()).isEmpty();
    }
  }

  @Test
  void anUpgradeFromAnotherFolderRestartsTheServersAndKeepsTheWorkers() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, "--server-count", "1", "--workers", "1")) {
      LocalCluster before = cluster.file();
      String upgrade = "ln -s \"$0\" \"$0-new\" && \"$0-new\" up --dir \"$DIR\" --restart-servers";

      Launcher.inShell(Map.of("DIR", dir.toString()), upgrade).ok();

      assertThat(cluster.server(0).pid()).isNotEqualTo(before.servers().getFirst().pid());
      assertThat(cluster.server(0).command().getFirst()).endsWith("-new");
      assertThat(cluster.file().workers()).isEqualTo(before.workers());
    }
  }

  @Test
  void downLeavesAloneAStrangerThatHasARecordedPidOrQuotesTheCommand() throws IOException {
    List<String> command = List.of("/opt/squall", "server", "--config", dir + "/server.toml");
    Process stranger =
        new ProcessBuilder(
                "sh", "-c", "read line", "/opt/squall", "server", "--config", command.getLast())
            .start();
    try {
      var server =
          new LocalCluster.Server("a", "http://127.0.0.1:1", stranger.pid(), "", "", command);
      new LocalCluster("", "", List.of(server), List.of()).write(Files.createDirectory(dir));

      assertThat(Launcher.run("down", "--dir", dir.toString()).err())
          .contains("Nothing was running");
      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroy();
    }
  }

  @Test
  void aTakenPortIsNamedAndNoClusterIsMade() throws IOException {
    int first = Ports.reserve();
    try (var _ = new ServerSocket(first + 3, 1, InetAddress.getLoopbackAddress())) {
      assertRefused(
          Launcher.run("up", "--dir", dir.toString(), "--port", Integer.toString(first)),
          "Port " + (first + 3) + " cannot be used");
    }
    assertThat(dir.resolve("cluster.toml")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "--lease, 1s, from 5s",
    "--workers, -1, from 0",
    "--port, 70000, from 1",
    "--backlog-limit, -5, negative"
  })
  void aBadOptionChangesNothing(String option, String value, String message) {
    assertRefused(Launcher.run("up", "--dir", dir.toString(), option, value), message);
    assertThat(dir).doesNotExist();
  }

  private static void assertRefused(Launcher.Result result, String message) {
    assertThat(result.exitCode()).as(result.err()).isEqualTo(ExitCode.USAGE);
    assertThat(result.err()).contains(message);
  }
}
