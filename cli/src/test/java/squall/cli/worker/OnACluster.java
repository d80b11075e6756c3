package squall.cli.worker;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import squall.cli.testing.TestCluster;

/** Gives a class of tests one server with short leases, and each test a yard on it. */
@SuppressWarnings("NullAway.Init")
abstract class OnACluster {
  /** Shell text that defines `save TEXT`. */
  static final String SAVE = "save() { echo \"$1\" > new; mv new \"$SQUALL_CHECKPOINT\"; }; ";

  static TestCluster cluster;

  Yard yard;

  @BeforeAll
  static void startCluster(@TempDir Path dir) {
    cluster = TestCluster.start(dir, "--server-count", "1", "--workers", "0", "--lease", "5s");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openYard(@TempDir Path dir) {
    yard = new Yard(cluster, dir);
  }

  @AfterEach
  void closeYard() {
    yard.close();
  }
}
