package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Counts;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.JobId;

/** A test passes and then fails in a rerun, which one partition loses. */
final class LostRerunTest {
  private static final int JOBS = 1_100;
  private static final int PARTITIONS = 4;

  private final Desk desk = new Desk();
  private final String sweep = desk.submit(array("1-" + JOBS));

  @ParameterizedTest
  @ValueSource(ints = {1, 65})
  void theGateDoesNotPassBeforeTheRepairOrAfterIt(int index) {
    loseFailedRerun(index);

    assertRefused(503, this::gate).contains("lost");

    repair();
    assertThat(gate().getSucceeded()).isEqualTo(JOBS - 1);
    assertThat(gate().getCancelled()).isEqualTo(1);
  }

  @Test
  void aDeleteDoesNotBringThePassBackButAnotherRunDoes() {
    String rerun = loseFailedRerun(65);
    repair();

    assertRefused(409, () -> desk.act(Verb.VERB_DELETE, id(rerun))).contains("its original");

    desk.rerun(id(rerun).putWhere("state", "cancelled"));
    desk.run(_ -> 0);
    assertThat(gate().getSucceeded()).isEqualTo(JOBS);
  }

  private String loseFailedRerun(int index) {
    desk.run(_ -> 0);
    long batch = BatchIds.parseSweep(sweep, PARTITIONS).orElseThrow();
    Runnable back = desk.cluster.partition(new JobId(batch, index).partition(PARTITIONS)).copy();
    String rerun = desk.rerun(id(sweep).setIndexes("" + index).putWhere("state", "succeeded"));
    desk.run(_ -> 1);
    assertThat(gate().getFailed()).isEqualTo(1);
    back.run();
    return rerun;
  }

  private void repair() {
    desk.cluster.advance(10_000);
  }

  private Counts gate() {
    return desk.call(JobsService::count, id(sweep).setWithReruns(true).build());
  }
}
