package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.product;
import static squall.server.jobs.Desk.queue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Action;
import squall.api.Axis;
import squall.api.CompleteRequest;
import squall.api.Condition;
import squall.api.Counts;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.ListActionsRequest;
import squall.api.Outcome;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.Sweep;
import squall.api.SweepOptions;
import squall.api.Verb;

/** Skips and waivers let a gate pass, and hide nothing. */
class WaiversTest {
  private static final int SKIP = 77;

  private final Desk desk = new Desk();

  private Counts counts(Selector.Builder selector) {
    return desk.call(JobsService::count, selector.build());
  }

  private static Selector.Builder without(Selector.Builder selector, String key, String value) {
    return selector.addWhereNot(Condition.newBuilder().setKey(key).setValue(value));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void aSkipIsASuccessThatUsesNoRetryAndIsNoFailure(int size) {
    String sweep =
        desk.submit(
            array("1-" + size)
                .setJob(job("test").addSkipOn(SKIP).setRetries(1))
                .setOptions(SweepOptions.newBuilder().setMaxFailures(1)));
    desk.run(index -> index % 50 == 0 ? SKIP : 0);

    assertThat(desk.sweep(sweep))
        .extracting(Sweep::getSucceeded, Sweep::getSkipped, Sweep::getFlaky)
        .containsExactly(size, size / 50, 0);
    assertThat(counts(queue("default")).getSkipped()).isEqualTo(size / 50);
    assertThat(desk.list(id(sweep).putWhere("state", "skipped"), 100))
        .hasSize(size / 50)
        .allMatch(job -> job.getResult().getSkipped() && job.getResult().getExitCode() == SKIP);
    assertThat(desk.get(sweep + ":1").getResult().getSkipped()).isFalse();
  }

  @Test
  void aTimeoutIsNoSkipWhateverItsExitCode() {
    String job = desk.submit(job("test").addSkipOn(143));
    Lease lease = desk.lease(1).getFirst();
    CompleteRequest.Builder killed =
        CompleteRequest.newBuilder().setId(job).setEpoch(lease.getEpoch()).setExitCode(143);
    desk.cluster.call(
        desk.cluster.front(0).leases()::complete,
        killed.setOutcome(Outcome.OUTCOME_TIMEOUT).build());

    assertThat(desk.get(job).getState()).isEqualTo(JobState.JOB_STATE_FAILED);
  }

  @Test
  void aRerunThatSkipsLeavesTheEarlierResult() {
    String sweep = desk.submit(array("1-3").setJob(job("test").addSkipOn(SKIP)));
    desk.run(index -> List.of(1, 0, SKIP).get(index - 1));
    String rerun = desk.rerun(id(sweep).putWhere("state", "succeeded,failed"));
    desk.run(index -> index == 3 ? 1 : SKIP);

    assertThat(desk.list(id(sweep).setWithReruns(true), 10))
        .map(Job::getId)
        .containsExactly(sweep + ":1", sweep + ":2", rerun + ":3");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1_500})
  void aWaivedJobStaysFailedAndSaysWhoAndWhy(int size) {
    String sweep = desk.submit(array("1-" + size));
    desk.run(index -> index % 100 == 0 ? 1 : 0);

    assertThat(desk.waive(id(sweep + ":100"), "first")).isEqualTo(1);
    assertThat(desk.waive(id(sweep), "second")).isEqualTo(size / 100 - 1);
    assertThat(desk.waive(id(sweep), "third")).isZero();

    assertThat(desk.sweep(sweep))
        .extracting(Sweep::getFailed, Sweep::getWaived)
        .containsExactly(size / 100, size / 100);
    assertThat(counts(queue("default")).getWaived()).isEqualTo(size / 100);
    assertThat(desk.list(id(sweep).setIndexes("1-200").putWhere("state", "waived"), 10))
        .allMatch(job -> job.getState() == JobState.JOB_STATE_FAILED)
        .allMatch(job -> job.getWaiver().getBy().equals(job.getSubmittedBy()))
        .allMatch(job -> job.getWaiver().getAtMs() >= job.getSubmittedMs())
        .map(job -> job.getWaiver().getReason())
        .containsExactly("first", "second");
    FailuresReply failures =
        desk.call(
            JobsService::failures, FailuresRequest.newBuilder().setSelector(id(sweep)).build());
    assertThat(failures.getWaived()).isEqualTo(size / 100);
    assertThat(failures.getGroups(0).getWaived()).isEqualTo(size / 100);
    var record = ListActionsRequest.newBuilder().setSelector(id(sweep)).build();
    assertThat(desk.call(JobsService::listActions, record).getActionsList())
        .map(Action::getDetail)
        .contains("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherAWaiverNorItsRepeatCoversALaterFailure(boolean byQueue) {
    String sweep = desk.submit(array("1-1500"));
    desk.act(Verb.VERB_HOLD, id(sweep).setIndexes("1001-1500"));
    desk.run(index -> index % 100 == 0 ? 1 : 0);
    ActRequest.Builder waive =
        ActRequest.newBuilder().setVerb(Verb.VERB_WAIVE).setReason("known").setKey("k");
    waive.setSelector(byQueue ? queue("default") : id(sweep));
    assertThat(desk.act(waive)).isEqualTo(10);

    desk.act(Verb.VERB_RELEASE, id(sweep));
    desk.run(index -> index % 100 == 0 ? 1 : 0);
    assertThat(desk.act(waive)).isEqualTo(10);
    assertThat(desk.sweep(sweep).getWaived()).isEqualTo(10);

    desk.rerun(id(sweep).setIndexes("100"));
    desk.run(_ -> 1);
    assertThat(counts(id(sweep).setWithReruns(true)).getWaived()).isEqualTo(9);
    assertThat(desk.act(waive.setKey("other"))).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void aWaiverCoversTheRerunsOfTheSameTestAndNoOther(int seeds) {
    String sweep = desk.submit(product(seeds, 1));
    desk.run(index -> index == 70 ? 1 : 0);
    desk.rerun(id(sweep));
    var other = RerunRequest.newBuilder().setSelector(id(sweep)).putSet("firmware", "new").build();
    desk.call(JobsService::rerun, other);
    desk.run(_ -> 1);
    Selector.Builder folded = id(sweep).setWithReruns(true);

    assertThat(desk.waive(id(sweep + ":70"), "known")).isEqualTo(2);
    assertThat(counts(folded))
        .extracting(Counts::getFailed, Counts::getWaived)
        .containsExactly(2L, 1L);
    assertThat(desk.waive(folded.clone().putWhere("firmware", "new"), "also")).isEqualTo(1);
    assertThat(counts(folded).getWaived()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "1500, false", "1500, true"})
  void aWaiverWithACursorLeavesOutLaterFailures(int size, boolean ofQueue) {
    String sweep = desk.submit(array("1-" + size));
    desk.act(Verb.VERB_HOLD, id(sweep).setIndexes("90-100"));
    desk.run(index -> index <= 80 ? 1 : 0);
    String cursor = cursorOfNow();
    desk.rerun(id(sweep).setIndexes("1"));
    desk.act(Verb.VERB_RELEASE, id(sweep));
    desk.run(_ -> 1);

    assertThat(desk.act(waiverBefore(cursor).setSelector(ofQueue ? queue("default") : id(sweep))))
        .isEqualTo(80);
    assertThat(counts(id(sweep).setWithReruns(true)))
        .extracting(Counts::getFailed, Counts::getWaived)
        .containsExactly(91L, 79L);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void aWaiverOfATestCoversAFailureThatOnlyARerunHad(int seeds) {
    String sweep = desk.submit(product(seeds, 1));
    desk.run(_ -> 0);
    desk.rerun(id(sweep).setIndexes("70-71").putWhere("state", "succeeded"));
    desk.run(_ -> 1);
    String seed = desk.get(sweep + ":70").getParamsOrThrow("seed");

    assertThat(desk.waive(id(sweep).putWhere("state", "failed"), "its own")).isZero();
    assertThat(desk.waive(id(sweep).putWhere("seed", seed), "known")).isOne();

    assertThat(counts(id(sweep).setWithReruns(true)))
        .extracting(Counts::getFailed, Counts::getWaived)
        .containsExactly(2L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"failed, 0", "waived, 2", "succeeded, 1"})
  void aWaiverCoversNoRerunsFailureThatItsFilterSpares(String sparedState, int waived) {
    String sweep = desk.submit(array("1-2"));
    desk.run(index -> index == 1 ? 0 : 1);
    desk.rerun(id(sweep).putWhere("state", "succeeded"));
    desk.run(_ -> 1);
    Condition.Builder spared = Condition.newBuilder().setKey("state").setValue(sparedState);

    assertThat(desk.waive(id(sweep).addWhereNot(spared), "known")).isEqualTo(waived);
  }

  @Test
  void aCursorIsOnlyForAWaiverAndMustBeOne() {
    Selector.Builder job = id(desk.submit(job("test")));
    ActRequest.Builder hold = waiverBefore(cursorOfNow()).setVerb(Verb.VERB_HOLD).clearReason();

    assertRefused(400, () -> desk.act(waiverBefore("now").setSelector(job))).contains("cursor");
    assertRefused(400, () -> desk.act(hold.setSelector(job))).contains("only for VERB_WAIVE");
  }

  private String cursorOfNow() {
    return desk.call(JobsService::follow, FollowRequest.newBuilder().setFromNow(true).build())
        .getCursor();
  }

  private static ActRequest.Builder waiverBefore(String cursor) {
    return ActRequest.newBuilder()
        .setVerb(Verb.VERB_WAIVE)
        .setReason("seen")
        .setBeforeCursor(cursor);
  }

  @Test
  void unequalSelectsExactlyTheOtherJobs() {
    String sweep = desk.submit(product(400, 3).setJob(job("test").putTags("rig", "a")));
    desk.submit(job("untagged").setPriority(-1));
    desk.act(Verb.VERB_CANCEL, without(id(sweep), "Firmware", "fw0"));

    assertThat(desk.sweep(sweep).getCancelled()).isEqualTo(800);
    assertThat(desk.count(without(without(id(sweep), "seed", "1"), "seed", "2"))).isEqualTo(1_194);
    assertThat(desk.count(without(queue("default"), "rig", "a"))).isEqualTo(1);
    assertThat(counts(without(id(sweep), "STATE", "cancelled,failed")))
        .extracting(Counts::getTotal, Counts::getFilteredByState)
        .containsExactly(400L, true);
    assertThat(desk.act(Verb.VERB_HOLD, without(queue("default"), "rig", "a"))).isEqualTo(1);
    assertRefused(400, () -> desk.act(Verb.VERB_DELETE, without(id(sweep), "seed", "1")));
    assertRefused(400, () -> desk.count(without(id(sweep), "typo", "1"))).contains("typo");
  }

  @Test
  void aColumnCalledStateCanBeFilteredOn() {
    Axis.Builder states = Axis.newBuilder().setName("State").addValues("idle").addValues("queued");
    String sweep = desk.submit(product(1, 1).addProduct(states));

    assertThat(desk.count(id(sweep).putWhere("param.state", "queued"))).isEqualTo(1);
    assertThat(desk.count(id(sweep).putWhere("state", "queued"))).isEqualTo(2);
  }

  @Test
  void whatCannotBeMeantIsRefused() {
    String job = desk.submit(job("test"));

    assertRefused(400, () -> desk.waive(id(job), " ")).contains("needs a `reason`");
    assertRefused(400, () -> desk.submit(job("x").addSkipOn(0))).contains("success");
    assertRefused(400, () -> desk.submit(job("x").addSkipOn(4).addRetryOn(4))).contains("both");
  }
}
