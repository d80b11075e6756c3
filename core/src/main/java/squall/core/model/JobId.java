package squall.core.model;

import org.jspecify.annotations.Nullable;
import squall.api.Ids;
import squall.api.Limits;
import squall.core.proto.JobRef;

/**
 * One job: its batch, and its index there. Written as j4ab-0, or in a sweep as s4ab:17.
 *
 * <p>Released clients parse that form, and take IDs that are alike up to the dash for one
 * submission. So a single job is written like a submission of its own: its index is mixed into its
 * batch's number, and follows the dash on top of a number that no submission reaches.
 */
public record JobId(long batch, int index) {
  private static final int FIRST_SINGLE = 10_000;

  /** Null if no job of a cluster with this many partitions could have that ID. */
  public static @Nullable JobId parse(String text, int partitions) {
    return parse(BatchIds.ascii(text), 0, text.length(), partitions);
  }

  /** The same for bytes where they lie. */
  public static @Nullable JobId parse(byte[] text, int from, int to, int partitions) {
    int separator = to - 1;
    while (separator > from && text[separator] >= '0' && text[separator] <= '9') {
      separator--;
    }
    long batch = BatchIds.parseNumber(text, from + 1, separator, Character.MAX_RADIX);
    long index = BatchIds.parseNumber(text, separator + 1, to, 10);
    boolean valid =
        BatchIds.couldExist(batch, partitions)
            && text[from] == (BatchIds.isSweep(batch) ? 's' : 'j')
            && text[separator] == (BatchIds.isSweep(batch) ? ':' : '-')
            && !BatchIds.holdsSingles(batch)
            && index >= 0
            && index <= Integer.MAX_VALUE;
    if (!valid) {
      return null;
    }
    if (BatchIds.isSweep(batch) || index < FIRST_SINGLE) {
      return new JobId(batch, (int) index);
    }
    int single = (int) index - FIRST_SINGLE;
    return single < BatchIds.MOST_SINGLES ? new JobId(BatchIds.alias(batch, single), single) : null;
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
    return BatchIds.holdsSingles(batch)
        ? text(BatchIds.alias(batch, index), FIRST_SINGLE + index)
        : text(batch, index);
  }

  private static String text(long batch, int index) {
    return "j" + Long.toString(batch, Character.MAX_RADIX) + "-" + index;
  }
}
