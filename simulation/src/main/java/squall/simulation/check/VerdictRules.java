package squall.simulation.check;

import java.util.HashSet;
import java.util.Set;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Outcome;

/** Knows which machines are broken, as no server does, and holds verdicts against that. */
public final class VerdictRules {
  private final Trace trace;
  private final Set<String> broken = new HashSet<>();

  VerdictRules(Trace trace) {
    this.trace = trace;
  }

  public void noteBroken(String worker) {
    broken.add(worker);
  }

  public void ended(Job job) {
    trace.count(
        "jobs interrupted", job.getResult().getOutcome() == Outcome.OUTCOME_INTERRUPTED ? 1 : 0);
    for (Attempt attempt : job.getAttemptsList()) {
      trace.count("failures erased", attempt.getErased() ? 1 : 0);
      checkMove(job, attempt);
      boolean failedByItself =
          (attempt.getFailedInDoubt() || attempt.getErased())
              && !broken.contains(attempt.getWorker());
      boolean passed =
          job.getState() == JobState.JOB_STATE_SUCCEEDED && job.getSpec().getRetries() == 0;
      trace.require(
          !(failedByItself && passed),
          Check.VERDICTS,
          "%s passed, though it failed on %s, which is sound.",
          job.getId(),
          attempt.getWorker());
    }
    if (job.getState() == JobState.JOB_STATE_CANCELLED
        && job.getAttemptsList().stream().anyMatch(VerdictRules::hasFailed)) {
      trace.count("jobs cancelled after a failure", 1);
      trace.require(
          job.hasFailureBeforeCancel(),
          Check.VERDICTS,
          "A cancel hid a failure of %s.",
          job.getId());
    }
  }

  private void checkMove(Job job, Attempt attempt) {
    boolean requeued = attempt.getDetail().endsWith(" requeued it");
    trace.count("jobs moved", attempt.getMoved() ? 1 : 0);
    trace.count("jobs requeued by a user", requeued ? 1 : 0);
    boolean harmless =
        attempt.getOutcome() == Outcome.OUTCOME_RELEASED
            && (!attempt.getStrike() || attempt.getShutDown())
            && !job.getSpec().getAtMostOnce();
    trace.require(
        harmless || !(requeued || attempt.getMoved()),
        Check.VERDICTS,
        "A move or a requeue counted against %s.",
        job.getId());
  }

  private static boolean hasFailed(Attempt attempt) {
    return attempt.getOutcome() == Outcome.OUTCOME_FAILED || attempt.getFailedInDoubt();
  }
}
