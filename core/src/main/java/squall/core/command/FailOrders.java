package squall.core.command;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Abort;
import squall.api.Aborts;
import squall.api.Crashes;
import squall.api.EndOrder;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.core.proto.Review;
import squall.core.proto.Verdict;
import squall.core.query.JobViews;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

/**
 * Users' orders to fail running jobs. The order decides the verdict at once, so nothing that
 * happens later can pass or retry the job. A holder still writes the result: this one, with the
 * job's output and files, or else the next, which does not run it. See journal/hung-tests.md.
 */
record FailOrders(State state) {
  /** Returns to how many of the jobs it applied. */
  int give(Batch batch, RoaringBitmap chosen, EndOrder order) {
    List<Started> jobs =
        batch.startedAmong(chosen).stream()
            .filter(job -> state.endOrders.applies(EndOrder.KindCase.FAIL, job))
            .toList();
    Abort abort = order.getFail().toBuilder().setAtMs(state.now.wallMs()).build();
    var _ = state.endOrders.give(batch, chosen, order.toBuilder().setFail(abort).build());
    for (Started job : jobs) {
      state.transitions.keepProvisionalResult(job, forNextHolder(job, abort));
      state.transitions.setReview(
          job, Review.newBuilder().setDecided(true).setInterrupted(true).build());
    }
    return jobs.size();
  }

  private static Verdict forNextHolder(Started job, Abort abort) {
    Verdict.Builder verdict =
        Verdict.newBuilder()
            .setOutcome(Outcome.OUTCOME_ABORTED)
            .setExitCode(Crashes.NO_EXIT_CODE)
            .setOutput(ByteString.copyFromUtf8("squall: " + Aborts.describe(abort) + "\n"))
            .setRanOn(job.worker());
    JobSpec spec = job.batch.spec();
    if (spec.getOutputsCount() + spec.getOutputsOnFailureCount() + spec.getKeepLogValue() > 0) {
      verdict.getStoredBuilder().setLacksFiles(true);
    }
    return verdict.build();
  }

  /** Null unless the job has such an order, and the ending brings a result of any kind. */
  Ending.@Nullable Aborted carriedOutBy(Started job, Ending told) {
    EndOrder order = state.endOrders.of(job);
    if (order == null || !order.hasFail()) {
      return null;
    }
    return switch (told) {
      case Ending.Completed(Verdict result) -> aborted(job, order.getFail(), result);
      case Ending.Referred it -> aborted(job, order.getFail(), it.failure());
      case Ending.PassedAgain it -> aborted(job, order.getFail(), it.pass());
      default -> null;
    };
  }

  private Ending.Aborted aborted(Started job, Abort abort, Verdict sent) {
    Verdict.Builder result = sent.toBuilder().setAbort(abort).clearWithheldSave().clearRanOn();
    String machine = state.transitions.provisionalResult(job).getRanOn();
    if (!machine.equals(job.worker())) {
      result.setRanOn(machine);
    }
    if (sent.getOutcome() != Outcome.OUTCOME_ABORTED) {
      String note =
          "\nsquall: it ended with exit code %d before its worker had heard that it was %s\n"
              .formatted(sent.getExitCode(), Aborts.describe(abort));
      result
          .setOutcome(Outcome.OUTCOME_ABORTED)
          .setExitCode(Crashes.NO_EXIT_CODE)
          .clearDeflated()
          .setOutput(JobViews.output(sent).concat(ByteString.copyFromUtf8(note)));
    }
    return new Ending.Aborted(result.build());
  }
}
