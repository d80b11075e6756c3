package squall.replication.recovery;

import squall.platform.Loop;
import squall.replication.log.GroupLog;
import squall.replication.peers.Roster;
import squall.replication.store.Storage;
import squall.replication.wire.Placement;
import squall.replication.wire.Poll;
import squall.replication.wire.Report;

/** What the parts of one replica's {@link Recovery} share. It belongs to the replica's loop. */
final class RecoveryContext {
  final int group;
  final String self;
  final Roster roster;
  final Storage storage;
  final SyncWatermarks marks;
  final Loop loop;
  final GroupLog log;
  final SyncWatermark mark;
  final Incarnations incarnations;
  final Shortfall shortfall;
  final MissingWork missing;
  final Recovery.Owner owner;

  /** The random ID of this start. */
  long start;

  RecoveryContext(
      int group,
      Roster roster,
      Storage storage,
      SyncWatermarks marks,
      Loop loop,
      GroupLog log,
      Recovery.Owner owner) {
    this.group = group;
    this.self = roster.self();
    this.roster = roster;
    this.storage = storage;
    this.marks = marks;
    this.loop = loop;
    this.log = log;
    this.owner = owner;
    this.mark = marks.of(group);
    this.incarnations = new Incarnations(this);
    this.shortfall = new Shortfall(this);
    this.missing = new MissingWork(this);
  }

  Placement placement() {
    return roster.placement(group);
  }

  Report reportOf(String server) {
    return roster.report(server, group);
  }

  void ask(String server, Poll.Builder poll) {
    owner.ask(server, poll);
  }

  @Override
  public String toString() {
    return roster.nameOf(group);
  }
}
