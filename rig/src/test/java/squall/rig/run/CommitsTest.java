package squall.rig.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import squall.rig.history.Ending;
import squall.rig.history.Event;

class CommitsTest {
  private final Commits commits =
      new Commits(2, (job, partitions) -> Optional.of(Integer.parseInt(job) % partitions));

  @Test
  void aResultVouchesForItsOwnPartitionFromWhenItIsAccepted() {
    accept(job(1, 0), 45_000, 68_000);

    assertThat(commits.doneByMs(job(2, 0), 32_000)).isEqualTo(68_000);
    assertThat(commits.doneByMs(job(2, 1), 32_000)).isEqualTo(Commits.UNKNOWN);
  }

  @Test
  void butNotForWhatWasProposedAfterItWasSent() {
    accept(job(1, 0), 32_100, 33_000);

    assertThat(commits.doneByMs(job(2, 0), 32_200)).isEqualTo(Commits.UNKNOWN);
  }

  private void accept(String job, long sentMs, long atMs) {
    Event.Builder result = Event.newBuilder().setFinished(Ending.getDefaultInstance());
    commits.accept(result.setJob(job).setSentMs(sentMs).setAtMs(atMs).build());
  }

  private static String job(int serial, int partition) {
    return Integer.toString(2 * serial + partition);
  }
}
