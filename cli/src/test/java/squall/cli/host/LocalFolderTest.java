package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.cli.testing.Launcher;
import squall.cli.testing.Ports;
import squall.cli.testing.TestCluster;

/** Commands that work from a cluster's folder still do after an operator's ordinary steps. */
class LocalFolderTest {
  private final Path dir;

  LocalFolderTest(@TempDir Path parent) {
    dir = parent.resolve("cluster");
  }

  @Test
  void upAndAddWorkOnceTheAdminsTokenIsRotated() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, "--server-count=1", "--workers=0")) {
      String token = cluster.squall("token", "create", "successor", "--role", "admin").ok();
      cluster.squall("token", "revoke", "admin", "--token", token).ok();
      cluster.down().ok();
      assertThat(cluster.up().err()).contains("admin.token");
      cluster.down().ok();

      Launcher.run(Map.of("SQUALL_TOKEN", token), "up", "--dir=" + dir).ok();
      cluster.down().ok();
      cluster.up("--workers=1").ok();
      cluster.squall("token", "list").ok();

      String server = "--server=d=127.0.0.1:" + Ports.reserve();
      assertThat(Launcher.run("cluster", "add", "--dir=" + dir, server).err())
          .contains("admin.token");
      Launcher.run("cluster", "add", "--dir=" + dir, server, "--token", token).ok();
    }
  }

  @Test
  void upKeepsItsServersWhenDrainedWorkersLeaveAtOnce() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, "--server-count=1", "--workers=3")) {
      for (String worker : List.of("worker-1", "worker-2", "worker-3")) {
        cluster.squall("fleet", "drain", worker, "--now").ok();
      }
      cluster.down().ok();

      cluster.up("--workers=3").ok();

      cluster.squall("token", "list").ok();
    }
  }

  @Test
  void downStopsItsOwnServerHoweverItWasStartedAndNoOtherFolders() throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, "--server-count=1", "--workers=0")) {
      Path copy = Files.createDirectory(dir.resolveSibling("copy"));
      Files.copy(dir.resolve("cluster.json"), copy.resolve("cluster.json"));
      assertThat(Launcher.run("down", "--dir=" + copy).err()).contains("Nothing was running");

      cluster.kill(cluster.server(0));
      List<String> command =
          List.of(Launcher.script().toString(), "server", "--config=../server-1/server.toml");
      Process byHand =
          Processes.start(
              command, Path.of(cluster.server(0).log()), Launcher.environment(Map.of()));
      try {
        cluster.awaitHealthy(0);
        cluster.down().ok();
        assertThat(Processes.hasEnded(byHand.toHandle())).isTrue();
      } finally {
        byHand.destroyForcibly();
      }
    }
  }
}
