package squall.cli.output;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import squall.api.Attempt;
import squall.api.CaseCounts;
import squall.api.Counts;
import squall.api.FileSet;
import squall.api.Input;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Outcome;
import squall.api.RunTime;

/** Jobs in words, the same in every command. */
public final class JobText {
  private JobText() {}

  /** Such as "held", "succeeded (flaky)" or "failed (exit code 3, waived)". */
  public static String state(Job job) {
    if (job.getState() == JobState.JOB_STATE_QUEUED && job.getHeld()) {
      return "held";
    }
    return Text.word(job.getState())
        + aside(
            job.getState() == JobState.JOB_STATE_FAILED ? ending(job) : "",
            job.getProvisionalFailure() ? "provisional failure" : "",
            job.hasFailureBeforeCancel() ? "after a failure" : "",
            job.hasWaiver() ? "waived" : "",
            job.getInDoubt() ? "in doubt" : "",
            job.getResult().getSkipped() ? "skipped" : "",
            job.getFlaky() ? "flaky" : "",
            job.getResult().getTouched() ? "touched" : "",
            job.getResult().getFinallyFailed() ? "finally failed" : "",
            job.getResult().getLacksFiles() ? "lacks files" : "");
  }

  /** Such as "fw=job:j12/fw.bin", or "vectors (3 files, 2 GiB)". */
  public static String input(Input input) {
    if (!input.getJob().isEmpty()) {
      String path = input.getPath().isEmpty() ? "" : "/" + input.getPath();
      return input.getName() + "=job:" + input.getJob() + path;
    }
    FileSet files = input.getFiles();
    return input.hasFiles()
        ? input.getName()
            + aside(Text.count(files.getCount(), "file"), Text.bytes(files.getBytes()))
        : input.getName() + "=" + input.getPath();
  }

  /** Such as "by anna: known bug 17". */
  public static String waiver(Job job) {
    return "by " + job.getWaiver().getBy() + ": " + job.getWaiver().getReason();
  }

  public static String ending(Job job) {
    return ending(job.getResult().getOutcome(), job.getResult().getExitCode());
  }

  /** Such as "exit code 3" or "out of memory". */
  public static String ending(Outcome outcome, int exitCode) {
    if (outcome == Outcome.OUTCOME_MACHINE_IN_DOUBT && exitCode != 0) {
      return "exit code " + exitCode + ", " + Text.word(outcome);
    }
    return outcome == Outcome.OUTCOME_FAILED || outcome == Outcome.OUTCOME_UNSPECIFIED
        ? "exit code " + exitCode
        : Text.word(outcome);
  }

  /** Such as "100 jobs: 97 succeeded (2 flaky), 3 failed". States with no job are left out. */
  public static String counts(Counts counts) {
    StringJoiner states = new StringJoiner(", ", ": ", "").setEmptyValue("");
    part(states, counts.getQueued(), "queued", some(counts.getHeld(), "held"));
    part(states, counts.getRunning(), "running");
    part(
        states,
        counts.getSucceeded(),
        "succeeded",
        some(counts.getSkipped(), "skipped"),
        some(counts.getFlaky(), "flaky"));
    part(states, counts.getFailed(), "failed", some(counts.getWaived(), "waived"));
    part(states, counts.getCancelled(), "cancelled");
    return Text.count(counts.getTotal(), "job")
        + states
        + (counts.getProvisional() == 0
            ? ""
            : "; " + Text.count(counts.getProvisional(), "provisional failure"));
  }

  /** Such as "2 flaky", or nothing for 0. */
  public static String some(long count, String kind) {
    return count == 0 ? "" : Text.count(count) + " " + kind;
  }

  /** Those that are not empty, in brackets after a space. */
  public static String aside(String... remarks) {
    StringJoiner text = new StringJoiner(", ", " (", ")").setEmptyValue("");
    Arrays.stream(remarks).filter(remark -> !remark.isEmpty()).forEach(text::add);
    return text.toString();
  }

  private static void part(StringJoiner parts, long count, String state, String... remarks) {
    if (count > 0) {
      parts.add(some(count, state) + aside(remarks));
    }
  }

  /** Its name, or else its command. */
  public static String title(JobSpec spec) {
    return spec.getName().isEmpty() ? Text.shell(spec.getCommandList()) : spec.getName();
  }

  public static String queue(JobSpec spec) {
    return spec.getQueue().isEmpty() ? "default" : spec.getQueue();
  }

  /** Such as "firmware=4.2 seed=7". */
  public static String pairs(Map<String, String> pairs) {
    return pairs.entrySet().stream()
        .map(pair -> pair.getKey() + "=" + pair.getValue())
        .collect(Collectors.joining(" "));
  }

  public static Optional<Attempt> lastAttempt(Job job) {
    return job.getAttemptsCount() == 0
        ? Optional.empty()
        : Optional.of(job.getAttemptsList().getLast());
  }

  /** Such as "3s" or "at least 20s". */
  public static String runTime(RunTime time) {
    return (time.atLeast() ? "at least " : "") + Text.duration(time.ms());
  }

  public static String cases(CaseCounts counts) {
    StringJoiner states = new StringJoiner(", ", ": ", "").setEmptyValue("");
    part(states, counts.getPassed(), "passed");
    part(states, counts.getFailed(), "failed");
    part(states, counts.getSkipped(), "skipped");
    return Text.count(counts.getTotal(), "case") + states;
  }

  /** How a failed job ended, and any fault of its reports. */
  public static String failure(Job job) {
    String problem = job.getResult().getReport().getProblem();
    return ending(job) + (problem.isEmpty() ? "" : ": " + problem);
  }
}
