package squall.core.model;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Limits;

/** Indexes as users write them: inclusive ranges with optional steps, such as 1-100,200-300:10. */
public final class IndexRanges {
  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,18})(?: *- *(\\d{1,18})(?: *: *(\\d{1,18}))?)?");

  /** Ranges with a step are expanded one index at a time, by every partition. */
  private static final int MAX_STEPPED = 10_000_000;

  private record Range(long first, long last, long step) {
    long count() {
      return (last - first) / step + 1;
    }
  }

  private IndexRanges() {}

  /** Throws IllegalArgumentException, with a message for the user, if the text is not valid. */
  public static RoaringBitmap parse(String text) {
    List<Range> ranges =
        Splitter.on(',').trimResults().splitToStream(text).map(IndexRanges::range).toList();
    if (ranges.stream().filter(r -> r.step > 1).mapToLong(Range::count).sum() > MAX_STEPPED) {
      throw new IllegalArgumentException(
          "Ranges with a step may hold at most " + MAX_STEPPED + " indexes. Split the sweep.");
    }
    RoaringBitmap indexes = new RoaringBitmap();
    long wholeUpTo = 0;
    for (Range range : ranges.stream().sorted((a, b) -> Long.compare(a.first, b.first)).toList()) {
      if (range.step > 1) {
        for (long index = range.first; index <= range.last; index += range.step) {
          indexes.add((int) index);
        }
      } else if (range.last >= wholeUpTo) {
        indexes.add(Math.max(range.first, wholeUpTo), range.last + 1);
        wholeUpTo = range.last + 1;
      }
    }
    return indexes;
  }

  /** Those of a spread sweep's indexes that live in one partition. */
  public static RoaringBitmap share(
      RoaringBitmap indexes, int home, int partition, int partitions) {
    RoaringBitmap pages = new RoaringBitmap();
    for (long next = indexes.nextValue(0); next >= 0; ) {
      int page = JobId.sweepPage((int) next);
      page += Math.floorMod(partition - JobId.partitionOfPage(home, page, partitions), partitions);
      long end = (page + 1L) * Limits.ROWS_IN_PAGE + 1;
      pages.add(Math.max(0, end - Limits.ROWS_IN_PAGE), end);
      next = end > Integer.MAX_VALUE ? -1 : indexes.nextValue((int) end);
    }
    pages.runOptimize();
    pages.and(indexes);
    return pages;
  }

  private static Range range(String text) {
    Matcher parts = RANGE.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not an index or a range. Write them like 1-100, 0-10:2 or 1,5,9.");
    }
    long first = Long.parseLong(parts.group(1));
    long last = parts.group(2) == null ? first : Long.parseLong(parts.group(2));
    long step = parts.group(3) == null ? 1 : Long.parseLong(parts.group(3));
    if (last < first) {
      throw new IllegalArgumentException("The range '" + text + "' ends before it starts.");
    }
    if (step == 0) {
      throw new IllegalArgumentException("The range '" + text + "' has a step of 0.");
    }
    if (last > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "'" + text + "' goes past the limit for an index, " + Integer.MAX_VALUE + ".");
    }
    return new Range(first, last, step);
  }
}
