package squall.core.command;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Finding.Stage;
import squall.api.Outcome;
import squall.core.model.BatchIds;
import squall.core.model.MachineIds;
import squall.core.proto.Inquire;
import squall.core.proto.OpenFailure;
import squall.core.proto.Review;
import squall.core.proto.ReviewStatus;
import squall.core.proto.Verdict;
import squall.core.proto.WithheldSave;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.failures.ReviewTable;
import squall.core.state.failures.WithheldSaves;
import squall.core.state.results.Exits;
import squall.core.state.running.Attempts;
import squall.core.state.running.Started;

/**
 * What becomes of a job with provisional failures. Each one that stands uses a retry, or else fails
 * the job, which cannot pass while one is open. The worker that reported a failure says which, from
 * what other machines made of its jobs. If that worker falls silent, its failure stands. {@link
 * Repeats} count as one. Machines go by their {@link MachineIds}.
 */
public final class Reviews {
  /** A worker asks after each of its failures at least three times in this. */
  private static final long SILENCE_MS = 60_000;

  /** For how long other jobs may yet show that the machine of a skipped job's failure is broken. */
  private static final long AFTER_SKIP_MS = 3_000_000;

  /** In one batch. Their workers keep each in memory, and ask after it. */
  private static final int MOST_KEPT_FOR_OTHER_TESTS = 256;

  private final ApplyContext now;
  private final Batches batches;
  private final JobTransitions transitions;
  private final ReviewTable table;
  private final WithheldSaves saves;

  Reviews(State state) {
    now = state.now;
    batches = state.batches;
    transitions = state.transitions;
    table = state.reviews;
    saves = state.withheldSaves;
  }

  /**
   * Keeps how a running job's command ended, for the next holder to record if its machine is lost.
   * A failure is always kept. A pass is not while failures are open, as it would close them.
   */
  public void onProvisional(Started job, Verdict verdict) {
    Review review = of(job);
    if (review.getDecided() || (review.getFailuresCount() > 0 && Exits.passed(job, verdict))) {
      return;
    }
    transitions.keepProvisionalResult(job, withSaveForRetry(job, verdict));
    boolean wouldFailJob = Exits.isFailure(job, verdict) && job.failures() >= job.retries();
    if (now.format() >= 8 && wouldFailJob) {
      transitions.setReview(job, review);
    }
  }

  /** The attempt in hand no longer counts. What earlier ones found still does. */
  public void voidAttempt(Started job) {
    if (!of(job).getDecided()) {
      transitions.dropProvisionalResult(job);
      if (of(job).getFailuresCount() == 0) {
        transitions.setReview(job, null);
      }
    }
  }

  /** A failure that only uses a retry leaves those of other machines open. */
  public void onComplete(Started job, Verdict verdict) {
    if (usesRetry(job, verdict)) {
      if (Repeats.include(of(job), firstEpoch(job, of(job).getNextOn()))) {
        endRepeats(job);
      } else if (of(job).getNextOn().isEmpty()) {
        saves.accept(job, _ -> now.format() < 10);
      }
    }
    transitions.dropProvisionalResult(job);
    if (job.review() != null) {
      Review rest = without(of(job), of(job).getNextOn()).build();
      transitions.setReview(
          job, rest.getFailuresCount() > 0 && usesRetry(job, verdict) ? rest : null);
    }
  }

  /** A running job has failed, and another machine is to try it. */
  public void onFailure(Started job, String machine, Verdict verdict) {
    if (of(job).getDecided()) {
      return;
    }
    transitions.dropProvisionalResult(job);
    Verdict own = withSaveForRetry(job, verdict);
    Verdict kept = failureOn(job, machine).map(first -> relapse(job, first, own)).orElse(own);
    if (now.format() >= 10 && kept.hasWithheldSave()) {
      // Another run is to begin without it, so all that counts is that there was one.
      kept = kept.toBuilder().setWithheldSave(WithheldSave.getDefaultInstance()).build();
    }
    table.keepVerdict(job, kept);
    Review.Builder review = without(of(job), machine).setEndedSequence(job.checkpointSequence());
    if (of(job).getNextOn().equals(machine)) {
      // Failures are quick and passes slow, so one pass is to answer all the machines in doubt.
      review.getFailuresList().stream()
          .filter(OpenFailure::getRefuted)
          .findFirst()
          .ifPresent(next -> review.setNextOn(next.getWorker()));
    }
    review
        .addFailuresBuilder()
        .setWorker(machine)
        .setHolder(job.holder())
        .setEpoch(job.epoch())
        .setFirstEpoch(firstEpoch(job, machine))
        .addAllFailedEpochs(now.format() >= 12 ? failedEpochs(job, machine) : List.of())
        .setWithheldSave(kept.hasWithheldSave())
        .setStandsAtMs(now.clockMs() + SILENCE_MS);
    transitions.setReview(job, review.build());
  }

  /** Keeps a withheld save only if a retry could resume from it. */
  private static Verdict withSaveForRetry(Started job, Verdict verdict) {
    WithheldSave save = verdict.getWithheldSave();
    Verdict.Builder kept = verdict.toBuilder().clearWithheldSave();
    if (save.getSequence() > job.checkpointSequence() && usesRetry(job, verdict)) {
      kept.setWithheldSave(save.toBuilder().setFollows(job.checkpointSequence()));
    }
    return kept.build();
  }

  /** It takes the first failure's place, and the runs since then stay repeats, or stay retries. */
  private Verdict relapse(Started job, OpenFailure first, Verdict again) {
    Verdict.Builder kept = again.toBuilder();
    if (!first.getWithheldSave()) {
      kept.clearWithheldSave();
    } else if (!again.hasWithheldSave()) {
      kept.setWithheldSave(table.verdict(job, first.getEpoch()).getWithheldSave());
    }
    return kept.build();
  }

  /**
   * A second run has passed. On a machine that had failed the job, that shows it to be flaky. A
   * skip refutes nothing, since its machine may only lack the device.
   */
  public void onPass(Started job, String machine, Verdict verdict) {
    failureOn(job, machine).ifPresent(own -> stand(job, own, machine));
    if (now.format() >= 10) {
      find(job, Repeats::stands).ifPresent(stood -> endTry(job, stood));
    }
    if (of(job).getDecided()) {
      return;
    }
    if (of(job).getFailuresCount() == 0) {
      decide(job, verdict, machine);
    } else if (now.format() >= 10 && mayHaveSkippedTheFailure(job, verdict)) {
      // One that has passed before counts against its machine, and would hold up its other
      // failures.
      long untilMs = now.clockMs() + (of(job).getPassedEpoch() == 0 ? AFTER_SKIP_MS : SILENCE_MS);
      transitions.setReview(job, of(job).toBuilder().setSkippedUntilMs(untilMs).build());
    } else {
      table.keepVerdict(job, verdict);
      Review.Builder review = of(job).toBuilder().setEndedSequence(job.checkpointSequence());
      review.getFailuresBuilderList().forEach(failure -> failure.setRefuted(true));
      transitions.setReview(job, review.setPassedEpoch(job.epoch()).setPassedOn(machine).build());
    }
  }

  /** Its worker holds a run to the cases that failed. After a crash, any case may be the one. */
  private boolean mayHaveSkippedTheFailure(Started job, Verdict pass) {
    CaseReport report = pass.getStored().getReport();
    if (report.getEpoch() != 0) {
      return Exits.testedNothing(pass) || report.getSkippedAfterCrash();
    }
    // A worker of 0.5.0 does not say.
    return Exits.testedNothing(pass)
        || (pass.getStored().getReport().getCounts().getSkipped() > 0
            && !of(job).getFailuresList().stream()
                .map(failure -> table.verdict(job, failure.getEpoch()))
                .allMatch(
                    it ->
                        CaseReports.namesTheFailure(
                            it.getStored().getReport(), it.getOutcome(), it.getExitCode())));
  }

  /**
   * Before format 10, lets the retry follow a repeated try whose failure stands, with that
   * failure's save. The job does not run, or its lease is ending. Now one more repeat must reach
   * its end, so that the retry has a save which was accepted under its own lease.
   */
  public void settle(Started job) {
    OpenFailure failure = job.review() == null ? null : find(job, Repeats::stands).orElse(null);
    if (failure == null
        || now.format() >= 10
        || job.hasProvisionalResult()
        || job.checkpointSequence() != of(job).getEndedSequence()) {
      return;
    }
    endTry(job, failure);
  }

  private void endTry(Started job, OpenFailure failure) {
    Verdict verdict = table.verdict(job, failure.getEpoch());
    if (usesRetry(job, verdict)) {
      countRetry(job, failure, verdict);
      transitions.reroute(job, () -> endRepeats(job));
    } else {
      decide(job, verdict, "");
    }
  }

  /**
   * The retry gets only the save of the run that has just ended. Before format 10 it could get an
   * earlier one, unless that machine was still unjudged when another's failure stood.
   */
  private void endRepeats(Started job) {
    OpenFailure stood = find(job, Repeats::stands).orElse(null);
    String returnedTo = of(job).getNextOn();
    Predicate<OpenFailure> givesSave =
        stood == null
            ? it -> it.getWorker().equals(returnedTo)
            : it -> it.equals(stood) || !Repeats.stands(it);
    saves.accept(job, now.format() >= 10 ? _ -> false : givesSave);
    Review rest = Repeats.without(of(job)).build();
    transitions.setReview(job, rest.getFailuresCount() > 0 ? rest : null);
  }

  /** The deadline of a job that waits has come. */
  void lapse(Started job) {
    Review review = requireNonNull(job.review());
    if (review.getDecided()) {
      transitions.reroute(
          job, () -> transitions.setReview(job, review.toBuilder().clearNextOn().build()));
    } else {
      OpenFailure first =
          Collections.min(review.getFailuresList(), comparingLong(OpenFailure::getStandsAtMs));
      stand(job, first, "");
    }
  }

  ReviewStatus.Builder inquire(Inquire inquiry) {
    if (inquiry.getKeepApart() && now.format() >= 10 && BatchIds.isSweep(inquiry.getBatch())) {
      Batch sweep = batches.find(inquiry.getBatch());
      if (sweep == null || sweep.hasEnded()) {
        return ReviewStatus.newBuilder().setStage(Stage.STAGE_PASSED);
      }
      transitions.keepApart(sweep);
      return ReviewStatus.newBuilder().setStage(Stage.STAGE_WAITING);
    }
    if (!inquiry.getSuspect().isEmpty()) {
      table.noteBroken(inquiry.getSuspect(), now.wallMs());
    }
    Started job = batches.started(inquiry.getBatch(), inquiry.getIndex());
    ReviewStatus.Builder status = ReviewStatus.newBuilder().setStage(Stage.STAGE_CLOSED);
    if (job == null || of(job).getDecided()) {
      return status;
    }
    Predicate<OpenFailure> asked =
        failure -> failure.getEpoch() == inquiry.getEpoch() && !Repeats.stands(failure);
    find(job, asked)
        .filter(failure -> failure.getHolder() == inquiry.getHolder())
        .ifPresent(failure -> act(job, failure, inquiry));
    Optional<OpenFailure> open = find(job, asked);
    if (open.isPresent()) {
      status.setStage(stage(job)).setRefuted(open.get().getRefuted());
      status.setAwaitsReturn(stage(job) == Stage.STAGE_RETURNING && !job.isRunning());
      int retriesLeft = job.retries() - job.failures();
      status.setRetriesSuffice(retriesLeft >= of(job).getFailuresCount());
      of(job).getFailuresList().forEach(failure -> status.addFailedOn(failure.getWorker()));
    } else if (job.isRunning() && job.epoch() == inquiry.getEpoch() && !isLastRepeat(job)) {
      String machine = MachineIds.of(job.worker(), inquiry.getInstance());
      status.setStage(Stage.STAGE_HELD).addFailedOn(machine);
      without(of(job), machine)
          .getFailuresList()
          .forEach(failure -> status.addFailedOn(failure.getWorker()));
    }
    boolean sweepPasses = BatchIds.isSweep(job.batch.id) && job.batch.passes() > 0;
    if (sweepPasses) {
      Neighbours.count(job, status);
    }
    return status
        .setLikeWorkPassed(sweepPasses || of(job).getPassedEpoch() != 0)
        .setHasPassed(of(job).getPassedEpoch() != 0)
        .setSkipped(of(job).getSkippedUntilMs() != 0)
        .setShape(transitions.shape(job))
        .setQueue(job.batch.queue());
  }

  /** Its try has failed, so its holder is to complete it and pass on its save. */
  private boolean isLastRepeat(Started job) {
    return now.format() >= 10 && find(job, Repeats::stands).isPresent();
  }

  /** The machine was found broken, so its failure of this job, if it has one, does not count. */
  public void erase(Started job, String worker) {
    table.noteBroken(MachineIds.name(worker), now.wallMs());
    OpenFailure own = failureOn(job, worker).orElse(null);
    if (own == null) {
      return;
    }
    List<Integer> epochs = own.getFailedEpochsList();
    transitions.eraseFailedAttempts(
        job, MachineIds.name(worker), epoch -> epochs.isEmpty() || epochs.contains(epoch));
    drop(job, worker);
  }

  /** It uses a retry, or else it is the job's verdict. */
  private void stand(Started job, OpenFailure failure, String recorder) {
    Verdict verdict = table.verdict(job, failure.getEpoch());
    if (!usesRetry(job, verdict)) {
      decide(job, verdict, recorder);
    } else if (Repeats.include(of(job), failure.getFirstEpoch()) && !hasPassedWithoutSave(job)) {
      Review standing = Repeats.standing(of(job), failure, now.clockMs() + SILENCE_MS);
      transitions.reroute(job, () -> transitions.setReview(job, standing));
      if (!job.isRunning()) {
        settle(job);
      }
    } else {
      countRetry(job, failure, verdict);
      drop(job, failure.getWorker());
      if (now.format() >= 10 && !usesRetry(job, verdict)) {
        find(job, Repeats::stands).ifPresent(stood -> endTry(job, stood));
      }
    }
  }

  /** Then it needed none, and that run was as good as a retry. */
  private boolean hasPassedWithoutSave(Started job) {
    return now.format() >= 10 && of(job).getPassedEpoch() != 0;
  }

  private void countRetry(Started job, OpenFailure failure, Verdict verdict) {
    transitions.countRetry(job, false);
    transitions.confirmFailedAttempt(job, failure.getEpoch(), verdict.getOutcome());
  }

  private static boolean usesRetry(Started job, Verdict verdict) {
    return verdict.getOutcome() != Outcome.OUTCOME_SUCCEEDED && job.failures() < job.retries();
  }

  private void drop(Started job, String worker) {
    Review rest = without(of(job), worker).build();
    if (rest.getFailuresCount() > 0) {
      transitions.reroute(job, () -> transitions.setReview(job, rest));
    } else if (job.hasProvisionalResult()) {
      // An earlier pass must not outweigh a later run that has failed, or may yet fail.
      transitions.reroute(job, () -> transitions.setReview(job, Review.getDefaultInstance()));
    } else if (rest.getPassedEpoch() != 0 && !job.isRunning()) {
      decide(job, table.verdict(job, rest.getPassedEpoch()), rest.getPassedOn());
    } else {
      transitions.reroute(job, () -> transitions.setReview(job, null));
    }
  }

  private void act(Started job, OpenFailure failure, Inquire inquiry) {
    switch (inquiry.getStep()) {
      case STEP_STAND -> stand(job, failure, failure.getWorker());
      case STEP_ERASE -> erase(job, failure.getWorker());
      case STEP_RETURN -> {
        keepOpen(job, failure);
        if (isRefuted(job)) {
          Review returning = of(job).toBuilder().setNextOn(failure.getWorker()).build();
          transitions.reroute(job, () -> transitions.setReview(job, returning));
        }
      }
      case STEP_UNSPECIFIED, UNRECOGNIZED -> keepOpen(job, failure);
    }
  }

  private void keepOpen(Started job, OpenFailure failure) {
    Review.Builder review = of(job).toBuilder();
    long latestMs = review.getSkippedUntilMs() == 0 ? Long.MAX_VALUE : review.getSkippedUntilMs();
    review
        .getFailuresBuilder(of(job).getFailuresList().indexOf(failure))
        .setStandsAtMs(Math.min(latestMs, now.clockMs() + SILENCE_MS));
    transitions.setReview(job, review.build());
    if (job.waitsOnReview()) {
      transitions.timeReview(job);
    }
  }

  /** The job's next holder records the verdict without running it. */
  private void decide(Started job, Verdict verdict, String recorder) {
    transitions.reroute(
        job,
        () -> {
          transitions.keepProvisionalResult(job, verdict);
          transitions.setReview(
              job, Review.newBuilder().setDecided(true).setNextOn(recorder).build());
        });
  }

  private static Stage stage(Started job) {
    if ((job.held() || awaitsOtherTests(job)) && !job.isRunning()) {
      return Stage.STAGE_PAUSED;
    }
    if (!of(job).getNextOn().isEmpty()) {
      return Stage.STAGE_RETURNING;
    }
    if (job.isRunning()) {
      return Stage.STAGE_RUNNING;
    }
    return isRefuted(job) ? Stage.STAGE_PASSED : Stage.STAGE_WAITING;
  }

  /** Only tests that do not skip can judge its machine, which must be free to come to them. */
  private static boolean awaitsOtherTests(Started job) {
    return of(job).getSkippedUntilMs() != 0
        && job.batch.hasUnstarted()
        && !job.batch.mayHaveReachedFailureLimit()
        && job.batch.counts(true).getProvisional() <= MOST_KEPT_FOR_OTHER_TESTS;
  }

  private static boolean isRefuted(Started job) {
    return job.isParked() && of(job).getSkippedUntilMs() == 0;
  }

  private static Optional<OpenFailure> failureOn(Started job, String machine) {
    return find(job, failure -> failure.getWorker().equals(machine));
  }

  /** When that machine first failed the job, or else the epoch in hand. */
  private static int firstEpoch(Started job, String machine) {
    return failureOn(job, machine).map(OpenFailure::getFirstEpoch).orElse(job.epoch());
  }

  /** The latest that the machine has failed, with the epoch in hand. */
  private static List<Integer> failedEpochs(Started job, String machine) {
    List<Integer> epochs = new ArrayList<>();
    failureOn(job, machine).ifPresent(it -> epochs.addAll(it.getFailedEpochsList()));
    epochs.add(job.epoch());
    return epochs.subList(Math.max(0, epochs.size() - Attempts.MOST_KEPT), epochs.size());
  }

  private static Optional<OpenFailure> find(Started job, Predicate<OpenFailure> test) {
    return of(job).getFailuresList().stream().filter(test).findFirst();
  }

  private static Review.Builder without(Review review, String worker) {
    List<OpenFailure> others =
        review.getFailuresList().stream().filter(it -> !it.getWorker().equals(worker)).toList();
    Review.Builder rest = review.toBuilder().clearFailures().addAllFailures(others);
    return review.getNextOn().equals(worker) ? rest.clearNextOn() : rest;
  }

  private static Review of(Started job) {
    return requireNonNullElse(job.review(), Review.getDefaultInstance());
  }
}
