package squall.replication.replica;

import java.util.ArrayList;
import java.util.List;
import squall.platform.Loop;
import squall.platform.Network.Traffic;
import squall.replication.log.GroupLog;
import squall.replication.peers.PeerOutbox;
import squall.replication.recovery.Recovery;
import squall.replication.wire.Append;
import squall.replication.wire.EntryKind;
import squall.replication.wire.Envelope;
import squall.replication.wire.Placement;
import squall.replication.wire.Report;

/** One server's place in one group: what the parts of a replica share. It belongs to one loop. */
final class ReplicaContext {
  private static final int MAX_HELD = 64;

  final int group;
  final NodeContext node;
  final Loop loop;
  final ApplyTurns turns;
  final GroupLog log;
  final Recovery recovery;
  final Crowding crowding;
  private final PeerOutbox outbox;
  private final List<Runnable> held = new ArrayList<>();

  ReplicaContext(
      int group,
      NodeContext node,
      Loop loop,
      ApplyTurns turns,
      PeerOutbox outbox,
      GroupLog log,
      Recovery.Owner owner) {
    this.group = group;
    this.node = node;
    this.loop = loop;
    this.turns = turns;
    this.outbox = outbox;
    this.log = log;
    this.recovery = new Recovery(group, node.roster, node.storage, node.marks, loop, log, owner);
    this.crowding = new Crowding(this);
  }

  Placement placement() {
    return node.roster.placement(group);
  }

  Report reportOf(String server) {
    return node.roster.report(server, group);
  }

  /** See {@link squall.replication.peers.Silences#isSuspect}. */
  boolean isSuspect(String server) {
    return node.roster.silences().isSuspect(server, loop.nowMs());
  }

  Envelope.Builder envelope() {
    return Envelope.newBuilder().setTerm(log.term());
  }

  /** Sends a Raft message, once the term that it speaks for cannot be forgotten. */
  void send(String to, Traffic traffic, Envelope.Builder message) {
    Envelope sealed = seal(message);
    if (log.termSynced()) {
      outbox.send(to, traffic, sealed);
    } else if (held.size() < MAX_HELD) {
      held.add(() -> outbox.send(to, traffic, sealed));
    }
  }

  /** Sends a poll or its answer, which promise nothing and so wait for nothing. */
  void sendNow(String to, Envelope.Builder message) {
    outbox.send(to, Traffic.CONTROL, seal(message));
  }

  void releaseHeld() {
    if (log.termSynced()) {
      held.forEach(Runnable::run);
      held.clear();
    }
  }

  /** The group, as operators know it. */
  @Override
  public String toString() {
    return node.roster.nameOf(group);
  }

  private static boolean carriesIncarnations(Envelope.Builder message) {
    return switch (message.getBodyCase()) {
      case POLL, POLL_ANSWER, VOTE -> true;
      case CHUNK -> message.getChunk().hasSaved();
      case APPEND -> changesMembers(message.getAppend());
      default -> false;
    };
  }

  private static boolean changesMembers(Append append) {
    for (int i = 0; i < append.getEntriesCount(); i++) {
      if (append.getEntries(i).getKind() == EntryKind.ENTRY_KIND_MEMBERSHIP) {
        return true;
      }
    }
    return false;
  }

  private Envelope seal(Envelope.Builder message) {
    if (carriesIncarnations(message)) {
      message.putAllIncarnations(recovery.incarnations());
    }
    return message
        .setGroup(group)
        .setEra(log.era())
        .setStart(recovery.startId())
        .setContinuity(recovery.continuity())
        .build();
  }
}
