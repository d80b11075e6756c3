package squall.core.model;

import com.google.common.collect.Lists;
import java.util.Collections;
import org.roaringbitmap.RoaringBitmap;
import squall.core.proto.BatchRanges;
import squall.core.proto.Previewed;

/**
 * Sets of a batch's jobs, written as ranges. They pass through callers' hands, so unlike a
 * serialized bitmap any list of numbers is a sound one.
 */
public final class JobRanges {
  private JobRanges() {}

  public static BatchRanges encode(long batch, RoaringBitmap jobs) {
    BatchRanges.Builder ranges = BatchRanges.newBuilder().setBatch(batch);
    long end = 0;
    for (long start = jobs.nextValue(0); start >= 0; ) {
      long next = jobs.nextAbsentValue((int) start);
      ranges.addSteps((int) (start - end)).addSteps((int) (next - start));
      end = next;
      start = jobs.nextValue((int) end);
    }
    return ranges.build();
  }

  /** Those of some of a batch's jobs that a list has. */
  public static RoaringBitmap among(Previewed list, long batch, RoaringBitmap jobs) {
    int place =
        Collections.binarySearch(
            Lists.transform(list.getBatchesList(), BatchRanges::getBatch), batch);
    return place < 0 ? new RoaringBitmap() : among(list.getBatches(place), jobs);
  }

  private static RoaringBitmap among(BatchRanges ranges, RoaringBitmap jobs) {
    RoaringBitmap named = new RoaringBitmap();
    long limit = jobs.isEmpty() ? 0 : jobs.last() + 1L;
    long end = 0;
    for (int at = 0; at + 1 < ranges.getStepsCount(); at += 2) {
      long start = end + Integer.toUnsignedLong(ranges.getSteps(at));
      end = start + Integer.toUnsignedLong(ranges.getSteps(at + 1));
      named.add(Math.min(start, limit), Math.min(end, limit));
    }
    named.and(jobs);
    return named;
  }
}
