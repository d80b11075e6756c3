package squall.core.command;

import com.google.protobuf.ByteString;
import java.util.List;
import squall.api.Attempt;
import squall.api.CaseReport;
import squall.api.EndOrder;
import squall.api.MemoryGrowth;
import squall.api.Outcome;
import squall.api.OwedCase;
import squall.core.proto.LostLease;
import squall.core.proto.Verdict;
import squall.core.query.JobViews;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.State;
import squall.core.state.results.Exits;
import squall.core.state.running.EndOrders;
import squall.core.state.running.Started;
import squall.core.state.sweep.FailureLimits;

/**
 * Ends attempts, all in the same steps: it settles what the ending means for the job's provisional
 * results, asks {@link AttemptRules} for the transition, and makes that.
 */
public final class Endings {
  /** How much of its output an attempt keeps if it gave no result. */
  private static final int DETAIL_BYTES = 1_024;

  private final ApplyContext now;
  private final JobTransitions transitions;
  private final FailureLimits failureLimits;
  private final Reviews reviews;
  private final AtMostOnce atMostOnce;
  private final Results results;
  private final Owing owing;
  private final LateWords lateWords;
  private final FailOrders failOrders;
  private final EndOrders endOrders;

  Endings(State state, Reviews reviews) {
    this.reviews = reviews;
    now = state.now;
    transitions = state.transitions;
    failureLimits = state.failureLimits;
    atMostOnce = new AtMostOnce(transitions, now);
    results = new Results(state);
    owing = new Owing(state);
    lateWords = new LateWords(state);
    failOrders = new FailOrders(state);
    endOrders = state.endOrders;
  }

  /** The job is running. */
  void end(Started job, Ending told) {
    Ending ending = judge(job, told);
    LostLease lease = LostLease.newBuilder().setEpoch(job.epoch()).setHolder(job.holder()).build();
    owing.onEnding(job, ending);
    settleProvisionals(job, ending);
    switch (AttemptRules.next(ending, history(job, ending))) {
      case Transition.End(Verdict verdict) -> {
        // A pass that a review has settled can no longer run again.
        List<OwedCase> missed = lateWords.missedBy(job, verdict);
        transitions.finish(
            job, job.touched() ? verdict.toBuilder().setTouched(true).build() : verdict);
        lateWords.putInDoubt(job.batch, job.index, missed);
        if (verdict.getOutcome() != Outcome.OUTCOME_SUCCEEDED) {
          failureLimits.enforce(job.batch);
        }
      }
      case Transition.Retry(boolean excused, long pauseMs) -> {
        transitions.countRetry(job, excused);
        transitions.avoidWorker(job);
        transitions.requeue(job, attempt(job, ending), pauseMs);
      }
      case Transition.Requeue(Transition.Count count, long pauseMs)
          when pauseMs == 0
              && ending instanceof Ending.Released(Verdict report)
              && report.getUnstarted() ->
          transitions.putBack(job, counted(job, ending, count));
      case Transition.Requeue(Transition.Count count, long pauseMs) ->
          transitions.requeue(job, counted(job, ending, count), pauseMs);
      case Transition.Move(Transition.Count count, long pauseMs) -> {
        transitions.avoidWorker(job);
        transitions.requeue(job, counted(job, ending, count), pauseMs);
      }
      case Transition.Elsewhere(Transition.Count count) -> {
        transitions.avoidWorkerFirmly(job);
        transitions.requeue(job, counted(job, ending, count), 0);
      }
      case Transition.Grow(Transition.Count count) -> {
        transitions.growMemory(
            job, MemoryGrowth.nextMib(transitions.shape(job).getMemoryMib(), job.batch.spec()));
        transitions.requeue(job, counted(job, ending, count), 0);
      }
      case Transition.NextSlice(Transition.Count count) ->
          transitions.endSlice(job, counted(job, ending, count));
    }
    if (now.format() >= LateWords.FIRST_FORMAT
        && (ending instanceof Ending.Expired || ending instanceof Ending.TakenBack)) {
      transitions.noteLeaseLost(job, lease);
    }
  }

  /** The ending as the job's settings and earlier attempts have it. */
  private Ending judge(Started job, Ending told) {
    Ending aborted = failOrders.carriedOutBy(job, told);
    if (aborted != null) {
      return aborted;
    }
    return switch (told) {
      case Ending.Completed(Verdict sent) -> new Ending.Completed(results.judge(job, sent));
      case Ending.HandBack back when job.batch.spec().getAtMostOnce() -> {
        // If it may have started it never runs again, so the reason no longer matters.
        Verdict result =
            switch (back) {
              case Ending.Referred it -> it.failure();
              case Ending.PassedAgain it -> it.pass();
              default -> null;
            };
        atMostOnce.onRelease(job, back.report(), result);
        yield back instanceof Ending.NoRoom ? back : new Ending.Released(back.report());
      }
      // Its next holder only records a result, and a larger machine might never come.
      case Ending.Outgrew(Verdict report) when job.hasProvisionalResult() ->
          new Ending.Released(report);
      case Ending.Released _, Ending.Sliced _, Ending.Moved _ -> asOrdered(job, told);
      case Ending.HandBack _, Ending.Aborted _, Ending.Expired _, Ending.TakenBack _ -> told;
    };
  }

  /** A harmless hand-back carries out an order to requeue, whether or not its worker has heard. */
  private Ending asOrdered(Started job, Ending handBack) {
    EndOrder order = endOrders.of(job);
    return order != null && order.hasRequeue() && handBack instanceof Ending.HandBack it
        ? new Ending.Requeued(it.report(), order.getRequeue().getElsewhere())
        : handBack;
  }

  private void settleProvisionals(Started job, Ending ending) {
    switch (ending) {
      case Ending.Completed(Verdict result) when Exits.isExcused(job, result) ->
          reviews.voidAttempt(job);
      case Ending.Completed(Verdict result) -> reviews.onComplete(job, result);
      case Ending.Troubled _ -> reviews.voidAttempt(job);
      case Ending.Referred it -> reviews.onFailure(job, it.machine(), it.failure());
      case Ending.PassedAgain it -> reviews.onPass(job, it.machine(), it.pass());
      case Ending.Erased it -> {
        reviews.voidAttempt(job);
        reviews.erase(job, it.machine());
      }
      case Ending.Expired _ -> atMostOnce.onLoss(job, AtMostOnce.MACHINE_LOST);
      case Ending.TakenBack(String why) ->
          atMostOnce.onLoss(job, "Its lease was taken back. " + why);
      case Ending.Aborted _,
          Ending.Released _,
          Ending.Requeued _,
          Ending.Moved _,
          Ending.Outgrew _,
          Ending.Sliced _,
          Ending.SetupFailed _,
          Ending.NoRoom _,
          Ending.ShutDown _,
          Ending.TermToAll _,
          Ending.StoppedWorker _ -> {}
    }
  }

  private History history(Started job, Ending ending) {
    Verdict report = ending instanceof Ending.Reported it ? it.report() : null;
    return new History(
        job.batch.hasUpdates()
            ? job.batch.spec().toBuilder().setRetries(job.retries()).build()
            : job.batch.spec(),
        transitions.earlierAttempts(job),
        job.losses(),
        job.failures(),
        job.excuses(),
        job.batch.id / 4_096 * 7 + job.index * 13L,
        new History.Current(
            job.worker(),
            job.holder() == 0,
            job.confirmed(),
            job.progressed(),
            transitions.ranMs(job, report),
            now.leaseMs()));
  }

  private Attempt.Builder counted(Started job, Ending ending, Transition.Count count) {
    transitions.setStrikes(job, count.strikes());
    return attempt(job, ending).setStrike(count.struck());
  }

  /** What the job's history keeps of an attempt that gave it no result. */
  private Attempt.Builder attempt(Started job, Ending ending) {
    Attempt.Builder attempt =
        switch (ending) {
          case Ending.Completed(Verdict failure) ->
              withReport(job, withOffset(reported(job, failure), failure), failure);
          case Ending.ShutDown it -> reported(job, it.report()).setShutDown(!job.progressed());
          case Ending.Moved it -> reported(job, it.report()).setMoved(true);
          case Ending.Erased it -> reported(job, it.report()).setErased(true);
          case Ending.Referred it ->
              withReport(
                  job, withFailedCases(reported(job, it.report()), it.failure()), it.failure());
          case Ending.Reported it -> reported(job, it.report());
          case Ending.Expired(String detail) ->
              job.attempt().setOutcome(Outcome.OUTCOME_LOST).setDetail(detail);
          case Ending.TakenBack(String why) ->
              job.attempt().setOutcome(Outcome.OUTCOME_RELEASED).setDetail(why);
        };
    return attempt.setFailedInDoubt(AttemptRules.failedInDoubt(ending, job.batch.spec()));
  }

  /** This stays in the job's history even if its next worker ignores the result and runs it. */
  public String describeLoss(Started job) {
    if (!job.hasProvisionalResult()) {
      return "";
    }
    Verdict provisional = transitions.provisionalResult(job);
    if (provisional.getOutcome() == Outcome.OUTCOME_ABORTED) {
      return "A user had failed it. The next attempt only records that.";
    }
    String how = provisional.getOutcome() == Outcome.OUTCOME_SUCCEEDED ? "ended" : "failed";
    return "The command had "
        + how
        + " with exit code "
        + provisional.getExitCode()
        + ". The next attempt only records that.";
  }

  public Attempt.Builder reported(Started job, Verdict report) {
    Attempt.Builder attempt =
        transitions
            .stopClock(job, JobViews.withVerdict(job.attempt(), report), report)
            .setDetail(tail(JobViews.output(report)));
    return withFailedCases(attempt, report);
  }

  private static Attempt.Builder withReport(Started job, Attempt.Builder attempt, Verdict failure) {
    return job.batch.settings().shape().getReports()
        ? attempt.setReport(Exits.reportOfAttempt(job, failure))
        : attempt;
  }

  public static Attempt.Builder withOffset(Attempt.Builder attempt, Verdict failure) {
    int cut = JobViews.output(failure).size() - attempt.getDetailBytes().size();
    return attempt.setDetailOffset(failure.getOutputOffset() + cut);
  }

  public static Attempt.Builder withFailedCases(Attempt.Builder attempt, Verdict failure) {
    CaseReport report = failure.getStored().getReport();
    return report.hasFailedCases() ? attempt.setFailedCases(report.getFailedCases()) : attempt;
  }

  static String tail(ByteString text) {
    int from = Math.max(0, text.size() - DETAIL_BYTES);
    while (from < text.size() && (text.byteAt(from) & 0xc0) == 0x80) {
      from++; // The middle of a character.
    }
    return text.substring(from).toStringUtf8();
  }
}
