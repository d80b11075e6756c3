package squall.core.state.results;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import squall.core.model.Store;
import squall.core.state.TableKeys;

/**
 * The newest of the {@link CompletionLog}'s stored blocks that have been read. Followers fall
 * behind together, and each then searches the same ones.
 */
final class RecentBlocks {
  private final Store store;
  private final long mostBytes;

  /** By their ends. */
  private final NavigableMap<Long, StoredRuns> blocks = new TreeMap<>();

  private long bytes;

  RecentBlocks(Store store, long mostBytes) {
    this.store = store;
    this.mostBytes = mostBytes;
  }

  /** One of the stored blocks must hold that position. */
  StoredRuns holding(long position) {
    Map.Entry<Long, StoredRuns> kept = blocks.higherEntry(position);
    if (kept != null && kept.getValue().first() <= position) {
      return kept.getValue();
    }
    List<byte[]> stored = new ArrayList<>();
    store.scan(
        TableKeys.journal(position + 1),
        TableKeys.after(TableKeys.JOURNAL),
        (_, block) -> !stored.add(block));
    StoredRuns block = new StoredRuns(stored.getFirst());
    blocks.put(block.end(), block);
    bytes += block.heapBytes();
    while (bytes > mostBytes) {
      bytes -= blocks.pollFirstEntry().getValue().heapBytes();
    }
    return block;
  }
}
