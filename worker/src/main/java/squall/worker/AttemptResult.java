package squall.worker;

import com.google.protobuf.Struct;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.api.Outcome;
import squall.api.Stored;

/**
 * How an attempt ended. Of one that was told to stop, only the usage counts.
 *
 * @param outcome unspecified if the exit code decides; else a timeout, a failed setup and so on
 * @param exitCode 128 plus the signal's number if a signal killed it
 * @param outputOffset how many bytes came before {@code output}
 * @param data what it wrote to SQUALL_RESULT
 * @param finallyFailed its finally script failed, or has not run to its end
 * @param killedProcesses the programs that outlived its command
 * @param stored its files in the store, and the digests of its inputs
 * @param cause what the job's history is to say, if it is handed back
 * @param trouble set if the machine may be to blame for how it ended
 */
public record AttemptResult(
    Outcome outcome,
    int exitCode,
    String output,
    long outputOffset,
    Struct data,
    long cpuMs,
    int peakMemoryMib,
    boolean finallyFailed,
    List<String> killedProcesses,
    Stored stored,
    Cause cause,
    @Nullable Trouble trouble) {

  /** A job that exited, or was stopped, with no more to say. */
  public static AttemptResult exited(int exitCode, String output) {
    return of(Outcome.OUTCOME_UNSPECIFIED, exitCode, output);
  }

  /** An attempt with no result data and no measured usage. */
  public static AttemptResult of(Outcome outcome, int exitCode, String output) {
    return new AttemptResult(
        outcome,
        exitCode,
        output,
        0,
        Struct.getDefaultInstance(),
        0,
        0,
        false,
        List.of(),
        Stored.getDefaultInstance(),
        Cause.CAUSE_UNSPECIFIED,
        null);
  }

  public AttemptResult with(Trouble met) {
    return new AttemptResult(
        outcome,
        exitCode,
        output,
        outputOffset,
        data,
        cpuMs,
        peakMemoryMib,
        finallyFailed,
        killedProcesses,
        stored,
        met.cause(),
        met);
  }

  public AttemptResult withCause(Cause why) {
    return new AttemptResult(
        outcome,
        exitCode,
        output,
        outputOffset,
        data,
        cpuMs,
        peakMemoryMib,
        finallyFailed,
        killedProcesses,
        stored,
        why,
        trouble);
  }

  public AttemptResult withStored(Stored files) {
    return new AttemptResult(
        outcome,
        exitCode,
        output,
        outputOffset,
        data,
        cpuMs,
        peakMemoryMib,
        finallyFailed,
        killedProcesses,
        files,
        cause,
        trouble);
  }

  public AttemptResult withOutput(OutputEnd end) {
    return new AttemptResult(
        outcome,
        exitCode,
        end.text(),
        end.offset(),
        data,
        cpuMs,
        peakMemoryMib,
        finallyFailed,
        killedProcesses,
        stored,
        cause,
        trouble);
  }

  /** The same end, for a job that is itself blamed for its trouble. */
  public AttemptResult withoutTrouble() {
    return new AttemptResult(
        outcome,
        exitCode,
        output,
        outputOffset,
        data,
        cpuMs,
        peakMemoryMib,
        finallyFailed,
        killedProcesses,
        stored,
        cause,
        null);
  }

  /**
   * Whether a TERM to the job could have led to it. Such a job may exit with any code, and leave
   * any report, output, result data or checkpoint. No TERM makes it break a limit.
   */
  public boolean mayComeOfASignal() {
    return outcome == Outcome.OUTCOME_UNSPECIFIED
        || outcome == Outcome.OUTCOME_FAILED
        || outcome == Outcome.OUTCOME_CHECKPOINT_TOO_LARGE;
  }

  /** Whether it succeeded, or counts as skipped. */
  public boolean passed(List<Integer> skipOn) {
    return succeeded() || (outcome == Outcome.OUTCOME_UNSPECIFIED && skipOn.contains(exitCode));
  }

  /** A pass always has its outputs, so such an attempt gives no verdict. */
  public boolean passedWithoutFiles(List<Integer> skipOn) {
    return stored.getLacksFiles() && passed(skipOn);
  }

  public boolean succeeded() {
    return outcome == Outcome.OUTCOME_UNSPECIFIED && exitCode == 0;
  }
}
