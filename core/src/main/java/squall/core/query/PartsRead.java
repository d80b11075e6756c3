package squall.core.query;

import static java.util.Comparator.comparingInt;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import squall.core.filter.Fold;
import squall.core.model.Changes;
import squall.core.proto.BatchHeader;
import squall.core.proto.Filter;
import squall.core.proto.Part;
import squall.core.proto.PartsQuery;
import squall.core.proto.UsageHistograms;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.batch.DoubtfulPasses;
import squall.core.state.queue.Bucket;
import squall.core.state.running.Started;
import squall.core.state.usage.RecentUse;

/** Describes what this partition holds of some batches, one batch in a step. */
final class PartsRead extends Read {
  private static final int AGES_IN_STEP = 1_024;
  private static final int UPDATED_LANES = 4;
  private static final List<Comparator<Bucket.Kind>> EXTREMES =
      List.of(
          comparingInt(Bucket.Kind::priority),
          comparingInt(Bucket.Kind::slots),
          comparingInt(Bucket.Kind::memoryMib));

  private final PartitionView state;
  private final RowFilters rowFilters;
  private final PartsQuery query;

  // For the last part's detail: the jobs that had started when it was counted, and their ages.
  private IntIterator started = new RoaringBitmap().getIntIterator();
  private @Nullable Walk walk;
  private boolean hasMoreLengths;
  private final ArrayDeque<Long> reruns = new ArrayDeque<>();

  /** What is gathered from the started jobs. */
  private record Walk(AgeTally ages, RecentUse.Reading use) {}

  PartsRead(PartitionView state, RowFilters rowFilters, PartsQuery query) {
    this.rowFilters = rowFilters;
    this.state = state;
    this.query = query;
  }

  @Override
  boolean advance() {
    if (walk != null) {
      addAges(walk);
    } else if (hasMoreLengths) {
      addLength();
    } else if (!reruns.isEmpty()) {
      addRerun(state.batch(reruns.remove()));
    } else if (reply.getPartsCount() < query.getBatchesCount()) {
      describe(query.getBatches(reply.getPartsCount()), reply.addPartsBuilder());
    }
    return walk != null
        || hasMoreLengths
        || !reruns.isEmpty()
        || reply.getPartsCount() < query.getBatchesCount();
  }

  private void describe(long id, Part.Builder part) {
    Batch batch = state.batch(id);
    part.setBatch(id).setMissing(batch == null);
    if (batch == null) {
      return;
    }
    int afterFailure = state.cancelledAfterFailure(batch, batch.all()).getCardinality();
    part.setAwaiting(batch.awaitingCount())
        .setCancelledAfterFailure(afterFailure)
        .setCancelsCount(!batch.cancelledFor(Fold.LOST).isEmpty() || afterFailure > 0)
        .setInDoubt(batch.inDoubt().getCardinality())
        .setUnsettled(state.unsettled(batch).getCardinality());
    part.setMayLackRuns(state.mayLackRuns(batch)).setAwaitsWaiver(state.awaitsWaiver(batch));
    part.setBlocked(batch.blocked()).setCounts(batch.counts(state.isHeld(batch.queue())));
    if (query.getHeader() && batch.hasEnded() && DoubtfulPasses.areIn(batch)) {
      Selection all = rowFilters.selection(Filter.getDefaultInstance());
      part.getCountsBuilder()
          .setSkippedFailure(Family.skippedFailure(state, batch, batch.all(), all));
    }
    List<Bucket.Kind> startable =
        batch.buckets().stream().map(Bucket::kind).filter(batch::isStartable).toList();
    EXTREMES.stream()
        .flatMap(order -> startable.stream().max(order).stream())
        .distinct()
        .forEach(kind -> part.addLanes(batch.laneKey(kind)));
    startable.stream()
        .filter(kind -> !kind.needs().equals(Changes.NONE))
        .limit(UPDATED_LANES)
        .map(batch::laneKey)
        .filter(lane -> !part.getLanesList().contains(lane))
        .forEach(part::addLanes);
    if (query.getHeader() && state.now().isHomeOf(batch.id)) {
      part.setHeader(
          updated(query.getProduct() ? state.wholeHeader(batch) : batch.header(), batch));
    }
    if (query.getWithLateWords()) {
      part.setWithLateWords(state.countWithLateWords(batch));
    }
    if (query.getLateActions() > 0) {
      addLateActions(batch, part);
    }
    part.addAllReruns(batch.reruns()).setCancelReason(batch.mainCancelReason());
    if (batch.cases().getTotal() > 0) {
      part.setCases(batch.cases());
    }
    UsageHistograms usage = query.getDetail() ? batch.usage() : null;
    if (usage != null) {
      part.setUsage(usage).setSpending(state.spending(batch));
      if (batch.hasUpdates()) {
        part.setLoosestLimits(batch.loosestLimits());
      }
      reruns.addAll(batch.reruns());
      started = batch.startedIndexes().getIntIterator();
      walk = new Walk(new AgeTally(), batch.recentUse().read(state.now().clockMs()));
      hasMoreLengths = batch.hasEstimates();
      part.setUnfinishedSlots(
          batch.buckets().stream()
              .mapToLong(bucket -> bucket.kind().slots() * bucket.jobs().getLongCardinality())
              .sum());
    }
  }

  /** A sweep is shown, and rerun, with the updates that were for all of it. */
  private static BatchHeader updated(BatchHeader header, Batch batch) {
    if (!batch.hasUpdates() || !header.hasSweep()) {
      return header;
    }
    BatchHeader.Builder updated = header.toBuilder();
    Changes.apply(batch.changesOfAll(), updated.getSpecBuilder());
    Changes.apply(batch.changesOfAll(), updated.getSweepBuilder());
    return updated.build();
  }

  private void addLateActions(Batch batch, Part.Builder part) {
    long place = state.now().isHomeOf(batch.id) ? batch.id : batch.header().getArrival();
    if (place != 0) {
      state.scanLateActions(
          place,
          position -> part.addLateActions(position).getLateActionsCount() < query.getLateActions());
    }
  }

  private void addRerun(@Nullable Batch rerun) {
    if (rerun != null) {
      Part.Builder part = reply.getPartsBuilder(reply.getPartsCount() - 1);
      part.setRerunsUnfinished(part.getRerunsUnfinished() || !rerun.hasEnded());
      part.setRerunsLastResultMs(Math.max(part.getRerunsLastResultMs(), rerun.lastResultMs()));
      reruns.addAll(rerun.reruns());
    }
  }

  private void addLength() {
    Part.Builder part = reply.getPartsBuilder(reply.getPartsCount() - 1);
    Batch batch = state.batch(part.getBatch());
    hasMoreLengths = batch != null && LengthTally.addNext(state, batch, part);
  }

  private void addAges(Walk found) {
    Part.Builder part = reply.getPartsBuilder(reply.getPartsCount() - 1);
    for (int i = 0; i < AGES_IN_STEP && started.hasNext(); i++) {
      Started job = state.started(part.getBatch(), started.next());
      if (job != null) {
        found.ages.add(job, state.now());
        if (job.isRunning()) {
          found.use.addRunning(job);
          part.setRunningSlots(part.getRunningSlots() + job.slots());
          if (job.batch.hasRowSettings()) {
            part.setUnfinishedSlots(part.getUnfinishedSlots() + job.slots());
          }
        }
      }
    }
    if (!started.hasNext()) {
      part.setStartedMs(found.ages.startedMs())
          .setOldJobs(found.ages.oldJobs())
          .addAllUsedSlotMs(Longs.asList(found.use.slotMs()))
          .setSettledSlots(found.use.settledSlots());
      walk = null;
    }
  }
}
