package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.core.TestPartition.spec;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Crashes;
import squall.api.FailedCases;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCase.Kind;
import squall.api.OwedCase.Standing;
import squall.api.OwedCases;
import squall.api.Verb;
import squall.core.model.EntryLayout;
import squall.core.proto.Act;
import squall.core.proto.Inquire;
import squall.core.proto.Order;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;

/** The list that a partition keeps of each job's failures. */
class OwedTest {
  private static final int SKIP = 77;

  private final TestPartition partition = new TestPartition();
  private final JobSpec.Builder suite = spec().addReports("tap:-").addSkipOn(SKIP);
  private long first;

  @ParameterizedTest
  @ValueSource(strings = {"release", "loss", "retry", "cancel", "failure"})
  void noEndingForgetsAFailure(String ending) {
    suite.setRetries(ending.equals("retry") ? 1 : 0);
    Lease lease = run();
    owe(lease, shown("crc"));

    switch (ending) {
      case "release" -> partition.release(lease);
      case "loss" -> partition.letLeasesLapse();
      case "cancel" -> partition.act(partition.id(lease), Verb.VERB_CANCEL);
      default -> complete(lease, 1);
    }
    partition.advance(5_000);
    Lease next = List.of("cancel", "failure").contains(ending) ? run() : partition.lease();

    assertThat(names(next)).containsExactly("crc");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRerunThatFailedKeepsWhatItInheritedUnlessAPassHasAnswered(boolean isAnswered) {
    Lease original = run();
    owe(original, shown("crc"));
    complete(original, 1);
    Lease rerun = run();
    complete(rerun, 1);
    long eldest = first;
    first = partition.id(rerun).batch();
    if (isAnswered) {
      complete(run(), 0);
    }

    partition.act(eldest, Act.newBuilder().setVerb(Verb.VERB_DELETE));

    assertThat(names(run())).isEqualTo(isAnswered ? List.of() : List.of("crc"));
  }

  @Test
  void aFailureThatComesAfterTheCancelStillCounts() {
    Lease lease = run();
    partition.act(partition.id(lease), Verb.VERB_CANCEL);
    Lease early = run();

    owe(lease, shown("crc"));
    complete(early, 0);

    assertThat(job(lease).hasFailureBeforeCancel()).isTrue();
    assertThat(job(early).getResult().getOutput())
        .contains("failed meanwhile in " + lease.getJobId());
    assertThat(names(run())).containsExactly("crc");
  }

  @Test
  void whatFollowedASignalMarksNothingButForbidsASkip() {
    Lease lease = run();
    partition.act(partition.id(lease), Verb.VERB_CANCEL);
    owe(lease, shown("killed").clearStanding());
    Lease rerun = run();
    owe(rerun, shown("killed").clearStanding());
    partition.release(rerun);

    assertThat(job(lease).hasFailureBeforeCancel()).isFalse();
    assertThat(names(rerun)).containsExactly("killed");
    Runnable back = partition.copy();
    complete(partition.lease(), 0);
    assertThat(job(rerun))
        .returns(JOB_STATE_SUCCEEDED, Job::getState)
        .returns(false, Job::getFlaky);
    back.run();
    complete(partition.lease(), SKIP);
    assertThat(job(rerun).getState()).isEqualTo(JOB_STATE_FAILED);
  }

  @Test
  void aFailedEndingRaisesOnlyWhatCameBeforeTheSignal() {
    Lease lease = run();
    owe(lease, shown("crc").clearStanding(), shown("killed").clearStanding().setAfterSignal(true));

    complete(lease, 1);

    assertThat(run().getOwed().getCasesList())
        .extracting(OwedCase::getStanding)
        .containsExactly(Standing.STANDING_RECORDED, Standing.STANDING_UNSPECIFIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aUserCanFailAJobThatHasTimedOutOnlyWhileItsCommandRuns(boolean stillRuns) {
    Lease lease = run();
    var timeout = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_TIMEOUT).setExitCode(1);
    partition.send(partition.report(lease).setProvisional(timeout.setStillRuns(stillRuns)));
    Act.Builder fail = Act.newBuilder().setVerb(Verb.VERB_FAIL);
    fail.getEndOrderBuilder().getFailBuilder().setReason("It hangs");

    assertThat(partition.act(first, fail).getChanged()).isEqualTo(stillRuns ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashCountsOnlyIfItsAttemptEndsAsAFailure(boolean fails) {
    suite.setRetries(1);
    Lease lease = run();
    owe(lease, crash());

    var _ =
        fails
            ? partition.send(partition.finish(lease, verdict(lease, 139)))
            : partition.release(lease);
    partition.advance(5_000);

    assertThat(names(partition.lease())).isEqualTo(fails ? List.of("(crash)") : List.of());
  }

  @ParameterizedTest
  @CsvSource({"139, true", "1, true", "127, false", "-1, false"})
  void aFailureWhoseReportsWereNeverReadIsACrash(int exitCode, boolean isOwed) {
    partition.complete(run(), exitCode, "");

    assertThat(names(run())).isEqualTo(isOwed ? List.of("(crash)") : List.of());
  }

  @Test
  void aRepeatedMessageUndoesNothing() {
    Lease lease = run();
    OwedCase.Builder placeholder = shown("missing").setAlone(true).setReading(1);
    owe(lease, placeholder, shown("crc").setReading(1).clearStanding());
    owe(lease, withdrawal("missing").setReading(2), shown("crc").setReading(3).setIds(0, 7));
    owe(
        lease,
        placeholder,
        shown("crc").setReading(1).clearStanding(),
        withdrawal("crc").setReading(4));
    partition.release(lease);

    assertThat(partition.lease().getOwed().getCasesList())
        .singleElement()
        .returns(List.of(7L), OwedCase::getIdsList)
        .returns(Standing.STANDING_SHOWN, OwedCase::getStanding);
  }

  @Test
  void aConvictionDropsTheCrashesOfItsMachineButNotItsFailedCases() {
    Lease lease = run();
    owe(lease, shown("crc"), crash());
    partition.send(
        partition
            .report(lease)
            .setErased(Verdict.newBuilder().setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT)));
    partition.worker = "sound";
    Runnable back = partition.copy();
    Lease next = partition.lease();

    assertThat(names(next)).containsExactly("crc");
    complete(next, 0);
    assertThat(job(next)).returns(JOB_STATE_SUCCEEDED, Job::getState).returns(false, Job::getFlaky);
    back.run();
    complete(partition.lease(), SKIP);
    assertThat(job(next).getResult().getOutput()).contains("the failure of crc stands");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondRunRefutesACrashUnlessItHasANewSkip(boolean hasNewSkip) {
    Lease lease = run();
    owe(lease, crash());
    partition.send(partition.forReview(lease, verdict(lease, 139)));
    partition.worker = "other";
    Lease second = partition.lease();
    Verdict.Builder pass = verdict(second, 0);
    pass.getStoredBuilder()
        .getReportBuilder()
        .setSkippedAfterCrash(hasNewSkip)
        .getCountsBuilder()
        .setTotal(2)
        .setSkipped(1);

    partition.send(partition.forReview(second, pass));

    assertThat(names(second)).containsExactly("(crash)");
    var inquiry = Inquire.newBuilder().setBatch(first).setIndex(1).setEpoch(lease.getEpoch());
    assertThat(partition.order(Order.newBuilder().setInquire(inquiry)).getReview().getRefuted())
        .isEqualTo(!hasNewSkip);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBrokenMachineErasesNoCrashOfAnotherWithItsName(boolean isAnother) {
    Lease lease = run();
    owe(lease, crash());
    partition.send(partition.forReview(lease, verdict(lease, 139)).setInstance(1));
    Lease second = partition.lease();
    owe(second, crash());

    Verdict.Builder inDoubt = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT);
    partition.send(partition.report(second).setErased(inDoubt).setInstance(isAnother ? 2 : 1));

    assertThat(names(partition.lease())).isEqualTo(isAnother ? List.of("(crash)") : List.of());
  }

  @Test
  void aPassThatSkippedAfterACrashIsNoResult() {
    partition.complete(run(), 139, "");
    Lease rerun = run();
    Verdict.Builder pass = verdict(rerun, 0);
    pass.getStoredBuilder().getReportBuilder().setSkippedAfterCrash(true);

    partition.send(partition.finish(rerun, pass));

    assertThat(job(rerun).getResult().getOutput()).contains("--may-skip");
  }

  @Test
  void aRerunCanPassAfterHundredsOfDifferentFailures() {
    partition.fidgets = false;
    suite.setRetries(150);
    Lease lease = run();
    for (int i = 0; i < 150; i++) {
      owe(lease, shown("case " + i));
      complete(lease, 1);
      partition.advance(61_000);
      lease = partition.lease();
    }

    assertThat(names(lease)).hasSize(150).allMatch(it -> it.startsWith("case "));
    assertThat(job(lease).getAttemptsList())
        .hasSizeLessThan(22)
        .anyMatch(it -> it.getUnlistedReports());
    complete(lease, 0);
    assertThat(job(lease)).returns(JOB_STATE_SUCCEEDED, Job::getState).returns(true, Job::getFlaky);
  }

  @Test
  void pastItsBoundAListLetsNoRunPassAndSaysSo() {
    partition.fidgets = false;
    Lease lease = run();
    for (int i = 0; i < 40; i++) {
      owe(lease, shown(i + "x".repeat(60_000)));
    }

    complete(lease, 0);

    assertThat(job(lease).getResult().getOutput()).contains("more failed cases than the 2 MiB");
    OwedCases owed = run().getOwed();
    assertThat(owed.getSerializedSize()).isLessThan(Limits.OWED_CASES_BYTES);
    assertThat(owed.getCasesList().getLast().getKind()).isEqualTo(Kind.KIND_UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 0, 0, boot > uart",
    "true, 1, 0, (failures that Squall 0.5.0 kept without their names);boot > uart",
    "true, 0, 900, (failures that Squall 0.5.0 kept without their names);boot > uart",
    "false, 0, 0, (failures that Squall 0.4.0 named less exactly)"
  })
  void anEarlierReleasesFailuresAreOwedByNameOrRefused(
      boolean fullyNamed, int keys, int digested, String owed) {
    partition.format = 10;
    Lease lease = run();
    FailedCases.Builder failed = FailedCases.newBuilder().addNames("boot { > uart");
    failed
        .setWhole(fullyNamed && digested == 0)
        .setRan(digested)
        .addAllKeys(List.of(7).subList(0, keys));
    Verdict.Builder result = verdict(lease, 1);
    result
        .getStoredBuilder()
        .getReportBuilder()
        .clearEpoch()
        .setFullyNamed(fullyNamed)
        .setFailedCases(failed);
    partition.send(partition.finish(lease, result));
    partition.format = EntryLayout.FORMAT;

    assertThat(String.join(";", names(run()))).isEqualTo(owed);
  }

  /** Submits the sweep, or a rerun of it, and leases its one job. */
  private Lease run() {
    var sweep = SweepDefinition.newBuilder().setIndexes("1").setRerunOf(first);
    long id = partition.submit(TestPartition.sweep(suite, sweep));
    first = first == 0 ? id : first;
    return partition.lease();
  }

  private Job job(Lease lease) {
    return partition.job(partition.id(lease));
  }

  private void owe(Lease lease, OwedCase.Builder... cases) {
    OwedCases.Builder owed = OwedCases.newBuilder();
    List.of(cases).forEach(owed::addCases);
    partition.send(partition.report(lease).setOwed(owed));
  }

  private void complete(Lease lease, int exitCode) {
    partition.send(partition.finish(lease, verdict(lease, exitCode)));
  }

  private static Verdict.Builder verdict(Lease lease, int exitCode) {
    Verdict.Builder verdict = Verdict.newBuilder().setExitCode(exitCode);
    var report = verdict.getStoredBuilder().getReportBuilder().setEpoch(lease.getEpoch());
    report.addAllHeldTo(lease.getOwed().getRunsList());
    report
        .getCountsBuilder()
        .setTotal(1)
        .setPassed(exitCode == 1 ? 0 : 1)
        .setFailed(exitCode == 1 ? 1 : 0);
    return verdict.setOutcome(exitCode == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED);
  }

  private static OwedCase.Builder shown(String name) {
    OwedCase.Builder owed = OwedCase.newBuilder().setKey(name.hashCode()).addIds(1);
    owed.getFailedBuilder().setName(name);
    return owed.setStanding(Standing.STANDING_SHOWN);
  }

  private static OwedCase.Builder withdrawal(String name) {
    return OwedCase.newBuilder().setKey(name.hashCode()).setKind(Kind.KIND_WITHDRAWN);
  }

  private static OwedCase.Builder crash() {
    return Crashes.owed(Outcome.OUTCOME_FAILED).setKey(1).addIds(1);
  }

  private static List<String> names(Lease lease) {
    return lease.getOwed().getCasesList().stream().map(it -> it.getFailed().getName()).toList();
  }
}
