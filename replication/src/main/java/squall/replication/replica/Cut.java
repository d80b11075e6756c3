package squall.replication.replica;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore;
import squall.platform.Loop;
import squall.replication.wire.Chunk;

/**
 * One partition's state for a backup. Its leader first pauses: it applies nothing, and so tells
 * nobody of anything newer. It is then taken as a {@link Snapshot}, which lasts whoever leads
 * later. Any thread may call, one step at a time, and callbacks run on other loops.
 */
public final class Cut {
  private final ReplicaContext context;
  private final NodeContext node;
  private final Leader leader;
  private final Applier applier;
  private boolean paused = true;
  private volatile boolean closed;
  private volatile @Nullable Snapshot snapshot;
  private volatile KeyValueStore.@Nullable Snapshot view;

  Cut(ReplicaContext context, Leader leader, Applier applier, long limitMs) {
    this.context = context;
    this.node = context.node;
    this.leader = leader;
    this.applier = applier;
    applier.pause();
    context.loop.schedule(limitMs, this::resume);
  }

  /** Pauses a replica for at most this long. It gives null unless that replica leads. */
  public static void pause(Replica replica, long limitMs, Consumer<@Nullable Cut> done) {
    replica
        .loop()
        .execute(
            () -> {
              Leader leader = replica.leader();
              done.accept(leader != null && leader.ready() ? leader.pause(limitMs) : null);
            });
  }

  public int partition() {
    return context.group;
  }

  /**
   * Ends the pause. Says whether the state is kept, and was the newest that anyone could know of
   * when this was called: the pause still held, and there was no later leader.
   */
  public void take(Consumer<Boolean> done) {
    context.loop.execute(
        () -> {
          if (paused && !leader.closed()) {
            Snapshot taken = applier.snapshot(opened -> keep(opened, done));
            snapshot = taken;
            node.snapshotsOfBackups.add(taken);
          } else {
            done.accept(false);
          }
          resume();
        });
  }

  /** Whether what is left to read keeps the log from being trimmed. */
  public boolean needsLog() {
    return requireNonNull(snapshot).firstSegment() != Long.MAX_VALUE;
  }

  /**
   * Reads and packs about this much more on a disk loop, within the server's rate for snapshots. It
   * gives null if the log had to be cut meanwhile.
   */
  public <T extends Message> void read(
      int bytes, Function<Chunk.Builder, T> pack, Consumer<@Nullable T> done) {
    Loop reader = node.snapshotReader;
    reader.execute(
        () -> {
          Chunk.Builder chunk =
              closed ? null : requireNonNull(snapshot).read(requireNonNull(view), bytes);
          T packed = chunk == null ? null : pack.apply(chunk);
          int size = packed == null ? 0 : packed.getSerializedSize();
          reader.schedule(
              node.snapshotTraffic.sending.pauseMs(size, reader.nowMs()),
              () -> done.accept(packed));
        });
  }

  public void close() {
    closed = true;
    context.loop.execute(this::release);
  }

  private void keep(KeyValueStore.Snapshot opened, Consumer<Boolean> done) {
    view = opened;
    if (closed) {
      release();
      done.accept(false);
    } else {
      leader.confirm(done);
    }
  }

  private void resume() {
    if (paused) {
      paused = false;
      applier.resume();
    }
  }

  private void release() {
    resume();
    if (snapshot != null) {
      node.snapshotsOfBackups.remove(snapshot);
    }
    if (view != null) {
      node.snapshotReader.execute(view::close);
    }
  }
}
