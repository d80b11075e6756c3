package squall.core.model;

import com.google.common.base.Strings;
import org.jspecify.annotations.Nullable;
import squall.api.Ids;
import squall.api.Limits;
import squall.core.proto.JobRef;

/**
 * One job: its batch, and its index there. Written as j4ab-0, or in a sweep as s4ab:17. A single
 * job is j4ab0h, with its index in the last two digits, since clients take IDs that are alike up to
 * a dash for one submission.
 */
public record JobId(long batch, int index) {
  private static final int SINGLE_DIGITS = 2;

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
    if (to - from > SINGLE_DIGITS && text[separator] != ':' && text[separator] != '-') {
      return parseSingle(text, from, to, partitions);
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
    return valid ? new JobId(batch, (int) index) : null;
  }

  private static @Nullable JobId parseSingle(byte[] text, int from, int to, int partitions) {
    int end = to - SINGLE_DIGITS;
    long batch = BatchIds.parseNumber(text, from + 1, end, Character.MAX_RADIX);
    long index =
        BatchIds.parseNumber(text, text[end] == '0' ? end + 1 : end, to, Character.MAX_RADIX);
    boolean valid =
        text[from] == 'j'
            && BatchIds.couldExist(batch, partitions)
            && BatchIds.holdsSingles(batch)
            && index >= 0;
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
    String prefix = "j" + Long.toString(batch, Character.MAX_RADIX);
    return BatchIds.holdsSingles(batch)
        ? prefix + Strings.padStart(Long.toString(index, Character.MAX_RADIX), SINGLE_DIGITS, '0')
        : prefix + "-" + index;
  }
}
