package squall.core.model;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RunContainer;
import squall.api.Limits;

/** Indexes as users write them: inclusive ranges with optional steps, such as 1-100,200-300:10. */
public final class IndexRanges {
  private static final Pattern RANGE =
      Pattern.compile("(\\d{1,18})(?: *- *(\\d{1,18})(?: *: *(\\d{1,18}))?)?");

  /** A number that may go on after a comma, and the start of the range that it ends, if any. */
  private static final Pattern THOUSANDS =
      Pattern.compile(
          "(?<![^,: ])(?:([0-9]{1,18}) *(?:-|\\.\\.)"
              + " *)?([1-9][0-9]{0,2})(?=,([0-9]{3})(?![0-9])(-)?)");

  /** Ranges with a step are expanded by every partition. */
  private static final int MAX_STEPPED = 10_000_000;

  /** A partition's part of a sweep with steps takes time and memory for each page. */
  private static final int MAX_STEPPED_PAGES = 500_000;

  /** How many neighbouring indexes a bitmap keeps together. */
  private static final int CONTAINER = 1 << 16;

  private record Range(long first, long last, long step) {
    long count() {
      return (last - first) / step + 1;
    }

    /** About how many pages of rows its indexes lie in. */
    long pages() {
      return Math.min(count(), (last - first) / Limits.ROWS_IN_PAGE + 1);
    }
  }

  private IndexRanges() {}

  /**
   * The same as {@link #parse}, for text that is not yet in a log. It also refuses what may be
   * misread, and what would keep partitions from their leases for too long.
   */
  public static RoaringBitmap parseNew(String text) {
    checkCommas(text);
    List<Range> ranges = ranges(text);
    if (ranges.stream().filter(r -> r.step > 1).mapToLong(Range::pages).sum() > MAX_STEPPED_PAGES) {
      throw new IllegalArgumentException(
          ("Ranges with a step may hold at most %d indexes, unless they span at most %d numbers."
                  + " Use a smaller step and multiply {index} in the job, or split the sweep.")
              .formatted(MAX_STEPPED_PAGES, MAX_STEPPED_PAGES * Limits.ROWS_IN_PAGE));
    }
    return expand(ranges);
  }

  /** Refuses 1-3,000,000, which as a list is four numbers. */
  public static void checkCommas(String text) {
    for (Matcher number = THOUSANDS.matcher(text); number.find(); ) {
      long last = Long.parseLong(number.group(2));
      long next = Long.parseLong(number.group(3));
      long first = number.group(1) == null ? -1 : Long.parseLong(number.group(1));
      boolean addsNothing = first >= 0 && (first == last || (first <= next && next <= last));
      if (number.group(3).startsWith("0") || (addsNothing && number.group(4) == null)) {
        throw new IllegalArgumentException(
            ("The comma in '%s,%s' makes a list, and does not mark thousands. Leave it out, or if"
                    + " you mean a list, put a space after it.")
                .formatted(number.group(), number.group(3)));
      }
    }
  }

  /** Throws IllegalArgumentException, with a message for the user, if the text is not valid. */
  public static RoaringBitmap parse(String text) {
    return expand(ranges(text));
  }

  private static List<Range> ranges(String text) {
    List<Range> ranges =
        Splitter.on(',').trimResults().splitToStream(text).map(IndexRanges::range).toList();
    if (ranges.stream().filter(r -> r.step > 1).mapToLong(Range::count).sum() > MAX_STEPPED) {
      throw new IllegalArgumentException(
          "Ranges with a step may hold at most " + MAX_STEPPED + " indexes. Split the sweep.");
    }
    return ranges;
  }

  private static RoaringBitmap expand(List<Range> ranges) {
    RoaringBitmap indexes = new RoaringBitmap();
    long wholeUpTo = 0;
    for (Range range : ranges.stream().sorted((a, b) -> Long.compare(a.first, b.first)).toList()) {
      if (range.step > 1 && range.count() > CONTAINER) {
        indexes.or(expandLong(range));
      } else if (range.step > 1) {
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

  /** Containers that start at the same offset are alike, so most are copies. */
  private static RoaringBitmap expandLong(Range range) {
    RoaringBitmap indexes = new RoaringBitmap();
    Map<Range, Container> alike = new HashMap<>();
    for (long next = range.first; next <= range.last; ) {
      long base = next - next % CONTAINER;
      Range part = new Range(next - base, Math.min(CONTAINER - 1, range.last - base), range.step);
      indexes.append(
          (char) (base / CONTAINER), alike.computeIfAbsent(part, IndexRanges::container).clone());
      next += part.count() * range.step;
    }
    return indexes;
  }

  private static Container container(Range part) {
    Container container = new ArrayContainer();
    for (long index = part.first; index <= part.last; index += part.step) {
      container = container.add((char) index);
    }
    return container;
  }

  /** Those of a spread sweep's indexes that live in one partition. */
  public static RoaringBitmap share(
      RoaringBitmap indexes, int home, int partition, int partitions) {
    RoaringBitmap share = new RoaringBitmap();
    Map<Integer, Container> masks = new HashMap<>();
    for (ContainerPointer each = indexes.getContainerPointer();
        each.getContainer() != null;
        each.advance()) {
      int firstPage = JobId.sweepPage(each.key() * CONTAINER);
      int skipped =
          Math.floorMod(partition - JobId.partitionOfPage(home, firstPage, partitions), partitions);
      Container own =
          each.getContainer().and(masks.computeIfAbsent(skipped, _ -> mask(skipped, partitions)));
      if (!own.isEmpty()) {
        share.append(each.key(), own);
      }
    }
    return share;
  }

  /** One partition's pages in a container, whose first index is the last of a page. */
  private static Container mask(int skippedPages, int partitions) {
    Container mask = new RunContainer();
    int rows = Limits.ROWS_IN_PAGE;
    for (int first = (skippedPages - 1) * rows + 1; first < CONTAINER; first += partitions * rows) {
      mask = mask.iadd(Math.max(0, first), Math.min(CONTAINER, first + rows));
    }
    return mask;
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
