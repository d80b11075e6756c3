package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.OwedCase.Standing.STANDING_SHOWN;
import static squall.api.OwedCase.Standing.STANDING_UNSPECIFIED;
import static squall.core.TestPartition.spec;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Case;
import squall.api.CaseTrail;
import squall.api.CaseTrails;
import squall.api.Crashes;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.api.OwedCase.Standing;
import squall.api.OwedCases;
import squall.api.Verb;
import squall.core.proto.Act;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;

/** What the holder of a lost lease says afterwards. */
class LateWordsTest {
  private static final int SKIP = 77;
  private static final String DOUBT = "may have skipped that, or left it out";

  private final TestPartition partition = new TestPartition();
  private final JobSpec.Builder suite = spec().addReports("tap:-").addSkipOn(SKIP);
  private long first;

  @Test
  void aFailureKeepsItsStandingAndACrashCountsOnceItsCommandIsKnownToHaveFailed() {
    Lease lost = lost();
    owe(lost, shown("crc"), afterSignal("killed"), Crashes.owed(Outcome.OUTCOME_FAILED).setKey(1));
    Runnable back = partition.copy();

    assertThat(standings(partition.lease())).containsExactly(STANDING_SHOWN, STANDING_UNSPECIFIED);
    back.run();
    tellExit(lost);
    assertThat(standings(partition.lease()))
        .containsExactly(STANDING_SHOWN, STANDING_UNSPECIFIED, STANDING_SHOWN);
  }

  @Test
  void itTakesNothingBackSoAPlaceholderOnlyForbidsASkip() {
    Lease lost = run();
    owe(lost, shown("crc").setAlone(true));
    partition.letLeasesLapse();

    owe(
        lost,
        shown("crc").setKind(OwedCase.Kind.KIND_WITHDRAWN).setReading(2),
        shown("crc").clearStanding().setReading(3),
        shown("missing").setAlone(true).setPlaceholder(true));
    tellExit(lost);

    assertThat(standings(partition.lease())).containsExactly(STANDING_SHOWN, STANDING_UNSPECIFIED);
  }

  @ParameterizedTest
  @CsvSource({"1, 7, true", "1, 8, false", "0, 7, false", "2, 7, false", "-1, 7, false"})
  void itCountsOnlyFromTheHolderOfALeaseThatWasLost(int epoch, int secret, boolean counts) {
    partition.secret = 7;
    Lease lost = lost();
    partition.release(partition.lease());
    Lease claimed = lost.toBuilder().setEpoch(epoch).build();
    partition.secret = secret;

    owe(claimed, shown("crc"));
    tellExit(claimed);

    Lease next = partition.lease();
    assertThat(standings(next)).hasSize(counts ? 1 : 0);
    assertThat(next.getAttempts(0).getFailedUnheard()).isEqualTo(counts);
    assertThat(next.getAttempts(0).getOutlived()).isEqualTo(counts);
  }

  @Test
  void itCountsThoughTheJobNoLongerListsThatAttempt() {
    Lease lost = lost();
    for (int i = 0; i < 25; i++) {
      partition.endSlice(partition.lease());
    }

    owe(lost, shown("crc"));

    assertThat(standings(partition.lease())).containsExactly(STANDING_SHOWN);
  }

  @ParameterizedTest
  @CsvSource({
    "true, +crc ~usb, true",
    "true, +adc ~crc, false",
    "true, +adc, false",
    "false, +adc ~usb, true",
    "false, +adc ~crc, false"
  })
  void aPassThatMayHaveMissedItRunsAgainOrIsInDoubt(boolean isShown, String did, boolean stands) {
    Lease lost = lost();
    Lease unaware = partition.lease();
    OwedCase.Builder crc = isShown ? shown("crc") : afterSignal("crc");
    Runnable back = partition.copy();

    owe(lost, crc);
    pass(unaware, did);
    assertThat(job(lost).getState()).isEqualTo(stands ? JOB_STATE_SUCCEEDED : JOB_STATE_QUEUED);

    back.run();
    pass(unaware, did);
    Job before = job(lost);
    owe(lost, crc);
    assertThat(job(lost).getResult()).isEqualTo(before.getResult());
    assertThat(job(lost).getLateFailure().contains(DOUBT)).isEqualTo(!stands);
    assertThat(job(lost).getFlaky()).isEqualTo(stands && isShown);
    assertThat(standings(run())).as("a rerun owes it").hasSize(stands ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPassWithNoTrailGoesByItsCountsAndRunsAgainOnlyOnce(int skips) {
    Lease lost = lost();
    Lease unaware = partition.lease();
    owe(lost, afterSignal("crc"));

    passWithCounts(unaware, skips);

    if (skips > 0) {
      assertThat(job(lost).hasResult()).isFalse();
      Lease aware = partition.lease();
      assertThat(standings(aware)).hasSize(1);
      owe(lost, afterSignal("crc"));
      passWithCounts(aware, skips);
    }
    assertThat(job(lost).getState()).isEqualTo(JOB_STATE_SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itBindsTheRerunOfAJobThatHasEnded(boolean isCancelled) {
    Lease lost = lost();
    if (isCancelled) {
      partition.act(partition.id(lost), Verb.VERB_CANCEL);
    } else {
      Verdict.Builder failure = verdict(lost, 1);
      failure.getStoredBuilder().getReportBuilder().getCountsBuilder().setFailed(1);
      partition.send(partition.finish(partition.lease(), failure));
    }

    owe(lost, shown("crc"));

    assertThat(standings(run())).containsExactly(STANDING_SHOWN);
    assertThat(job(lost).hasFailureBeforeCancel()).isEqualTo(isCancelled);
  }

  @ParameterizedTest
  @CsvSource({"+crc, true", "+adc ~crc, false"})
  void andARerunThatRunsOrHasPassed(String did, boolean stands) {
    Lease lost = lost();
    partition.act(partition.id(lost), Verb.VERB_CANCEL);
    Lease rerun = run();
    Runnable back = partition.copy();

    owe(lost, shown("crc"));
    pass(rerun, did);
    assertThat(job(rerun).getState()).isEqualTo(stands ? JOB_STATE_SUCCEEDED : JOB_STATE_QUEUED);

    back.run();
    pass(rerun, did);
    owe(lost, shown("crc"));
    assertThat(job(rerun).getLateFailure().contains(DOUBT)).isEqualTo(!stands);
  }

  @ParameterizedTest
  @CsvSource({"+crc, true", "+adc ~crc, false"})
  void andAnOlderRunThatPassedAfterThatRerun(String did, boolean stands) {
    var sweep = SweepDefinition.newBuilder().setIndexes("1");
    first = partition.submit(TestPartition.sweep(suite, sweep));
    partition.act(first, Act.newBuilder().setVerb(Verb.VERB_HOLD));
    Lease lost = lost();
    pass(partition.lease(), "+adc ~crc");
    partition.act(first, Act.newBuilder().setVerb(Verb.VERB_RELEASE));
    Lease older = partition.lease();
    passUnwarned(older, did);
    assertThat(job(older).getResult().getFailedAfterList()).hasSize(1);

    owe(lost, shown("crc"));

    assertThat(job(lost).getInDoubt()).isTrue();
    assertThat(job(older).getInDoubt()).isEqualTo(!stands);
  }

  /** A worker of f2ec0117 does not say which pass would clear a failure. */
  @Test
  @Tag("known-issue")
  void aPassOfThatCaseStandsThoughAnEarlierWorkerTellsOfItsFailure() {
    Lease lost = lost();
    pass(partition.lease(), "+crc");

    owe(lost, shown("crc").clearClearedBy());

    assertThatThrownBy(() -> assertThat(job(lost).getInDoubt()).as("in doubt").isFalse())
        .hasMessageContaining("in doubt");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, SKIP})
  void aFailedCommandIsAnsweredByAPassButNotByASkip(int exitCode) {
    suite.clearReports();
    Lease lost = lost();
    Lease next = partition.lease();
    Runnable back = partition.copy();

    tellExit(lost);
    partition.complete(next, exitCode, "");
    assertThat(job(lost).getState())
        .isEqualTo(exitCode == 0 ? JOB_STATE_SUCCEEDED : JOB_STATE_FAILED);

    back.run();
    partition.complete(next, exitCode, "");
    tellExit(lost);
    assertThat(job(lost).getLateFailure()).contains("exit code 1");
    assertThat(job(lost).getLateFailure().contains(DOUBT)).isEqualTo(exitCode != 0);
    assertThat(job(lost).getFlaky()).isEqualTo(exitCode == 0);
  }

  @Test
  void entriesOfFormat11ReplayAsTheyDid() {
    partition.format = 11;
    Lease lost = lost();

    owe(lost.toBuilder().setEpoch(0).build(), shown("crc"));

    assertThat(standings(partition.lease())).containsExactly(STANDING_UNSPECIFIED);
  }

  private Lease lost() {
    Lease lease = run();
    partition.letLeasesLapse();
    return lease;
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

  private void tellExit(Lease lease) {
    partition.send(partition.report(lease).setFailedUnheard(Verdict.newBuilder().setExitCode(1)));
  }

  /** Takes cases with a mark of + for a pass, or ~ for a skip. */
  private void pass(Lease lease, String cases) {
    assertThat(lease.getOwed().getWordMayCome()).isTrue();
    passUnwarned(lease, cases);
  }

  private void passUnwarned(Lease lease, String cases) {
    Verdict.Builder pass = verdict(lease, 0);
    var report = pass.getStoredBuilder().getReportBuilder();
    CaseTrail.Part.Builder part = report.getTrailBuilder().addPartsBuilder();
    part.setEpoch(lease.getEpoch());
    for (String marked : cases.split(" ", -1)) {
      Case one = Case.newBuilder().setName(marked.substring(1)).build();
      if (marked.startsWith("+")) {
        part.addPassed(one.getName().hashCode());
      } else {
        part.addAllSkipped(CaseTrails.hashesOfSkip(one, false)).setSkipsUndeclared(true);
      }
    }
    report.getCountsBuilder().setPassed(1).setSkipped(part.getSkippedCount());
    partition.send(partition.finish(lease, pass));
  }

  private void passWithCounts(Lease lease, int skips) {
    Verdict.Builder pass = verdict(lease, 0);
    pass.getStoredBuilder().getReportBuilder().getCountsBuilder().setPassed(1).setSkipped(skips);
    partition.send(partition.finish(lease, pass));
  }

  private static Verdict.Builder verdict(Lease lease, int exitCode) {
    Verdict.Builder verdict = Verdict.newBuilder().setExitCode(exitCode);
    var report = verdict.getStoredBuilder().getReportBuilder().setEpoch(lease.getEpoch());
    report.addAllHeldTo(lease.getOwed().getRunsList()).getCountsBuilder().setTotal(1);
    return verdict.setOutcome(exitCode == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED);
  }

  private static OwedCase.Builder shown(String name) {
    OwedCase.Builder owed = OwedCase.newBuilder().setKey(name.hashCode()).addIds(1);
    owed.getFailedBuilder().setName(name);
    return owed.addClearedBy(name.hashCode()).setStanding(STANDING_SHOWN);
  }

  private static OwedCase.Builder afterSignal(String name) {
    return shown(name).clearStanding().setAfterSignal(true);
  }

  private static List<Standing> standings(Lease lease) {
    return lease.getOwed().getCasesList().stream().map(OwedCase::getStanding).toList();
  }
}
