package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.core.TestPartition.spec;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import squall.api.Attempt;
import squall.api.Lease;
import squall.api.Outcome;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.RollCall;
import squall.core.proto.Verdict;

class RunTimeTest {
  @ParameterizedTest
  @CsvSource({"0, 1000", "1, 1000", "0, -1", "1, -1"})
  void theTimeForWhichAResultWasWithheldIsNotRunTime(int retries, int withheldMs) {
    Attempt prompt = attempt(retries, 0);
    Attempt late = attempt(retries, withheldMs);
    long wholeMs = prompt.getEndedMs() - prompt.getStartedMs();

    assertThat(wholeMs).isPositive();
    assertThat(late.getEndedMs() - late.getStartedMs())
        .isEqualTo(Math.max(0, wholeMs - Integer.toUnsignedLong(withheldMs)));
  }

  @ParameterizedTest
  @CsvSource({"0, 3600000", "0, -3600000", "1, 3600000", "1, -3600000"})
  void aStepOfTheWallClockIsNotRunTime(int retries, long stepMs) {
    TestPartition shard = new TestPartition();
    shard.stepWallClock(10 * 3_600_000);
    JobId job = shard.submitOne(spec().setRetries(retries));
    Lease lease = shard.lease();
    shard.advance(6_000);
    shard.stepWallClock(6_000 + stepMs);
    shard.complete(lease, 1, "");

    Attempt attempt = shard.job(job).getAttempts(0);
    assertThat(attempt.getEndedMs() - attempt.getStartedMs()).isEqualTo(6_000);
  }

  @Test
  void anOutageOfTheServersIsRunTime() {
    TestPartition shard = new TestPartition();
    JobId job = shard.submitOne(spec());
    Lease lease = shard.lease();
    shard.advance(1_000);
    shard.stepWallClock(600_000);
    shard.apply(Commands.newBuilder().setRollCall(RollCall.newBuilder().setSeed(1)));
    shard.complete(lease, 0, "");

    Attempt attempt = shard.job(job).getAttempts(0);
    assertThat(attempt.getEndedMs() - attempt.getStartedMs()).isBetween(600_000L, 601_000L);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 9000, 9000",
    "1, 9000, 9000",
    "0, 1, 7000",
    "0, 3600000, 3600000",
    "0, -1, 3600000"
  })
  void theWorkerTellsAStepOfTheWallClockFromAnOutage(int retries, long ranMs, long expectedMs) {
    TestPartition shard = new TestPartition();
    JobId job = shard.submitOne(spec().setRetries(retries));
    Lease lease = shard.lease();
    shard.advance(6_000);
    shard.stepWallClock(3_600_000);
    shard.apply(Commands.newBuilder().setRollCall(RollCall.newBuilder().setSeed(1)));
    shard.advance(1_000);
    Verdict.Builder verdict =
        Verdict.newBuilder().setOutcome(Outcome.OUTCOME_FAILED).setRanMs(ranMs);
    shard.apply(Commands.newBuilder().addFinishes(shard.finish(lease, verdict)));

    Attempt attempt = shard.job(job).getAttempts(0);
    assertThat(attempt.getEndedMs() - attempt.getStartedMs())
        .isBetween(expectedMs, expectedMs + 1_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"OUTCOME_RELEASED", "OUTCOME_MACHINE_IN_DOUBT", "OUTCOME_SETUP_FAILED"})
  void andDoesSoWhenItHandsAJobBack(Outcome outcome) {
    assertThat(tookMsAcrossAStepAndAnElection(outcome, 8_000)).isEqualTo(8_000);
  }

  /** See journal/bugs/hosts-7.md. */
  @ParameterizedTest
  @EnumSource(names = {"OUTCOME_FAILED", "OUTCOME_RELEASED"})
  @Tag("known-issue")
  void aStepAndAnElectionAreNotRunTimeWithoutTheWorkersFigure(Outcome outcome) {
    long tookMs = tookMsAcrossAStepAndAnElection(outcome, 0);

    assertThat(tookMs).isGreaterThanOrEqualTo(6_000);
    assertThatThrownBy(() -> assertThat(tookMs).as("the run time").isLessThan(10_000))
        .hasMessageContaining("the run time");
  }

  private static long tookMsAcrossAStepAndAnElection(Outcome outcome, long ranMs) {
    TestPartition shard = new TestPartition();
    JobId job = shard.submitOne(spec());
    Lease lease = shard.lease();
    shard.advance(6_000);
    shard.stepWallClock(3_600_000);
    shard.apply(Commands.newBuilder().setRollCall(RollCall.newBuilder().setSeed(1)));
    Verdict.Builder verdict = Verdict.newBuilder().setOutcome(outcome).setRanMs(ranMs);
    shard.apply(Commands.newBuilder().addFinishes(shard.finish(lease, verdict)));

    Attempt attempt = shard.job(job).getAttempts(0);
    return attempt.getEndedMs() - attempt.getStartedMs();
  }

  private static Attempt attempt(int retries, int withheldMs) {
    TestPartition shard = new TestPartition();
    JobId job = shard.submitOne(spec().setRetries(retries));
    Lease lease = shard.lease();
    shard.advance(3_000);
    Verdict.Builder verdict =
        Verdict.newBuilder().setOutcome(Outcome.OUTCOME_FAILED).setWithheldMs(withheldMs);
    shard.apply(Commands.newBuilder().addFinishes(shard.finish(lease, verdict)));
    return shard.job(job).getAttempts(0);
  }
}
