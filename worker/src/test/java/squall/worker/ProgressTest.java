package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.api.Progress;

/** What an autoscaler learns of whether a machine is of use. */
class ProgressTest {
  private final FakeServers cluster = new FakeServers(1);
  private final FakeMachine machine = new FakeMachine(cluster, 4);

  private Progress progressAfter(long ms) {
    cluster.time.advance(ms);
    return machine.session().status.getProgress();
  }

  @Test
  void aLeaseShowsNothingAFailureCountsAgainstItAndASaveSettlesIt() {
    cluster.submit(600_000);
    assertThat(progressAfter(5_000)).isEqualTo(Progress.PROGRESS_UNSTARTED);
    assertThat(machine.running()).isEqualTo(1);

    cluster.submit(100).exitCode = 1;
    assertThat(progressAfter(5_000)).isEqualTo(Progress.PROGRESS_FAILING);

    machine.copies.getFirst().save("step 1");
    cluster.submit(100).exitCode = 1;
    assertThat(progressAfter(5_000)).isEqualTo(Progress.PROGRESS_GOT_ON);
  }

  @Test
  void soDoesAPass() {
    cluster.submit(100);
    assertThat(progressAfter(5_000)).isEqualTo(Progress.PROGRESS_GOT_ON);
  }
}
