package squall.core.state.batch;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.model.Footprints;
import squall.core.model.Store;
import squall.core.proto.BatchHeader;
import squall.core.proto.BatchProgress;
import squall.core.state.TableKeys;

/**
 * The settings of the batches that were used last. All others stay in the store, so the memory of a
 * running job does not depend on the size of its settings.
 */
public final class SettingsCache {

  /** However large they are, so that a sweep and its rerun do not push each other out. */
  private static final int MIN_ENTRIES = 2;

  private final Store store;
  private final long maxBytes;
  private final Long2ObjectLinkedOpenHashMap<BatchSettings> cached =
      new Long2ObjectLinkedOpenHashMap<>();
  private long bytes;

  // The last one used, which is usually the next one wanted.
  private long lastBatch;
  private @Nullable BatchSettings last;

  public SettingsCache(Store store, long maxBytes) {
    this.maxBytes = maxBytes;
    this.store = store;
  }

  /** The batch must be in the store, or have been used just now. */
  BatchSettings of(Batch batch) {
    BatchSettings found = batch.id == lastBatch ? last : cached.getAndMoveToLast(batch.id);
    return found == null ? add(batch.id, read(batch)) : use(batch.id, found);
  }

  BatchSettings add(long batch, BatchHeader header) {
    BatchSettings settings = new BatchSettings(header);
    BatchSettings before = cached.putAndMoveToLast(batch, settings);
    bytes += Footprints.of(header) - (before == null ? 0 : Footprints.of(before.header));
    while (bytes > maxBytes && cached.size() > MIN_ENTRIES) {
      bytes -= Footprints.of(cached.removeFirst().header);
    }
    return use(batch, settings);
  }

  private BatchSettings use(long batch, BatchSettings settings) {
    lastBatch = batch;
    last = settings;
    return settings;
  }

  private BatchHeader read(Batch batch) {
    if (batch.headerBytes != null) {
      return Codecs.parse(BatchHeader.parser(), batch.headerBytes);
    }
    byte[] key = batch.holdsHeader() ? TableKeys.progress(batch.id) : TableKeys.header(batch.id);
    byte[] stored = Objects.requireNonNull(store.get(key), "A batch's header is missing");
    return batch.holdsHeader()
        ? Codecs.parse(BatchProgress.parser(), stored).getHeader()
        : Codecs.parse(BatchHeader.parser(), stored);
  }
}
