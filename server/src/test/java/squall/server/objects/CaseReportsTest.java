package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Ability;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.CaseCounts;
import squall.api.CaseReport;
import squall.api.CaseState;
import squall.api.Checkpoint;
import squall.api.CheckpointRequest;
import squall.api.FailedCases;
import squall.api.GetSweepRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.ListCasesRequest;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.OweRequest;
import squall.api.ReleaseRequest;
import squall.api.RerunRequest;
import squall.api.Retries;
import squall.api.SavedFailures;
import squall.api.Stored;
import squall.api.SubmitRequest;
import squall.api.Verb;
import squall.server.jobs.Desk;
import squall.server.jobs.JobsService;

class CaseReportsTest {
  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;
  private final JobSpec.Builder suite = job("suite").addReports("tap:-").addSkipOn(77);

  @Test
  void aWorkerThatCannotReadReportsGetsNoJobThatHasThem() {
    desk.submit(suite);
    desk.submit(SubmitRequest.newBuilder().addJobs(suite).addJobs(suite));
    desk.submit(array("1-2").setJob(suite));

    depot.abilities = List.of(Ability.ABILITY_FILES);
    assertThat(depot.leaseAll()).isEmpty();
    depot.abilities = List.of(Ability.ABILITY_REPORTS);
    assertThat(depot.leaseAll()).as("as a worker of 0.4.0").isEmpty();

    depot.abilities = List.of(Ability.ABILITY_REPORTS, Ability.ABILITY_FAILED_CASES);
    assertThat(depot.leaseAll()).as("as a worker of 0.5.0").isEmpty();

    depot.abilities = List.of(Ability.ABILITY_REPORTS, Ability.ABILITY_OWED_CASES);
    assertThat(depot.leaseAll()).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, 0, '', true",
    "77, 0, 0, '', true",
    "0, 0, 0, '', false",
    "0, 1, 1, '', false",
    "77, 0, 1, '', false",
    "0, 1, 0, cut, false",
    "1, 1, 0, '', false"
  })
  void aPlainCompletePassesOnlyWithAReportThatDoes(
      int exitCode, int passed, int failed, String problem, boolean passes) {
    String id = desk.submit(suite);
    Stored.Builder stored = Stored.newBuilder();

    depot.complete(
        depot.lease(),
        exitCode,
        passed + failed == 0
            ? stored
            : stored.setReport(report(passed, failed).setProblem(problem)));

    assertThat(desk.get(id).getState())
        .isEqualTo(passes ? JobState.JOB_STATE_SUCCEEDED : JobState.JOB_STATE_FAILED);
  }

  @Test
  void badSettingsAndCountsThatHideACaseAreRefused() {
    for (String bad : List.of("xunit:a", "junit:-", "tap:", "tap:/a", "junit:../a")) {
      assertRefused(400, () -> desk.submit(job("suite").addReports(bad))).contains("report");
    }
    desk.submit(suite);
    Lease lease = depot.lease();
    Stored.Builder hiding =
        Stored.newBuilder().setReport(report(1, 0).addCases(one(CaseState.CASE_STATE_FAILED)));

    assertRefused(400, () -> depot.complete(lease, 0, hiding)).contains("`counts`");
  }

  @Test
  void aSweepCountsOnlyTheCasesOfItsResults() {
    String sweep = desk.submit(array("1-2").setJob(suite.setRetries(1)));
    depot
        .leaseAll()
        .forEach(it -> depot.complete(it, 0, Stored.newBuilder().setReport(report(4, 1))));
    depot.pass(5_000);
    depot
        .leaseAll()
        .forEach(
            it ->
                depot.complete(it, 0, Stored.newBuilder().setReport(report(3, it.getIndex() - 1))));

    assertThat(
            desk.call(JobsService::getSweep, GetSweepRequest.newBuilder().setId(sweep).build())
                .getCases())
        .isEqualTo(report(6, 1).getCounts());
  }

  @Test
  void aRetryHearsOfAFailedCaseHoweverManyAttemptsCameBetween() {
    desk.submit(suite.setRetries(1).addRetryOn(75).setRetryOnLimit(30));
    depot.complete(depot.lease(), 1, crcFailed());
    for (int excused = 0; excused < 25; excused++) {
      depot.pass(61_000);
      depot.complete(depot.lease(), 75, Stored.newBuilder());
    }
    depot.pass(61_000);

    assertThat(depot.lease().getAttempts(0).getFailedCases().getNamesList()).containsExactly("crc");
  }

  @Test
  void aRetryHearsOfACaseThatFailedOnceAmongManyFailuresOfAnother() {
    Lease last = afterFailures(30, attempt -> attempt == 22 ? "crc" : "usb");

    assertThat(owedBy(last)).contains("crc", "usb");
    assertThat(last.getAttemptsList()).hasSize(19);
  }

  @Test
  void itHearsOfEveryCaseThoughEachAttemptFailedAnother() {
    assertThat(owedBy(afterFailures(99, attempt -> "t" + attempt)))
        .isEqualTo(IntStream.range(0, 99).mapToObj(attempt -> "t" + attempt).toList());
  }

  @Test
  void failuresThatAreTooManyToKeepLetNoRunPass() {
    Lease last = afterFailures(110, attempt -> "t" + attempt);

    assertThat(last.getAttemptsList()).hasSize(99);
    assertThat(owedBy(last)).containsOnlyOnce("(failures of too many attempts to keep)");
  }

  private Lease afterFailures(int attempts, IntFunction<String> failedCase) {
    desk.submit(suite.setRetries(attempts));
    for (int i = 0; i < attempts; i++) {
      var failed = FailedCases.newBuilder().setWhole(true).addNames(failedCase.apply(i));
      depot.complete(
          depot.lease(), 1, Stored.newBuilder().setReport(report(0, 1).setFailedCases(failed)));
      depot.pass(61_000);
    }
    return depot.lease();
  }

  private static List<String> owedBy(Lease lease) {
    return lease.getOwed().getCasesList().stream().map(it -> it.getFailed().getName()).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSavesFailuresReachTheNextHolderAndAreNoPartOfItsBytes(boolean inStore) {
    String id = desk.submit(suite.setKeepCheckpoint(true));
    Lease first = depot.lease();
    var save = CheckpointRequest.newBuilder().setId(id).setEpoch(first.getEpoch()).setSequence(1);
    if (inStore) {
      save.setObject(depot.uploadCheckpoint(first, 1));
    } else {
      save.setData(ByteString.copyFrom(new byte[9]));
    }
    var leases = depot.cluster.front(0).leases();
    var failures =
        SavedFailures.newBuilder()
            .addAllCleared(Collections.nCopies(Limits.SAVED_CASES_BYTES / Long.BYTES, 1L));
    CheckpointRequest most = save.setFailures(failures).build();
    CheckpointRequest tooMany = save.setFailures(failures.mergeFrom(most.getFailures())).build();

    assertRefused(413, () -> depot.cluster.call(leases::saveCheckpoint, tooMany));
    depot.cluster.call(leases::saveCheckpoint, most);
    depot.pass(Depot.TEN_MINUTES_MS);
    Lease next = depot.lease();

    assertThat(next.getCheckpoint())
        .returns(most.getFailures(), Checkpoint::getFailures)
        .returns(most.getData(), Checkpoint::getData)
        .returns(most.getObject(), Checkpoint::getObject);
    assertThat(depot.objects()).hasSize(inStore ? 1 : 0);
    depot.complete(next, 1, Stored.newBuilder());
    assertThat(desk.get(id).getCheckpoint().getSize()).isEqualTo(9);
  }

  @Test
  void aRerunHearsOfACaseThatFailedBeforeTheLastAttempt() {
    String sweep = desk.submit(array("1").setJob(suite.setRetries(1)));
    depot.complete(depot.lease(), 1, crcFailed());
    depot.pass(5_000);
    depot.complete(depot.lease(), 139, Stored.newBuilder());
    desk.call(JobsService::rerun, RerunRequest.newBuilder().setSelector(Desk.id(sweep)).build());

    assertThat(owedBy(depot.lease())).containsExactlyInAnyOrder("crc", "(crash)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExcusedExitExcusesNoFailedCase(boolean caseFailed) {
    String id = desk.submit(suite.addRetryOn(75));
    depot.complete(depot.lease(), 75, caseFailed ? crcFailed() : Stored.newBuilder());
    depot.pass(5_000);

    depot.complete(depot.lease(), 77, Stored.newBuilder());

    assertThat(desk.get(id).getState())
        .isEqualTo(caseFailed ? JobState.JOB_STATE_FAILED : JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void casesThatFailedBeforeAReleaseOutlastItAndACancel() {
    String sweep = desk.submit(array("1").setJob(suite));
    FailedCases crc = crcFailed().getReport().getFailedCases();
    for (int slice = 0; slice < 25; slice++) {
      Lease lease = depot.lease();
      var release = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      release.setFailedCases(slice == 20 ? crc : crc.toBuilder().setNames(0, "usb").build());
      depot.cluster.call(depot.cluster.front(0).leases()::release, release.build());
    }
    assertThat(depot.lease().getAttemptsList())
        .filteredOn(attempt -> Retries.isFailure(attempt, suite.build()))
        .map(Attempt::getFailedCases)
        .contains(crc);

    desk.act(Verb.VERB_CANCEL, Desk.id(sweep));
    desk.rerun(Desk.id(sweep).putWhere("state", "cancelled"));

    assertThat(owedBy(depot.lease())).contains("crc");
  }

  @Test
  void aCancelKeepsTheFailedCasesOfACheckpoint() {
    var saved = SavedFailures.newBuilder().addKeys(1).addCases(Case.newBuilder().setName("crc"));

    assertThat(owedAfterACancel(saved)).containsExactly("crc");
  }

  @Test
  void itKeepsAFailedImportAndRefusesCasesWhoseNamesDidNotFit() {
    Case module = Case.newBuilder().setName("usb").setScope("usb").setFixture(true).build();

    assertThat(owedAfterACancel(SavedFailures.newBuilder().addKeys(1).addCases(module).addKeys(2)))
        .containsExactly("usb", "(failures that Squall 0.5.0 kept without their names)");
  }

  @Test
  void aSavedFailureWhoseKeyHasItsSuiteIsOwedByThatKey() {
    desk.submit(array("1").setJob(suite));
    Lease lease = depot.lease();
    var save = CheckpointRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    save.getFailuresBuilder().addKeys(5L << Integer.SIZE | 7).addCasesBuilder().setName("crc");
    depot.cluster.call(
        depot.cluster.front(0).leases()::saveCheckpoint, save.setSequence(1).build());
    depot.pass(60_000);

    assertThat(depot.lease().getOwed().getCasesList())
        .map(it -> List.of(it.getFailed().getName(), it.getIdHash(), it.getPathHash()))
        .containsExactly(List.of("crc", 5, 7));
  }

  @Test
  void aSaveWhoseReportWasOnlyUnfinishedIsNoFailure() {
    long name = Hashing.murmur3_32_fixed().hashString("(unfinished)", UTF_8).padToLong();
    var saved = SavedFailures.newBuilder().addKeys(name << Integer.SIZE | 7);
    saved.addCasesBuilder().setName("a.tap").setScope("").setFixture(true);

    assertThat(owedAfterACancel(saved)).isEmpty();
  }

  @Test
  void norIsOneThatHasAnsweredAllEarlierFailures() {
    assertThat(owedAfterACancel(SavedFailures.newBuilder().setFromEpoch(1))).isEmpty();
  }

  @Test
  void norIsOneThatOnlyCarriesTheFailuresOfOtherRuns() {
    assertThat(owedAfterACancel(SavedFailures.newBuilder().addKeys(1).setOfOtherRuns(true)))
        .isEmpty();
  }

  private List<String> owedAfterACancel(SavedFailures.Builder saved) {
    String sweep = desk.submit(array("1").setJob(suite));
    Lease lease = depot.lease();
    var save = CheckpointRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    save.setSequence(1).setFailures(saved);
    depot.cluster.call(depot.cluster.front(0).leases()::saveCheckpoint, save.build());

    desk.act(Verb.VERB_CANCEL, Desk.id(sweep));
    desk.rerun(Desk.id(sweep).putWhere("state", "cancelled"));

    return owedBy(depot.lease());
  }

  @Test
  void aPassClearsNoFailureThatItWasNotHeldTo() {
    String sweep = desk.submit(array("1").setJob(suite));
    depot.complete(depot.lease(), 1, crcFailed());
    for (String key : List.of("a", "b")) {
      desk.call(
          JobsService::rerun,
          RerunRequest.newBuilder().setSelector(Desk.id(sweep)).setKey(key).build());
    }
    List<Lease> both = depot.leaseAll();
    assertThat(both.getLast().getOwed().getRunsList()).containsExactly(sweep + ":1");

    depot.complete(both.getFirst(), 1, crcFailed());
    depot.complete(
        both.getLast(), 0, Stored.newBuilder().setReport(report(1, 0).addHeldTo(sweep + ":1")));

    assertThat(desk.get(both.getLast().getJobId()).getState()).isEqualTo(JobState.JOB_STATE_FAILED);
  }

  @Test
  void aStoredListIsReadUntilItsJobIsDeleted() {
    String id = passedWithAStoredList();
    depot.pass(Depot.TEN_MINUTES_MS);

    assertThat(casesOf(id)).containsExactly(one(CaseState.CASE_STATE_PASSED).build());

    desk.act(Verb.VERB_DELETE, Desk.id(id));
    depot.pass(Depot.TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {Depot.URL, "s3://other"})
  void aListInAnUnmountedStoreIsNotMissingUntilAStoreIsSetAgain(String next) throws IOException {
    String id = passedWithAStoredList();
    for (String name : List.copyOf(depot.bucket.names())) {
      depot.bucket.delete(List.of(depot.bucket.stat(name)));
    }

    assertRefused(503, () -> casesOf(id)).contains("mount it");
    if (next.equals(Depot.URL)) {
      depot.setStore(next);
    } else {
      depot.setOnlyStore(next, Depot.URL);
    }
    assertRefused(404, () -> casesOf(id)).contains("no such object");
  }

  @Test
  void aFailedAttemptsListStaysUntilItsJobIsDeleted() {
    String id = desk.submit(suite.setRetries(1));
    Lease first = depot.lease();
    CaseReport all = CaseReport.newBuilder().addCases(one(CaseState.CASE_STATE_FAILED)).build();
    ObjectRef list =
        depot.upload(Depot.by(first), NewObject.newBuilder().setLabel("cases"), all.toByteArray());
    depot.complete(
        first,
        1,
        Stored.newBuilder().setReport(report(0, 1).setList(list).setEpoch(first.getEpoch())));
    depot.pass(Depot.TEN_MINUTES_MS);
    Lease retry = depot.lease();
    depot.complete(
        retry, 0, Stored.newBuilder().setReport(report(1, 0).setEpoch(retry.getEpoch())));
    depot.pass(Depot.TEN_MINUTES_MS);

    var request = ListCasesRequest.newBuilder().setId(id).setEpoch(first.getEpoch()).build();
    assertThat(retry.getAttempts(0).hasReport()).isFalse();
    assertThat(
            depot.cluster.call(depot.cluster.front(0).suites()::listCases, request).getCasesList())
        .isEqualTo(all.getCasesList());

    desk.act(Verb.VERB_DELETE, Desk.id(id));
    depot.pass(Depot.TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void anOwedCaseMustHaveAKeyAndAName() {
    desk.submit(suite);
    Lease lease = depot.lease();
    var owe = OweRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    owe.getOwedBuilder().addCasesBuilder().setKey(1).addIds(1);

    assertRefused(400, () -> depot.cluster.call(depot.cluster.front(0).leases()::owe, owe.build()))
        .contains("a name");
  }

  @Test
  void aRerunAddsToWhatItsOriginalMaySkip() {
    assertRefused(400, () -> desk.submit(job("plain").addMaySkip("a"))).contains("`reports`");
    String sweep = desk.submit(array("1").setJob(suite.addMaySkip("a*")));
    depot.complete(depot.lease(), 139, Stored.newBuilder());

    desk.call(
        JobsService::rerun,
        RerunRequest.newBuilder()
            .setSelector(Desk.id(sweep))
            .addMaySkip("b")
            .addMaySkip("a*")
            .build());

    assertThat(depot.lease().getSpec().getMaySkipList()).containsExactly("a*", "b");
  }

  private String passedWithAStoredList() {
    String id = desk.submit(suite);
    Lease lease = depot.lease();
    CaseReport all = CaseReport.newBuilder().addCases(one(CaseState.CASE_STATE_PASSED)).build();
    ObjectRef list =
        depot.upload(Depot.by(lease), NewObject.newBuilder().setLabel("cases"), all.toByteArray());
    depot.complete(lease, 0, Stored.newBuilder().setReport(report(1, 0).setList(list)));
    return id;
  }

  private List<Case> casesOf(String id) {
    var request = ListCasesRequest.newBuilder().setId(id).build();
    return depot.cluster.call(depot.cluster.front(0).suites()::listCases, request).getCasesList();
  }

  private static Stored.Builder crcFailed() {
    return Stored.newBuilder()
        .setReport(
            report(0, 1)
                .setFailedCases(FailedCases.newBuilder().setWhole(true).addNames("crc"))
                .setFullyNamed(true));
  }

  private static Case.Builder one(CaseState state) {
    return Case.newBuilder().setName("crc").setState(state);
  }

  private static CaseReport.Builder report(int passed, int failed) {
    return CaseReport.newBuilder()
        .setCounts(
            CaseCounts.newBuilder()
                .setTotal((long) passed + failed)
                .setPassed(passed)
                .setFailed(failed));
  }
}
