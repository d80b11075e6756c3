package squall.core.state.batch;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import squall.core.model.BatchIds;
import squall.core.model.Store;
import squall.core.state.TableKeys;

/**
 * Which batch the next single job with some settings joins. The store names the latest batch for
 * each set of settings, so a batch's header is their only copy, and they go with it.
 */
public final class OpenBatches {
  private static final int CACHED = 1_024;

  private final Store store;
  private final Batches batches;
  private final LinkedHashMap<ByteString, Long> latest = new LinkedHashMap<>(16, 0.75f, true);

  /** Batches with lower IDs take no more jobs. */
  private long closedBelow;

  public OpenBatches(Store store, Batches batches) {
    this.store = store;
    this.batches = batches;
    closedBelow = read(TableKeys.CLOSED_BATCHES);
  }

  /** The last batch that was made with these settings, unless it has been deleted. */
  public @Nullable Batch latest(ByteString settingsId) {
    long id = latestId(settingsId);
    return id == 0 ? null : batches.find(id);
  }

  public boolean isOpen(Batch batch) {
    return batch.id >= closedBelow && batch.nextIndex() < BatchIds.MOST_SINGLES;
  }

  public void opened(Batch batch) {
    ByteString settingsId = batch.header().getSettingsId();
    store.put(TableKeys.latestBatch(settingsId), Longs.toByteArray(batch.id));
    cache(settingsId, batch.id);
  }

  public void deleted(Batch batch) {
    ByteString settingsId = batch.header().getSettingsId();
    if (latestId(settingsId) == batch.id) {
      store.delete(TableKeys.latestBatch(settingsId));
      latest.remove(settingsId);
    }
  }

  /**
   * A header dates all its jobs against the actions on queues, and against the partition's branch.
   * And a lost history may have given out the next indexes of any batch.
   */
  public void closeThrough(long serial) {
    closedBelow = BatchIds.of(serial + 1, 0, false, false);
    store.put(TableKeys.CLOSED_BATCHES, Longs.toByteArray(closedBelow));
  }

  private long latestId(ByteString settingsId) {
    Long cached = latest.get(settingsId);
    if (cached != null) {
      return cached;
    }
    long id = read(TableKeys.latestBatch(settingsId));
    if (id != 0) {
      cache(settingsId, id);
    }
    return id;
  }

  /** The ID is copied, as it shares the memory of an entry or a header. */
  private void cache(ByteString settingsId, long batch) {
    latest.put(ByteString.copyFrom(settingsId.toByteArray()), batch);
    if (latest.size() > CACHED) {
      latest.pollFirstEntry();
    }
  }

  private long read(byte[] key) {
    byte[] stored = store.get(key);
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }
}
