package squall.core.command;

import com.google.protobuf.ByteString;
import java.util.List;
import squall.api.Attempt;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.api.Strikes;
import squall.core.proto.Review;
import squall.core.proto.Verdict;
import squall.core.query.JobViews;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.PartitionView;
import squall.core.state.State;
import squall.core.state.results.Exits;
import squall.core.state.running.Started;

/** Holds the result that a worker sends to what the partition already knows of its job. */
public final class Results {
  private static final String SKIP_AFTER_FAILURE =
      "\nsquall: this attempt skipped itself, but an earlier one failed, and that stands.\n";

  private final PartitionView view;
  private final ApplyContext now;
  private final JobTransitions transitions;

  public Results(State state) {
    view = new PartitionView(state);
    now = state.now;
    transitions = state.transitions;
  }

  /** What a result comes to. A skip becomes a success with an exit code. */
  Verdict judge(Started job, Verdict result) {
    Verdict sent = withKeptFailure(job, AtMostOnce.limit(job, result));
    return CaseVerdicts.judge(view, job, withSkip(job, withMachine(job, sent)));
  }

  /** A holder that only records a result is not the machine that users are to look at. */
  private Verdict withMachine(Started job, Verdict result) {
    String machine = job.worker();
    if (job.hasProvisionalResult()) {
      Verdict kept = transitions.provisionalResult(job);
      machine = kept.hasRanOn() ? kept.getRanOn() : machine;
    } else if (result.getOutcome() == Outcome.OUTCOME_KILLS_MACHINES) {
      List<Attempt> strikes = Strikes.among(transitions.earlierAttempts(job));
      machine = strikes.isEmpty() ? "" : strikes.getLast().getWorker();
    }
    if (!machine.equals(job.worker())) {
      return result.toBuilder().setRanOn(machine).build();
    }
    return result.hasRanOn() ? result.toBuilder().clearRanOn().build() : result;
  }

  /** A pass always has its files, so one whose store was given up must run again. */
  public static boolean isPassWithoutFiles(Started job, Verdict result) {
    return result.getStored().getLacksFiles() && isOpenPass(job, result);
  }

  /** A pass that no review has settled, so that the job may yet run again. */
  static boolean isOpenPass(Started job, Verdict result) {
    Review review = job.review();
    return Exits.passed(job, result) && (review == null || !review.getDecided());
  }

  /** What such an attempt reports instead. */
  public static Verdict voidPass() {
    return voidPass("its files are not in the store");
  }

  static Verdict voidPass(String why) {
    return Verdict.newBuilder()
        .setOutcome(Outcome.OUTCOME_RELEASED)
        .setOutput(ByteString.copyFromUtf8("It passed, but " + why + "."))
        .build();
  }

  /** A holder that was to record a failure may have ignored that, and run the job again. */
  public Verdict withKeptFailure(Started job, Verdict sent) {
    if (job.review() == null || !job.hasProvisionalResult() || Exits.isFailure(job, sent)) {
      return sent;
    }
    Verdict kept = transitions.provisionalResult(job);
    return Exits.isFailure(job, kept)
        ? kept.toBuilder()
            .clearWithheldSave()
            .setRanMs(sent.getRanMs())
            .setWithheldMs(sent.getWithheldMs())
            .build()
        : sent;
  }

  public Verdict withSkip(Started job, Verdict verdict) {
    if (!Exits.skipped(job, verdict)) {
      return verdict;
    }
    return transitions.hasFailedBefore(job)
        ? withEarlierFailure(job, verdict)
        : verdict.toBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED).build();
  }

  /** A test that fails, and then skips itself on a machine without its device, has not passed. */
  private Verdict withEarlierFailure(Started job, Verdict skip) {
    JobSpec spec = job.batch.spec();
    String said =
        transitions.earlierAttempts(job).reversed().stream()
            .filter(it -> Exits.isFailure(it, spec, now.format()))
            .filter(it -> !spec.getSkipOnList().contains(it.getExitCode()))
            .map(Attempt::getDetail)
            .findFirst()
            .orElse("");
    ByteString note = ByteString.copyFromUtf8(SKIP_AFTER_FAILURE + said);
    return skip.toBuilder().clearDeflated().setOutput(JobViews.output(skip).concat(note)).build();
  }
}
