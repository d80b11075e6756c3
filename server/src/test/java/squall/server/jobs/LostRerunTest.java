package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Counts;
import squall.api.Lease;
import squall.api.Selector;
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

  @Test
  void aLostRerunDoesNotLetAPassStandOverAFailureThatCameAfterIt() {
    desk.run(_ -> 0);
    Selector.Builder test = id(sweep).setIndexes("65").putWhere("state", "succeeded");
    desk.rerun(test);
    List<Lease> slow = desk.lease(1);
    Runnable back = copyOfPartitionWith(sweep, 65);
    desk.rerun(test);
    back.run();
    repair();
    desk.rerun(test);
    desk.end(desk.lease(1), _ -> "");

    desk.end(slow, _ -> "broken");

    assertThat(gate().getSucceeded()).isEqualTo(JOBS - 1);
    desk.rerun(test);
    desk.run(_ -> 0);
    assertThat(gate().getSucceeded()).isEqualTo(JOBS);
  }

  /** See journal/bugs/pass-over-a-lost-rerun.md. */
  @Test
  @Tag("known-issue")
  void aLostRerunOfASweepInOnePartitionFailsTheGate() {
    String small = desk.submit(array("1-5"));
    desk.run(_ -> 0);
    Runnable back = copyOfPartitionWith(small, 1);
    desk.rerun(id(small).setIndexes("1").putWhere("state", "succeeded"));
    desk.run(_ -> 1);
    assertThat(gate(small).getFailed()).isEqualTo(1);

    back.run();
    repair();

    assertStillPasses(small);
  }

  /** See journal/bugs/pass-over-a-lost-rerun.md. */
  @Test
  @Tag("known-issue")
  void aLostFailureWhoseJobIsThenCancelledFailsTheGate() {
    desk.run(_ -> 0);
    String rerun = desk.rerun(id(sweep).setIndexes("65").putWhere("state", "succeeded"));
    Runnable back = copyOfPartitionWith(sweep, 65);
    desk.run(_ -> 1);
    assertThat(gate().getFailed()).isEqualTo(1);
    back.run();
    repair();
    assertThat(gate().getQueued()).isEqualTo(1);

    desk.act(Verb.VERB_CANCEL, id(rerun));

    assertStillPasses(sweep);
  }

  private void assertStillPasses(String original) {
    Counts counts = gate(original);
    assertThatThrownBy(
            () -> assertThat(counts.getSucceeded()).as("the passes").isLessThan(counts.getTotal()))
        .hasMessageContaining("the passes");
  }

  private Runnable copyOfPartitionWith(String original, int index) {
    long batch = BatchIds.parseSweep(original, PARTITIONS).orElseThrow();
    return desk.cluster.partition(new JobId(batch, index).partition(PARTITIONS)).copy();
  }

  private String loseFailedRerun(int index) {
    desk.run(_ -> 0);
    Runnable back = copyOfPartitionWith(sweep, index);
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
    return gate(sweep);
  }

  private Counts gate(String original) {
    return desk.call(JobsService::count, id(original).setWithReruns(true).build());
  }
}
