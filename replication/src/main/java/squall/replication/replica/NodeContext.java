package squall.replication.replica;

import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import squall.platform.Disk;
import squall.platform.Loop;
import squall.replication.ReplicatedStateMachine;
import squall.replication.Tuning;
import squall.replication.log.SharedLog;
import squall.replication.peers.ClusterClock;
import squall.replication.peers.Roster;
import squall.replication.recovery.SyncWatermarks;
import squall.replication.store.SharedStore;
import squall.replication.store.Storage;

/** What all the replicas of one server share. Any loop may use it. */
public final class NodeContext {
  /** How long a write may wait before this server should leave leading to others. */
  private static final long STALL_MS = 1000;

  private static final long STEADY_MS = 10_000;

  /** How long a replica may be unable to apply, for want of a save, before the same holds. */
  private static final long BLOCKED_MS = 2000;

  /** A flush under load takes seconds. One that takes this long is keeping the log from a trim. */
  private static final long STORE_STALL_MS = 15_000;

  /** While the log is stalled with this much to write, followers take no entries. */
  private static final long CHOKED_BYTES = 64 << 20;

  public final LongAdder elections = new LongAdder();
  public final LongAdder saves = new LongAdder();
  public final LongAdder snapshotBytesSent = new LongAdder();
  public final LongAdder snapshotsInstalled = new LongAdder();
  public final AtomicBoolean stopping = new AtomicBoolean();
  public final SnapshotRoom snapshotRoom;

  /** See {@link squall.replication.Cluster#setCallsComeInWaves}. */
  public volatile boolean callsComeInWaves;

  /** The groups of which a copy is wanted that seems not to fit. It is replaced whole. */
  public volatile BitSet sizesInQuestion = new BitSet();

  final AtomicInteger groupsLed = new AtomicInteger();
  final AtomicInteger snapshotsBeingSent = new AtomicInteger();
  final Set<Snapshot> snapshotsOfBackups = ConcurrentHashMap.newKeySet();

  /** Since when each applier that waits for the store has, by the clock of its loop. */
  final Map<Applier, Long> blockedSinceMs = new ConcurrentHashMap<>();

  final ReplayBudget replay;
  final String self;
  final Tuning tuning;
  final SnapshotThrottle snapshotTraffic;
  final Roster roster;
  final ClusterClock clock;
  final Storage storage;
  final SharedLog log;
  final SharedStore store;
  final Loop snapshotReader;
  final ReplicatedStateMachine.Factory machines;
  final SyncWatermarks marks;

  // The control loop owns it.
  private long steadyFromMs = Long.MIN_VALUE;

  public NodeContext(
      Tuning tuning,
      Roster roster,
      ClusterClock clock,
      Storage storage,
      Disk disk,
      SyncWatermarks marks,
      Loop snapshotReader,
      ReplicatedStateMachine.Factory machines) {
    this.self = roster.self();
    this.tuning = tuning;
    this.snapshotTraffic = new SnapshotThrottle(roster, tuning.snapshotBytesPerSecond());
    this.roster = roster;
    this.clock = clock;
    this.storage = storage;
    this.log = storage.log();
    this.store = storage.store();
    this.snapshotReader = snapshotReader;
    this.machines = machines;
    this.marks = marks;
    this.replay = new ReplayBudget(store, roster.directory().getPartitions() + 1);
    this.snapshotRoom = new SnapshotRoom(this, disk);
  }

  public boolean logFailing() {
    return log.failing();
  }

  public boolean diskFull() {
    return log.failing() || store.full();
  }

  /** Whether this server should lead. */
  public boolean fit() {
    return !stopping.get()
        && !diskFull()
        && !stalled()
        && !roster.linkCut()
        && !roster.isSlow(self);
  }

  /** What is wrong with the disk, unless that is only a lack of room. */
  public Optional<String> diskFault() {
    if (!store.full() && store.stalledMs() >= STORE_STALL_MS) {
      return Optional.of(
          "a write to its store has not ended in %d s".formatted(STORE_STALL_MS / 1000));
    }
    if (!log.failing() && log.waitingMs() >= STORE_STALL_MS) {
      return Optional.of(
          "a write to its log has not ended in %d s".formatted(STORE_STALL_MS / 1000));
    }
    return log.failure()
        .filter(cause -> !cause.contains("No space left") && !cause.contains("quota exceeded"))
        .map(cause -> "its log cannot be written: " + cause);
  }

  /**
   * Whether others may hand it a group, asked once a pulse. Servers with slow disks would otherwise
   * pass groups to and fro, with an election each time.
   */
  public boolean fitToTakeOver(long nowMs) {
    if (stalled()) {
      steadyFromMs = nowMs + STEADY_MS;
    }
    return fit() && nowMs >= steadyFromMs;
  }

  /** What the log gives up as the disk fills. */
  long trimmableBytes() {
    return Math.max(0, log.bytes() - tuning.logFloorBytes());
  }

  /** Whether more entries would only gather on the heap. */
  boolean choked() {
    return log.waitingBytes() >= CHOKED_BYTES && log.waitingMs() >= STALL_MS;
  }

  /** Whether more writes to the store would only gather on the heap. */
  boolean storeStopped() {
    return store.full() || store.stalledMs() >= STORE_STALL_MS;
  }

  private boolean stalled() {
    long nowMs = snapshotReader.nowMs();
    return log.waitingMs() >= STALL_MS
        || store.stalledMs() >= STORE_STALL_MS
        || blockedSinceMs.values().stream().anyMatch(sinceMs -> nowMs - sinceMs >= BLOCKED_MS);
  }
}
