package squall.cli.output;

import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import squall.api.Attempt;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Outcome;

/** Jobs in words, the same in every command. */
public final class JobText {
  private JobText() {}

  /** Such as "held", "succeeded (flaky)" or "failed (exit code 3)". */
  public static String state(Job job) {
    String state = Text.word(job.getState());
    if (job.getState() == JobState.JOB_STATE_FAILED) {
      return state + " (" + ending(job) + ")";
    }
    if (job.getState() == JobState.JOB_STATE_QUEUED && job.getHeld()) {
      return "held";
    }
    return job.getFlaky() ? state + " (flaky)" : state;
  }

  public static String ending(Job job) {
    return ending(job.getResult().getOutcome(), job.getResult().getExitCode());
  }

  /** Such as "exit code 3" or "out of memory". */
  public static String ending(Outcome outcome, int exitCode) {
    return outcome == Outcome.OUTCOME_FAILED || outcome == Outcome.OUTCOME_UNSPECIFIED
        ? "exit code " + exitCode
        : Text.word(outcome);
  }

  /** Such as "100 jobs: 97 succeeded (2 flaky), 3 failed". States with no job are left out. */
  public static String counts(Counts counts) {
    StringJoiner states = new StringJoiner(", ", ": ", "").setEmptyValue("");
    part(states, counts.getQueued(), "queued", counts.getHeld(), "held");
    part(states, counts.getRunning(), "running", 0, "");
    part(states, counts.getSucceeded(), "succeeded", counts.getFlaky(), "flaky");
    part(states, counts.getFailed(), "failed", 0, "");
    part(states, counts.getCancelled(), "cancelled", 0, "");
    return Text.count(counts.getTotal(), "job") + states;
  }

  private static void part(StringJoiner parts, long count, String state, long some, String kind) {
    if (count > 0) {
      String aside = some == 0 ? "" : " (" + Text.count(some) + " " + kind + ")";
      parts.add(Text.count(count) + " " + state + aside);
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

  /** How long an attempt ran, or has run so far. */
  public static long runMs(Attempt attempt) {
    long end = attempt.getEndedMs() == 0 ? System.currentTimeMillis() : attempt.getEndedMs();
    return Math.max(0, end - attempt.getStartedMs());
  }
}
