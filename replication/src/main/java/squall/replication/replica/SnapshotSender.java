package squall.replication.replica;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static squall.replication.Tuning.PULSE_MS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore;
import squall.platform.Network.Traffic;
import squall.replication.store.StoreKeys;
import squall.replication.wire.Chunk;
import squall.replication.wire.ChunkAck;
import squall.replication.wire.Saved;

/**
 * Streams a replica's keys, as of one save, to one follower. Chunks are read on a disk loop, within
 * a window and the server's rate, and sent again if the follower stops acknowledging them.
 */
final class SnapshotSender {
  private static final int AT_ONCE = 3;
  private static final int WINDOW_CHUNKS = 8;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int BYTES_FOR_A_KEY = 16;
  private static final long RESEND_MS = 1000;
  private static final long GIVE_UP_MS = 60_000;

  private record Source(Saved saved, KeyValueStore.Snapshot view, StoreKeys keys) {}

  private final Seat seat;
  private final Site site;
  private final String to;
  private final int transfer;
  private final long index;
  private final Queue<Chunk> unacknowledged = new ArrayDeque<>();
  private @Nullable Source source;

  /** The next key to read. Null while a read is under way, and after the last. */
  private byte @Nullable [] cursor;

  private int sequence;
  private double nextReadAtMs;
  private long idleMs;
  private boolean closed;

  private SnapshotSender(Seat seat, String to, int transfer, long index) {
    this.seat = seat;
    this.site = seat.site;
    this.to = to;
    this.transfer = transfer;
    this.index = index;
  }

  /** Null if the server is already sending all that it may. */
  static @Nullable SnapshotSender tryStart(
      Seat seat, Applier applier, String to, IntSupplier transferIds) {
    // Until this leader has applied its era's first entry, its state would be of the era before.
    if (seat.log.membershipAt(applier.applied()).getEra() < seat.log.era()
        || seat.site.snapshotsBeingSent.getAndUpdate(n -> Math.min(n + 1, AT_ONCE)) == AT_ONCE) {
      return null;
    }
    var sender = new SnapshotSender(seat, to, transferIds.getAsInt(), applier.applied());
    applier.snapshot(sender::begin);
    return sender;
  }

  /** The last entry that the snapshot covers. */
  long index() {
    return index;
  }

  /** Takes an acknowledgement, and says whether the transfer has ended. */
  boolean over(ChunkAck ack) {
    if (ack.getTransfer() != transfer) {
      return false;
    }
    if (unacknowledged.removeIf(chunk -> chunk.getSequence() < ack.getNext())) {
      idleMs = 0;
      readNext();
    }
    return ack.getOver();
  }

  /** Says whether to go on. */
  boolean tick() {
    idleMs += PULSE_MS;
    if (idleMs % RESEND_MS == 0) {
      unacknowledged.forEach(this::send);
    }
    return idleMs < GIVE_UP_MS;
  }

  void close() {
    closed = true;
    site.snapshotsBeingSent.decrementAndGet();
    if (source != null) {
      site.snapshotReader.execute(source.view()::close);
    }
  }

  private void begin(Saved saved, KeyValueStore.Snapshot view) {
    if (closed) {
      site.snapshotReader.execute(view::close);
      return;
    }
    StoreKeys keys = new StoreKeys(seat.group, saved.getSlot());
    source = new Source(saved, view, keys);
    cursor = keys.first();
    nextReadAtMs = (double) seat.loop.nowMs();
    readNext();
  }

  private void readNext() {
    Source from = source;
    byte[] key = cursor;
    if (from != null && key != null && unacknowledged.size() < WINDOW_CHUNKS) {
      cursor = null;
      seat.loop.schedule(
          Math.max(0, (long) nextReadAtMs - seat.loop.nowMs()),
          () -> {
            if (!closed) {
              site.snapshotReader.execute(() -> read(from, key));
            }
          });
    }
  }

  /** On the reader's loop, where the view is also closed. */
  private void read(Source from, byte[] firstKey) {
    var page = new Page(from.keys(), Math.min(CHUNK_BYTES, site.tuning.saveBytes()));
    site.store.scan(from.view(), firstKey, from.keys().end(), page::add);
    if (page.next == null) {
      page.chunk.setSaved(from.saved());
    }
    seat.loop.execute(() -> ship(page));
  }

  private void ship(Page page) {
    if (closed) {
      return;
    }
    Chunk chunk = page.chunk.setTransfer(transfer).setSequence(sequence++).build();
    unacknowledged.add(chunk);
    send(chunk);
    double shareOfRate =
        (double) site.tuning.snapshotBytesPerSecond() / site.snapshotsBeingSent.get();
    // Time lost to a full window is made up for only briefly, so there is no burst after it.
    nextReadAtMs =
        Math.max(nextReadAtMs, (double) (seat.loop.nowMs() - PULSE_MS))
            + 1000.0 * chunk.getSerializedSize() / shareOfRate;
    cursor = page.next;
    readNext();
  }

  private void send(Chunk chunk) {
    site.snapshotBytesSent.add(chunk.getSerializedSize());
    seat.send(to, Traffic.BULK, seat.envelope().setChunk(chunk));
  }

  private static final class Page {
    final Chunk.Builder chunk = Chunk.newBuilder();
    private final StoreKeys keys;
    private long room;
    byte @Nullable [] next;

    Page(StoreKeys keys, int bytes) {
      this.keys = keys;
      this.room = bytes;
    }

    boolean add(byte[] key, byte[] value) {
      if (room <= 0) {
        next = key;
        return false;
      }
      chunk.addKeys(unsafeWrap(keys.unwrap(key))).addValues(unsafeWrap(value));
      room -= BYTES_FOR_A_KEY + key.length + value.length;
      return true;
    }
  }
}
