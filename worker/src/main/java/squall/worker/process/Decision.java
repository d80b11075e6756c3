package squall.worker.process;

import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.api.Outcome;
import squall.worker.Trouble;

/**
 * What an attempt comes to. {@link #of} is the one place that decides it, from facts alone.
 *
 * @param outcome unspecified if the exit code decides
 * @param trouble set if the machine may be to blame
 */
public record Decision(Outcome outcome, int exitCode, Cause cause, @Nullable Trouble trouble) {
  /** A rule for checkpoints that the job broke. */
  public enum Breach {
    NONE,
    IN_PLACE,
    TOO_LARGE
  }

  /**
   * All that bears on an attempt. Nothing that the job printed is among it.
   *
   * @param byItself it came to its end undisturbed by the worker
   * @param outcome unspecified, unless it broke a bound or could not be started
   * @param isPass its exit code is 0, or means that it skipped its work
   * @param resultLost it wrote result data that cannot be stored, lacks outputs, or its reports
   *     fail it
   * @param unsaved why it gave no last save, if it was disturbed and should have, or outgrew its
   *     memory
   * @param loss files that it depends on were removed
   * @param shortage the machine was measured to lack something while it ran
   */
  record Facts(
      boolean byItself,
      Outcome outcome,
      int exitCode,
      boolean isPass,
      Breach breach,
      boolean resultLost,
      Cause unsaved,
      @Nullable Trouble loss,
      @Nullable Trouble shortage) {}

  static Decision of(Facts facts) {
    if (facts.unsaved() == Cause.CAUSE_OUTGREW_MEMORY && facts.loss() == null) {
      return new Decision(Outcome.OUTCOME_RELEASED, facts.exitCode(), facts.unsaved(), null);
    }
    if (!facts.byItself()) {
      // Lost files count even so, or a job that is always stopped would never get its own setup.
      return facts.loss() != null
          ? doubted(facts.outcome(), 0, facts.loss())
          : new Decision(facts.outcome(), facts.exitCode(), facts.unsaved(), null);
    }
    if (facts.outcome() == Outcome.OUTCOME_ABORTED) {
      // No other machine is to try it, whatever trouble it met here.
      return new Decision(facts.outcome(), facts.exitCode(), Cause.CAUSE_UNSPECIFIED, null);
    }
    return switch (facts.breach()) {
      case IN_PLACE -> failed(Outcome.OUTCOME_FAILED);
      case TOO_LARGE -> failed(Outcome.OUTCOME_CHECKPOINT_TOO_LARGE);
      case NONE -> facts.resultLost() && facts.isPass() ? withoutResult(facts) : byExit(facts);
    };
  }

  /** Whether that is a pass, for a job with these codes for a skip. */
  boolean isPass(List<Integer> skipOn) {
    return outcome == Outcome.OUTCOME_UNSPECIFIED && (exitCode == 0 || skipOn.contains(exitCode));
  }

  /** A job that lost its files proves nothing by passing: it may have found no tests. */
  private static Decision byExit(Facts facts) {
    Trouble trouble =
        facts.loss() != null || facts.exitCode() == 0 ? facts.loss() : facts.shortage();
    return trouble != null
        ? doubted(facts.outcome(), facts.exitCode(), trouble)
        : new Decision(facts.outcome(), facts.exitCode(), Cause.CAUSE_UNSPECIFIED, null);
  }

  private static Decision withoutResult(Facts facts) {
    return incomplete(facts.loss() != null ? facts.loss() : facts.shortage());
  }

  /**
   * For an attempt that lacks its result, its outputs, an input or its checkpoint.
   *
   * @param trouble set unless it would be the same on every machine
   */
  public static Decision incomplete(@Nullable Trouble trouble) {
    Decision failure = failed(Outcome.OUTCOME_FAILED);
    return trouble != null ? doubted(failure.outcome(), failure.exitCode(), trouble) : failure;
  }

  /** No job can exit with this code, so none is skipped or excused for it. */
  private static Decision failed(Outcome outcome) {
    return new Decision(outcome, -1, Cause.CAUSE_UNSPECIFIED, null);
  }

  private static Decision doubted(Outcome outcome, int exitCode, Trouble trouble) {
    return new Decision(outcome, exitCode, trouble.cause(), trouble);
  }
}
