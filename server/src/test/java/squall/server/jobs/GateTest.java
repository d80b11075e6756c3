package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.product;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.CompleteRequest;
import squall.api.Counts;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.ListJobsRequest;
import squall.api.Outcome;
import squall.api.ReleaseRequest;
import squall.api.RerunRequest;
import squall.api.Result;
import squall.api.Selector;
import squall.api.Verb;

/** A sweep's counts pass only what was tested and passed. */
class GateTest {
  private static final String ENDED = "succeeded,failed,cancelled";

  private final Desk desk = new Desk();

  /** Runs all that waits, and fails the jobs at some indexes. */
  private void run(IntPredicate fails) {
    desk.end(desk.lease(5_000), lease -> fails.test(lease.getIndex()) ? "broken" : "");
  }

  private String rerun(Selector.Builder selector) {
    return rerun(selector, Map.of());
  }

  private String rerun(Selector.Builder selector, Map<String, String> set) {
    var request = RerunRequest.newBuilder().setSelector(selector).putAllSet(set);
    return desk.call(JobsService::rerun, request.build()).getId();
  }

  private static Selector.Builder folded(String sweep) {
    return id(sweep).setWithReruns(true);
  }

  private Counts counts(Selector.Builder selector) {
    return desk.call(JobsService::count, selector.build());
  }

  @ParameterizedTest
  @CsvSource({"5, false", "5, true", "1100, false", "1100, true"})
  void aFailureCountsIfItComesAfterTheResultOfALaterRerun(int jobs, boolean waived) {
    String sweep = desk.submit(array("1-" + jobs));
    run(index -> index == jobs);
    rerun(id(sweep));
    List<Lease> slow = desk.lease(1);
    String deploy = desk.submit(job("deploy").setAfter(sweep));
    rerun(id(sweep));
    run(_ -> waived);
    if (waived) {
      desk.waive(id(sweep), "Known bug");
    }

    desk.end(slow, _ -> "a new error");

    desk.cluster.advance(2_000);
    assertThat(counts(folded(sweep)).getFailed()).isEqualTo(1);
    assertThat(counts(folded(sweep)).getWaived()).isZero();
    assertThat(desk.get(deploy).getCancelReason()).contains("did not succeed");
    rerun(id(sweep));
    run(_ -> false);
    assertThat(counts(folded(sweep)).getSucceeded()).isEqualTo(jobs);
  }

  @Test
  void aPassCountsIfItComesAfterTheFailureOfALaterRerun() {
    String sweep = desk.submit(array("1"));
    run(_ -> false);
    rerun(id(sweep).putWhere("state", ENDED));
    List<Lease> slow = desk.lease(1);
    rerun(id(sweep).putWhere("state", ENDED));
    run(_ -> true);

    desk.end(slow, _ -> "");

    assertThat(counts(folded(sweep)))
        .returns(1L, Counts::getSucceeded)
        .returns(1L, Counts::getFlaky);
  }

  @Test
  void aPassCountsIfItComesAfterTheFailureOfARerunThatItOverlapped() {
    String sweep = desk.submit(array("1"));
    run(_ -> true);
    rerun(id(sweep));
    List<Lease> first = desk.lease(1);
    rerun(id(sweep));

    desk.end(first, _ -> "broken");
    run(_ -> false);

    assertThat(counts(folded(sweep)).getSucceeded()).isEqualTo(1);
  }

  private List<String> ids(Selector.Builder selector) {
    return desk.list(selector, 100).stream().map(Job::getId).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void aPassWithOtherParametersLeavesTheFailure(int seeds) {
    String sweep = desk.submit(product(seeds, 1));
    run(index -> index == 70);
    rerun(id(sweep), Map.of("firmware", "new"));
    run(_ -> false);

    assertThat(counts(folded(sweep)))
        .extracting(Counts::getSucceeded, Counts::getFailed, Counts::getFlaky)
        .containsExactly((long) seeds, 1L, 0L);
    assertThat(counts(folded(sweep).putWhere("firmware", "fw0")))
        .extracting(Counts::getSucceeded, Counts::getFailed)
        .containsExactly(seeds - 1L, 1L);
    var failures = FailuresRequest.newBuilder().setSelector(folded(sweep)).build();
    assertThat(desk.call(JobsService::failures, failures).getGroups(0).getExample())
        .isEqualTo(sweep + ":70");
  }

  @Test
  void aFailureWithOtherParametersCountsToo() {
    String sweep = desk.submit(product(2, 1));
    run(_ -> false);
    String other = rerun(id(sweep).putWhere("state", ENDED), Map.of("firmware", "new"));
    run(index -> index == 2);

    assertThat(ids(folded(sweep).putWhere("state", "failed"))).containsExactly(other + ":2");
  }

  @Test
  void aValueThatIsSetToWhatItWasChangesNoTest() {
    String sweep = desk.submit(product(1, 2));
    run(_ -> true);
    String other = rerun(id(sweep), Map.of("firmware", "new"));
    run(_ -> true);
    String back = rerun(id(other), Map.of("firmware", "fw1"));
    run(_ -> false);

    assertThat(ids(folded(sweep)))
        .containsExactly(sweep + ":1", other + ":1", back + ":1", back + ":2", other + ":2");
    assertThat(ids(folded(sweep).putWhere("state", "flaky"))).containsExactly(back + ":2");
  }

  @Test
  void aPassAfterAFailureIsFlakyHoweverManyRunsLieBetween() {
    String sweep = desk.submit(array("1-2"));
    run(index -> index == 2);
    String cancelled = rerun(id(sweep));
    desk.act(Verb.VERB_CANCEL, id(cancelled));
    String passed = rerun(id(cancelled).putWhere("state", ENDED));
    run(_ -> false);
    rerun(id(sweep).putWhere("state", ENDED));
    run(_ -> false);

    assertThat(counts(folded(sweep)))
        .extracting(Counts::getSucceeded, Counts::getFlaky)
        .containsExactly(2L, 1L);
    assertThat(desk.list(folded(sweep), 10)).map(Job::getFlaky).containsExactly(false, true);
    assertThat(desk.get(passed + ":2").getFlaky()).isFalse();
  }

  @Test
  void aCancelledRerunDoesNotHideTheFailure() {
    String sweep = desk.submit(array("1-1"));
    run(_ -> true);
    desk.act(Verb.VERB_CANCEL, id(rerun(id(sweep))));

    assertThat(ids(folded(sweep).putWhere("state", "failed"))).containsExactly(sweep + ":1");
  }

  @Test
  void aRunThatHasNotEndedIsWaitedForThoughALaterOnePassed() {
    String sweep = desk.submit(array("1-1"));
    List<Lease> slow = desk.lease(1);
    rerun(id(sweep).putWhere("state", "running"));
    run(_ -> false);

    assertThat(counts(folded(sweep)).getRunning()).isEqualTo(1);
    desk.end(slow, _ -> "broken");
    assertThat(counts(folded(sweep)).getFailed()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-3", "1-1500"})
  void noDeleteChangesTheVerdictOnASweepThatStays(String indexes) {
    String sweep = desk.submit(array(indexes));
    run(index -> index == 1);
    String second = rerun(id(sweep).putWhere("state", ENDED).setIndexes("1-2"));
    run(_ -> false);
    String third = rerun(id(second).putWhere("state", ENDED).setIndexes("2"));
    run(_ -> true);
    Counts before = counts(folded(sweep));

    for (String rerun : List.of(second, third)) {
      assertRefused(409, () -> desk.act(Verb.VERB_DELETE, id(rerun))).contains("original first");
    }
    assertThat(counts(folded(sweep))).isEqualTo(before);
    assertThat(ids(folded(sweep).putWhere("state", "failed"))).containsExactly(third + ":2");

    desk.act(Verb.VERB_DELETE, id(sweep));
    assertRefused(409, () -> desk.act(Verb.VERB_DELETE, id(third)));
    assertThat(ids(folded(second).putWhere("state", "failed"))).containsExactly(third + ":2");
    assertThat(desk.act(Verb.VERB_DELETE, id(second))).isEqualTo(2);
    assertThat(desk.act(Verb.VERB_DELETE, id(third))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_500})
  void aQueuesDeleteTakesARerunOnlyWithItsOriginal(int size) {
    String sweep = desk.submit(array("1-" + size));
    desk.act(Verb.VERB_HOLD, id(sweep).setIndexes("3"));
    run(_ -> false);
    String failed = rerun(id(sweep).putWhere("state", ENDED).setIndexes("1"));
    run(_ -> true);

    assertThat(desk.deleteQueue("default")).isZero();
    assertThat(ids(folded(sweep).putWhere("state", "failed"))).containsExactly(failed + ":1");
    desk.act(Verb.VERB_CANCEL, id(sweep));
    assertThat(desk.deleteQueue("default")).isEqualTo(size + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_500})
  void aRerunThatGaveNoResultCanBeWithdrawn(int seeds) {
    String sweep = desk.submit(product(seeds, 1));
    run(_ -> false);
    String slip = rerun(id(sweep).putWhere("state", ENDED), Map.of("firmware", "typo"));
    desk.act(Verb.VERB_CANCEL, id(slip));
    String later = rerun(id(slip).putWhere("state", ENDED).setIndexes("2"));
    desk.act(Verb.VERB_CANCEL, id(later));

    assertRefused(409, () -> desk.act(Verb.VERB_DELETE, id(slip)));
    desk.act(Verb.VERB_DELETE, id(later));
    desk.act(Verb.VERB_DELETE, id(slip));
    assertThat(counts(folded(sweep)))
        .extracting(Counts::getTotal, Counts::getSucceeded)
        .containsExactly((long) seeds, (long) seeds);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_500})
  void readsThatRaceTheDeletionOfARerunAreAnswered(int size) {
    String sweep = desk.submit(array("1-" + size));
    run(index -> index == 2);
    Selector all = folded(sweep).build();
    for (int leadMs = -30; leadMs < 20; leadMs++) {
      String slip = rerun(id(sweep).putWhere("state", ENDED));
      desk.act(Verb.VERB_CANCEL, id(slip));
      ActRequest delete =
          ActRequest.newBuilder().setVerb(Verb.VERB_DELETE).setSelector(id(slip)).build();
      desk.cluster
          .world()
          .after(
              20 - leadMs,
              () -> {
                var _ = desk.start(JobsService::act, delete);
              });
      desk.cluster.advance(20);

      var counts = desk.start(JobsService::count, all);
      var page =
          desk.start(
              JobsService::listJobs,
              ListJobsRequest.newBuilder().setSelector(all).setPageSize(size).build());
      var failures =
          desk.start(JobsService::failures, FailuresRequest.newBuilder().setSelector(all).build());

      assertThat(desk.cluster.await(counts).getSucceeded()).isEqualTo(size - 1);
      assertThat(desk.cluster.await(page).getJobsList())
          .map(Job::getId)
          .containsExactlyElementsOf(
              IntStream.rangeClosed(1, size).mapToObj(i -> sweep + ":" + i).toList());
      assertThat(desk.cluster.await(failures).getGroups(0).getExample()).isEqualTo(sweep + ":2");
      desk.cluster.advance(100);
      assertRefused(404, () -> counts(folded(slip)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 64})
  void pagesMayEndBetweenTheJobsOfOneIndex(int pageSize) {
    String sweep = desk.submit(product(1_100, 1));
    Selector.Builder all = id(sweep).putWhere("state", "queued");
    List<String> sweeps =
        List.of(sweep, rerun(all, Map.of("firmware", "a")), rerun(all, Map.of("firmware", "b")));

    assertThat(desk.list(folded(sweep).setIndexes("60-70"), pageSize))
        .map(Job::getId)
        .containsExactlyElementsOf(
            IntStream.rangeClosed(60, 70)
                .boxed()
                .flatMap(index -> sweeps.stream().map(each -> each + ":" + index))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aListingTakesEachTestOnceThoughAnotherRunComesToStandBetweenPages(int firstPage) {
    String sweep = desk.submit(product(3, 1));
    run(index -> index == 2);
    rerun(id(sweep), Map.of("firmware", "new"));
    run(_ -> true);
    for (boolean cancelled : List.of(true, false)) {
      String standing = cancelled ? rerun(id(sweep)) : "";
      var request = ListJobsRequest.newBuilder().setSelector(folded(sweep)).setPageSize(firstPage);
      var first = desk.call(JobsService::listJobs, request.build());
      if (cancelled) {
        desk.act(Verb.VERB_CANCEL, id(standing));
      } else {
        rerun(id(sweep));
      }
      List<Job> jobs = new ArrayList<>(first.getJobsList());
      if (!first.getNextPageToken().isEmpty()) {
        request.setPageToken(first.getNextPageToken()).setPageSize(100);
        jobs.addAll(desk.call(JobsService::listJobs, request.build()).getJobsList());
      }

      assertThat(jobs)
          .map(job -> job.getIndex() + " " + job.getParamsOrThrow("firmware"))
          .containsExactlyInAnyOrder("1 fw0", "2 fw0", "2 new", "3 fw0");
    }
  }

  @Test
  void countsSayWhenStatesChoseTheirJobs() {
    String sweep = desk.submit(array("1-2"));

    assertThat(counts(id(sweep).putWhere("STATE", "queued")).getFilteredByState()).isTrue();
    assertThat(counts(id(sweep).setIndexes("1")).getFilteredByState()).isFalse();
  }

  @Test
  void aShellsVariableThatIsNamedLikeAColumnIsRefused() {
    assertRefused(400, () -> desk.submit(product(1, 1).setJob(job("sh", "-c", "run ${seed}"))))
        .contains("${seed}", "SQUALL_PARAM_SEED");
    assertRefused(400, () -> desk.submit(array("1").setJob(job("x").putEnv("A", "${index}"))))
        .contains("SQUALL_INDEX");
  }

  @Test
  void eachJobGetsItsOwnValuesInItsVariables() {
    JobSpec.Builder job =
        job("test").putEnv("A", "{b}").putEnv("FW", "{Firmware}/{index} {other} ${SEED}");
    String sweep = desk.submit(product(1, 2).setJob(job));

    assertThat(desk.lease(2))
        .map(lease -> lease.getSpec().getEnvOrThrow("FW"))
        .containsExactly("fw0/1 {other} ${SEED}", "fw1/2 {other} ${SEED}");
    String rerun = rerun(id(sweep).putWhere("state", "running"), Map.of("firmware", "new"));
    assertThat(desk.sweep(sweep).getJob().getPerJobEnvList()).containsExactly("FW");
    assertThat(desk.get(rerun + ":2").getSpec().getEnvOrThrow("FW")).startsWith("new/2");
  }

  @Test
  void aPlaceholderThatWouldNotBeReplacedIsRefused() {
    for (JobSpec.Builder job :
        List.of(
            job("x").setName("on {firmware}"),
            job("x").setQueue("q-{FIRMWARE}"),
            job("x").setCwd("/work/{index}"),
            job("x").putTags("fw", "{firmware}"),
            job("x").putRequire("{firmware}", "yes"))) {
      assertRefused(400, () -> desk.submit(product(1, 1).setJob(job))).contains("not replaced in");
    }
    for (JobSpec.Builder job :
        List.of(
            job("x").setSetupScript("get {firmware}"),
            job("x").setFinallyScript("put {firmware}"))) {
      assertRefused(400, () -> desk.submit(product(1, 1).setJob(job)))
          .contains("$SQUALL_PARAM_FIRMWARE");
    }
    String sweep = desk.submit(product(1, 1).setJob(job("x").setSetupScript("echo ${seed} {a,b}")));
    JobSpec.Builder fetch = job("x").putEnv("FW", "{firmware}").setSetupScript("get ${FW}");
    assertRefused(400, () -> desk.submit(product(1, 1).setJob(fetch))).contains("uses $FW");
    assertRefused(400, () -> rerun(id(sweep), Map.of("firmware", "{seed}"))).contains("{seed}");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_100})
  void aFailureLimitDropsNoFailureThatARerunHadYetToRecord(int size) {
    var sweep = array("1-" + size).setJob(job("test").setRetries(1));
    sweep.getOptionsBuilder().setMaxFailures(1);
    String tests = desk.submit(sweep);
    desk.run(_ -> 0);
    String rerun = desk.rerun(id(tests).setIndexes("1,2").putWhere("state", "succeeded"));
    desk.end(desk.lease(2), _ -> "broken");
    desk.cluster.advance(2_000);
    desk.end(desk.lease(2).subList(0, 1), _ -> "broken");
    desk.cluster.advance(1_000);
    desk.waive(id(rerun), "known");

    assertThat(desk.count(id(tests).setWithReruns(true).putWhere("state", "cancelled"))).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_100})
  void aRerunThatWasCancelledAfterAFailureStaysWithItsOriginal(int size) {
    String tests = desk.submit(array("1-" + size).setJob(job("test").setRetries(1)));
    desk.run(_ -> 0);
    String rerun = desk.rerun(id(tests).setIndexes("2").putWhere("state", "succeeded"));
    desk.end(desk.lease(1), _ -> "broken");
    desk.act(Verb.VERB_CANCEL, id(rerun));

    assertRefused(409, () -> desk.act(Verb.VERB_DELETE, id(rerun))).contains("counts in");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 0})
  void aWorkerOfSingleCallsRecordsAFailureThatOutlivedItsMachineAndCannotPassIt(int exitCode) {
    String id = desk.submit(job("test"));
    Lease first = desk.lease(1).getFirst();
    var failure = CompleteRequest.newBuilder().setExitCode(3).setOutput("miscompare");
    var release = ReleaseRequest.newBuilder().setId(id).setEpoch(first.getEpoch());
    release.setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT).setProvisional(failure);
    desk.cluster.call(desk.cluster.front(0).leases()::release, release.build());
    assertThat(desk.lease(1)).as("a second run").isEmpty();
    desk.cluster.advance(65_000);

    Lease last = desk.lease(1).getFirst();
    var result = last.getProvisional().toBuilder().setId(id).setEpoch(last.getEpoch());
    desk.cluster.call(
        desk.cluster.front(0).leases()::complete, result.setExitCode(exitCode).build());

    assertThat(desk.get(id).getResult())
        .returns(3, Result::getExitCode)
        .returns("miscompare", Result::getOutput);
  }

  @Test
  void aPlainWorkerRunsTheRetryOfAFailureWhoseSaveWasWithheld() {
    String id = desk.submit(job("test").setRetries(1));
    Lease first = desk.lease(1).getFirst();
    var release = ReleaseRequest.newBuilder().setId(id).setEpoch(first.getEpoch());
    release.setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT).setExitCode(3);
    release.getProvisionalBuilder().setExitCode(3).getWithheldSaveBuilder().setSequence(1);
    desk.cluster.call(desk.cluster.front(0).leases()::release, release.build());
    desk.cluster.advance(70_000);

    desk.run(_ -> 0);

    assertThat(desk.get(id).getFlaky()).isTrue();
  }
}
