package squall.replication.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.replication.replica.Cut;
import squall.replication.replica.Replica;
import squall.replication.wire.BackupKeys;
import squall.replication.wire.BackupPart;
import squall.replication.wire.Chunk;
import squall.replication.wire.ShareReply;

/**
 * One server's share of one backup: the partitions that it led at the cut. It reads one part ahead,
 * and keeps the part before for a repeat. One loop owns it.
 */
final class Share {
  static final long PAUSE_LIMIT_MS = 1_000;

  /** Well within a client's patience, so that it begins again with other leaders. */
  private static final long READ_LIMIT_MS = 30_000;

  private final Loop loop;
  private final int partBytes;

  /** Those that have parts left. */
  private final List<Cut> cuts = new ArrayList<>();

  private final List<Consumer<ShareReply>> waiting = new ArrayList<>();
  private long nextPart;
  private @Nullable ShareReply previous;
  private final Queue<ShareReply> ahead = new ArrayDeque<>();
  private int unanswered;
  private boolean closed;

  Share(Loop loop, int partBytes) {
    this.loop = loop;
    this.partBytes = partBytes;
  }

  static ShareReply problem(String what) {
    return ShareReply.newBuilder().setProblem(what).build();
  }

  /** Whether it keeps any old state from being freed. */
  boolean isOpen() {
    return unanswered > 0 || !cuts.isEmpty();
  }

  void pause(List<Replica> replicas, Consumer<ShareReply> reply) {
    unanswered = replicas.size();
    for (Replica replica : replicas) {
      Cut.pause(replica, PAUSE_LIMIT_MS, cut -> loop.execute(() -> paused(cut, reply)));
    }
  }

  void take(Consumer<ShareReply> reply) {
    unanswered = cuts.size();
    for (Cut cut : cuts) {
      cut.take(kept -> loop.execute(() -> taken(cut, kept, reply)));
    }
  }

  void read(long part, Consumer<ShareReply> reply) {
    if (part == nextPart - 1 && previous != null) {
      reply.accept(previous);
    } else if (part == nextPart) {
      waiting.add(reply);
      answerIfRead();
    } else {
      reply.accept(problem("is at another part of it"));
    }
  }

  void close() {
    closed = true;
    cuts.forEach(Cut::close);
    cuts.clear();
  }

  private void paused(@Nullable Cut cut, Consumer<ShareReply> reply) {
    if (cut != null) {
      cuts.add(cut);
    }
    if (closed) {
      close();
    }
    if (--unanswered == 0) {
      reply.accept(partitions());
    }
  }

  private void taken(Cut cut, boolean kept, Consumer<ShareReply> reply) {
    if (!kept) {
      finish(cut);
    }
    if (--unanswered == 0) {
      reply.accept(partitions());
      readAhead();
    }
  }

  private ShareReply partitions() {
    List<Integer> numbers = cuts.stream().map(Cut::partition).toList();
    return ShareReply.newBuilder().addAllPartitions(numbers).build();
  }

  /** What is only in the log comes first, so that the log can soon be trimmed again. */
  private void readAhead() {
    if (!cuts.isEmpty()) {
      Cut cut = cuts.stream().filter(Cut::needsLog).findFirst().orElse(cuts.getFirst());
      Loop.Timer stalled = loop.schedule(READ_LIMIT_MS, () -> fail("cannot read its disk in time"));
      cut.read(
          partBytes,
          chunk -> pack(cut.partition(), chunk),
          part ->
              loop.execute(
                  () -> {
                    stalled.cancel();
                    hasRead(cut, part);
                  }));
    }
  }

  private static BackupPart pack(int partition, Chunk.Builder chunk) {
    BackupKeys.Builder keys = BackupKeys.newBuilder().addAllKeys(chunk.getKeysList());
    return BackupPart.newBuilder()
        .setPartition(partition)
        .setKeys(BackupFormat.pack(keys.addAllValues(chunk.getValuesList()).build()))
        .setIndex(chunk.getSaved().getIndex())
        .build();
  }

  private void hasRead(Cut cut, @Nullable BackupPart part) {
    if (closed) {
      return;
    }
    if (part == null) {
      fail("had to trim its log, for lack of room");
      return;
    }
    if (part.getIndex() > 0) {
      finish(cut);
    }
    for (BackupPart piece : BackupFormat.pieces(part)) {
      boolean last = cuts.isEmpty() && !piece.getContinued();
      ahead.add(ShareReply.newBuilder().setPart(piece).setLast(last).build());
    }
    answerIfRead();
  }

  private void fail(String why) {
    close();
    ahead.add(problem(why));
    answerIfRead();
  }

  private void answerIfRead() {
    if (!ahead.isEmpty() && !waiting.isEmpty()) {
      ShareReply read = ahead.remove();
      waiting.forEach(reply -> reply.accept(read));
      waiting.clear();
      previous = read;
      nextPart++;
      if (ahead.isEmpty()) {
        readAhead();
      }
    }
  }

  private void finish(Cut cut) {
    cuts.remove(cut);
    cut.close();
  }
}
