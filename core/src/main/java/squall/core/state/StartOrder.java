package squall.core.state;

import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Lengths;

/**
 * Says which job of a pool starts next. That is the lowest index, unless the sweep has estimates or
 * slices. Then requeued jobs come first, then new ones by class of length, and last those whose
 * slices are over. The answer follows from the pool alone, so a replica that has just read it from
 * the store gives the same.
 */
final class StartOrder {
  /**
   * Slices end only while a partition has at most this many of the sweep's jobs waiting for each
   * that runs, or few in all. Earlier ones would gain little, and each sliced job takes memory.
   */
  private static final int WAITING_FOR_EACH_RUNNING = 2;

  private static final int FEW_WAITING = 1_024;

  /** Where a pool has got to. Its two plain sets may still hold jobs that have left the pool. */
  static final class Head {
    private final RoaringBitmap requeued = new RoaringBitmap();
    private RoaringBitmap block = new RoaringBitmap();
    private final SlicedJobs sliced = new SlicedJobs();
    private int length;
    private int nextBlock;

    private void add(Started job) {
      if (job.sliced()) {
        sliced.add(job);
      } else {
        requeued.add(job.index);
      }
    }
  }

  private final LengthIndex index;

  StartOrder(LengthIndex index) {
    this.index = index;
  }

  /** The pool must not be empty. */
  int next(Batch batch, Pool pool) {
    if (!batch.hasEstimates() && batch.sliceMs() == 0) {
      return pool.jobs().first();
    }
    Head head = head(batch, pool);
    if (!head.requeued.isEmpty()) {
      return head.requeued.first();
    }
    return (head.block.isEmpty() ? head.sliced.front() : head.block).first();
  }

  /** The class of that job, for a sweep with estimates or slices. */
  int nextLength(Batch batch, Pool pool) {
    Head head = head(batch, pool);
    if (head.requeued.isEmpty() && head.block.isEmpty()) {
      return head.sliced.frontLength();
    }
    int length = head.requeued.isEmpty() ? head.length : Lengths.REQUEUED;
    return batch.sliceMs() == 0 ? length : Lengths.UNSLICED + length;
  }

  /** How many of its first jobs are alike in that a running job may give way to them. */
  int sliceTakers(Batch batch, Pool pool) {
    if (!endsSlices(batch)) {
      return 0;
    }
    SlicedJobs sliced = head(batch, pool).sliced;
    int unsliced = pool.jobs().getCardinality() - sliced.all().getCardinality();
    return unsliced > 0 ? unsliced : sliced.front().getCardinality();
  }

  /** Whether it has slices, and is near enough to its end. */
  static boolean endsSlices(Batch batch) {
    if (batch.sliceMs() == 0) {
      return false;
    }
    int waiting = batch.total - batch.ended - batch.running;
    for (Pool pool : batch.pools) {
      waiting -= pool.kind().held() ? pool.jobs().getCardinality() : 0;
    }
    return waiting <= Math.max(FEW_WAITING, (long) WAITING_FOR_EACH_RUNNING * batch.running);
  }

  /** These jobs have joined a pool: requeued ones, or any. */
  static void joined(Batch batch, Pool pool, RoaringBitmap jobs, boolean requeued) {
    if (pool.head != null && requeued) {
      batch.startedAmong(jobs).forEach(pool.head::add);
    } else {
      pool.head = null;
    }
  }

  static void left(Pool pool, RoaringBitmap jobs) {
    if (pool.head != null) {
      pool.head.sliced.remove(jobs);
    }
  }

  private Head head(Batch batch, Pool pool) {
    if (pool.head == null) {
      pool.head = new Head();
      batch.startedAmong(pool.jobs()).forEach(pool.head::add);
    }
    Head head = pool.head;
    if (!startsInPool(head.requeued, pool)
        && !startsInPool(head.block, pool)
        && pool.jobs().cardinalityExceeds(head.sliced.all().getCardinality())) {
      readBlock(batch, pool, head);
    }
    return head;
  }

  /** Drops a set's first jobs until one is in the pool, and returns whether any is left. */
  private static boolean startsInPool(RoaringBitmap jobs, Pool pool) {
    while (!jobs.isEmpty() && !pool.jobs().contains(jobs.first())) {
      jobs.remove(jobs.first());
    }
    return !jobs.isEmpty();
  }

  private void readBlock(Batch batch, Pool pool, Head head) {
    if (batch.hasEstimates()) {
      index.search(
          batch,
          head.nextBlock,
          block -> {
            head.block = RoaringBitmap.and(block.rows(), pool.jobs());
            head.block.andNot(head.sliced.all());
            head.length = block.length();
            head.nextBlock = block.number() + 1;
            return head.block.isEmpty();
          });
    }
    if (head.block.isEmpty()) {
      // It has no estimates, or its rows had expired when it arrived and it is to be cancelled.
      head.block = RoaringBitmap.andNot(pool.jobs(), head.sliced.all());
    }
  }
}
