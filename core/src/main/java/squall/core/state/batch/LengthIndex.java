package squall.core.state.batch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Limits;
import squall.core.model.Codecs;
import squall.core.model.Lengths;
import squall.core.model.Store;
import squall.core.state.TableKeys;

/**
 * Lists staged rows by their {@linkplain Lengths class of length}, in the store, beside the rows
 * themselves. A block holds the rows of one class among 65,536 indexes, in at most 8 KiB. Blocks
 * are numbered in the order in which their jobs start.
 */
public final class LengthIndex {
  private static final int BLOCK_BITS = 16;
  private static final int SWEEPS_KEPT = 4;

  /** The number after the last block. */
  static final int END = firstOf(0);

  public record Block(int number, RoaringBitmap rows) {
    public int length() {
      return Lengths.UNKNOWN - (number >>> BLOCK_BITS);
    }
  }

  private final Store store;

  /** By sweep: all its blocks, for the last few that have settings by row. */
  private final Cache<Long, List<Block>> kept =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(SWEEPS_KEPT).build();

  public LengthIndex(Store store) {
    this.store = store;
  }

  /** The number of a class's first block. */
  public static int firstOf(int length) {
    return (Lengths.UNKNOWN - length) << BLOCK_BITS;
  }

  /** Adds some pages' rows. Each page, by its number, has the classes of its rows. */
  void add(ByteString rowsId, Map<Integer, List<Integer>> pages) {
    Map<Integer, RoaringBitmap> blocks = new TreeMap<>();
    pages.forEach(
        (page, lengths) -> {
          int index = page * Limits.ROWS_IN_PAGE + 1;
          for (int length : lengths) {
            int number = firstOf(length) + (index >>> BLOCK_BITS);
            blocks.computeIfAbsent(number, _ -> stored(rowsId, number)).add(index++);
          }
        });
    blocks.forEach(
        (number, rows) ->
            store.put(TableKeys.lengthBlock(rowsId, number), Codecs.encode(rows).toByteArray()));
  }

  /** Visits a sweep's blocks from a number on, until the visitor says false. */
  public void scan(Batch sweep, int from, Predicate<Block> visitor) {
    ByteString rowsId = sweep.header().getSweep().getRowsId();
    store.scan(
        TableKeys.lengthBlock(rowsId, from),
        TableKeys.lengthBlock(rowsId, END),
        (key, rows) -> {
          byte[] number = Arrays.copyOfRange(key, key.length - Integer.BYTES, key.length);
          return visitor.test(new Block(Ints.fromByteArray(number), decode(rows)));
        });
  }

  /**
   * The same, but a sweep with many buckets, each of which looks for its own jobs, is read once.
   */
  public void search(Batch sweep, int from, Predicate<Block> visitor) {
    if (!sweep.hasRowSettings()) {
      scan(sweep, from, visitor);
      return;
    }
    List<Block> blocks = kept.getIfPresent(sweep.id);
    if (blocks == null) {
      blocks = new ArrayList<>();
      scan(sweep, 0, blocks::add);
      kept.put(sweep.id, blocks);
    }
    for (Block block : blocks) {
      if (block.number >= from && !visitor.test(block)) {
        return;
      }
    }
  }

  private RoaringBitmap stored(ByteString rowsId, int number) {
    return decode(store.get(TableKeys.lengthBlock(rowsId, number)));
  }

  private static RoaringBitmap decode(byte @Nullable [] rows) {
    return Codecs.bitmap(rows == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(rows));
  }
}
