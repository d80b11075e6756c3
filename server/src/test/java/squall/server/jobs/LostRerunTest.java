package squall.server.jobs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;
import static squall.server.jobs.Desk.request;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.api.Lease;
import squall.api.Selector;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.server.FakePartition;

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

  @Test
  void aLostRerunOfASweepInOnePartitionFailsTheGate() {
    String small = desk.submit(array("1-5"));
    desk.run(_ -> 0);
    Runnable back = partitionWith(small, 1).survivingCopy();
    desk.rerun(id(small).setIndexes("1").putWhere("state", "succeeded"));
    desk.run(_ -> 1);
    assertThat(gate(small).getFailed()).isEqualTo(1);

    back.run();
    repair();

    assertPassesOnlyOnceWaived(small, id(small));
  }

  @Test
  void aLostFailureWhoseJobIsThenCancelledFailsTheGate() {
    desk.run(_ -> 0);
    String rerun = desk.rerun(id(sweep).setIndexes("65").putWhere("state", "succeeded"));
    Runnable back = partitionWith(sweep, 65).survivingCopy();
    desk.run(_ -> 1);
    assertThat(gate().getFailed()).isEqualTo(1);
    back.run();
    repair();
    assertThat(gate().getQueued()).isEqualTo(1);

    desk.act(Verb.VERB_CANCEL, id(rerun));

    assertPassesOnlyOnceWaived(sweep, queue("default"));
    assertThat(desk.sweep(rerun).getMayLackRuns()).isFalse();
  }

  @Test
  void norDoesItPassBeforeTheNewLeaderHasCommittedAnything() {
    desk.run(_ -> 0);
    FakePartition partition = partitionWith(sweep, 65);
    partition.holdOwnEntries();

    partition.survivingCopy().run();

    assertRefused(409, this::gate).contains("--loss");
  }

  @Test
  void aWaiverCoversNoLaterLossAndALossNoLaterSweep() {
    desk.run(_ -> 0);
    loseAll();
    waiveLoss(id(sweep));
    loseAll();
    String later = desk.submit(array("1-" + JOBS));
    desk.run(_ -> 0);
    partitionWith(sweep, 65).copy().run();
    repair();

    assertThat(gate(later).getSucceeded()).isEqualTo(JOBS);
    assertPassesOnlyOnceWaived(sweep, id(sweep));
  }

  @Test
  void norOneThatComesBeforeItsHomeHasHeardOfTheLoss() {
    desk.run(_ -> 0);
    IntStream.range(0, PARTITIONS).forEach(p -> desk.cluster.partition(p).survivingCopy().run());

    List<String> later = Stream.generate(() -> desk.submit(array("1-" + JOBS))).limit(4).toList();
    repair();

    assertThat(later).noneMatch(id -> desk.sweep(id).getMayLackRuns());
  }

  @Test
  void dependantsWaitForTheWaiver() {
    desk.submit(job("ship").setAfter(sweep));
    desk.submit(array("65").setJob(job("check").setAfterEach(sweep)));
    loseAll();
    assertThat(desk.run(_ -> 0)).hasSize(JOBS);
    desk.submit(job("ship").setAfter(sweep + ":1"));
    repair();
    assertThat(desk.lease(5)).isEmpty();

    waiveLoss(id(sweep));
    repair();

    assertThat(desk.lease(5)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "5, 4, true",
    "5, 4, false",
    "1100, 1, true",
    "1100, 1, false",
    "1100, 4, true",
    "1100, 4, false"
  })
  void whatNeedsOnlyAnEndStartsWithoutTheWaiverAndNothingElseDoes(
      int size, int lost, boolean endsFirst) {
    desk.run(_ -> 0);
    String tests = desk.submit(array("1-" + size));
    List<Lease> running = desk.lease(size);
    desk.end(endsFirst ? running : List.of(), _ -> "");
    int first = requireNonNull(JobId.parse(tests + ":1", PARTITIONS)).partition(PARTITIONS);
    IntStream.range(first, first + lost)
        .forEach(p -> desk.cluster.partition(p % PARTITIONS).survivingCopy().run());
    repair();
    List<String> ships = submitAfter(tests, false);
    List<String> reports = submitAfter(tests, true);
    ships.add(desk.submit(array("1").setJob(job("check").setAfterEach(tests))) + ":1");
    desk.cluster.advance(2_000);
    if (!endsFirst) {
      assertThat(desk.lease(1)).isEmpty();
      desk.end(running, _ -> "");
    }
    repair();
    assertThat(desk.run(_ -> 0)).hasSameElementsAs(reports);

    reports = submitAfter(tests, true);
    ships.addAll(submitAfter(tests, false));
    repair();
    assertThat(desk.run(_ -> 0)).hasSameElementsAs(reports);

    waiveLoss(id(tests));
    repair();
    assertThat(desk.run(_ -> 0)).hasSameElementsAs(ships);
  }

  @Test
  void aRerunAfterTheLossHoldsUpWhatNeedsAnEndAndItsFailureCancelsTheRest() {
    desk.run(_ -> 0);
    loseAll();
    List<String> ships = submitAfter(sweep, false);
    repair();
    desk.rerun(id(sweep).setIndexes("1").putWhere("state", "succeeded"));
    List<Lease> rerun = desk.lease(1);
    List<String> reports = submitAfter(sweep, true);
    repair();
    assertThat(desk.lease(1)).isEmpty();

    desk.end(rerun, _ -> "broken");
    repair();
    assertThat(desk.run(_ -> 0)).hasSameElementsAs(reports);

    waiveLoss(id(sweep));
    repair();
    assertThat(ships).allMatch(ship -> desk.get(ship).getCancelReason().contains(sweep));
  }

  /** The jobs come faster than ticks can go through those that wait. */
  @ParameterizedTest
  @CsvSource({"5, ''", "1100, ''", "1100, :65"})
  void thoseThatWaitForTheWaiverAreNotReadAgainForEachThatJoinedThem(int size, String job) {
    String tests = desk.submit(array("1-" + size));
    desk.run(_ -> 0);
    loseAll();
    List<FakePartition> all =
        IntStream.range(0, PARTITIONS).mapToObj(desk.cluster::partition).toList();
    all.forEach(FakePartition::holdOwnEntries);
    List<String> ships = new ArrayList<>();
    List<String> reports = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      boolean anyEnd = i % 99 == 0;
      String id = desk.submit(job("next").setAfter(tests + job).setAfterAny(anyEnd));
      (anyEnd ? reports : ships).add(id);
    }
    long before = all.stream().mapToLong(FakePartition::storeReads).sum();

    all.forEach(FakePartition::releaseOwnEntries);
    reports.addAll(submitAfter(sweep, true));
    repair();

    assertThat(all.stream().mapToLong(FakePartition::storeReads).sum() - before)
        .isLessThan(10L * ships.size());
    assertThat(desk.run(_ -> 0)).hasSameElementsAs(reports);
    waiveLoss(id(tests));
    repair();
    assertThat(desk.run(_ -> 0)).hasSameElementsAs(ships);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatNeedsOnlyAnEndStartsThoughAnotherWaitedAtTheUpgrade(boolean cameBefore) {
    IntStream.range(0, PARTITIONS).forEach(p -> desk.cluster.partition(p).setEntryFormat(6));
    desk.run(_ -> 0);
    loseAll();
    var _ = submitAfter(sweep, false);
    List<String> early = cameBefore ? submitAfter(sweep, true) : List.of();
    repair();
    IntStream.range(0, PARTITIONS).forEach(p -> desk.cluster.partition(p).setEntryFormat(8));
    IntStream.range(0, PARTITIONS).forEach(p -> desk.cluster.partition(p).copy().run());

    List<String> reports = cameBefore ? early : submitAfter(sweep, true);
    repair();

    assertThat(desk.run(_ -> 0)).containsExactlyInAnyOrderElementsOf(reports);
  }

  /** Jobs after a sweep and after its first job, so many that they share partitions. */
  private List<String> submitAfter(String tests, boolean anyEnd) {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 2 * PARTITIONS; i++) {
      ids.add(desk.submit(job("next").setAfter(tests).setAfterAny(anyEnd)));
      ids.add(desk.submit(job("next").setAfter(tests + ":1").setAfterAny(anyEnd)));
    }
    return ids;
  }

  /** The partition goes down before the call, or so many milliseconds into it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8, 12, 16, 20, 24, 28, 32, 36, 40, 50})
  void aWaiverThatDidNotReachAPartitionCoversNoLossThatComesThereLater(int afterMs) {
    desk.run(_ -> 0);
    loseAll();
    FakePartition far = partitionWith(sweep, 65);
    Runnable back = far.survivingCopy();
    var call = desk.start(JobsService::act, lossWaiver(id(sweep)).build());
    desk.cluster.advance(afterMs);
    far.setDown(true);
    desk.cluster.await(call.handle((_, _) -> true));

    back.run();
    far.setDown(false);
    repair();

    assertPassesOnlyOnceWaived(sweep, id(sweep));
  }

  @Test
  void aWaiverRightAfterALossCoversIt() {
    desk.run(_ -> 0);
    IntStream.range(0, PARTITIONS).forEach(p -> desk.cluster.partition(p).survivingCopy().run());

    assertThat(waiveLoss(id(sweep))).isEqualTo(JOBS);

    repair();
    assertThat(gate().getSucceeded()).isEqualTo(JOBS);
  }

  @Test
  void soDoesOneThatComesAfterARebootAndBeforeTheRollCall() {
    desk.run(_ -> 0);
    loseAll();
    FakePartition far = partitionWith(sweep, 65);
    far.holdOwnEntries();
    far.copy().run();
    desk.cluster.advance(1);
    far.releaseOwnEntries();

    assertThat(waiveLoss(id(sweep))).isEqualTo(JOBS);

    repair();
    assertThat(gate().getSucceeded()).isEqualTo(JOBS);
  }

  @Test
  void explainNamesTheLossThatADependantWaitsFor() {
    desk.run(_ -> 0);
    loseAll();
    String later = desk.submit(array("1"));
    String each = desk.submit(array("65").setJob(job("check").setAfterEach(sweep)));
    List<String> dependants =
        List.of(
            desk.submit(job("ship").setAfter(sweep)),
            desk.submit(job("ship").addAfterAll(later).addAfterAll(sweep + ":1")),
            each,
            each + ":65");
    String behindLater = desk.submit(job("ship").addAfterAll(later).addAfterAll(sweep));
    repair();

    assertThat(dependants)
        .map(this::explain)
        .allSatisfy(
            text ->
                assertThat(text)
                    .containsOnlyOnce("--loss")
                    .contains("squall waive " + sweep + " --loss"));
    String report = desk.submit(job("report").addAfterAll(later).addAfterEnded(sweep));
    assertThat(explain(report)).contains(later).doesNotContain("--loss");
    waiveLoss(id(sweep));
    assertThat(explain(behindLater)).contains(later).doesNotContain("--loss");
  }

  @Test
  void explainDoesNotNeedEveryPartOfAPrerequisite() {
    String ship = desk.submit(job("ship").setAfter(sweep));
    int home = requireNonNull(JobId.parse(ship, PARTITIONS)).partition(PARTITIONS);

    desk.cluster.partition((home + 1) % PARTITIONS).setDown(true);

    assertThat(explain(ship)).contains("It waits for " + sweep).doesNotContain("--loss");
  }

  @ParameterizedTest
  @CsvSource({"5, ''", "5, :1", "1100, ''", "1100, :65"})
  void aDeleteNeitherFreesNorCancelsWhatWaitsForTheWaiver(int size, String job) {
    String tests = desk.submit(array("1-" + size));
    desk.run(_ -> 0);
    loseAll();
    String ship = desk.submit(job("ship").setQueue("ships").setAfter(tests + job));
    repair();

    assertRefused(409, () -> desk.act(Verb.VERB_DELETE, id(tests))).contains("--loss");
    assertThat(desk.deleteQueue("default")).as("only the other").isEqualTo(JOBS);
    repair();
    assertThat(desk.lease(1)).isEmpty();

    waiveLoss(id(tests));
    assertThat(desk.act(Verb.VERB_DELETE, id(tests))).isEqualTo(size);
    repair();
    assertThat(desk.run(_ -> 0)).containsExactly(ship);
  }

  @Test
  void whatFollowsASweepThatWasDeletedWithNoVerdictIsToldSo() {
    String tests = desk.submit(array("1"));
    String ship = desk.submit(array("1").setJob(job("ship").setAfter(tests)));
    desk.run(_ -> 0);
    desk.run(_ -> 0);
    loseAll();
    repair();
    desk.act(Verb.VERB_DELETE, id(tests));

    String again = desk.rerun(id(ship).putWhere("state", "succeeded"));
    repair();

    assertThat(desk.get(again + ":1").getCancelReason()).endsWith("which was deleted");
  }

  @Test
  void aWaiverOfALossIsForWholeSweepsAndHidesNoFailure() {
    desk.run(index -> index == 7 ? 1 : 0);
    loseAll();

    assertRefused(400, () -> waiveLoss(id(sweep).setIndexes("1")));
    assertRefused(400, () -> waiveLoss(id(sweep + ":1")));
    assertRefused(400, () -> desk.act(Verb.VERB_WAIVE_LOSS, id(sweep))).contains("reason");
    assertThat(waiveLoss(id(sweep))).isEqualTo(JOBS);

    assertThat(gate().getFailed() - gate().getWaived()).isEqualTo(1);
  }

  private void assertPassesOnlyOnceWaived(String original, Selector.Builder waived) {
    assertRefused(409, () -> gate(original)).contains("squall waive " + original + " --loss");
    assertThat(desk.sweep(original).getMayLackRuns()).isTrue();

    waiveLoss(waived);

    assertThat(JobCounts.allSucceeded(gate(original))).isTrue();
  }

  private long waiveLoss(Selector.Builder selector) {
    return desk.act(lossWaiver(selector));
  }

  private static ActRequest.Builder lossWaiver(Selector.Builder selector) {
    return ActRequest.newBuilder()
        .setVerb(Verb.VERB_WAIVE_LOSS)
        .setSelector(selector)
        .setReason("ok");
  }

  private String explain(String id) {
    return desk.call(JobsService::explain, request(id)).getText();
  }

  private void loseAll() {
    IntStream.range(0, PARTITIONS).forEach(p -> desk.cluster.partition(p).survivingCopy().run());
    repair();
  }

  private Runnable copyOfPartitionWith(String original, int index) {
    return partitionWith(original, index).copy();
  }

  private FakePartition partitionWith(String original, int index) {
    long batch = BatchIds.parseSweep(original, PARTITIONS).orElseThrow();
    return desk.cluster.partition(new JobId(batch, index).partition(PARTITIONS));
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
