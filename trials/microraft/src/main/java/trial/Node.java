package trial;

import io.microraft.*;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.*;
import io.microraft.model.message.*;
import io.microraft.model.persistence.*;
import io.microraft.persistence.*;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Consumer;
import trial.Group.Flush;

/** A replica: every seam of the library, over a disk kept in memory. */
class Node implements RaftNodeExecutor, Transport, RaftStore, StateMachine {
  static final RaftModelFactory F = new DefaultRaftModelFactory();
  static final class Disk {
    TreeMap<Long, LogEntry> log = new TreeMap<>();
    RaftEndpointPersistentState self;
    RaftGroupMembersView founders;
    RaftTermPersistentState term;
    SnapshotChunk snapshot;
    long committed;
    Disk copy() {
      Disk d = new Disk();
      d.log = new TreeMap<>(log); d.self = self; d.founders = founders; d.term = term; d.snapshot = snapshot; d.committed = committed;
      return d;
    }
  }
  private record Held(long index, Runnable release) {}

  final Group group;
  final Group.Peer id;
  final Disk disk;
  final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final Backfill backfill = new Backfill();
  private final List<Held> held = new ArrayList<>();
  private boolean syncing;
  RaftNode raft;
  volatile long applied, durable, installs, failures, digest;

  Node(Group group, int id, Disk disk) { this.group = group; this.id = new Group.Peer(id); this.disk = disk; }

  void build() {
    var b = RaftNode.newBuilder().setGroupId(0).setExecutor(this).setTransport(this).setStore(this).setStateMachine(this)
        .setConfig(RaftConfig.newBuilder().setLeaderHeartbeatPeriodSecs(1).setLeaderHeartbeatTimeoutSecs(3)
            .setCommitCountToTakeSnapshot(group.snapshotEvery).setTransferSnapshotsFromFollowersEnabled(false).build());
    SnapshotChunk c = disk.snapshot;
    if (disk.term == null) b.setLocalEndpoint(id).setInitialGroupMembers(Group.FOUNDERS);
    else b.setRestoredState(new RestoredRaftState(disk.self, disk.founders, disk.term, c == null ? null
        : F.createSnapshotEntryBuilder().setIndex(c.getIndex()).setTerm(c.getTerm()).setSnapshotChunks(List.of(c))
            .setGroupMembersView(c.getGroupMembersView()).build(), List.copyOf(disk.log.values())));
    raft = b.build();
  }

  public void execute(Runnable r) { schedule(r, 0, TimeUnit.SECONDS); }
  public void submit(Runnable r) { execute(r); }
  public void schedule(Runnable r, long d, TimeUnit u) {
    thread.schedule(() -> { try { r.run(); } catch (Throwable t) { t.printStackTrace(); } }, d, u);
  }

  public boolean isReachable(RaftEndpoint e) { return true; }
  public void send(RaftEndpoint to, RaftMessage original) {
    RaftMessage m = group.backfill ? backfill.rewrite(to, original, disk.log, applied) : original;
    if (m instanceof AppendEntriesFailureResponse) failures++;
    long committed = disk.committed;
    Runnable wire = () -> {
      Node n = group.nodes.get(((Group.Peer) to).n());
      if (n != null) n.schedule(() -> n.receive(m, committed), 1300, TimeUnit.MICROSECONDS);
    };
    boolean hold = group.flush == Flush.ASYNC_FOLLOWER_HOLDS || group.flush == Flush.ASYNC_BOTH_HOLD;
    if (hold && m instanceof AppendEntriesSuccessResponse s) whenDurable(s.getLastLogIndex(), wire); else wire.run();
  }
  void receive(RaftMessage m, long committed) {
    Runnable deliver = () -> { backfill.received(m, committed); raft.handle(m); };
    // The library counts the leader's own log as flushed, so it may see an acknowledgement only once that is true.
    if (group.flush == Flush.ASYNC_BOTH_HOLD && m instanceof AppendEntriesSuccessResponse s) whenDurable(s.getLastLogIndex(), deliver);
    else deliver.run();
  }
  private void whenDurable(long index, Runnable r) { if (index <= durable) r.run(); else held.add(new Held(index, r)); }

  /** An asynchronous fsync is modelled as a random 1 to 10 ms. */
  public void flush() {
    long last = disk.log.isEmpty() ? 0 : disk.log.lastKey();
    if (group.flush == Flush.INSTANT) { durable = last; return; }
    if (syncing || last <= durable) return;
    syncing = true;
    schedule(() -> {
      durable = last;
      syncing = false;
      held.removeIf(h -> { if (h.index <= last) h.release.run(); return h.index <= last; });
      flush();
    }, ThreadLocalRandom.current().nextLong(1000, 10_000), TimeUnit.MICROSECONDS);
  }
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState s) { disk.self = s; }
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView v) { disk.founders = v; }
  public void persistAndFlushTerm(RaftTermPersistentState s) { disk.term = s; }
  public void persistLogEntries(List<LogEntry> entries) { for (LogEntry e : entries) disk.log.put(e.getIndex(), e); }
  public void persistSnapshotChunk(SnapshotChunk c) { disk.snapshot = c; }
  public void truncateLogEntriesFrom(long index) { disk.log.tailMap(index, true).clear(); }
  /** With backfill, retention is our own business. */
  public void truncateLogEntriesUntil(long index) { if (!group.backfill) disk.log.headMap(index, true).clear(); }
  public void deleteSnapshotChunks(long index, int count) {}

  public Object runOperation(long index, Object op) {
    digest = digest * 31 + Arrays.hashCode((byte[]) op);
    disk.committed = Math.max(disk.committed, index);
    return applied = index;
  }
  public void takeSnapshot(long index, Consumer<Object> chunks) { chunks.accept(digest); }
  public void installSnapshot(long index, List<Object> chunks) {
    if (chunks.getFirst() instanceof Long d) digest = d;
    disk.committed = Math.max(disk.committed, index);
    applied = index;
    installs++;
  }
  public Object getNewTermOperation() { return new byte[0]; }
}
