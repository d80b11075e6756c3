package squall.replication.replica;

import static squall.replication.Tuning.PULSE_MS;

import java.util.ArrayList;
import java.util.List;
import squall.platform.KeyValueStore.Change;
import squall.platform.KeyValueStore.Put;
import squall.platform.Network.Traffic;
import squall.replication.log.GroupLog;
import squall.replication.store.StoreKeys;
import squall.replication.wire.Chunk;
import squall.replication.wire.ChunkAck;
import squall.replication.wire.Envelope;
import squall.replication.wire.Saved;

/** Stores a snapshot's chunks beside the replica's state, which stays in use until the last. */
final class SnapshotReceiver {
  private static final long GIVE_UP_MS = 30_000;

  private final ReplicaContext context;
  private final Participant.Owner replica;
  private final SnapshotRoom room;
  private final Pieces pieces = new Pieces();

  // The newest transfer seen, and whether it is still being received.
  private int term;
  private int transfer;
  private boolean receiving;
  private int expected;
  private long idleMs;

  SnapshotReceiver(ReplicaContext context, Participant.Owner replica) {
    this.context = context;
    this.replica = replica;
    this.room = context.node.snapshotRoom;
  }

  /** The sender leads in the current term. */
  void receive(String from, Envelope message) {
    if (room.waits(context.group) || (receiving && context.node.storeStopped())) {
      // The leader asks again, or learns from a pulse that it must wait.
      return;
    }
    Chunk chunk = message.getChunk();
    if (chunk.getSequence() == 0 && (message.getTerm() > term || chunk.getTransfer() > transfer)) {
      abandon();
      if (!room.begin(context.group)) {
        return;
      }
      term = message.getTerm();
      transfer = chunk.getTransfer();
      receiving = true;
      expected = 0;
    }
    ChunkAck.Builder ack = ChunkAck.newBuilder().setTransfer(chunk.getTransfer());
    Envelope.Builder reply = context.envelope();
    Runnable answer = () -> context.send(from, Traffic.CONTROL, reply.setChunkAck(ack));
    if (!receiving || message.getTerm() != term || chunk.getTransfer() != transfer) {
      ack.setOver(true);
      answer.run();
      return;
    }
    if (room.ranOut(context.group)) {
      abandon();
      return;
    }
    idleMs = 0;
    boolean next = chunk.getQuestion() == 0 && chunk.getSequence() == expected;
    if (chunk.getSequence() > expected) {
      ack.setGapAtQuestion(chunk.getQuestion());
    }
    if (next) {
      stage(pieces.join(chunk));
    }
    if (next && chunk.hasSaved()) {
      ack.setOver(true);
      finish(chunk.getSaved(), answer);
    } else {
      ack.setNext(expected);
      Chunk taken = next ? chunk : Chunk.getDefaultInstance();
      long pauseMs =
          context.node.snapshotTraffic.receiving.pauseMs(taken, from, context.loop.nowMs());
      context.loop.schedule(pauseMs, () -> context.node.store.then(context.loop, answer));
    }
  }

  void tick() {
    idleMs += PULSE_MS;
    if (receiving && (idleMs > GIVE_UP_MS || room.ranOut(context.group))) {
      abandon();
    }
  }

  void abandon() {
    if (receiving) {
      receiving = false;
      pieces.clear();
      Change delete = replica.staging().deleteAll();
      context.node.store.write(() -> List.of(delete));
      room.end(context.group);
    }
  }

  private void stage(Chunk chunk) {
    expected++;
    StoreKeys keys = replica.staging();
    context.node.store.write(
        () -> {
          List<Change> puts = new ArrayList<>(chunk.getKeysCount());
          for (int i = 0; i < chunk.getKeysCount(); i++) {
            byte[] key = keys.wrap(chunk.getKeys(i).toByteArray());
            puts.add(new Put(key, chunk.getValues(i).toByteArray()));
          }
          return puts;
        });
    room.staged(context.group, chunk.getSerializedSize());
  }

  /** A log that has reached the snapshot meanwhile may hold later entries that it acknowledged. */
  private void finish(Saved snapshot, Runnable answer) {
    GroupLog log = context.log;
    boolean rivals =
        snapshot.getTermsList().stream()
            .anyMatch(start -> log.terms().rivalOf(start.getTerm(), start.getId()) != null);
    boolean reached =
        snapshot.getMembership().getEra() <= log.era()
            && (log.commit() >= snapshot.getIndex()
                || (log.holds(snapshot.getIndex(), snapshot.getTerm()) && !rivals));
    if (reached) {
      abandon();
      answer.run();
    } else {
      receiving = false;
      replica.install(snapshot, answer);
      room.end(context.group);
    }
  }
}
