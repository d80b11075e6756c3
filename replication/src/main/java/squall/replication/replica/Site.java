package squall.replication.replica;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import squall.platform.Loop;
import squall.replication.Machine;
import squall.replication.Tuning;
import squall.replication.log.SharedLog;
import squall.replication.peers.Roster;
import squall.replication.store.SharedStore;
import squall.replication.store.Storage;

/** What all the replicas of one server share. Any loop may use it. */
public final class Site {
  /** How long a write may wait before this server should leave leading to others. */
  private static final long STALL_MS = 1000;

  private static final long STEADY_MS = 10_000;

  public final LongAdder elections = new LongAdder();
  public final LongAdder saves = new LongAdder();
  public final LongAdder snapshotBytesSent = new LongAdder();
  public final LongAdder snapshotsInstalled = new LongAdder();
  public final AtomicBoolean stopping = new AtomicBoolean();

  final AtomicInteger groupsLed = new AtomicInteger();
  final AtomicInteger snapshotsBeingSent = new AtomicInteger();
  final Set<Snapshot> snapshotsOfBackups = ConcurrentHashMap.newKeySet();
  final String self;
  final Tuning tuning;
  final Throttle snapshotTraffic;
  final Roster roster;
  final Storage storage;
  final SharedLog log;
  final SharedStore store;
  final Loop snapshotReader;
  final Machine.Factory machines;
  final Marks marks;

  /** The control loop owns it. */
  private long steadyFromMs = Long.MIN_VALUE;

  public Site(
      Tuning tuning,
      Roster roster,
      Storage storage,
      Marks marks,
      Loop snapshotReader,
      Machine.Factory machines) {
    this.self = roster.self();
    this.tuning = tuning;
    this.snapshotTraffic = new Throttle(tuning.snapshotBytesPerSecond());
    this.roster = roster;
    this.storage = storage;
    this.log = storage.log();
    this.store = storage.store();
    this.snapshotReader = snapshotReader;
    this.machines = machines;
    this.marks = marks;
  }

  public boolean diskFull() {
    return log.failing() || store.full();
  }

  /** Whether this server should lead. */
  public boolean fit() {
    return !stopping.get() && !diskFull() && log.waitingMs() < STALL_MS && !roster.linkCut();
  }

  /**
   * Whether others may hand it a group, asked once a pulse. Two servers with slow disks would
   * otherwise pass groups to and fro, with a slow election each time.
   */
  public boolean fitToTakeOver(long nowMs) {
    if (log.waitingMs() >= STALL_MS) {
      steadyFromMs = nowMs + STEADY_MS;
    }
    return fit() && nowMs >= steadyFromMs;
  }
}
