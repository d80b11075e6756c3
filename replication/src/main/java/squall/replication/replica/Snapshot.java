package squall.replication.replica;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore;
import squall.replication.log.TrimmedException;
import squall.replication.store.StoreKeys;
import squall.replication.wire.Chunk;
import squall.replication.wire.Saved;

/**
 * A replica's state as of one save: what the machine supplies in place of the log, and then the
 * other keys, from a view of the store. In that order, the old log is needed only at the start of a
 * long transfer. The replica's loop fills it, and then a disk loop reads it.
 */
final class Snapshot {
  private static final int BYTES_FOR_A_KEY = 16;

  private final NodeContext node;
  private final Saved saved;
  private final StoreKeys keys;
  private final Queue<Map.Entry<byte[], Supplier<byte[]>>> supplement = new ArrayDeque<>();
  private final Set<ByteString> supplied = new HashSet<>();
  private volatile long firstSegment;

  /** The next key to read from the view, or null after the last. */
  private byte @Nullable [] cursor;

  private long room;

  Snapshot(ReplicaContext context, Saved saved) {
    this.node = context.node;
    this.saved = saved;
    keys = new StoreKeys(context.group, saved.getSlot());
    cursor = keys.first();
    firstSegment = context.log.segmentOf(context.log.baseIndex() + 1);
  }

  /** The last entry that it covers. */
  long index() {
    return saved.getIndex();
  }

  /** The oldest segment of the log that the supplement may yet be read from. */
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
    try {
      readSupplement(chunk);
    } catch (TrimmedException _) {
      return null;
    }
    if (supplement.isEmpty()) {
      firstSegment = Long.MAX_VALUE;
      readKeys(view, chunk);
    }
    return cursor == null ? chunk.setSaved(saved) : chunk;
  }

  private void readSupplement(Chunk.Builder chunk) {
    while (room > 0 && !supplement.isEmpty()) {
      var next = supplement.remove();
      ByteString key = unsafeWrap(next.getKey());
      supplied.add(key);
      add(chunk, key, next.getValue().get());
    }
  }

  private void readKeys(KeyValueStore.Snapshot view, Chunk.Builder chunk) {
    byte[] from = requireNonNull(cursor);
    cursor = null;
    node.store.scan(
        view,
        from,
        keys.end(),
        (stored, value) -> {
          if (room <= 0) {
            cursor = stored;
            return false;
          }
          ByteString key = unsafeWrap(keys.unwrap(stored));
          if (!supplied.contains(key)) {
            add(chunk, key, value);
          }
          return true;
        });
  }

  private void add(Chunk.Builder chunk, ByteString key, byte[] value) {
    chunk.addKeys(key).addValues(unsafeWrap(value));
    room -= BYTES_FOR_A_KEY + key.size() + value.length;
  }
}
