package squall.core.model;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RunContainer;
import squall.api.Axis;

/**
 * Picks a product's jobs by their value on one axis. The values repeat with a period, so one mask
 * picks from 65,536 indexes at once, and serves again wherever the period stands alike.
 */
final class AxisFilter {
  /** Indexes within a container, the first of which is so far into the period. */
  private record Span(int first, int last, int phase) {}

  private final BitSet wanted = new BitSet();
  private final int stride;
  private final int period;

  /** Each value lasts for {@code stride} jobs in a row. */
  AxisFilter(Axis axis, int stride, Set<String> values) {
    this.stride = stride;
    period = stride * axis.getValuesCount();
    for (int place = 0; place < axis.getValuesCount(); place++) {
      wanted.set(place, values.contains(axis.getValues(place)));
    }
  }

  RoaringBitmap pick(RoaringBitmap among) {
    RoaringBitmap found = new RoaringBitmap();
    Map<Span, Container> masks = new HashMap<>();
    for (ContainerPointer each = among.getContainerPointer();
        each.getContainer() != null;
        each.advance()) {
      Container jobs = each.getContainer();
      int firstIndex = (each.key() << Character.SIZE) + jobs.first();
      Span span = new Span(jobs.first(), jobs.last(), (firstIndex - 1) % period);
      Container picked = jobs.and(masks.computeIfAbsent(span, this::mask));
      if (!picked.isEmpty()) {
        found.append(each.key(), picked);
      }
    }
    return found;
  }

  private Container mask(Span span) {
    Container mask = new RunContainer();
    for (long start = (long) span.first - span.phase; start <= span.last; start += period) {
      for (int place = wanted.nextSetBit((int) Math.max(0, span.first - start) / stride);
          place >= 0 && start + (long) place * stride <= span.last;
          place = wanted.nextSetBit(place + 1)) {
        long from = start + (long) place * stride;
        mask =
            mask.iadd(
                (int) Math.max(from, span.first), (int) Math.min(from + stride, span.last + 1L));
      }
    }
    return mask.runOptimize();
  }
}
