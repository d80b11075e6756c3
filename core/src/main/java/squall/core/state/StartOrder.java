package squall.core.state;

import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Lengths;

/**
 * Says which job of a pool starts next. That is the lowest index, unless the sweep has estimates:
 * then requeued jobs come first, and the rest by class of length and then by index. The answer
 * follows from the pool alone, so a replica that has just read it from the store gives the same.
 */
final class StartOrder {
  /** Where a pool has got to. Its sets may still hold jobs that have left the pool. */
  static final class Head {
    private final RoaringBitmap requeued = new RoaringBitmap();
    private RoaringBitmap block = new RoaringBitmap();
    private int length;
    private int nextBlock;
  }

  private final LengthIndex index;

  StartOrder(LengthIndex index) {
    this.index = index;
  }

  /** The pool must not be empty. */
  int next(Batch batch, Pool pool) {
    if (!batch.hasEstimates()) {
      return pool.jobs().first();
    }
    Head head = head(batch, pool);
    return (head.requeued.isEmpty() ? head.block : head.requeued).first();
  }

  /** The class of that job, for a sweep with estimates. */
  int nextLength(Batch batch, Pool pool) {
    Head head = head(batch, pool);
    return head.requeued.isEmpty() ? head.length : Lengths.REQUEUED;
  }

  /** These jobs have joined a pool: requeued ones, or any. */
  static void joined(Pool pool, RoaringBitmap jobs, boolean requeued) {
    if (pool.head != null && requeued) {
      pool.head.requeued.or(jobs);
    } else {
      pool.head = null;
    }
  }

  private Head head(Batch batch, Pool pool) {
    if (pool.head == null) {
      pool.head = new Head();
      for (Started job : batch.startedAmong(pool.jobs())) {
        pool.head.requeued.add(job.index);
      }
    }
    Head head = pool.head;
    if (!startsInPool(head.requeued, pool) && !startsInPool(head.block, pool)) {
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
    index.search(
        batch,
        head.nextBlock,
        block -> {
          head.block = RoaringBitmap.and(block.rows(), pool.jobs());
          head.length = block.length();
          head.nextBlock = block.number() + 1;
          return head.block.isEmpty();
        });
    if (head.block.isEmpty()) {
      // Its rows had expired when the sweep arrived, so it is about to be cancelled.
      head.block = pool.jobs().clone();
    }
  }
}
