package squall.core.command;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Attempt;
import squall.core.model.FlatCheckpoints;
import squall.core.proto.Ended;
import squall.core.proto.Finish;
import squall.core.proto.OldFinish;
import squall.core.proto.Ruling;
import squall.core.proto.Touch;
import squall.core.proto.Verdict;
import squall.core.replay.OldEndings;
import squall.core.state.ApplyContext;
import squall.core.state.JobTransitions;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.dependencies.Prerequisites;
import squall.core.state.files.CancelledFiles;
import squall.core.state.results.Records;
import squall.core.state.running.Checkpoints;
import squall.core.state.running.Started;
import squall.core.state.running.Timers;

/**
 * What may be done with a lease. Every report passes one fence: the job is running, and the epoch
 * is its current one. If the lease was taken with a secret, the report must have that too. The
 * lease clock decides only how soon a silent holder is replaced.
 */
public final class Leases {
  /** Leases expired by one tick, so that other commands get through a mass expiry. */
  private static final int EXPIRIES_IN_TICK = 1_000;

  private final ApplyContext now;
  private final Batches batches;
  private final JobTransitions transitions;
  private final Timers timers;
  private final Checkpoints checkpoints;
  private final Records records;
  private final CancelledFiles cancelledFiles;
  private final Prerequisites prerequisites;
  private final Endings endings;
  private final OldEndings oldEndings;
  private final Owing owing;
  private final LateWords lateWords;
  final Reviews reviews;

  public Leases(State state) {
    now = state.now;
    batches = state.batches;
    transitions = state.transitions;
    timers = state.timers;
    checkpoints = state.checkpoints;
    records = state.records;
    cancelledFiles = state.cancelledFiles;
    prerequisites = state.prerequisites;
    reviews = new Reviews(state);
    endings = new Endings(state, reviews);
    oldEndings = new OldEndings(state, reviews, endings);
    owing = new Owing(state);
    lateWords = new LateWords(state);
  }

  /** The fence. Returns the job if that is its lease, and otherwise null. */
  private @Nullable Started holder(long batch, int index, int epoch) {
    Started job = batches.started(batch, index);
    return job != null && job.isRunning() && job.epoch() == epoch ? job : null;
  }

  Ruling touch(Touch attempt) {
    Started job = holder(attempt.getBatch(), attempt.getIndex(), attempt.getEpoch());
    if (job == null) {
      return Ruling.RULING_STALE;
    }
    transitions.noteTouched(job);
    return Ruling.RULING_ACCEPTED;
  }

  /** Returns the job, or null if the lease is stale. */
  public @Nullable Started renew(long batch, int index, int epoch, int lateMs) {
    Started job = holder(batch, index, epoch);
    if (job != null) {
      transitions.renew(job, lateMs);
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
      transitions.acceptCheckpoint(job, saves, place, dataOffset);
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
      return afterItsLease(finish);
    }
    if (!job.isHeldBy(finish.getHolder()) && !finish.hasUndelivered()) {
      return Ruling.RULING_NOT_HOLDER;
    }
    if (finish.hasOwed()) {
      return owe(finish);
    }
    Verdict result = Finishes.result(finish);
    if (Results.isPassWithoutFiles(job, result)) {
      return voidPass(job, finish, Results.voidPass());
    }
    if (lateWords.voids(job, result)) {
      return voidPass(
          job, finish, Results.voidPass("it may have skipped a case that failed before"));
    }
    if (finish.hasProvisional()) {
      transitions.noteRan(job, finish.getProvisional().getRanMs());
      reviews.onProvisional(job, Finishes.ranOn(finish, job.worker()));
    } else {
      endings.end(job, Finishes.ending(finish, job.worker()));
    }
    return Ruling.RULING_ACCEPTED;
  }

  /** Nor does it count if its lease had already left it as a provisional result. */
  private Ruling voidPass(Started job, Finish pass, Verdict instead) {
    reviews.voidAttempt(job);
    if (pass.hasProvisional()) {
      return Ruling.RULING_ACCEPTED;
    }
    endings.end(job, new Ending.Released(instead));
    return Ruling.RULING_STALE;
  }

  /** A lease that is over decides nothing, but its holder may still add to the job's record. */
  private Ruling afterItsLease(Finish finish) {
    long batch = finish.getBatch();
    int index = finish.getIndex();
    int epoch = finish.getEpoch();
    if (finish.hasOwed() && wasCancelledUnder(batch, index, epoch, finish.getHolder())) {
      return owe(finish);
    }
    if (finish.hasLastWords()) {
      Verdict words = finish.getLastWords();
      keepLastWords(batch, index, epoch, finish.getHolder(), words);
      if (wasCancelledUnder(batch, index, epoch, finish.getHolder())) {
        cancelledFiles.keep(batch, requireNonNull(records.find(batch, index)), words.getStored());
        prerequisites.settle(batch, RoaringBitmap.bitmapOf(index));
      }
    }
    lateWords.take(finish);
    return Ruling.RULING_STALE;
  }

  /** For an entry of a format up to 10. */
  public Ruling replay(OldFinish old) {
    Started job = holder(old.getBatch(), old.getIndex(), old.getEpoch());
    if (job != null) {
      return job.isHeldBy(old.getHolder()) || old.getUndelivered()
          ? oldEndings.finish(job, old)
          : Ruling.RULING_NOT_HOLDER;
    }
    if (old.getCancelled()) {
      keepLastWords(
          old.getBatch(), old.getIndex(), old.getEpoch(), old.getHolder(), old.getVerdict());
    } else if (old.getFailedUnheard()) {
      noteUnheardFailure(old.getBatch(), old.getIndex(), old.getEpoch(), old.getVerdict());
    }
    return Ruling.RULING_STALE;
  }

  private Ruling owe(Finish report) {
    owing.add(report.getBatch(), report.getIndex(), report.getEpoch(), report.getOwed());
    return Ruling.RULING_ACCEPTED;
  }

  private void keepLastWords(long batch, int index, int epoch, int secret, Verdict words) {
    if (wasCancelledUnder(batch, index, epoch, secret)) {
      records.addLastWords(batch, index, Endings.tail(words.getOutput()));
    }
  }

  /** The fence for a cancelled job: the sender held its lease at the moment of the cancel. */
  private boolean wasCancelledUnder(long batch, int index, int epoch, int secret) {
    if (whyStale(batch, index) != Ruling.RULING_CANCELLED) {
      return false;
    }
    Ended record = records.find(batch, index);
    return record != null
        && record.hasVerdict()
        && record.getEpoch() == epoch
        && (record.getHolder() == 0 || record.getHolder() == secret);
  }

  /** For an entry of a format up to 10. */
  private void noteUnheardFailure(long batch, int index, int epoch, Verdict failure) {
    Started job = batches.started(batch, index);
    if (job != null) {
      transitions.noteUnheardFailure(
          job, epoch, failure.getExitCode(), Endings.tail(failure.getOutput()));
    }
  }

  /** Says more of a report that met a stale epoch. It only reads, and may read the disk. */
  public Ruling whyStale(long batchId, int index) {
    Batch batch = batches.find(batchId);
    if (batch == null || !batch.all().contains(index)) {
      return Ruling.RULING_NO_SUCH_JOB;
    }
    return batch.cancelReason(index) == null ? Ruling.RULING_STALE : Ruling.RULING_CANCELLED;
  }

  /**
   * Whether a later attempt may have made files that a stale copy would take for its own. One on
   * the copy's worker has not, since it waits for that copy to end. It only reads, as above.
   */
  public boolean isSuperseded(long batch, int index, int epoch) {
    Started job = batches.started(batch, index);
    if (job == null) {
      Ended record =
          whyStale(batch, index) == Ruling.RULING_NO_SUCH_JOB ? null : records.find(batch, index);
      return record != null && Integer.compareUnsigned(record.getEpoch(), epoch) > 0;
    }
    if (Integer.compareUnsigned(job.epoch(), epoch) <= 0) {
      return false;
    }
    String holder = null;
    for (Attempt attempt : transitions.earlierAttempts(job)) {
      if (attempt.getEpoch() == epoch) {
        holder = attempt.getWorker();
      } else if (attempt.getEpoch() > epoch && !attempt.getWorker().equals(holder)) {
        return true;
      }
    }
    return job.isRunning() && !job.worker().equals(holder);
  }

  /**
   * As {@link #whyStale(long, int)}, but the winner may repeat its result: our first answer may
   * have been lost.
   */
  public Ruling whyStale(Finish finish) {
    Ruling why = whyStale(finish.getBatch(), finish.getIndex());
    if (why != Ruling.RULING_STALE || !finish.hasCompleted()) {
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
      endings.end(job, new Ending.TakenBack(why));
    }
  }

  /** Advances the lease clock, and returns whether it left deadlines that are past the grace. */
  public boolean tick(int elapsedMs, boolean gently, int graceMs) {
    transitions.advanceClock(elapsedMs);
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
        transitions.resume(job);
      }
    }
    return true;
  }

  /** About how many ticks that are not gentle could be filled so long from now. */
  public int slicesDueIn(int ms) {
    return timers.countDueIn(ms) / EXPIRIES_IN_TICK;
  }

  private void expire(Started job) {
    if (now.format() <= OldEndings.LAST_FORMAT) {
      oldEndings.expire(job);
    } else {
      endings.end(job, new Ending.Expired(endings.describeLoss(job)));
    }
  }
}
