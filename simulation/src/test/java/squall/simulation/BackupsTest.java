package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.replication.Tuning;
import squall.simulation.client.Archivist;
import squall.simulation.client.Script;
import squall.simulation.cluster.Setup;

final class BackupsTest {
  private static final int PATIENCE_MS = 60_000;

  @Test
  void aBackupBeginsAgainIfAServerAnswersButItsDiskStalls() {
    Lab lab = new Lab(Setup.standard(3).withTuning(Tuning.TINY));
    for (int i = 0; i < 30; i++) {
      lab.submit(200, Script.lasting(10));
    }
    Archivist archivist = new Archivist(lab.stage, lab.sim.servers());
    archivist.backUp();
    assertThat(lab.sim.runUntil(() -> tally(lab, "pages of backups") == 2, PATIENCE_MS)).isTrue();

    lab.leaderOf(0).disk().setStalled(true);

    lab.sim.await("the backup", archivist::isIdle);
    assertThat(tally(lab, "backups begun again")).isOne();
    assertThat(archivist.backups()).hasSize(1);
  }

  private static int tally(Lab lab, String what) {
    return lab.stage.trace().tallies().count(what);
  }
}
