package squall.core.model;

import org.jspecify.annotations.Nullable;
import squall.api.Ids;
import squall.api.Limits;
import squall.core.proto.JobRef;

/**
 * One job: its batch, and its index there. Written as j4ab-0, or in a sweep as s4ab:17. A single
 * job is j4ab_17, since clients take IDs that are alike up to a dash for one submission.
 */
public record JobId(long batch, int index) {

  /** Null if no job of a cluster with this many partitions could have that ID. */
  public static @Nullable JobId parse(String text, int partitions) {
    boolean sweep = text.startsWith("s");
    if (!sweep && !text.startsWith("j")) {
      return null;
    }
    boolean single = text.indexOf('_') >= 0;
    int separator = text.indexOf(sweep ? ':' : single ? '_' : '-');
    long batch = BatchIds.parseNumber(text, 1, separator, Character.MAX_RADIX);
    long index = BatchIds.parseNumber(text, separator + 1, text.length(), 10);
    boolean valid =
        BatchIds.couldExist(batch, partitions)
            && BatchIds.isSweep(batch) == sweep
            && BatchIds.holdsSingles(batch) == single
            && index >= 0
            && index <= Integer.MAX_VALUE;
    return valid ? new JobId(batch, (int) index) : null;
  }

  public static JobId of(JobRef ref) {
    return new JobId(ref.getBatch(), ref.getIndex());
  }

  public JobRef toRef() {
    return JobRef.newBuilder().setBatch(batch).setIndex(index).build();
  }

  /** Where it lives. A spread sweep deals its pages out in turn, starting at its home. */
  public int partition(int partitions) {
    return partition(batch, index, partitions);
  }

  public static int partition(long batch, int index, int partitions) {
    int home = BatchIds.home(batch);
    return BatchIds.isSpread(batch) ? partitionOfPage(home, sweepPage(index), partitions) : home;
  }

  /** The partition that holds a page of a spread sweep. */
  public static int partitionOfPage(int home, int page, int partitions) {
    return Math.floorMod(home + page, partitions);
  }

  /** Rows count from 1, so page 0 is indexes 1 to 64, and index 0 is on page -1. */
  public static int sweepPage(int index) {
    return Math.floorDiv(index - 1, Limits.ROWS_IN_PAGE);
  }

  @Override
  public String toString() {
    if (BatchIds.isSweep(batch)) {
      return Ids.ofSweepJob(BatchIds.sweepText(batch), index);
    }
    char separator = BatchIds.holdsSingles(batch) ? '_' : '-';
    return "j" + Long.toString(batch, Character.MAX_RADIX) + separator + index;
  }
}
