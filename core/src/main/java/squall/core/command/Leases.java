package squall.core.command;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.CaseReport;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.core.model.FlatCheckpoints;
import squall.core.model.MachineIds;
import squall.core.proto.Ended;
import squall.core.proto.Finish;
import squall.core.proto.Review;
import squall.core.proto.Ruling;
import squall.core.proto.Verdict;
import squall.core.query.JobViews;
import squall.core.state.ApplyContext;
import squall.core.state.Batch;
import squall.core.state.Batches;
import squall.core.state.Checkpoints;
import squall.core.state.Exits;
import squall.core.state.FailureLimits;
import squall.core.state.JobTransitions;
import squall.core.state.PartitionView;
import squall.core.state.Records;
import squall.core.state.Started;
import squall.core.state.State;
import squall.core.state.Timers;

/**
 * What may be done with a lease. Every report passes one fence: the job is running, and the epoch
 * is its current one. If the lease was taken with a secret, the report must have that too. The
 * lease clock decides only how soon a silent holder is replaced.
 */
public final class Leases {
  /** Leases expired by one tick, so that other commands get through a mass expiry. */
  private static final int EXPIRIES_IN_TICK = 1_000;

  private static final long FIRST_PAUSE_MS = 1_000;
  private static final long LONGEST_PAUSE_MS = 60_000;

  /** How much of its output an attempt keeps if it gave no result. */
  private static final String SKIP_AFTER_FAILURE =
      "\nsquall: this attempt skipped itself, but an earlier one failed, and that stands.\n";

  private static final int DETAIL_BYTES = 1_024;

  private final PartitionView view;
  private final ApplyContext now;
  private final Batches batches;
  private final JobTransitions ledger;
  private final Timers timers;
  private final Checkpoints checkpoints;
  private final Records records;
  private final FailureLimits failureLimits;
  private final AtMostOnce atMostOnce;
  private final Owing owing;
  final Reviews reviews;

  public Leases(State state) {
    view = new PartitionView(state);
    now = state.now;
    batches = state.batches;
    ledger = state.ledger;
    timers = state.timers;
    checkpoints = state.checkpoints;
    records = state.records;
    failureLimits = state.failureLimits;
    reviews = new Reviews(state);
    owing = new Owing(state);
    atMostOnce = new AtMostOnce(ledger, now);
  }

  /** The fence. Returns the job if that is its lease, and otherwise null. */
  private @Nullable Started holder(long batch, int index, int epoch) {
    Started job = batches.started(batch, index);
    return job != null && job.isRunning() && job.epoch() == epoch ? job : null;
  }

  /** Returns the job, or null if the lease is stale. */
  public @Nullable Started renew(long batch, int index, int epoch) {
    Started job = holder(batch, index, epoch);
    if (job != null) {
      ledger.renew(job);
    }
    return job;
  }

  /** One with the accepted sequence changes nothing either way, so only its sender need be told. */
  public Ruling save(
      FlatCheckpoints saves, int place, int dataOffset, int secret, boolean answering) {
    Started job = holder(saves.batch(place), saves.index(place), saves.epoch(place));
    if (job == null) {
      return Ruling.RULING_STALE;
    }
    if (!job.isHeldBy(secret)) {
      return Ruling.RULING_NOT_HOLDER;
    }
    if (saves.sequence(place) > job.checkpointSequence()) {
      ledger.acceptCheckpoint(job, saves, place, dataOffset);
      return Ruling.RULING_ACCEPTED;
    }
    return answering && isRepeat(job, saves, place, dataOffset)
        ? Ruling.RULING_ACCEPTED
        : Ruling.RULING_OLD_SEQUENCE;
  }

  private boolean isRepeat(Started job, FlatCheckpoints saves, int place, int dataOffset) {
    return job.checkpointSequence() != 0
        && saves.sequence(place) == job.checkpointSequence()
        && saves.crc32c(place) == job.checkpointCrc()
        && now.entry()
            .substring(dataOffset, dataOffset + saves.size(place))
            .equals(checkpoints.readAsSent(job).getData());
  }

  public Ruling finish(Finish finish) {
    Started job = holder(finish.getBatch(), finish.getIndex(), finish.getEpoch());
    if (job == null) {
      if (finish.hasOwed() && wasCancelledUnder(finish)) {
        return owe(finish);
      } else if (finish.getCancelled()) {
        keepLastWords(finish);
      } else if (finish.getFailedUnheard()) {
        noteUnheardFailure(finish);
      }
      return Ruling.RULING_STALE;
    }
    if (!job.isHeldBy(finish.getHolder()) && !finish.getUndelivered()) {
      return Ruling.RULING_NOT_HOLDER;
    }
    if (finish.hasOwed()) {
      return owe(finish);
    }
    if (isPassWithoutFiles(job, finish)) {
      return voidPass(job, finish);
    }
    if (finish.getProvisional()) {
      Verdict kept = finish.getVerdict();
      ledger.noteRan(job, kept.getRanMs());
      reviews.onProvisional(job, kept, Exits.passed(job, kept), wouldFail(job, kept));
      return Ruling.RULING_ACCEPTED;
    }
    if (job.batch.spec().getAtMostOnce() && isRelease(finish.getVerdict())) {
      atMostOnce.onRelease(job, finish);
      ledger.requeue(job, attempt(job, finish.getVerdict()), 0);
      return Ruling.RULING_ACCEPTED;
    }
    Verdict sent = withKeptFailure(job, AtMostOnce.limit(job, finish.getVerdict()));
    Verdict verdict = CaseVerdicts.judge(view, job, withSkip(job, sent));
    boolean inDoubt = verdict.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT;
    if (finish.hasForReview() && inDoubt) {
      reviews.onFailure(job, machine(job, finish), finish.getForReview());
    } else if (finish.hasForReview()) {
      reviews.onPass(job, machine(job, finish), finish.getForReview());
    } else if (inDoubt || Exits.isExcused(job, verdict)) {
      reviews.voidAttempt(job);
    } else if (!isRelease(verdict)) {
      reviews.onComplete(job, verdict);
    }
    reviews.settle(job);
    if (finish.getErased()) {
      reviews.erase(job, machine(job, finish));
      ledger.requeue(job, attempt(job, verdict).setErased(true), 0);
      return Ruling.RULING_ACCEPTED;
    }
    if (now.format() >= 4 && finish.getShutDown() && !job.progressed()) {
      requeueAfterShutdown(job, attempt(job, verdict).setShutDown(true));
      return Ruling.RULING_ACCEPTED;
    }
    if (now.format() >= 4 && hasRun(job, verdict)) {
      ledger.forgetLosses(job);
    }
    if (now.format() >= 4 && isFailureInDoubt(job.batch.spec(), finish)) {
      Attempt.Builder failure = withFailedCases(attempt(job, verdict), finish.getForReview());
      ledger.requeue(job, failure.setFailedInDoubt(true), 0);
    } else if (isRelease(verdict) && verdict.getSliced() && job.batch.sliceMs() != 0) {
      ledger.endSlice(job, attempt(job, verdict));
    } else if (isRelease(verdict)) {
      ledger.requeue(job, attempt(job, verdict), 0);
    } else if (chargeRetry(job, verdict)) {
      Attempt.Builder failure = attempt(job, verdict);
      if (now.format() >= 4) {
        int cut = JobViews.output(verdict).size() - failure.getDetailBytes().size();
        failure.setDetailOffset(verdict.getOutputOffset() + cut);
      }
      ledger.requeue(job, failure, pauseMs(job));
    } else {
      ledger.finish(job, verdict);
      if (verdict.getOutcome() != Outcome.OUTCOME_SUCCEEDED) {
        failureLimits.enforce(job.batch);
      }
    }
    return Ruling.RULING_ACCEPTED;
  }

  private boolean isPassWithoutFiles(Started job, Finish finish) {
    Verdict result = finish.hasForReview() ? finish.getForReview() : finish.getVerdict();
    Review review = job.review();
    return now.format() >= 10
        && result.getStored().getLacksFiles()
        && Exits.passed(job, result)
        && (review == null || !review.getDecided());
  }

  /** Nor does it count if its lease had already left it as a provisional result. */
  private Ruling voidPass(Started job, Finish pass) {
    reviews.voidAttempt(job);
    if (pass.getProvisional()) {
      return Ruling.RULING_ACCEPTED;
    }
    Verdict.Builder release =
        Verdict.newBuilder()
            .setOutcome(Outcome.OUTCOME_RELEASED)
            .setOutput(ByteString.copyFromUtf8("It passed, but its files are not in the store."));
    var _ = finish(pass.toBuilder().clearForReview().setVerdict(release).build());
    return Ruling.RULING_STALE;
  }

  private static String machine(Started job, Finish release) {
    return MachineIds.of(job.worker(), release.getInstance());
  }

  private Ruling owe(Finish report) {
    owing.add(report.getBatch(), report.getIndex(), report.getEpoch(), report.getOwed());
    return Ruling.RULING_ACCEPTED;
  }

  private void keepLastWords(Finish finish) {
    if (wasCancelledUnder(finish)) {
      records.addLastWords(
          finish.getBatch(), finish.getIndex(), tail(finish.getVerdict().getOutput()));
    }
  }

  /** The fence for a cancelled job: the sender held its lease at the moment of the cancel. */
  private boolean wasCancelledUnder(Finish finish) {
    if (whyStale(finish.getBatch(), finish.getIndex()) != Ruling.RULING_CANCELLED) {
      return false;
    }
    Ended record = records.find(finish.getBatch(), finish.getIndex());
    return record != null
        && record.hasVerdict()
        && record.getEpoch() == finish.getEpoch()
        && (record.getHolder() == 0 || record.getHolder() == finish.getHolder());
  }

  /** The cut that cost the lease may have caused that failure, so it changes no verdict. */
  private void noteUnheardFailure(Finish finish) {
    Started job = batches.started(finish.getBatch(), finish.getIndex());
    if (job != null) {
      Verdict failure = finish.getVerdict();
      ledger.noteUnheardFailure(
          job, finish.getEpoch(), failure.getExitCode(), tail(failure.getOutput()));
    }
  }

  private void requeueAfterShutdown(Started job, Attempt.Builder attempt) {
    long tookMs = attempt.getEndedMs() - job.startedWallMs();
    if (Shutdowns.isLoss(tookMs, job.losses(), ledger.earlierAttempts(job))) {
      ledger.countLoss(job);
    } else {
      ledger.forgetLosses(job);
    }
    ledger.requeue(job, attempt, job.isSuspect() ? Shutdowns.SUSPECTS_PAUSE_MS : 0);
  }

  private static boolean hasRun(Started job, Verdict verdict) {
    return verdict.getOutcome() == Outcome.OUTCOME_RELEASED
        && job.confirmed()
        && !verdict.getUnstarted();
  }

  /** A pass elsewhere does not show that the machine was at fault: a flaky job passes too. */
  private static boolean isFailureInDoubt(JobSpec spec, Finish finish) {
    Verdict verdict = finish.getVerdict();
    int code = verdict.getExitCode();
    boolean harmless =
        code == 0 || spec.getSkipOnList().contains(code) || spec.getRetryOnList().contains(code);
    return verdict.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT
        && (finish.hasForReview() || !(finish.getExited() && harmless));
  }

  /** A holder that was to record a failure may have ignored that, and run the job again. */
  private Verdict withKeptFailure(Started job, Verdict sent) {
    if (now.format() < 10
        || job.review() == null
        || !job.hasProvisionalResult()
        || isRelease(sent)
        || Exits.isFailure(job, sent)) {
      return sent;
    }
    Verdict kept = ledger.provisionalResult(job);
    return Exits.isFailure(job, kept)
        ? kept.toBuilder()
            .clearWithheldSave()
            .setRanMs(sent.getRanMs())
            .setWithheldMs(sent.getWithheldMs())
            .build()
        : sent;
  }

  private Verdict withSkip(Started job, Verdict verdict) {
    if (!Exits.skipped(job, verdict)) {
      return verdict;
    }
    return now.format() >= 5 && ledger.hasFailedBefore(job)
        ? withEarlierFailure(job, verdict)
        : verdict.toBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED).build();
  }

  /** A test that fails, and then skips itself on a machine without its device, has not passed. */
  private Verdict withEarlierFailure(Started job, Verdict skip) {
    JobSpec spec = job.batch.spec();
    String said =
        ledger.earlierAttempts(job).reversed().stream()
            .filter(it -> Exits.isFailure(it, spec, now.format()))
            .filter(it -> !spec.getSkipOnList().contains(it.getExitCode()))
            .map(Attempt::getDetail)
            .findFirst()
            .orElse("");
    ByteString note = ByteString.copyFromUtf8(SKIP_AFTER_FAILURE + said);
    return skip.toBuilder().clearDeflated().setOutput(JobViews.output(skip).concat(note)).build();
  }

  /** Says more of a report that met a stale epoch. It only reads, and may read the disk. */
  public Ruling whyStale(long batchId, int index) {
    Batch batch = batches.find(batchId);
    if (batch == null || !batch.all().contains(index)) {
      return Ruling.RULING_NO_SUCH_JOB;
    }
    return batch.cancelReason(index) == null ? Ruling.RULING_STALE : Ruling.RULING_CANCELLED;
  }

  /** Likewise, but the winner may repeat its result: our first answer may have been lost. */
  public Ruling whyStale(Finish finish) {
    Ruling why = whyStale(finish.getBatch(), finish.getIndex());
    if (why != Ruling.RULING_STALE
        || finish.getProvisional()
        || finish.hasOwed()
        || isRelease(finish.getVerdict())) {
      return why;
    }
    Ended record = records.find(finish.getBatch(), finish.getIndex());
    return record != null && record.getEpoch() == finish.getEpoch() ? Ruling.RULING_ACCEPTED : why;
  }

  /** Requeues, uncharged, the jobs whose leases went astray with a shipment's answer. */
  void recall(long shipment) {
    List<Started> astray = new ArrayList<>();
    if (shipment != 0) {
      batches.started().forEachShippedIn(shipment, astray::add);
    }
    takeBack(astray, "The lease never reached its worker.");
  }

  /** The same for every running job, in a cluster that is made from a backup. */
  public void endAll() {
    List<Started> all = new ArrayList<>();
    batches.started().forEachWithDeadline(all::add);
    takeBack(all, "The cluster was restored from a backup.");
  }

  private void takeBack(List<Started> jobs, String why) {
    jobs.removeIf(job -> !job.isRunning());
    jobs.sort(Started.BY_ID);
    for (Started job : jobs) {
      atMostOnce.onLoss(job, "Its lease was taken back. " + why);
      ledger.requeue(job, job.attempt().setOutcome(Outcome.OUTCOME_RELEASED).setDetail(why), 0);
    }
  }

  /** Advances the lease clock, and returns whether it left deadlines that are past the grace. */
  public boolean tick(int elapsedMs, boolean gently, int graceMs) {
    ledger.advanceClock(elapsedMs);
    int most = Math.ceilDiv(EXPIRIES_IN_TICK, gently ? 4 : 1);
    for (int expired = 0; expired < most; expired++) {
      Started job = timers.nextDue(graceMs);
      if (job == null) {
        return false;
      }
      if (job.isRunning()) {
        expire(job);
      } else if (job.waitsOnReview()) {
        reviews.lapse(job);
      } else {
        ledger.resume(job);
      }
    }
    return true;
  }

  /** Such a job cannot have killed anything under a lease that was never renewed. */
  private boolean startsOnlyAfterARenewal(Started job) {
    return job.isSuspect() || (now.format() >= 4 && ledger.wasLostByItsWorker(job));
  }

  private void expire(Started job) {
    if (!job.progressed() && (job.confirmed() || !startsOnlyAfterARenewal(job))) {
      ledger.countLoss(job);
    }
    Attempt.Builder attempt = job.attempt().setOutcome(Outcome.OUTCOME_LOST);
    if (job.hasProvisionalResult()) {
      attempt.setDetail(describe(ledger.provisionalResult(job)));
    }
    atMostOnce.onLoss(job, "Its machine was lost.");
    reviews.settle(job);
    ledger.requeue(job, attempt, 0);
  }

  /** This stays in the job's history even if its next worker ignores the result and runs it. */
  private static String describe(Verdict provisional) {
    String how = provisional.getOutcome() == Outcome.OUTCOME_SUCCEEDED ? "ended" : "failed";
    return "The command had "
        + how
        + " with exit code "
        + provisional.getExitCode()
        + ". The next attempt only records that.";
  }

  private static boolean isRelease(Verdict verdict) {
    return switch (verdict.getOutcome()) {
      case OUTCOME_RELEASED, OUTCOME_SETUP_FAILED, OUTCOME_MACHINE_IN_DOUBT -> true;
      case OUTCOME_UNSPECIFIED,
          OUTCOME_SUCCEEDED,
          OUTCOME_FAILED,
          OUTCOME_TIMEOUT,
          OUTCOME_OUT_OF_MEMORY,
          OUTCOME_CHECKPOINT_TOO_LARGE,
          OUTCOME_LAUNCH_FAILED,
          OUTCOME_KILLS_MACHINES,
          OUTCOME_INTERRUPTED,
          OUTCOME_CANCELLED,
          OUTCOME_LOST,
          UNRECOGNIZED ->
          false;
    };
  }

  /** Uses up a retry, if the attempt failed and the job has one. */
  private boolean chargeRetry(Started job, Verdict verdict) {
    Outcome outcome = verdict.getOutcome();
    if (outcome == Outcome.OUTCOME_SUCCEEDED || outcome == Outcome.OUTCOME_KILLS_MACHINES) {
      return false;
    }
    if (Exits.isExcused(job, verdict)) {
      ledger.countRetry(job, true);
      return true;
    }
    if (job.failures() < job.batch.spec().getRetries()) {
      ledger.countRetry(job, false);
      return true;
    }
    return false;
  }

  /** Whether the job would end as failed, if this were recorded. */
  private static boolean wouldFail(Started job, Verdict verdict) {
    return Exits.isFailure(job, verdict) && job.failures() >= job.batch.spec().getRetries();
  }

  /** Doubles with each try, and differs between jobs so that they do not all return at once. */
  private static long pauseMs(Started job) {
    int doublings = Math.min(16, job.failures() + job.excuses() - 1);
    long pauseMs = Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS << doublings);
    return pauseMs - pauseMs * Math.floorMod(job.batch.id / 4_096 * 7 + job.index * 13L, 32) / 128;
  }

  private Attempt.Builder attempt(Started job, Verdict verdict) {
    Attempt.Builder attempt =
        ledger
            .stopClock(job, JobViews.withVerdict(job.attempt(), verdict), verdict)
            .setDetail(tail(JobViews.output(verdict)));
    return withFailedCases(attempt, verdict);
  }

  private static Attempt.Builder withFailedCases(Attempt.Builder attempt, Verdict failure) {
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
