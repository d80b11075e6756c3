package squall.core;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Ended;
import squall.core.proto.EndedPiece;

/**
 * The records of jobs that were started and have ended. Those that end between two saves are stored
 * as one piece for each 64 indexes, so each is written once and neighbours are read together.
 */
final class Records {
  private static final int GROUP_SHIFT = 6;

  private final Store store;
  private final Long2ObjectMap<Int2ObjectMap<ByteString>> unsaved = new Long2ObjectOpenHashMap<>();
  private long unsavedBytes;

  // The stored records of the group that was read last.
  private final Int2ObjectMap<Ended> cached = new Int2ObjectOpenHashMap<>();
  private long cachedBatch;
  private int cachedGroup;

  Records(Store store) {
    this.store = store;
  }

  void add(long batch, Ended record) {
    ByteString bytes = record.toByteString();
    unsaved
        .computeIfAbsent(batch, _ -> new Int2ObjectOpenHashMap<>(4))
        .put(record.getIndex(), bytes);
    unsavedBytes += bytes.size() + 48;
  }

  /** Null for a job that has not ended, or was cancelled before it ever started. */
  @Nullable Ended find(long batch, int index) {
    Int2ObjectMap<ByteString> fresh = unsaved.get(batch);
    ByteString bytes = fresh == null ? null : fresh.get(index);
    if (bytes != null) {
      return Codecs.parse(Ended.parser(), bytes);
    }
    if (cachedBatch != batch || cachedGroup != index >> GROUP_SHIFT) {
      readGroup(batch, index >> GROUP_SHIFT);
    }
    return cached.get(index);
  }

  void forget(long batch) {
    unsaved.remove(batch);
  }

  long unsavedBytes() {
    return unsavedBytes;
  }

  void save() {
    unsaved.long2ObjectEntrySet().forEach(batch -> save(batch.getLongKey(), batch.getValue()));
    unsaved.clear();
    unsavedBytes = 0;
    cachedBatch = 0;
  }

  private void save(long batch, Int2ObjectMap<ByteString> records) {
    int[] indexes = records.keySet().toIntArray();
    Arrays.sort(indexes);
    for (int next = 0; next < indexes.length; ) {
      int first = indexes[next];
      EndedPiece.Builder piece = EndedPiece.newBuilder();
      while (next < indexes.length && indexes[next] >> GROUP_SHIFT == first >> GROUP_SHIFT) {
        piece.addRecords(records.get(indexes[next++]));
      }
      store.put(Keys.ended(batch, first), piece.build().toByteArray());
    }
  }

  private void readGroup(long batch, int group) {
    cached.clear();
    cachedBatch = batch;
    cachedGroup = group;
    store.scan(
        Keys.ended(batch, (long) group << GROUP_SHIFT),
        Keys.ended(batch, (group + 1L) << GROUP_SHIFT),
        (_, piece) -> {
          for (ByteString bytes : Codecs.parse(EndedPiece.parser(), piece).getRecordsList()) {
            Ended record = Codecs.parse(Ended.parser(), bytes);
            cached.put(record.getIndex(), record);
          }
          return true;
        });
  }
}
