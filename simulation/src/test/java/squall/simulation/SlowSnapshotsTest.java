package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.platform.sim.Host;
import squall.replication.Tuning;
import squall.simulation.client.Script;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/** An empty server is rebuilt while checkpoints keep the log growing. */
final class SlowSnapshotsTest {
  @Test
  void oneSnapshotIsEnoughIfTheLogHasRoom() {
    rebuild(1 << 20);
  }

  @Test
  void aServerCatchesUpThoughTheLogOutgrowsItsCapMeanwhile() {
    rebuild(16 << 10);
  }

  private static void rebuild(long logCapBytes) {
    Tuning tuning = new Tuning(90_000, 1_000, 4 << 10, logCapBytes, 4 << 10, 8 << 10);
    Lab lab = new Lab(Setup.standard(1).withTuning(tuning));
    lab.worker(16);
    var _ = lab.submit(2_000, new Script(Integer.MAX_VALUE, 100, 0));
    lab.sim.runFor(5_000);
    SimServer emptied = lab.anyBut(lab.leaderOf(0));
    emptied.crash(Host.Crash.KILL, 500);
    emptied.disk().wipe();
    lab.sim.runFor(1_000);

    assertThat(lab.sim.runUntil(lab.sim.servers()::allServe, 60_000)).as("caught up").isTrue();
  }
}
