package squall.core.query;

import java.util.LinkedHashMap;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Footprints;
import squall.core.proto.Filter;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;

/**
 * The {@link RowFilter}s that were used last. A sweep's rows never change, so someone who asks
 * again and again about the same value has them read only once.
 */
public final class RowFilters {
  private final PartitionView state;
  private final long maxBytes;
  private final LinkedHashMap<Key, RowFilter> filters = new LinkedHashMap<>();
  private long bytes;

  private record Key(long sweep, int column, Set<String> values) {}

  public RowFilters(PartitionView state) {
    long maxBytes = Footprints.cacheBytes(state.now().partitions);
    this.state = state;
    this.maxBytes = maxBytes;
  }

  /**
   * Those of some of a sweep's jobs whose rows have one of some values in a column, and those of
   * {@code orIfLost} that have no row.
   */
  RoaringBitmap pick(
      Batch sweep, int column, Set<String> values, RoaringBitmap among, RoaringBitmap orIfLost) {
    Key key = new Key(sweep.id, column, Set.copyOf(values));
    RowFilter kept = filters.remove(key);
    bytes -= kept == null ? 0 : kept.bytes();
    RowFilter filter = kept == null ? new RowFilter(column, values) : kept;
    RoaringBitmap picked = filter.pick(among, page -> state.rowPage(sweep, page));
    picked.or(filter.withoutRows(orIfLost));
    filters.put(key, filter);
    bytes += filter.bytes();
    while (bytes > maxBytes) {
      bytes -= filters.pollFirstEntry().getValue().bytes();
    }
    return picked;
  }

  public Selection selection(Filter filter) {
    return new Selection(state, this, filter);
  }
}
