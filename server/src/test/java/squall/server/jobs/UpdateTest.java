package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.CompleteRequest;
import squall.api.GetSweepRequest;
import squall.api.JobChanges;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseRequest;
import squall.api.ListQueuesRequest;
import squall.api.ReleaseRequest;
import squall.api.RenewRequest;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.StageRowsRequest;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

/** New settings for jobs that have not ended. */
final class UpdateTest {
  private static final long FOR_EVER_MS = 3_600_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  private static JobChanges.Builder changes() {
    return JobChanges.newBuilder();
  }

  private static Selector.Builder id(String id) {
    return Selector.newBuilder().setId(id);
  }

  private long update(Selector.Builder jobs, JobChanges.Builder changes) {
    var request =
        ActRequest.newBuilder().setVerb(Verb.VERB_UPDATE).setSelector(jobs).setChanges(changes);
    return cluster.call(cluster.front(0).jobs()::act, request.build()).getChanged();
  }

  private List<Lease> acquire(int slots) {
    var request = LeaseRequest.newBuilder().setWorker("w").setSlots(slots).build();
    return cluster.call(cluster.front(0).leases()::acquire, request).getLeasesList();
  }

  private long latestFinishMs(String sweep) {
    var request = GetSweepRequest.newBuilder().setId(sweep).setDetail(true).build();
    return cluster.call(cluster.front(0).jobs()::getSweep, request).getForecast().getLatestMs();
  }

  private void fail(Lease lease) {
    var failure = CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    cluster.call(cluster.front(0).leases()::complete, failure.setExitCode(1).build());
  }

  private void release(Lease lease) {
    var release = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    cluster.call(cluster.front(0).leases()::release, release.build());
  }

  private List<LeaseRef> extended(Lease lease) {
    RenewRequest.Builder request = RenewRequest.newBuilder();
    request.addLeasesBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch());
    return cluster.call(cluster.front(0).leases()::renew, request.build()).getExtendedList();
  }

  private long runningSlots() {
    return cluster
        .call(cluster.front(0).fleets()::listQueues, ListQueuesRequest.getDefaultInstance())
        .getQueues(0)
        .getRunningSlots();
  }

  @Test
  void threeMillionJobsThatFitNowhereStartOnceTheirNeedsAreMended() {
    JobSpec.Builder wrong = job("q", FOR_EVER_MS).setSlots(64).setMemoryMib(90_000);
    String sweep = fleet.sweep(wrong.putRequire("os", "linx").putRequire("typo", "x"), 3_000_000);
    ToyMachine machine = fleet.add(hello("m", 8).setMemoryMib(9_000).putLabels("os", "linux"));

    assertThat(update(id(sweep), changes().setSlots(2).putRequire("os", "linux")))
        .isEqualTo(3_000_000);
    update(id(sweep), changes().setMemoryMib(3_000).putRequire("typo", "").setTimeoutMs(7_000));
    cluster.advance(1_000);

    assertThat(machine.running).hasSize(3);
    for (JobSpec spec :
        List.of(
            machine.granted.getFirst().getSpec(),
            fleet.job(sweep + ":2999999").getSpec(),
            fleet.status(sweep).getJob())) {
      assertThat(List.of(spec.getSlots(), spec.getMemoryMib())).containsExactly(2, 3_000);
      assertThat(spec.getTimeoutMs()).isEqualTo(7_000);
      assertThat(spec.getRequireMap()).isEqualTo(Map.of("os", "linux"));
    }
    assertThat(runningSlots()).isEqualTo(6);
  }

  @Test
  void onlyTheSelectedJobsChangeAndExplainKnowsIt() {
    String sweep = fleet.sweep(job("q", FOR_EVER_MS), 6);
    update(id(sweep).setIndexes("2-3"), changes().putRequire("gpu", "yes"));
    update(id(sweep + ":5"), changes().setTimeoutMs(9));
    ToyMachine machine = fleet.add(hello("m", 8));
    cluster.advance(1_000);

    assertThat(machine.granted)
        .map(lease -> lease.getIndex() + " " + lease.getSpec().getTimeoutMs())
        .containsExactly("1 0", "4 0", "5 9", "6 0");
    assertThat(fleet.status(sweep).getJob().getTimeoutMs()).isZero();
    var request = JobRequest.newBuilder().setId(sweep).build();
    assertThat(cluster.call(cluster.front(0).jobs()::explain, request).getText())
        .contains("lack a label of gpu=yes");
  }

  @Test
  void aRunningJobKeepsItsRoomAndComesBackWithItsNewNeeds() {
    String id = fleet.submit(job("q", 1).setSlots(2), 2).getFirst();
    Lease first = acquire(2).getFirst();
    update(id(id), changes().setSlots(5));
    assertThat(runningSlots()).isEqualTo(2);
    release(first);

    assertThat(acquire(4)).map(lease -> lease.getSpec().getSlots()).containsExactly(2);
    assertThat(acquire(5)).map(Lease::getJobId).containsExactly(id);
    assertThat(runningSlots()).isEqualTo(7);
  }

  @Test
  void itReplacesSettingsThatCameFromColumns() {
    StageRowsRequest.Builder rows = StageRowsRequest.newBuilder().setKey("k");
    rows.getRowSetBuilder().addColumns("cores").addColumns("limit").setCount(3).setDigest("d");
    rows.getOptionsBuilder().setSlotsColumn("cores");
    List.of("1", "64", "32")
        .forEach(cores -> rows.addRowsBuilder().addValues(cores).addValues("1s"));
    cluster.call(cluster.front(0).jobs()::stageRows, rows.build());
    var request =
        SubmitSweepRequest.newBuilder()
            .setKey("k")
            .setJob(job("q", 1).setTimeoutColumn("limit"))
            .setRows(rows.getRowSet())
            .setOptions(rows.getOptions());
    String sweep = cluster.call(cluster.front(0).jobs()::submitSweep, request.build()).getId();

    update(id(sweep).putWhere("cores", "64"), changes().setSlots(3).setTimeoutMs(5_000));
    List<Lease> leases = acquire(8);
    leases.forEach(this::release);

    for (List<Lease> granted : List.of(leases, acquire(8))) {
      assertThat(granted)
          .map(lease -> lease.getSpec().getSlots() + " " + lease.getSpec().getTimeoutMs())
          .containsExactlyInAnyOrder("1 1000", "3 5000");
    }
  }

  @Test
  void aQueuesUpdateTakesEveryKindOfSubmissionButNoLaterOneNorAnyThatRunsOnce() {
    String single = fleet.submit(job("q", 1), 1).getFirst();
    String listed = fleet.submit(job("q", 1), 10).getLast();
    String spread = fleet.sweep(job("q", 1), 5_000);
    String once = fleet.sweep(job("q", 1).setAtMostOnce(true), 5_000);

    assertThat(update(Selector.newBuilder().setQueue("q"), changes().setRetries(2).setSlots(2)))
        .isEqualTo(5_011);
    String later = fleet.submit(job("q", 1), 1).getFirst();

    assertThat(List.of(single, listed, spread + ":1", spread + ":5000", once + ":1", later))
        .map(id -> fleet.job(id).getSpec())
        .map(spec -> spec.getRetries() + " " + spec.getSlots())
        .containsExactly("2 2", "2 2", "2 2", "2 2", "0 1", "0 1");
  }

  /** The call fails, and nobody repeats it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpreadSweepIsUpdatedWholeOrNotAtAllWhicheverPartitionIsDown(boolean byQueue) {
    for (int down = 0; down < 6; down++) {
      String queue = "q" + down;
      String sweep = fleet.sweep(job(queue, 1), 6_000);
      Selector.Builder jobs = byQueue ? Selector.newBuilder().setQueue(queue) : id(sweep);
      cluster.partition(down).setDown(true);
      assertThatThrownBy(() -> update(jobs, changes().setSlots(2)));
      cluster.partition(down).setDown(false);
      cluster.advance(20_000);

      assertThat(
              IntStream.range(0, 60)
                  .map(i -> fleet.job(sweep + ":" + (1 + 97 * i)).getSpec().getSlots())
                  .distinct())
          .hasSize(1);
    }
  }

  @Test
  void updatedJobsKeepTheirPlaceByAge() {
    List<String> older = fleet.submit(job("q", 1), 2);
    cluster.advance(100);
    List<String> younger = fleet.submit(job("q", 1).setMemoryMib(5), 1);
    update(Selector.newBuilder().setQueue("q"), changes().setMemoryMib(5));

    assertThat(IntStream.range(0, 3).mapToObj(_ -> acquire(1).getFirst().getJobId()))
        .containsExactly(older.get(0), older.get(1), younger.get(0));
  }

  /** The lane that a job has left seems as old as that job until its next grant. */
  @ParameterizedTest
  @EnumSource(names = {"VERB_UPDATE", "VERB_CANCEL", "VERB_HOLD"})
  void noYoungerJobOvertakesAfterAnotherHasLeft(Verb verb) {
    // Age is exact only within a partition.
    TestCluster one = new TestCluster(1, 1, 1, TestCluster.DEFAULTS);
    List<String> ids = new ArrayList<>();
    for (int memoryMib : List.of(0, 5, 0)) {
      var request = SubmitRequest.newBuilder().addJobs(job("q", 1).setMemoryMib(memoryMib));
      ids.add(one.call(one.front(0).jobs()::submit, request.build()).getIds(0));
      one.advance(1_000);
    }
    var act = ActRequest.newBuilder().setVerb(verb).setSelector(id(ids.get(0)));
    if (verb == Verb.VERB_UPDATE) {
      act.setChanges(changes().putRequire("a", "b"));
    }
    one.call(one.front(0).jobs()::act, act.build());
    one.advance(1_000);

    var pull = LeaseRequest.newBuilder().setWorker("w").setSlots(1).build();
    for (String id : ids.subList(1, 3)) {
      assertThat(one.call(one.front(0).leases()::acquire, pull).getLeases(0).getJobId())
          .isEqualTo(id);
    }
  }

  @Test
  void theForecastKnowsOfALongerTimeoutForSomeJobs() {
    String sweep = fleet.sweep(job("q", 1).setTimeoutMs(25_000), 40);
    List<Lease> leases = new ArrayList<>();
    while (leases.size() < 40) {
      leases.addAll(acquire(40));
    }
    for (Lease lease : leases.subList(0, 12)) {
      cluster.advance(1_500);
      fail(lease);
    }
    update(id(sweep).setIndexes("2-40"), changes().setTimeoutMs(FOR_EVER_MS));
    cluster.advance(2_000);
    long afterSomeMs = latestFinishMs(sweep);

    update(id(sweep), changes().setTimeoutMs(FOR_EVER_MS));
    long afterAllMs = latestFinishMs(sweep);

    assertThat(afterSomeMs).isPositive();
    assertThat(afterSomeMs).isBetween(afterAllMs - 1_000, afterAllMs + 1_000);
  }

  @Test
  void moreRetriesReachARunningAttemptAndFewerDoNot() {
    String id = fleet.submit(job("q", 1), 1).getFirst();
    Lease first = acquire(1).getFirst();
    update(id(id), changes().setRetries(5));
    fail(first);
    cluster.advance(20_000);

    Lease second = acquire(1).getFirst();
    update(id(id), changes().setRetries(0));
    fail(second);
    assertThat(fleet.job(id).getState()).isEqualTo(JOB_STATE_QUEUED);
    cluster.advance(20_000);

    fail(acquire(1).getFirst());
    assertThat(fleet.job(id).getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aHolderHearsOfANewTimeoutForAsLongAsItCouldHaveMissedIt() {
    String id = fleet.submit(job("q", 1).setTimeoutMs(5), 1).getFirst();
    Lease lease = acquire(1).getFirst();
    update(id(id), changes().setTimeoutMs(90_000));

    for (int renewal = 0; renewal < 3; renewal++) {
      assertThat(extended(lease)).map(LeaseRef::getTimeoutMs).containsExactly(90_000L);
      cluster.advance(25_000);
    }
    assertThat(extended(lease)).isEmpty();
  }

  @Test
  void endedJobsStayAsTheyRanAndARerunHasTheSweepsNewSettingsOrItsOwn() {
    String sweep = fleet.sweep(job("q", 1).setTimeoutMs(5).putRequire("a", "b"), 2);
    update(id(sweep), changes().putRequire("a", ""));
    fail(acquire(1).getFirst());
    long deadlineMs = fleet.job(sweep + ":1").getSubmittedMs() + FOR_EVER_MS;

    assertThat(update(id(sweep), changes().setTimeoutMs(50).setDeadlineMs(deadlineMs))).isOne();
    var request =
        RerunRequest.newBuilder()
            .setSelector(id(sweep))
            .setSlots(3)
            .setRetries(1)
            .putRequire("c", "d");
    String rerun = cluster.call(cluster.front(0).jobs()::rerun, request.build()).getId();

    assertThat(fleet.job(sweep + ":1").getSpec().getTimeoutMs()).isEqualTo(5);
    assertThat(fleet.status(sweep).getOptions().getDeadlineMs()).isEqualTo(deadlineMs);
    JobSpec spec = fleet.job(rerun + ":1").getSpec();
    assertThat(List.of((int) spec.getTimeoutMs(), spec.getSlots(), spec.getRetries()))
        .containsExactly(50, 3, 1);
    assertThat(spec.getRequireMap()).isEqualTo(Map.of("c", "d"));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5_000})
  void eachJobOfARerunHasTheUpdatesThatNamedItEvenAfterItsEnd(int jobs) {
    String sweep = fleet.sweep(job("q", 1).setTimeoutMs(5).putRequire("board", "old"), jobs);
    update(id(sweep).setIndexes("1-2"), changes().putRequire("board", "new").setTimeoutMs(6));
    cancel(sweep);
    update(id(sweep + ":3"), changes().setMemoryMib(64).setRetries(2));
    update(id(sweep), changes().setTimeoutMs(7));
    update(id(sweep + ":2"), changes().setTimeoutMs(8));

    String rerun = rerun(sweep, RerunRequest.newBuilder().setRetries(1));
    cancel(rerun);
    String again = rerun(rerun, RerunRequest.newBuilder());

    for (String each : List.of(rerun, again)) {
      assertThat(IntStream.rangeClosed(1, 4).mapToObj(i -> fleet.job(each + ":" + i).getSpec()))
          .map(
              it ->
                  "%s %d %d %d"
                      .formatted(
                          it.getRequireOrThrow("board"),
                          it.getTimeoutMs(),
                          it.getMemoryMib(),
                          it.getRetries()))
          .containsExactly("new 7 0 1", "new 8 0 1", "old 7 64 1", "old 7 0 1");
    }
    var newBoard = LeaseRequest.newBuilder().setWorker("w").setSlots(9).putLabels("board", "new");
    List<Integer> granted = new ArrayList<>();
    for (int pull = 0; pull < 3; pull++) {
      cluster
          .call(cluster.front(0).leases()::acquire, newBoard.setWaitMs(1_000).build())
          .getLeasesList()
          .forEach(it -> granted.add(it.getIndex()));
    }
    assertThat(granted).containsExactlyInAnyOrder(1, 2);
  }

  private void cancel(String sweep) {
    var request = ActRequest.newBuilder().setVerb(Verb.VERB_CANCEL).setSelector(id(sweep));
    cluster.call(cluster.front(0).jobs()::act, request.build());
  }

  private String rerun(String sweep, RerunRequest.Builder request) {
    request.setSelector(id(sweep).putWhere("state", "cancelled"));
    return cluster.call(cluster.front(0).jobs()::rerun, request.build()).getId();
  }

  @Test
  void aRefusedUpdateChangesNothingAndNamesItsCause() {
    String sweep = fleet.sweep(job("q", 1).setAtMostOnce(true), 5_000);
    JobSpec before = fleet.job(sweep + ":9").getSpec();

    Map.of(
            changes().setMemoryMib(9).setRetries(1), "at_most_once",
            changes().setMemoryMib(9).setSlots(0), "slots",
            changes().setSlots(Integer.MAX_VALUE), "slots",
            changes().setTimeoutMs(-1), "timeout_ms",
            changes().putRequire("", "x"), "no name",
            changes().putRequire("os", "{os}"), "{column}",
            changes(), "needs `changes`")
        .forEach(
            (changes, cause) ->
                assertThatThrownBy(() -> update(id(sweep), changes))
                    .hasMessageContainingAll("INVALID_ARGUMENT", cause));
    assertThatThrownBy(() -> update(id(sweep).setIndexes("1-9"), changes().setDeadlineMs(1)))
        .hasMessageContaining("whole sweep");

    assertThat(fleet.job(sweep + ":9").getSpec()).isEqualTo(before);
  }

  @Test
  void aSweepKeepsOnlySoManyDifferentUpdates() {
    String sweep = fleet.sweep(job("q", 1), 1_000);
    IntStream.range(0, 1_200)
        .forEach(i -> update(id(sweep + ":" + (1 + i % 1_000)), changes().setMemoryMib(9)));

    assertThatThrownBy(
            () ->
                IntStream.range(0, 1_200)
                    .forEach(i -> update(id(sweep + ":1"), changes().setMemoryMib(1_000 + i))))
        .hasMessageContaining("Nothing was updated");
  }
}
