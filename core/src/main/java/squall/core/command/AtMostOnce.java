package squall.core.command;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import squall.api.Outcome;
import squall.core.model.Shapes;
import squall.core.proto.BatchHeader;
import squall.core.proto.Branch;
import squall.core.proto.Review;
import squall.core.proto.Verdict;
import squall.core.replay.OldEndings;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.running.Started;

/**
 * Keeps a job with {@code at_most_once} from starting twice, whatever its workers know of that.
 * Once an attempt that may have started is over, the job is <i>sealed</i>: its later leases lack
 * its command, and carry a verdict for their holder to record. Other jobs are left alone.
 */
public final class AtMostOnce {
  public static final String MACHINE_LOST = "Its machine was lost.";

  private final JobTransitions transitions;
  private final ApplyContext now;

  public AtMostOnce(JobTransitions transitions, ApplyContext now) {
    this.now = now;
    this.transitions = transitions;
  }

  /** A partition that has gone back to an older copy cannot tell what had started since. */
  void onGrant(Started job, Branch branch) {
    if (branch.getLastLoss() > 0 && isFromBefore(job.batch.header(), branch.getLastLoss())) {
      onLoss(job, "The cluster has gone back to an older copy of its data.", "");
    }
  }

  private static boolean isFromBefore(BatchHeader header, int loss) {
    return header.getBranch() < loss
        && !(header.getNewerThanLoss() && header.getAfterLoss() == loss);
  }

  /** Its lease ends with no word from the holder. */
  public void onLoss(Started job, String why) {
    onLoss(job, why, job.worker());
  }

  private void onLoss(Started job, String why, String machine) {
    if (isUnsealed(job)) {
      seal(
          job,
          job.hasProvisionalResult()
              ? transitions.provisionalResult(job)
              : interrupted(why, machine));
    }
  }

  /** {@code result} is how its command ended, if its holder has sent that for review. */
  public void onRelease(Started job, Verdict release, @Nullable Verdict result) {
    if (!isUnsealed(job) || cannotHaveStarted(job, release)) {
      return;
    }
    String detail = release.getOutput().toStringUtf8().strip();
    String why = detail.isEmpty() ? "Its worker handed it back." : detail;
    if (result != null) {
      seal(job, result);
    } else if (release.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT) {
      seal(job, interrupted(why, job.worker()));
    } else {
      onLoss(job, why);
    }
  }

  /** A holder that was given nothing to run cannot pass the job. */
  public static Verdict limit(Started job, Verdict result) {
    Review review = job.batch.spec().getAtMostOnce() ? job.review() : null;
    return review != null && review.getInterrupted()
        ? result.toBuilder().setOutcome(Outcome.OUTCOME_INTERRUPTED).build()
        : result;
  }

  private static boolean isUnsealed(Started job) {
    if (!job.batch.spec().getAtMostOnce()) {
      return false;
    }
    Review review = job.review();
    return review == null || !review.getDecided();
  }

  /** A command follows its setup at once, and its worker may hear of that only later. */
  private boolean cannotHaveStarted(Started job, Verdict release) {
    boolean neverRun = now.format() >= 10 && release.getNeverRun();
    return release.getOutcome() == Outcome.OUTCOME_SETUP_FAILED
        || (release.getUnstarted() && (neverRun || !Shapes.hasSetup(job.batch.spec())));
  }

  private void seal(Started job, Verdict verdict) {
    boolean interrupted = verdict.getOutcome() == Outcome.OUTCOME_INTERRUPTED;
    transitions.keepProvisionalResult(job, verdict);
    transitions.setReview(
        job, Review.newBuilder().setDecided(true).setInterrupted(interrupted).build());
  }

  private Verdict interrupted(String why, String machine) {
    String output =
        Endings.tail(ByteString.copyFromUtf8(why))
            + "\nsquall: not run again, as it may have started and has --at-most-once.\n";
    Verdict.Builder verdict = Verdict.newBuilder();
    return (now.format() > OldEndings.LAST_FORMAT ? verdict.setRanOn(machine) : verdict)
        .setOutcome(Outcome.OUTCOME_INTERRUPTED)
        .setExitCode(-1)
        .setOutput(ByteString.copyFromUtf8(output))
        .build();
  }
}
