package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.RunTime;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.RollCall;
import squall.core.proto.Verdict;

class RunTimeTest {
  private static final long HOUR_MS = 3_600_000;

  private final TestPartition partition = new TestPartition();
  private JobId job = new JobId(0, 0);

  @ParameterizedTest
  @CsvSource({
    "0, 3600000, 6206",
    "0, -3600000, 6206",
    "1, 3600000, 6206",
    "1, -3600000, 6206",
    "0, 0, 9",
    "0, 600000, 606000"
  })
  void theWorkersFigureCountsWhateverTheServersClocksDid(int retries, long stepMs, long ranMs) {
    report(runAcrossAStepAndAnElection(retries, stepMs), failure().setRanMs(ranMs));

    assertThat(first()).isEqualTo(new RunTime(ranMs, false));
  }

  @ParameterizedTest
  @EnumSource(names = {"OUTCOME_RELEASED", "OUTCOME_MACHINE_IN_DOUBT", "OUTCOME_SETUP_FAILED"})
  void andDoesSoWhenItHandsAJobBack(Outcome outcome) {
    report(runAcrossAStepAndAnElection(0, HOUR_MS), failure().setOutcome(outcome).setRanMs(8_000));

    assertThat(first()).isEqualTo(new RunTime(8_000, false));
  }

  @ParameterizedTest
  @CsvSource({
    "OUTCOME_FAILED, 3600000, 0",
    "OUTCOME_FAILED, -3600000, 0",
    "OUTCOME_RELEASED, 3600000, 0",
    "OUTCOME_FAILED, 0, -1",
    "OUTCOME_RELEASED, 0, 9223372036854775807"
  })
  void withoutASoundFigureTheLeaseClockGivesABound(Outcome outcome, long stepMs, long ranMs) {
    report(runAcrossAStepAndAnElection(0, stepMs), failure().setOutcome(outcome).setRanMs(ranMs));

    assertThat(first()).isEqualTo(new RunTime(6_000 - Partition.TICK_MS, true));
  }

  @ParameterizedTest
  @CsvSource({"0, 1000, 4800", "1, 1000, 4800", "0, -1, 0", "1, -1, 0"})
  void theTimeForWhichAResultWasWithheldIsNotRunTime(int retries, int withheldMs, long leastMs) {
    report(runAcrossAStepAndAnElection(retries, 0), failure().setWithheldMs(withheldMs));

    assertThat(first()).isEqualTo(new RunTime(leastMs, true));
  }

  @Test
  void aLostAttemptRanAtLeastUntilItsLastRenewal() {
    Lease lease = runAcrossAStepAndAnElection(0, HOUR_MS);
    RunTime soFar = new RunTime(6_000 - Partition.TICK_MS, true);
    assertThat(first()).isEqualTo(soFar);

    partition.renew(lease);
    partition.advance(60_000);

    assertThat(partition.job(job).getAttempts(0).getOutcome()).isEqualTo(Outcome.OUTCOME_LOST);
    assertThat(first()).isEqualTo(soFar);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 19, 50})
  void aJobsTimeIsThatOfAllItsAttemptsListedOrNot(int releases) {
    job = partition.submitOne(spec());
    for (int i = 0; i < releases; i++) {
      report(partition.lease(), failure().setOutcome(Outcome.OUTCOME_RELEASED).setRanMs(1_000));
    }
    report(partition.lease(), failure().setRanMs(7));

    assertThat(RunTime.of(partition.job(job)).ms()).isEqualTo(releases * 1_000L + 7);
  }

  /** Replicas must make the same of an old log as the release that wrote it, faults and all. */
  @ParameterizedTest
  @CsvSource({
    "OUTCOME_FAILED, 0, 0, 0, 6000",
    "OUTCOME_FAILED, 0, 9, 0, 6000",
    "OUTCOME_FAILED, 0, 0, 1000, 5000",
    "OUTCOME_FAILED, 0, 0, -1, 0",
    "OUTCOME_FAILED, -3600000, 0, 0, 6000",
    "OUTCOME_FAILED, 3600000, 0, 0, 3606000",
    "OUTCOME_FAILED, 3600000, 9000, 0, 9000",
    "OUTCOME_FAILED, 3600000, 1, 0, 6000",
    "OUTCOME_RELEASED, 3600000, 8000, 0, 8000"
  })
  void anEntryOfFormat7IsTimedAsItWasThen(
      Outcome outcome, long stepMs, long ranMs, int withheldMs, long tookMs) {
    partition.format = 7;
    Verdict.Builder verdict =
        failure().setOutcome(outcome).setRanMs(ranMs).setWithheldMs(withheldMs);
    report(runAcrossAStepAndAnElection(0, 6_000 + stepMs), verdict);

    // Each entry moves the wall clock a little.
    assertThat(first().ms()).isBetween(tookMs, tookMs + 10);
    assertThat(first().atLeast()).isFalse();
  }

  private Lease runAcrossAStepAndAnElection(int retries, long stepMs) {
    partition.stepWallClock(10 * HOUR_MS);
    job = partition.submitOne(spec().setRetries(retries));
    Lease lease = partition.lease();
    partition.advance(6_000);
    partition.stepWallClock(stepMs);
    partition.apply(Commands.newBuilder().setRollCall(RollCall.newBuilder().setSeed(1)));
    return lease;
  }

  private static Verdict.Builder failure() {
    return Verdict.newBuilder().setOutcome(Outcome.OUTCOME_FAILED);
  }

  private void report(Lease lease, Verdict.Builder verdict) {
    partition.apply(Commands.newBuilder().addFinishes(partition.finish(lease, verdict)));
  }

  private RunTime first() {
    return RunTime.of(partition.job(job).getAttempts(0));
  }
}
