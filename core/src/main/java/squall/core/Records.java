package squall.core;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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

  /** By batch, then by group. */
  private final Long2ObjectMap<Int2ObjectMap<OpenPiece>> unsaved = new Long2ObjectOpenHashMap<>();

  private long unsavedBytes;

  // The stored records of the group that was read last.
  private final Int2ObjectMap<Ended> cached = new Int2ObjectOpenHashMap<>();
  private long cachedBatch;
  private int cachedGroup;

  Records(Store store) {
    this.store = store;
  }

  void add(long batch, Ended record) {
    unsaved
        .computeIfAbsent(batch, _ -> new Int2ObjectOpenHashMap<>(1))
        .computeIfAbsent(record.getIndex() >> GROUP_SHIFT, _ -> new OpenPiece())
        .add(record);
    unsavedBytes += record.getSerializedSize() + 48;
  }

  /** Null for a job that has not ended, or was cancelled before it ever started. */
  @Nullable Ended find(long batch, int index) {
    Int2ObjectMap<OpenPiece> pieces = unsaved.get(batch);
    OpenPiece piece = pieces == null ? null : pieces.get(index >> GROUP_SHIFT);
    Ended fresh = piece == null ? null : piece.find(index);
    if (fresh != null) {
      return fresh;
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

  private void save(long batch, Int2ObjectMap<OpenPiece> pieces) {
    for (OpenPiece piece : pieces.values()) {
      store.put(Keys.ended(batch, piece.firstIndex()), piece.toByteArray());
    }
  }

  private void readGroup(long batch, int group) {
    cached.clear();
    cachedBatch = 0;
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
    cachedBatch = batch;
    cachedGroup = group;
  }
}
