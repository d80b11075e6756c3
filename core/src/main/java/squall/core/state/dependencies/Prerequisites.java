package squall.core.state.dependencies;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.InputRuns;
import squall.core.model.Store;
import squall.core.proto.Endings;
import squall.core.proto.Notice;
import squall.core.state.ApplyContext;
import squall.core.state.NoticeOutbox;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.failures.LastWords;
import squall.core.state.sweep.Families;
import squall.core.state.sweep.SweepLosses;

/**
 * Tells partitions how the jobs that their {@link Dependants} wait for have ended, counting reruns
 * and waivers. A notice leaves with the entry that ends the job. A deleted batch leaves a record of
 * how it ended, so a question gets the same answer however late it comes.
 *
 * <p>What is awaited is an <i>event</i>: the end of every run at some index, or {@link #ALL}.
 */
public final class Prerequisites {
  /** The end of all of a batch's jobs in one partition, and of those of its reruns. */
  static final int ALL = InputRuns.ALL;

  /**
   * Happens at once, and only asks a sweep's home for the newest of its runs. A deleted sweep has
   * none, here as in its verdicts.
   */
  static final int NEWEST_RUN = -3;

  /** In a deleted sweep's record: some of its events had no verdict, as after a loss. */
  private static final int NO_VERDICT = -2;

  /** Judges a batch and its reruns as a gate does. */
  public interface Gate {
    /** A new set of the indexes that do not pass, going by the runs that have ended. */
    RoaringBitmap notPassed(List<Batch> family, RoaringBitmap among);

    /** Where a member skipped a test that does not pass in its whole family. */
    RoaringBitmap skippedFailures(List<Batch> family, Batch member, RoaringBitmap among);

    /** Where a member's run is the one that counts, of those that have ended. */
    RoaringBitmap standing(List<Batch> family, Batch member, RoaringBitmap among);
  }

  private final Store store;
  private final ApplyContext now;
  private final Batches batches;
  private final Families families;
  private final NoticeOutbox outbox;
  private final SweepLosses losses;
  private final LastWords lastWords;

  /** By batch: the jobs that this entry has ended, and that somebody may wait for. */
  private final Map<Long, RoaringBitmap> ended = new TreeMap<>();

  public Prerequisites(
      Store store,
      ApplyContext now,
      Batches batches,
      Families families,
      NoticeOutbox outbox,
      SweepLosses losses,
      LastWords lastWords) {
    this.lastWords = lastWords;
    this.store = store;
    this.now = now;
    this.batches = batches;
    this.families = families;
    this.outbox = outbox;
    this.losses = losses;
  }

  /** Takes a partition's question about some events, and answers for those that have happened. */
  public void await(long id, RoaringBitmap events, int partition, Gate gate) {
    families.placeResults();
    Batch batch = batches.find(id);
    if (events.checkedRemove(NEWEST_RUN)) {
      long newest = batch == null ? 0 : families.members(batch).getLast().id;
      RoaringBitmap event = RoaringBitmap.bitmapOf(NEWEST_RUN);
      tell(partition, id, event, new RoaringBitmap(), Endings.newBuilder().setThrough(newest));
      if (events.isEmpty()) {
        return;
      }
    }
    if (BatchIds.holdsSingles(id)) {
      RoaringBitmap gone =
          batch == null ? events.clone() : RoaringBitmap.andNot(events, batch.all());
      events.andNot(gone);
      if (!gone.isEmpty()) {
        tell(partition, id, gone, RoaringBitmap.andNot(gone, passed(id)), Endings.newBuilder());
      }
      if (events.isEmpty()) {
        return;
      }
    }
    if (batch == null) {
      byte[] record = store.get(TableKeys.deleted(id));
      RoaringBitmap bad = record == null ? events : Codecs.bitmap(ByteString.copyFrom(record));
      tell(
          partition,
          id,
          events,
          bad,
          Endings.newBuilder().setForgotten(record == null || bad.contains(NO_VERDICT)));
      return;
    }
    batches.changed(batch);
    events.andNot(answer(batch, partition, events, gate, false));
    if (!events.isEmpty()) {
      batch.addAwaited(partition, events);
    }
  }

  /** Lets a sweep and its reruns pass after a loss. Returns how many jobs those have here. */
  public long waiveLoss(Batch sweep) {
    long jobs = 0;
    for (Batch member : families.members(sweep)) {
      if (losses.waive(member)) {
        ended(member, member.all());
        jobs += member.total;
      }
    }
    return jobs;
  }

  /** Whether a verdict that somebody has asked for may lack only the waiver of a loss. */
  public boolean awaitsWaiver(Batch sweep) {
    return !sweep.awaited.isEmpty() && losses.mayLackRuns(sweep);
  }

  public boolean wasDeleted(long batch) {
    return store.get(TableKeys.deleted(batch)) != null;
  }

  /** Not for a batch of single jobs. */
  public RoaringBitmap notPassedWhenDeleted(long batch) {
    byte[] record = store.get(TableKeys.deleted(batch));
    return Codecs.bitmap(record == null ? ByteString.EMPTY : ByteString.copyFrom(record));
  }

  public void ended(Batch batch, int index) {
    if (now.format >= 5 && batch.failed.contains(index)) {
      families.failed(batch, index);
    } else if (now.format >= 10 && !batch.skipped().contains(index)) {
      families.passed(batch, index);
    }
    if (mayBeAwaited(batch)) {
      ended.computeIfAbsent(batch.id, _ -> RoaringBitmap.bitmapOf(ALL)).add(index);
    }
  }

  public void ended(Batch batch, RoaringBitmap jobs) {
    if (mayBeAwaited(batch)) {
      ended.computeIfAbsent(batch.id, _ -> RoaringBitmap.bitmapOf(ALL)).or(jobs);
    }
  }

  public void cancelledAfterFailure(Batch batch, int index) {
    families.failed(batch, index);
  }

  /** A running job with reports is being cancelled, and its lease would have lasted until then. */
  public void awaitLastWords(Batch batch, int index, long untilMs) {
    if (now.format >= 12 && BatchIds.isSweep(batch.id)) {
      lastWords.await(batch.id, RoaringBitmap.bitmapOf(index), untilMs);
    }
  }

  /** No more is to be heard of these cancelled jobs. */
  public void settle(long sweep, RoaringBitmap jobs) {
    RoaringBitmap settled = lastWords.settle(sweep, jobs);
    if (!settled.isEmpty()) {
      ended(Objects.requireNonNull(batches.find(sweep)), settled);
    }
  }

  /** The same for those whose leases would have run out by now. */
  public void settleDue() {
    lastWords.takeDue(now.clockMs, this::settle);
  }

  private boolean mayBeAwaited(Batch batch) {
    return !batch.awaited.isEmpty() || (batch.isRerun() && now.format >= 3);
  }

  /**
   * Keeps which of its events were unsuccessful, which is usually an empty value. One that has no
   * verdict, since a loss was not waived, will never pass either.
   */
  public void deleted(Batch batch, Gate gate) {
    if (now.format < 3) {
      return;
    }
    settle(batch.id, batch.all());
    batches.changed(batch);
    announce(gate);
    List<Batch> family = families.members(batch);
    RoaringBitmap bad = batch.all().clone();
    bad.add(ALL);
    RoaringBitmap over = decided(family, bad, gate);
    bad.andNot(over);
    if (now.format >= 10 && !bad.isEmpty()) {
      bad.add(NO_VERDICT);
    }
    bad.or(unsuccessful(family, over, gate));
    store.put(TableKeys.deleted(batch.id), Codecs.encode(bad).toByteArray());
    batch.awaited.forEach(
        (to, events) -> tell(to, batch.id, events, bad, Endings.newBuilder().setWaited(true)));
    if (now.format >= 10) {
      keepSkippedFailures(family, gate);
    }
  }

  /** The reruns that outlast their original must not pass for lack of its failures. */
  private void keepSkippedFailures(List<Batch> family, Gate gate) {
    for (Batch member : family.subList(1, family.size())) {
      RoaringBitmap skips = gate.skippedFailures(family, member, member.skipped());
      if (!skips.equals(member.skippedDeletedFailure())) {
        Batch rerun = Objects.requireNonNull(batches.find(member.id));
        batches.changed(rerun);
        rerun.setSkippedDeletedFailure(skips);
      }
    }
  }

  /**
   * The same for single jobs, which must have ended. Their batch's record lists those that passed,
   * since a lost history may have given it more.
   */
  public void deleted(Batch batch, RoaringBitmap jobs, Gate gate) {
    batches.changed(batch);
    announce(gate);
    RoaringBitmap passed = RoaringBitmap.andNot(jobs, unsuccessful(List.of(batch), jobs, gate));
    passed.or(passed(batch.id));
    store.put(TableKeys.deleted(batch.id), Codecs.encode(passed).toByteArray());
  }

  /** Among a batch's single jobs that have been deleted. */
  private RoaringBitmap passed(long batch) {
    byte[] record = store.get(TableKeys.deleted(batch));
    return Codecs.bitmap(record == null ? ByteString.EMPTY : ByteString.copyFrom(record));
  }

  /** Posts what has happened in this entry. A rerun's jobs concern all that it descends from. */
  public void announce(Gate gate) {
    families.placeResults();
    ended.forEach(
        (id, events) -> {
          for (Batch batch = batches.find(id); batch != null; batch = families.original(batch)) {
            announce(batch, events, gate);
          }
        });
    ended.clear();
  }

  private void announce(Batch batch, RoaringBitmap events, Gate gate) {
    if (!batch.awaited.isEmpty()) {
      batches.changed(batch);
      batch.awaited.forEach(
          (to, awaited) ->
              awaited.andNot(answer(batch, to, RoaringBitmap.and(awaited, events), gate, true)));
      batch.awaited.values().removeIf(RoaringBitmap::isEmpty);
    }
  }

  /** Tells of those of some events that have happened, and returns those with a verdict. */
  private RoaringBitmap answer(
      Batch batch, int partition, RoaringBitmap events, Gate gate, boolean waited) {
    List<Batch> family = families.members(batch);
    RoaringBitmap over = decided(family, events, gate);
    Endings.Builder endings = Endings.newBuilder().setWaited(waited);
    if (now.format >= 7 && losses.mayLackRuns(batch)) {
      endings.setUnjudged(Codecs.encode(RoaringBitmap.andNot(happened(family, events), over)));
    }
    if (!over.isEmpty() || !endings.getUnjudged().isEmpty()) {
      RoaringBitmap bad = unsuccessful(family, over, gate);
      int members = now.format >= 5 && BatchIds.isSpread(batch.id) ? family.size() : 0;
      if (now.format >= 10 && BatchIds.isSweep(batch.id)) {
        endings.setThrough(family.getLast().id);
      }

      endings.setSending(
          now.format >= 10
              && members > 1
              && now.isHomeOf(batch.id)
              && outbox.owesAnyBut(partition));
      tell(partition, batch.id, over, bad, endings.setMembers(members));
    }
    return over;
  }

  /** While a sweep may lack runs, or a run is unsettled, only what does not pass is certain. */
  private RoaringBitmap decided(List<Batch> family, RoaringBitmap events, Gate gate) {
    RoaringBitmap over = happened(family, events);
    if (!over.isEmpty() && losses.mayLackRuns(family.getFirst())) {
      over.and(unsuccessful(family, over, gate));
    }
    RoaringBitmap unsettled = families.unsettled(family);
    if (!over.isEmpty() && !unsettled.isEmpty()) {
      unsettled.add(ALL);
      unsettled.and(over);
      over.andNot(RoaringBitmap.andNot(unsettled, unsuccessful(family, unsettled, gate)));
    }
    return over;
  }

  private static RoaringBitmap happened(List<Batch> family, RoaringBitmap events) {
    RoaringBitmap over = events.clone();
    for (Batch member : family) {
      if (!member.hasEnded()) {
        RoaringBitmap open = RoaringBitmap.and(over, member.all());
        open.andNot(member.succeeded);
        open.andNot(member.failed);
        open.andNot(member.cancelledAmong(open));
        over.andNot(open);
        over.remove(ALL);
      }
    }
    return over;
  }

  /** A skip clears no failure, so a rerun that skipped a failed test has not passed either. */
  private RoaringBitmap unsuccessful(List<Batch> family, RoaringBitmap over, Gate gate) {
    Batch first = family.getFirst();
    boolean whole = over.contains(ALL);
    RoaringBitmap bad =
        family.stream()
                .allMatch(
                    member ->
                        member.ended == member.succeeded.getCardinality()
                            && member.inDoubt().isEmpty())
            ? new RoaringBitmap()
            : gate.notPassed(family, whole ? first.all() : over);
    for (Batch member : family) {
      if (now.format >= 10 && first.isRerun() && !member.skipped().isEmpty()) {
        RoaringBitmap skips = RoaringBitmap.and(whole ? first.all() : over, member.skipped());
        RoaringBitmap counted = now.format >= 12 ? gate.standing(family, member, skips) : skips;
        bad.or(gate.skippedFailures(families.relatives(first), member, counted));
      }
    }
    if (whole && !bad.isEmpty()) {
      bad.add(ALL);
    }
    return bad;
  }

  private void tell(
      int partition, long batch, RoaringBitmap events, RoaringBitmap bad, Endings.Builder endings) {
    endings
        .setSucceeded(Codecs.encode(RoaringBitmap.andNot(events, bad)))
        .setUnsuccessful(Codecs.encode(RoaringBitmap.and(events, bad)))
        .setHeard(outbox.heard(partition));
    outbox.post(Notice.newBuilder().setTo(partition).setSweep(batch).setEndings(endings));
  }
}
