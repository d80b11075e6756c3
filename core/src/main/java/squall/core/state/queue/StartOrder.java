package squall.core.state.queue;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Lengths;
import squall.core.state.batch.Batch;
import squall.core.state.batch.LengthIndex;
import squall.core.state.running.Started;

/**
 * Says which job of a bucket starts next. That is the lowest index, unless the sweep has estimates
 * or slices. Then requeued jobs come first, then new ones by class of length, and last those whose
 * slices are over. The answer follows from the bucket alone, so a replica that has just read it
 * from the store gives the same.
 */
public final class StartOrder {
  /**
   * Slices end only while a partition has at most this many of the sweep's jobs waiting for each
   * that runs, or few in all. Earlier ones would gain little, and each sliced job takes memory.
   */
  private static final int WAITING_FOR_EACH_RUNNING = 2;

  private static final int FEW_WAITING = 1_024;

  /** In classes, or a third. */
  private static final int PROBES_SHORTER_BY = 5;

  /**
   * Where a bucket has got to. Its two plain sets may still hold jobs that have left the bucket.
   */
  static final class Head {
    private final RoaringBitmap requeued = new RoaringBitmap();
    private RoaringBitmap block = new RoaringBitmap();
    private final SlicedJobs sliced = new SlicedJobs();
    private int length;
    private int nextBlock;

    /** No lower class has a job that has never started. */
    private int shortLength = 1;

    private RoaringBitmap shortBlock = new RoaringBitmap();

    private void add(Started job) {
      if (job.sliced()) {
        // It may have left the bucket from the middle of either set.
        requeued.remove(job.index);
        block.remove(job.index);
        sliced.add(job);
      } else {
        requeued.add(job.index);
      }
    }
  }

  private final LengthIndex index;

  public StartOrder(LengthIndex index) {
    this.index = index;
  }

  /** The bucket must not be empty. */
  public int next(Batch batch, Bucket bucket) {
    if (!batch.hasEstimates() && batch.sliceMs() == 0) {
      return bucket.jobs().first();
    }
    Head head = head(batch, bucket);
    if (!head.requeued.isEmpty()) {
      return head.requeued.first();
    }
    return (head.block.isEmpty() ? head.sliced.front() : head.block).first();
  }

  /**
   * A job to start.
   *
   * @param length its class if it has an estimate and has never started, and otherwise 0
   */
  public record Pick(int index, int length, boolean isProbe) {}

  /** The same as {@link #next}, or for a probe a far shorter job, if the lane has one. */
  public Pick pick(Lane lane, Batch batch, Bucket bucket, boolean probe) {
    Pick shortest =
        probe && batch.hasEstimates() && batch.sliceMs() == 0
            ? shortest(batch, bucket, lane.length() - PROBES_SHORTER_BY)
            : null;
    if (shortest != null) {
      return shortest;
    }
    int index = next(batch, bucket);
    boolean fresh = batch.hasEstimates() && batch.started(index) == null;
    int length = fresh ? head(batch, bucket).length : 0;
    return new Pick(index, length == Lengths.UNKNOWN ? 0 : length, false);
  }

  /**
   * The first of the lowest class that has jobs which have never started, if that is low enough.
   */
  private @Nullable Pick shortest(Batch batch, Bucket bucket, int mostLength) {
    Head head = head(batch, bucket);
    while (head.shortLength <= mostLength && !startsFresh(head.shortBlock, batch, bucket)) {
      index.scan(
          batch,
          LengthIndex.firstOf(head.shortLength),
          block -> {
            boolean alike = block.length() == head.shortLength;
            head.shortBlock =
                alike ? RoaringBitmap.and(block.rows(), bucket.jobs()) : head.shortBlock;
            return alike && !startsFresh(head.shortBlock, batch, bucket);
          });
      head.shortLength += head.shortBlock.isEmpty() ? 1 : 0;
    }
    return head.shortLength <= mostLength
        ? new Pick(head.shortBlock.first(), head.shortLength, true)
        : null;
  }

  private static boolean startsFresh(RoaringBitmap jobs, Batch batch, Bucket bucket) {
    while (startsInBucket(jobs, bucket) && batch.started(jobs.first()) != null) {
      jobs.remove(jobs.first());
    }
    return !jobs.isEmpty();
  }

  /** The class of that job, for a sweep with estimates or slices. */
  public int nextLength(Batch batch, Bucket bucket) {
    Head head = head(batch, bucket);
    if (head.requeued.isEmpty() && head.block.isEmpty()) {
      return head.sliced.frontLength();
    }
    int length = head.requeued.isEmpty() ? head.length : Lengths.REQUEUED;
    return batch.sliceMs() == 0 ? length : Lengths.UNSLICED + length;
  }

  /** How many of its first jobs are alike in that a running job may give way to them. */
  public int sliceTakers(Batch batch, Bucket bucket) {
    if (!endsSlices(batch)) {
      return 0;
    }
    SlicedJobs sliced = head(batch, bucket).sliced;
    int unsliced = bucket.jobs().getCardinality() - sliced.all().getCardinality();
    return unsliced > 0 ? unsliced : sliced.front().getCardinality();
  }

  /** Whether it has slices, and is near enough to its end. */
  public static boolean endsSlices(Batch batch) {
    if (batch.sliceMs() == 0) {
      return false;
    }
    int waiting = batch.total - batch.ended - batch.running;
    for (Bucket bucket : batch.buckets) {
      waiting -= bucket.kind().held() ? bucket.jobs().getCardinality() : 0;
    }
    return waiting <= Math.max(FEW_WAITING, (long) WAITING_FOR_EACH_RUNNING * batch.running);
  }

  /** These jobs have joined a bucket: requeued ones, or any. */
  public static void joined(Batch batch, Bucket bucket, RoaringBitmap jobs, boolean requeued) {
    if (bucket.head != null && requeued) {
      batch.startedAmong(jobs).forEach(bucket.head::add);
    } else {
      bucket.head = null;
    }
  }

  public static void left(Bucket bucket, RoaringBitmap jobs) {
    if (bucket.head != null) {
      bucket.head.sliced.remove(jobs);
    }
  }

  private Head head(Batch batch, Bucket bucket) {
    if (bucket.head == null) {
      bucket.head = new Head();
      batch.startedAmong(bucket.jobs()).forEach(bucket.head::add);
    }
    Head head = bucket.head;
    if (!startsInBucket(head.requeued, bucket)
        && !startsInBucket(head.block, bucket)
        && bucket.jobs().cardinalityExceeds(head.sliced.all().getCardinality())) {
      readBlock(batch, bucket, head);
    }
    return head;
  }

  /** Drops a set's first jobs until one is in the bucket, and returns whether any is left. */
  private static boolean startsInBucket(RoaringBitmap jobs, Bucket bucket) {
    while (!jobs.isEmpty() && !bucket.jobs().contains(jobs.first())) {
      jobs.remove(jobs.first());
    }
    return !jobs.isEmpty();
  }

  private void readBlock(Batch batch, Bucket bucket, Head head) {
    if (batch.hasEstimates()) {
      index.search(
          batch,
          head.nextBlock,
          block -> {
            head.block = RoaringBitmap.and(block.rows(), bucket.jobs());
            head.block.andNot(head.sliced.all());
            head.length = block.length();
            head.nextBlock = block.number() + 1;
            return head.block.isEmpty();
          });
    }
    if (head.block.isEmpty()) {
      // It has no estimates, or its rows had expired when it arrived and it is to be cancelled.
      head.block = RoaringBitmap.andNot(bucket.jobs(), head.sliced.all());
    }
  }
}
