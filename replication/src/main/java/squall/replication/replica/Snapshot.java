package squall.replication.replica;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore;
import squall.replication.log.TrimmedException;
import squall.replication.store.StoreKeys;
import squall.replication.wire.Chunk;
import squall.replication.wire.Saved;

/**
 * A replica's state as of one save: its keys, from a view of the store, and then what the machine
 * adds so that they need no log. The replica's loop fills it, and then a disk loop reads it.
 */
final class Snapshot {
  private static final int BYTES_FOR_A_KEY = 16;

  private final Site site;
  private final Saved saved;
  private final StoreKeys keys;
  private final long firstSegment;
  private final Queue<Map.Entry<byte[], Supplier<byte[]>>> supplement = new ArrayDeque<>();

  /** The next key to read from the view, or null after the last. */
  private byte @Nullable [] cursor;

  private long room;

  Snapshot(Seat seat, Saved saved) {
    this.site = seat.site;
    this.saved = saved;
    keys = new StoreKeys(seat.group, saved.getSlot());
    cursor = keys.first();
    firstSegment = seat.log.segmentOf(seat.log.baseIndex() + 1);
  }

  /** The last entry that it covers. */
  long index() {
    return saved.getIndex();
  }

  /** The oldest segment of the log that the supplement may be read from. */
  long firstSegment() {
    return firstSegment;
  }

  void supplement(byte[] key, Supplier<byte[]> value) {
    supplement.add(Map.entry(key, value));
  }

  /** The next chunk, of about this size, or null if the log had to be cut meanwhile. */
  Chunk.@Nullable Builder read(KeyValueStore.Snapshot view, int bytes) {
    Chunk.Builder chunk = Chunk.newBuilder();
    room = bytes;
    readKeys(view, chunk);
    try {
      while (cursor == null && room > 0 && !supplement.isEmpty()) {
        var next = supplement.remove();
        add(chunk, next.getKey(), next.getValue().get());
      }
    } catch (TrimmedException _) {
      return null;
    }
    return cursor == null && supplement.isEmpty() ? chunk.setSaved(saved) : chunk;
  }

  private void readKeys(KeyValueStore.Snapshot view, Chunk.Builder chunk) {
    byte[] from = cursor;
    cursor = null;
    if (from != null) {
      site.store.scan(
          view,
          from,
          keys.end(),
          (key, value) -> {
            if (room <= 0) {
              cursor = key;
              return false;
            }
            add(chunk, keys.unwrap(key), value);
            return true;
          });
    }
  }

  private void add(Chunk.Builder chunk, byte[] key, byte[] value) {
    chunk.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value));
    room -= BYTES_FOR_A_KEY + key.length + value.length;
  }
}
