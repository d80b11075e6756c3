package squall.core;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Ended;
import squall.core.proto.EndedPiece;

/**
 * The records of jobs that were started and have ended. Those that end close together in time are
 * stored as one piece for each 64 indexes, so each is written once and neighbours are read
 * together.
 */
final class Records {
  private static final int GROUP_SHIFT = 6;

  /** Past this many, the oldest is written ahead of the save. */
  private static final int MAX_OPEN_PIECES = 1_024;

  private record Group(long batch, int number) {}

  private final Store store;

  /** Oldest first. */
  private final SequencedMap<Group, OpenPiece> unsaved = new LinkedHashMap<>();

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
        .computeIfAbsent(new Group(batch, record.getIndex() >> GROUP_SHIFT), _ -> new OpenPiece())
        .add(record);
    unsavedBytes += record.getSerializedSize();
  }

  /** Null for a job that has not ended, or was cancelled before it ever started. */
  @Nullable Ended find(long batch, int index) {
    OpenPiece piece = unsaved.get(new Group(batch, index >> GROUP_SHIFT));
    Ended fresh = piece == null ? null : piece.find(index);
    if (fresh != null) {
      return fresh;
    }
    if (cachedBatch != batch || cachedGroup != index >> GROUP_SHIFT) {
      readGroup(batch, index >> GROUP_SHIFT);
    }
    return cached.get(index);
  }

  /** It looks at the batch's groups or at the open ones, whichever are fewer. */
  void forget(Batch batch) {
    int groups = batch.total == 0 ? 0 : (batch.all().last() >> GROUP_SHIFT) + 1;
    if (groups > unsaved.size()) {
      unsaved.keySet().removeIf(group -> group.batch == batch.id);
    } else {
      IntStream.range(0, groups).forEach(number -> unsaved.remove(new Group(batch.id, number)));
    }
  }

  long unsavedBytes() {
    return unsavedBytes;
  }

  void writeOldest() {
    writeAllBut(MAX_OPEN_PIECES);
  }

  void save() {
    writeAllBut(0);
    unsavedBytes = 0;
  }

  private void writeAllBut(int pieces) {
    while (unsaved.size() > pieces) {
      var oldest = unsaved.pollFirstEntry();
      byte[] bytes = oldest.getValue().toByteArray();
      store.put(Keys.ended(oldest.getKey().batch, oldest.getValue().firstIndex()), bytes);
      unsavedBytes = Math.max(0, unsavedBytes - bytes.length);
      cachedBatch = cachedBatch == oldest.getKey().batch ? 0 : cachedBatch;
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
