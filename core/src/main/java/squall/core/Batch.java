package squall.core;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.JobSpec;
import squall.core.proto.BatchHeader;
import squall.core.proto.BatchProgress;
import squall.core.proto.Cancelled;
import squall.core.proto.LaneKey;
import squall.core.proto.Phase;
import squall.core.proto.Shape;
import squall.core.proto.StoredPool;

/**
 * Jobs that were submitted together with the same settings, or one partition's part of a sweep.
 * Their states are sets of indexes, so a job costs a few bits until it is first granted, and three
 * million of them are held or cancelled in one step. Only the {@link Ledger} and {@link Decrees}
 * move jobs.
 */
final class Batch {
  /** A sweep larger than this has lanes of its own, so that nothing waits behind it. */
  private static final int LARGE_SWEEP = 10_000;

  final long id;
  final BatchHeader header;

  /** Its header is stored with its progress, not under a key of its own. */
  final boolean holdsHeader;

  final int total;
  final long journalStart;

  final List<Pool> pools = new ArrayList<>(1);
  final RoaringBitmap succeeded;
  final RoaringBitmap failed;
  final RoaringBitmap flaky;
  final Map<String, RoaringBitmap> cancelledByReason = new TreeMap<>();
  final List<Long> reruns;
  final @Nullable Usage usage;

  /** It waits for its `after`, so its pools are in no lane. */
  boolean blocked;

  /** It reflects the {@link Decrees} up to this entry of the log. */
  long asOf;

  /** Jobs that a decree has cancelled, and that the journal has yet to list. */
  @Nullable RoaringBitmap unlisted;

  /** Jobs that have been granted and have not ended. Never rely on this map's order. */
  final Int2ObjectMap<Started> started = new Int2ObjectOpenHashMap<>(0);

  int running;
  int ended;

  /** Its progress has changed since the last save. */
  boolean dirty;

  /** What its stored progress adds to the {@link Tallies}. */
  Counts tallied = Counts.getDefaultInstance();

  // These follow from the rest, and are worked out when first wanted.
  private @Nullable RoaringBitmap all;
  private @Nullable Shape shape;
  private long leaseBytesAtMost;

  Batch(long id, BatchHeader header, BatchProgress progress) {
    this.id = id;
    this.header = header;
    holdsHeader = progress.hasHeader();
    total = progress.getTotal();
    journalStart = progress.getJournalStart();
    blocked = progress.getBlocked();
    asOf = progress.getAsOf();
    unlisted = progress.getUnlisted().isEmpty() ? null : Codecs.bitmap(progress.getUnlisted());
    succeeded = Codecs.bitmap(progress.getSucceeded());
    failed = Codecs.bitmap(progress.getFailed());
    flaky = Codecs.bitmap(progress.getFlaky());
    reruns = new ArrayList<>(progress.getRerunsList());
    usage = header.hasSweep() ? new Usage(progress.getUsage()) : null;
    for (StoredPool pool : progress.getPoolsList()) {
      Pool.Kind kind = new Pool.Kind(pool.getPriority(), pool.getHeld(), pool.getSuspect());
      pools.add(new Pool(kind, Codecs.bitmap(pool.getJobs())));
    }
    for (Cancelled group : progress.getCancelledList()) {
      cancelledByReason.put(group.getReason(), Codecs.bitmap(group.getJobs()));
    }
    ended = succeeded.getCardinality() + failed.getCardinality() + cancelledCount();
  }

  BatchProgress progress() {
    BatchProgress.Builder progress =
        BatchProgress.newBuilder()
            .setTotal(total)
            .setJournalStart(journalStart)
            .setBlocked(blocked)
            .setSucceeded(Codecs.encode(succeeded))
            .setFailed(Codecs.encode(failed))
            .setFlaky(Codecs.encode(flaky))
            .setAsOf(asOf)
            .addAllReruns(reruns);
    if (unlisted != null) {
      progress.setUnlisted(Codecs.encode(unlisted));
    }
    if (holdsHeader) {
      progress.setHeader(header);
    }
    for (Pool pool : pools) {
      progress.addPools(
          StoredPool.newBuilder()
              .setPriority(pool.kind().priority())
              .setHeld(pool.kind().held())
              .setSuspect(pool.kind().suspect())
              .setJobs(Codecs.encode(pool.jobs())));
    }
    cancelledByReason.forEach(
        (reason, jobs) ->
            progress.addCancelled(
                Cancelled.newBuilder().setReason(reason).setJobs(Codecs.encode(jobs))));
    return (usage == null ? progress : progress.setUsage(usage.encode())).build();
  }

  JobSpec spec() {
    return header.getSpec();
  }

  /** Its spec without a command, which only a sweep's has. */
  JobSpec settings() {
    return header.hasSweep() ? spec().toBuilder().clearCommand().build() : spec();
  }

  Shape shape() {
    if (shape == null) {
      shape = Shapes.of(spec());
    }
    return shape;
  }

  /** Of one of its jobs' leases, without a checkpoint or earlier attempts. */
  long leaseBytesAtMost() {
    if (leaseBytesAtMost == 0) {
      long values = header.getLargestRowBytes() + Parameters.largestInline(header.getSweep());
      long copies = 1 + Parameters.countBraces(spec().getCommandList());
      leaseBytesAtMost = 128 + spec().getSerializedSize() + copies * values;
    }
    return leaseBytesAtMost;
  }

  /** The most of its jobs that may run at once, or 0. A capped sweep is never spread. */
  int cap() {
    return header.getSweep().getOptions().getMaxRunning();
  }

  boolean hasEnded() {
    return ended == total;
  }

  LaneKey laneKey(Pool.Kind kind) {
    boolean ownLanes = cap() != 0 || header.getSweep().getTotal() > LARGE_SWEEP;
    return LaneKey.newBuilder()
        .setQueue(spec().getQueue())
        .setPriority(kind.priority())
        .setShape(kind.suspect() ? shape().toBuilder().setSuspect(true).build() : shape())
        .setSweep(ownLanes ? id : 0)
        .build();
  }

  /** Whether its jobs of this kind wait in a lane. */
  boolean isStartable(Pool.Kind kind) {
    return !blocked && !kind.held();
  }

  /** Whether any of its jobs are in a pool but in no lane, being held or blocked. */
  boolean hasSetAside() {
    return pools.stream().anyMatch(pool -> !isStartable(pool.kind()));
  }

  @Nullable Pool pool(Pool.Kind kind) {
    for (Pool pool : pools) {
      if (pool.kind().equals(kind)) {
        return pool;
      }
    }
    return null;
  }

  @Nullable Pool poolOf(int index) {
    return pools.stream().filter(pool -> pool.jobs().contains(index)).findFirst().orElse(null);
  }

  /** Null unless that job was cancelled. */
  @Nullable String cancelReason(int index) {
    for (var group : cancelledByReason.entrySet()) {
      if (group.getValue().contains(index)) {
        return group.getKey();
      }
    }
    return null;
  }

  RoaringBitmap cancelled() {
    return RoaringBitmap.or(cancelledByReason.values().iterator());
  }

  /** The indexes of all its jobs. Callers must not change it. */
  RoaringBitmap all() {
    if (all == null) {
      RoaringBitmap union = cancelled();
      union.or(succeeded);
      union.or(failed);
      pools.forEach(pool -> union.or(pool.jobs()));
      started.keySet().forEach((int index) -> union.add(index));
      union.runOptimize();
      all = union;
    }
    return all;
  }

  /** The started jobs among these, by index. It takes time by the smaller of the two sets. */
  List<Started> startedAmong(RoaringBitmap indexes) {
    List<Started> found = new ArrayList<>();
    if (indexes.cardinalityExceeds(started.size())) {
      started.values().stream().filter(job -> indexes.contains(job.index)).forEach(found::add);
      found.sort(Started.BY_ID);
    } else {
      indexes.stream().mapToObj(started::get).filter(job -> job != null).forEach(found::add);
    }
    return found;
  }

  Counts counts(boolean queueHeld) {
    int queued = total - ended - running;
    return Counts.newBuilder()
        .setTotal(total)
        .setQueued(queued)
        .setRunning(running)
        .setSucceeded(succeeded.getCardinality())
        .setFailed(failed.getCardinality())
        .setCancelled(cancelledCount())
        .setHeld(queueHeld ? queued : heldCount(queued))
        .setFlaky(flaky.getCardinality())
        .build();
  }

  /** Its counts as its progress alone shows them, in which a started job is simply queued. */
  Counts storedCounts() {
    Counts counts = counts(false);
    return started.isEmpty()
        ? counts
        : counts.toBuilder().setQueued(total - ended).setRunning(0).setHeld(heldCount(0)).build();
  }

  private int heldCount(int queued) {
    int pooled = 0;
    int held = 0;
    for (Pool pool : pools) {
      int jobs = pool.jobs().getCardinality();
      pooled += jobs;
      held += pool.kind().held() ? jobs : 0;
    }
    if (pooled < queued) {
      held +=
          (int)
              started.values().stream()
                  .filter(j -> j.held && j.phase == Phase.PHASE_BACKING_OFF)
                  .count();
    }
    return held;
  }

  private int cancelledCount() {
    return cancelledByReason.values().stream().mapToInt(RoaringBitmap::getCardinality).sum();
  }
}
