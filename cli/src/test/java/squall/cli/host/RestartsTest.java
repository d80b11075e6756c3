package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.cli.testing.TestCluster.eventually;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.cli.testing.Launcher;
import squall.cli.testing.TestCluster;

/** When real servers serve by themselves after a failure, and when they wait for an operator. */
class RestartsTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  private final Path dir;
  private final TestCluster cluster;
  private final List<String> acknowledged = new ArrayList<>();
  private final int[] boots = new int[3];

  RestartsTest(@TempDir Path dir) {
    this.dir = dir;
    cluster = TestCluster.start(dir.resolve("cluster"), "--workers", "0");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aMajorityServesIfItIsSureOfItsDisksAndOtherwiseWaits() throws Exception {
    assertServes(A, B, C);
    oneIsGoneAndAnothersProcessRestarts();
    oneThatWasAwayMakesAMajorityWithTheOneThatIsLeft();
    allRebootAndAMajorityWaitsUntilItIsTrusted();
    anOldDiskWaitsForTheOnlyCurrentOneAndThenCatchesUp();
    allRebootAndReturn();
  }

  private void oneIsGoneAndAnothersProcessRestarts() throws IOException {
    kill(A, B);
    start(B);
    assertServes(B, C);
  }

  private void oneThatWasAwayMakesAMajorityWithTheOneThatIsLeft() throws IOException {
    kill(C);
    start(A);
    assertServes(A, B);
  }

  private void allRebootAndAMajorityWaitsUntilItIsTrusted() throws Exception {
    kill(A, B);
    reboot(A, B);
    eventually(() -> status().contains("cluster trust " + name(B)));
    assertThat(status()).containsSubsequence("wait for server " + name(C), "trust", "--lost");
    assertWaits(A);
    assertThat(cluster.squall("cluster", "trust", name(C)).err()).contains("cannot be reached");
    assertThat(cluster.squall("cluster", "trust", "nobody").err()).contains("no server named");

    // The marks of their first boot are still there, as they would be on another machine.
    assertThat(cluster.squall("cluster", "trust", name(A)).err()).contains("--moved");
    cluster.squall("cluster", "trust", name(A), "--moved").ok();
    cluster.squall("cluster", "trust", name(B), "--moved").ok();
    assertServes(A, B);
  }

  private void anOldDiskWaitsForTheOnlyCurrentOneAndThenCatchesUp() throws Exception {
    Path data = Path.of(cluster.server(B).data());
    kill(B);
    copy(data, dir.resolve("old"));
    start(B);
    assertServes(A, B);
    kill(A, B);
    MoreFiles.deleteRecursively(data);
    Files.move(dir.resolve("old"), data);

    start(B, C);
    eventually(() -> status().contains("wait for server " + name(A)));
    eventually(() -> cluster.squall("cluster", "trust", name(B)).err().contains("lacks data"));
    assertWaits(B);

    start(A);
    assertServes(A, B, C);
  }

  private void allRebootAndReturn() throws IOException {
    kill(A, B, C);
    reboot(A, B, C);
    assertServes(A, B, C);
  }

  private void kill(int... servers) {
    for (int server : servers) {
      cluster.kill(cluster.server(server));
    }
  }

  /** Each later boot has a folder of its own for what a real one would lose. */
  private void reboot(int... servers) throws IOException {
    for (int server : servers) {
      boots[server]++;
    }
    start(servers);
  }

  private void start(int... servers) throws IOException {
    for (int index : servers) {
      LocalCluster.Server server = cluster.server(index);
      Map<String, String> memory =
          boots[index] == 0
              ? Map.of()
              : Map.of("RUNTIME_DIRECTORY", dir.resolve("boot-" + boots[index]).toString());
      Processes.start(server.command(), Path.of(server.log()), Launcher.environment(memory));
    }
  }

  private void assertServes(int... servers) {
    for (int server : servers) {
      cluster.awaitHealthy(server);
    }
    acknowledged.add(cluster.squall("submit", "--", "true").ok());
    acknowledged.forEach(id -> assertThat(cluster.squall("status", id).ok()).contains("queued"));
  }

  private void assertWaits(int server) throws Exception {
    String path = "/v1/jobs/" + acknowledged.getLast();
    assertThat(cluster.get(server, cluster.file().token(), path).statusCode()).isEqualTo(503);
  }

  private String status() {
    return cluster.squall("cluster", "status").out();
  }

  private String name(int server) {
    return cluster.server(server).name();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
