package squall.replication.replica;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import squall.platform.Disk;
import squall.replication.peers.Memberships;
import squall.replication.wire.Pulse;
import squall.replication.wire.Report;

/**
 * Decides which snapshots a server's disk has room to receive. Each is stored beside the copy that
 * it replaces, whose space comes back only once the store has reclaimed it. So unless there is
 * plenty of room they come one at a time, and the store reclaims between them. Pulses name the
 * groups that must wait, and their leaders send nothing meanwhile. Any loop may use it.
 */
public final class SnapshotRoom {
  private static final long RECLAIM_EVERY_MS = 5_000;

  /** A replica may report for this long that it keeps up, after it has ceased to. */
  private static final long LAG_SHOWS_MS = 5_000;

  /** For how long a snapshot that outgrew its room counts for more than the estimates. */
  private static final long REMEMBER_MS = 60_000;

  /** A snapshot that outgrew its room may shrink, though its estimate does not show it. */
  private static final long TRY_AGAIN_MS = 30 * 60_000;

  private final NodeContext node;
  private final Disk disk;
  private final Map<Integer, Transfer> transfers = new HashMap<>();
  private final Map<Integer, Long> waitingSinceMs = new LinkedHashMap<>();
  private final Set<Integer> waiting = waitingSinceMs.keySet();
  private long reserveBytes;
  private long freeBytes;
  private long unflushedBytes;

  /** With less free, the transfers under way are given up. */
  private long stopBytes;

  /** What each group's snapshot had taken of the disk when it was given up. */
  private final Map<Integer, Long> provenBytes = new HashMap<>();

  private long tryAgainAtMs;
  private long outgrownBytes;
  private long outgrownUntilMs = Long.MIN_VALUE;

  // Each transfer that ends leaves something to reclaim.
  private long ended;
  private long reclaimedAfter = -1;
  private boolean reclaiming;
  private long reclaimAgainAtMs;

  private static final class Transfer {
    long expectedBytes;
    long freeAtFirstBytes;
    long stagedBytes;
  }

  SnapshotRoom(NodeContext node, Disk disk) {
    this.node = node;
    this.disk = disk;
    this.freeBytes = disk.freeBytes();
  }

  public synchronized void setReserve(long bytes) {
    reserveBytes = bytes;
  }

  synchronized long reserveBytes() {
    return reserveBytes;
  }

  /** Once a pulse. It lets at most one group stop waiting, since that may take all the room. */
  public synchronized void describe(Pulse.Builder pulse) {
    waiting.removeIf(group -> !stillNeeded(group));
    if (nowMs() >= tryAgainAtMs) {
      provenBytes.clear();
    }
    Integer next = waiting.stream().filter(this::fits).findFirst().orElse(null);
    if (next != null) {
      waiting.remove(next);
    } else if (!waiting.isEmpty() && transfers.isEmpty()) {
      if (reclaimedAfter == ended && waiting.stream().noneMatch(this::fitsAlone)) {
        long largest = waiting.stream().mapToLong(this::size).max().orElseThrow();
        long floor = Math.min(fullFloor(), largest);
        pulse.setLackingBytes(Math.max(1, largest + floor - room()));
      }
      reclaimIfDue();
    }
    pulse.addAllAwaitingRoom(waiting);
  }

  /** It blocks, so a disk loop calls it. */
  long measure() {
    long measured = disk.freeBytes();
    synchronized (this) {
      freeBytes = measured;
    }
    return measured;
  }

  synchronized boolean waits(int group) {
    return waiting.contains(group);
  }

  /** Sets room aside for a group's snapshot, or has the group wait and returns false. */
  synchronized boolean begin(int group) {
    if (!fits(group)) {
      waitingSinceMs.put(group, nowMs());
      return false;
    }
    if (transfers.isEmpty()) {
      stopBytes = floor() / 2;
    }
    Transfer transfer = new Transfer();
    transfer.expectedBytes = size(group);
    transfer.freeAtFirstBytes = freeBytes;
    transfers.put(group, transfer);
    return true;
  }

  /** Follows each write of a chunk. The disk shows what it takes only once it is flushed. */
  synchronized void staged(int group, long bytes) {
    Transfer transfer = transfers.get(group);
    if (transfer != null) {
      transfer.stagedBytes += bytes;
    }
    unflushedBytes += bytes;
    if (unflushedBytes > (freeBytes - stopBytes) / 2) {
      unflushedBytes = 0;
      node.store.flush();
      node.store.then(Runnable::run, this::measure);
    }
  }

  /** Whether a transfer must be given up, as sizes are estimates. If so, its group now waits. */
  synchronized boolean ranOut(int group) {
    Transfer transfer = transfers.get(group);
    if (transfer == null || ((freeBytes >= stopBytes || isNew(group)) && !node.store.full())) {
      return false;
    }
    // Other files may have taken the room, and the store compresses what it is given.
    outgrownBytes = Math.min(transfer.stagedBytes, transfer.freeAtFirstBytes - freeBytes);
    outgrownUntilMs = nowMs() + REMEMBER_MS;
    provenBytes.merge(group, Math.max(0, outgrownBytes), Math::max);
    tryAgainAtMs = nowMs() + TRY_AGAIN_MS;
    waitingSinceMs.put(group, nowMs());
    return true;
  }

  /** Follows the write that deletes the old copy, or the unfinished one. */
  synchronized void end(int group) {
    transfers.remove(group);
    ended++;
  }

  private boolean stillNeeded(int group) {
    Report leader = node.roster.leaderReport(group);
    return leader != null
        && Memberships.members(leader.getMembership()).contains(node.self)
        && (!node.roster.report(node.self, group).getKeepingUp()
            || nowMs() - waitingSinceMs.getOrDefault(group, 0L) < LAG_SHOWS_MS);
  }

  private boolean fits(int group) {
    long promised = transfers.values().stream().mapToLong(each -> each.expectedBytes).sum();
    // The other half is for the copies that the store makes as it reclaims.
    boolean plenty = promised + size(group) <= (room() - 2 * fullFloor()) / 2;
    boolean settled = transfers.isEmpty() && reclaimedAfter == ended && !reclaiming;
    return !node.storeStopped() && (plenty || isNew(group) || (settled && fitsAlone(group)));
  }

  /** Its leader stops a new replica at the reserve, and it can then go to another server. */
  private boolean isNew(int group) {
    Report leader = node.roster.leaderReport(group);
    return leader != null && leader.getMembership().getLearnersList().contains(node.self);
  }

  /** An estimate may be many times too high, so above the floor only a failed try rules one out. */
  private boolean fitsAlone(int group) {
    // A voter with no copy at all leaves its group one short, so it may go on until it is stopped.
    boolean blank = !node.roster.report(node.self, group).getHoldsData();
    return size(group) <= room() - (blank ? floor() / 2 : floor())
        || provenBytes.getOrDefault(group, 0L) < freeBytes - fullFloor();
  }

  private long size(int group) {
    Report leader = node.roster.leaderReport(group);
    return Math.max(
        leader == null ? 0 : leader.getStoredBytes() - leader.getExcessBytes(),
        nowMs() < outgrownUntilMs ? outgrownBytes : 0);
  }

  private long room() {
    return freeBytes + node.trimmableBytes();
  }

  /** What a snapshot must leave free. A small one must fit even a short disk, to free the rest. */
  private long floor() {
    return Math.min(fullFloor(), freeBytes / 2);
  }

  /** However small the reserve, the log and the store need room to work in. */
  private long fullFloor() {
    return Math.max(reserveBytes / 2, 2 * node.tuning.logFloorBytes());
  }

  private void reclaimIfDue() {
    if (!reclaiming && (reclaimedAfter != ended || nowMs() >= reclaimAgainAtMs)) {
      reclaiming = true;
      long after = ended;
      node.store.reclaim(() -> reclaimed(after));
    }
  }

  private void reclaimed(long after) {
    measure();
    synchronized (this) {
      reclaiming = false;
      reclaimedAfter = after;
      reclaimAgainAtMs = nowMs() + RECLAIM_EVERY_MS;
    }
  }

  private long nowMs() {
    return node.snapshotReader.nowMs();
  }
}
