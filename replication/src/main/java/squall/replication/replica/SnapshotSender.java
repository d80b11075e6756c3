package squall.replication.replica;

import static squall.replication.Tuning.PULSE_MS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore;
import squall.platform.Network.Traffic;
import squall.replication.wire.Chunk;
import squall.replication.wire.ChunkAck;

/**
 * Streams a {@link Snapshot} to one follower. Chunks are read on a disk loop, within a window and
 * the server's rate. They are sent again only if the follower reports a gap: a small question
 * follows them on their stream once acknowledgements stop, since those may only be slow.
 */
final class SnapshotSender {
  private static final int AT_ONCE = 3;
  private static final int LEAST_WINDOW_CHUNKS = 8;
  private static final int MOST_WINDOW_CHUNKS = 32;

  /** A read brings several chunks, as it waits for two busy loops that would else set the pace. */
  private static final int READS_IN_SECOND = 16;

  private static final int CHUNK_BYTES = 256 << 10;
  private static final long ASK_MS = 1000;
  private static final long GIVE_UP_MS = 60_000;

  /** A follower that is out of reach may only be paused, but it holds one of the few places. */
  private static final long OUT_OF_REACH_MS = 15_000;

  private final ReplicaContext context;
  private final NodeContext node;
  private final String to;
  private final int transfer;
  private final Snapshot snapshot;
  private final Queue<Chunk> unacknowledged = new ArrayDeque<>();

  /** What has been read and not yet sent. It is the reader's loop that owns it. */
  private final Queue<Chunk.Builder> pieces = new ArrayDeque<>();

  private KeyValueStore.@Nullable Snapshot view;

  /** False during a read and the pause after it, and after the last. */
  private boolean mayRead;

  private int sequence;

  /** Raised by each repeat, so that the questions which were ahead of it cause no other. */
  private int question = 1;

  /** About how many chunks were acknowledged in the last second. */
  private double latelyAcknowledged;

  private long idleMs;
  private long sentBytes;
  private boolean closed;

  private SnapshotSender(ReplicaContext context, Applier applier, String to, int transfer) {
    this.context = context;
    this.node = context.node;
    this.to = to;
    this.transfer = transfer;
    this.snapshot = applier.snapshot(this::begin);
  }

  /** Null if the server is already sending all that it may. */
  static @Nullable SnapshotSender tryStart(
      ReplicaContext context, Applier applier, String to, IntSupplier transferIds) {
    // Until this leader has applied its era's first entry, its state would be of the era before.
    if (context.log.membershipAt(applier.applied()).getEra() < context.log.era()
        || context.node.snapshotsBeingSent.getAndUpdate(n -> Math.min(n + 1, AT_ONCE)) == AT_ONCE) {
      return null;
    }
    return new SnapshotSender(context, applier, to, transferIds.getAsInt());
  }

  /** The last entry that the snapshot covers. */
  long index() {
    return snapshot.index();
  }

  /** The oldest segment that it, or the follower after it, needs. */
  long pinnedSegment() {
    return Math.min(snapshot.firstSegment(), context.log.segmentOf(index() + 1));
  }

  /** Takes an acknowledgement, and says whether the transfer has ended. */
  boolean over(ChunkAck ack) {
    if (ack.getTransfer() != transfer) {
      return false;
    }
    int before = unacknowledged.size();
    if (unacknowledged.removeIf(chunk -> chunk.getSequence() < ack.getNext())) {
      latelyAcknowledged += before - unacknowledged.size();
      idleMs = 0;
      readNext();
    }
    if (ack.getGapAtQuestion() == question) {
      question++;
      unacknowledged.forEach(this::send);
    }
    return ack.getOver();
  }

  /** Says whether to go on. */
  boolean tick(boolean reachable) {
    idleMs += PULSE_MS;
    latelyAcknowledged *= 1 - PULSE_MS / 1000.0;
    if (idleMs % ASK_MS == 0 && !unacknowledged.isEmpty()) {
      Chunk.Builder ask = Chunk.newBuilder().setTransfer(transfer).setSequence(sequence);
      context.send(to, Traffic.BULK, context.envelope().setChunk(ask.setQuestion(question)));
    }
    return idleMs < (reachable ? GIVE_UP_MS : OUT_OF_REACH_MS);
  }

  void close() {
    closed = true;
    node.snapshotsBeingSent.decrementAndGet();
    if (view != null) {
      node.snapshotReader.execute(view::close);
    }
  }

  private void begin(KeyValueStore.Snapshot taken) {
    if (closed) {
      node.snapshotReader.execute(taken::close);
    } else {
      view = taken;
      resume();
    }
  }

  private void resume() {
    mayRead = true;
    readNext();
  }

  private void readNext() {
    KeyValueStore.Snapshot from = view;
    int room = windowChunks() - unacknowledged.size();
    if (from != null && mayRead && !closed && room > 0) {
      mayRead = false;
      long due = node.tuning.snapshotBytesPerSecond() / READS_IN_SECOND / chunkBytes();
      node.snapshotReader.execute(() -> read(from, Math.clamp(due, 1, room)));
    }
  }

  /**
   * The follower's rate holds back only what follows a window, so that is a quarter second's at
   * most. It stays small on a narrow link, where other groups' chunks wait behind it.
   */
  private int windowChunks() {
    int most = Math.clamp((long) latelyAcknowledged / 2, LEAST_WINDOW_CHUNKS, MOST_WINDOW_CHUNKS);
    return Math.clamp(node.tuning.snapshotBytesPerSecond() / 4 / chunkBytes(), 1, most);
  }

  private int chunkBytes() {
    return Math.min(CHUNK_BYTES, node.tuning.saveBytes());
  }

  /** On the reader's loop, where the view is also closed. */
  private void read(KeyValueStore.Snapshot from, int most) {
    List<Chunk.Builder> chunks = new ArrayList<>();
    do {
      if (pieces.isEmpty()) {
        Chunk.Builder whole = snapshot.read(from, chunkBytes());
        if (whole == null) {
          context.loop.execute(this::giveUp);
          return;
        }
        pieces.addAll(Pieces.split(whole));
      }
      chunks.add(pieces.remove());
    } while (chunks.size() < most && !chunks.getLast().hasSaved());
    context.loop.execute(() -> ship(chunks));
  }

  private void giveUp() {
    unacknowledged.clear();
    idleMs = GIVE_UP_MS;
  }

  private void ship(List<Chunk.Builder> chunks) {
    if (closed) {
      return;
    }
    long pauseMs = 0;
    for (Chunk.Builder read : chunks) {
      read.setUrgent(node.snapshotTraffic.urgent());
      Chunk chunk = read.setTransfer(transfer).setSequence(sequence++).build();
      unacknowledged.add(chunk);
      send(chunk);
      pauseMs = node.snapshotTraffic.sending.pauseMs(chunk, to, context.loop.nowMs());
    }
    if (!chunks.getLast().hasSaved()) {
      context.loop.schedule(pauseMs, this::resume);
    }
  }

  long sentBytes() {
    return sentBytes;
  }

  private void send(Chunk chunk) {
    sentBytes += chunk.getSerializedSize();
    node.snapshotBytesSent.add(chunk.getSerializedSize());
    context.send(to, Traffic.BULK, context.envelope().setChunk(chunk));
  }
}
