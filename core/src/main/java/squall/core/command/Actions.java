package squall.core.command;

import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Verb;
import squall.api.Waiver;
import squall.core.model.BatchIds;
import squall.core.model.JobRanges;
import squall.core.proto.Act;
import squall.core.proto.ActOnBatch;
import squall.core.proto.ActOnQueue;
import squall.core.proto.BatchRanges;
import squall.core.proto.DeleteSweeps;
import squall.core.proto.ExportedPart;
import squall.core.proto.Filter;
import squall.core.proto.OrderReply;
import squall.core.proto.Ruling;
import squall.core.proto.Watch;
import squall.core.query.Family;
import squall.core.query.Family.IfNotFailed;
import squall.core.query.RowFilters;
import squall.core.query.Selection;
import squall.core.state.JobTransitions;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;

/**
 * Cancels, holds, releases, reprioritises, updates, waives and deletes: one job, one batch, a slice
 * of a queue, or all of it.
 */
final class Actions {
  private static final int BATCHES_IN_SLICE = 1_000;

  /** A filter or a delete reads the record of each. */
  private static final int SINGLE_JOBS_IN_SLICE = 2_000;

  private static final Act DELETE = Act.newBuilder().setVerb(Verb.VERB_DELETE).build();

  private final State state;
  private final BatchCommands submissions;
  private final RowFilters rowFilters;

  Actions(State state, BatchCommands submissions, RowFilters rowFilters) {
    this.rowFilters = rowFilters;
    this.state = state;
    this.submissions = submissions;
  }

  OrderReply.Builder onBatch(ActOnBatch order) {
    OrderReply.Builder reply = OrderReply.newBuilder();
    Act act = order.getAct();
    Batch batch = state.batches.find(order.getBatch());
    if (batch == null || (order.hasIndex() && !batch.all().contains(order.getIndex()))) {
      return reply.setRuling(Ruling.RULING_NO_SUCH_JOB);
    }
    if (!batch.queue().startsWith(order.getQueuePrefix())) {
      return reply.setRuling(Ruling.RULING_FORBIDDEN);
    }
    if (order.hasExported()
        && (!isAsExported(batch, order) || exportLacksLateWords(batch, order))) {
      return reply.setRuling(Ruling.RULING_EXPORT_OUTDATED);
    }
    if (act.getVerb() == Verb.VERB_DELETE && batch.holdsSingles()) {
      int deleted = submissions.deleteSingles(batch, RoaringBitmap.bitmapOf(order.getIndex()), 0);
      return deleted == 0 ? reply.setRuling(Ruling.RULING_UNFINISHED) : reply.setChanged(deleted);
    }
    if (act.getVerb() == Verb.VERB_DELETE
        && (!batch.hasEnded()
            || awaitsVerdict(batch)
            || hasRerunAfter(batch, order.getSettledThrough()))) {
      return reply.setRuling(Ruling.RULING_UNFINISHED);
    }
    boolean leftNothing = order.getAllCancelled() && batch.reruns().isEmpty();
    if (act.getVerb() == Verb.VERB_DELETE && countsForOriginal(batch) && !leftNothing) {
      return reply.setRuling(Ruling.RULING_ORIGINAL_KEPT);
    }
    if (act.getVerb() == Verb.VERB_UPDATE && !batch.hasRoomFor(act.getChanges())) {
      return reply.setRuling(Ruling.RULING_TOO_MANY_UPDATES);
    }
    if (order.hasIndex() && act.getVerb() == Verb.VERB_UPDATE) {
      RoaringBitmap job = select(act).pick(batch, RoaringBitmap.bitmapOf(order.getIndex()));
      return reply.setChanged(new UpdateOrders(state).apply(batch, job, act.getChanges(), false));
    }
    if (order.hasIndex()) {
      return reply.setChanged(
          apply(act, batch, RoaringBitmap.bitmapOf(order.getIndex()), select(act)));
    }
    return onWhole(batch, act);
  }

  /** Results never change, so the counts of waivers and of late failures tell. */
  private boolean isAsExported(Batch batch, ActOnBatch order) {
    ExportedPart exported = order.getExported();
    if (batch.holdsSingles()) {
      return exported.getWaived() == (batch.waived().contains(order.getIndex()) ? 1 : 0)
          && exported.getInDoubt() == (batch.inDoubt().contains(order.getIndex()) ? 1 : 0);
    }
    List<Batch> members = state.families.members(batch);
    Set<Long> sweeps = new HashSet<>(exported.getSweepsList());
    return members.stream().allMatch(it -> it.id == batch.id || sweeps.contains(it.id))
        && exported.getWaived()
            == members.stream().mapToLong(it -> it.waived().getLongCardinality()).sum()
        && exported.getInDoubt()
            == members.stream().mapToLong(it -> it.inDoubt().getLongCardinality()).sum()
        && (!exported.hasFailuresBeforeCancel()
            || exported.getFailuresBeforeCancel()
                >= members.stream()
                    .mapToLong(
                        it -> state.families.cancelledAfterFailure(it, it.all()).getCardinality())
                    .sum());
  }

  /** They come after a job's end, and then stay. */
  private boolean exportLacksLateWords(Batch batch, ActOnBatch order) {
    if (!order.getExported().hasWithLateWords()) {
      return false;
    }
    long stored =
        batch.holdsSingles()
            ? state.records.countWithLateWords(batch, RoaringBitmap.bitmapOf(order.getIndex()))
            : state.families.members(batch).stream()
                .mapToLong(it -> state.records.countWithLateWords(it, it.all()))
                .sum();
    return order.getExported().getWithLateWords() < stored;
  }

  /** To delete such a rerun would change the verdict on a sweep that stays. */
  private boolean countsForOriginal(Batch batch) {
    return state.now.format() >= 3 && state.families.original(batch) != null;
  }

  /** Its verdict is still open, and its dependants wait for that. */
  private boolean awaitsVerdict(Batch sweep) {
    return (state.now.format() >= 4
            && !state.families.members(sweep).stream().allMatch(Batch::hasEnded))
        || (state.now.format() >= 7 && state.prerequisites.awaitsWaiver(sweep))
        || state.families.members(sweep).stream()
            .anyMatch(member -> !state.families.unsettled(member).isEmpty());
  }

  /** A spread rerun that came since the sender looked may run in other partitions alone. */
  private boolean hasRerunAfter(Batch sweep, long seen) {
    return seen != 0 && state.families.members(sweep).getLast().id > seen;
  }

  /** Acts on a batch whose home this is, here and in its other partitions. */
  OrderReply.Builder onWhole(Batch batch, Act act) {
    OrderReply.Builder reply = OrderReply.newBuilder();
    if (BatchIds.isSpread(batch.id)) {
      reply.setNotice(state.sweepActs.announce(batch.id, act));
    }
    return reply.setChanged(apply(act, batch, batch.all(), select(act)));
  }

  /** Does here what a sweep's home has committed. */
  long onPart(long sweep, Act act) {
    Batch batch = state.batches.find(sweep);
    return batch == null ? 0 : apply(act, batch, batch.all(), select(act));
  }

  OrderReply.Builder onQueue(ActOnQueue order) {
    Act act = order.getAct();
    boolean deleting = act.getVerb() == Verb.VERB_DELETE;
    Selection selection = select(act);
    if (act.hasOnly()) {
      return onPreviewed(order.getQueue(), act, selection);
    }
    if (order.hasAtOnce()) {
      OptionalLong changed =
          state.wholeQueues.act(order, batch -> apply(act, batch, batch.all(), selection));
      if (changed.isPresent()) {
        return OrderReply.newBuilder().setChanged(changed.getAsLong());
      }
    }
    boolean openOnly =
        !deleting && act.getVerb() != Verb.VERB_WAIVE && act.getVerb() != Verb.VERB_WAIVE_LOSS;
    Batches.Slice slice =
        state.batches.slice(order.getQueue(), order.getFromBatch(), BATCHES_IN_SLICE, openOnly);
    OrderReply.Builder reply = OrderReply.newBuilder();
    AtomicInteger singles = new AtomicInteger();
    long next =
        state.batches.visit(
            slice,
            batch -> {
              int seen = singles.addAndGet(batch.holdsSingles() ? batch.total() : 0);
              long changed =
                  deleting
                      ? deleteIfOld(batch, act.getOlderThanMs(), reply)
                      : act.getVerb() == Verb.VERB_UPDATE
                          ? updateOrName(act, batch, selection, reply)
                          : apply(act, batch, batch.all(), selection);
              reply.setChanged(reply.getChanged() + changed);
              return seen < SINGLE_JOBS_IN_SLICE;
            });
    return reply.setNextBatch(next);
  }

  /** The sender has cut the list to the size of a slice. */
  private OrderReply.Builder onPreviewed(String queue, Act act, Selection selection) {
    long changed = 0;
    for (BatchRanges jobs : act.getOnly().getBatchesList()) {
      Batch batch = state.batches.find(jobs.getBatch());
      if (batch != null && batch.queue().equals(queue)) {
        changed += apply(act, batch, batch.all(), selection);
      }
    }
    return OrderReply.newBuilder().setChanged(changed);
  }

  /** Those of some of a batch's jobs that the act's preview allows it to change. */
  private static RoaringBitmap allowed(Act act, long batch, RoaringBitmap among) {
    return act.hasOnly() ? JobRanges.among(act.getOnly(), batch, among) : among;
  }

  /** A spread sweep is only named, so that its home can update all of it in one step. */
  private long updateOrName(Act act, Batch batch, Selection selection, OrderReply.Builder reply) {
    if (!selection.admits(batch) || !UpdateOrders.suits(act.getChanges(), batch)) {
      return 0;
    }
    if (BatchIds.isSpread(batch.id)) {
      reply.addBatches(batch.id);
      return 0;
    }
    return apply(act, batch, batch.all(), selection);
  }

  private long deleteIfOld(Batch batch, long olderThanMs, OrderReply.Builder reply) {
    if (batch.holdsSingles()) {
      return submissions.deleteSingles(batch, batch.all(), olderThanMs);
    }
    if (state.now.format() >= 8
        && !submissions.isOld(batch.header().getSubmittedMs(), olderThanMs)) {
      return 0;
    }
    return BatchIds.isSweep(batch.id)
        ? deleteOrName(batch, reply)
        : apply(DELETE, batch, batch.all(), select(DELETE));
  }

  /** Only a server can see that a spread sweep has ended everywhere, so its home just names it. */
  private long deleteOrName(Batch sweep, OrderReply.Builder reply) {
    if (state.now.format() < 3) {
      return 0;
    }
    if (!BatchIds.isSpread(sweep.id)) {
      return countsForOriginal(sweep) || awaitsVerdict(sweep) ? 0 : delete(sweep);
    }
    if (state.now.isHomeOf(sweep.id) && sweep.hasEnded()) {
      reply.addBatches(sweep.id);
    }
    return 0;
  }

  /** Counts their jobs in all partitions. One that somebody else has deleted counts as none. */
  OrderReply.Builder deleteSweeps(DeleteSweeps order) {
    OrderReply.Builder reply = OrderReply.newBuilder();
    for (int i = 0; i < order.getSweepsCount(); i++) {
      Batch sweep = state.batches.find(order.getSweeps(i));
      long seen = Iterables.get(order.getSettledThroughList(), i, 0L);
      if (sweep != null && !countsForOriginal(sweep) && !hasRerunAfter(sweep, seen)) {
        reply.setChanged(reply.getChanged() + sweep.header().getSweep().getTotal());
        reply.setNotice(onWhole(sweep, DELETE).getNotice());
      }
    }
    return reply;
  }

  private Selection select(Act act) {
    return rowFilters.selection(act.getFilter());
  }

  private long apply(Act act, Batch batch, RoaringBitmap named, Selection selection) {
    if (!selection.admits(batch)) {
      return 0;
    }
    JobTransitions transitions = state.transitions;
    RoaringBitmap among = allowed(act, batch.id, named);
    if (act.getVerb() == Verb.VERB_RELEASE) {
      state.dependants.beforeRelease(batch);
    }
    long changed =
        switch (act.getVerb()) {
          case VERB_CANCEL ->
              act.getAtFailureLimit()
                  ? transitions.cancelAtFailureLimit(batch, act.getReason())
                  : transitions.cancel(batch, selection.pick(batch, among), act.getReason());
          case VERB_HOLD, VERB_RELEASE ->
              transitions.reclassify(
                  batch,
                  selection.pick(batch, among),
                  kind -> kind.withHeld(act.getVerb() == Verb.VERB_HOLD));
          case VERB_PRIORITIZE ->
              transitions.reclassify(
                  batch,
                  selection.pick(batch, among),
                  kind -> kind.withPriority(act.getPriority()));
          case VERB_REQUEUE ->
              state.endOrders.give(batch, selection.pick(batch, among), act.getEndOrder());
          case VERB_FAIL ->
              new FailOrders(state).give(batch, selection.pick(batch, among), act.getEndOrder());
          case VERB_UPDATE ->
              new UpdateOrders(state)
                  .apply(
                      batch,
                      selection.pick(batch, among),
                      act.getChanges(),
                      act.getFilter().equals(Filter.getDefaultInstance()));
          case VERB_WAIVE -> waive(act, batch, named, selection);
          case VERB_WAIVE_LOSS -> state.prerequisites.waiveLoss(batch);
          case VERB_DELETE -> delete(batch);
          case VERB_UNSPECIFIED, UNRECOGNIZED -> 0;
        };
    if (act.getUnblock()) {
      state.dependants.beforeUnblock(batch, act);
      transitions.unblock(batch);
      state.watches.change(batch.id, Watch.Builder::clearAfter);
    }
    if (act.getUnwatch()) {
      state.watches.change(batch.id, Watch.Builder::clearMaxFailures);
    }
    return changed;
  }

  private long waive(Act act, Batch batch, RoaringBitmap among, Selection selection) {
    Waiver waiver = act.getWaiver().toBuilder().setAtMs(state.now.wallMs()).build();
    Family family = new Family(state.families.members(batch));
    boolean onlyIfFailed = act.getWithReruns() || state.now.format() < 10;
    IfNotFailed others = state.now.format() == 10 ? IfNotFailed.ALL : IfNotFailed.SELECTED;
    return family
        .failedRuns(among, selection, act.getWithReruns(), onlyIfFailed ? IfNotFailed.NONE : others)
        .entrySet()
        .stream()
        .mapToLong(
            runs ->
                state.batches.waive(
                    runs.getKey(), allowed(act, runs.getKey(), runs.getValue()), waiver))
        .sum();
  }

  private int delete(Batch batch) {
    if (!batch.hasEnded()) {
      return 0;
    }
    state.wholeQueues.list(batch);
    submissions.delete(batch);
    state.pruner.deleted(batch.total());
    return batch.total();
  }
}
