package squall.replication.replica;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;
import squall.platform.Loop;
import squall.replication.Tuning;
import squall.replication.log.Segment;

/**
 * Trims the log, on a disk loop of its own. When the oldest segment is due, a round takes it and
 * those that soon will be: each replica in turn saves without them, the store is flushed, and only
 * then are they dropped. Their files are kept for new segments while the disk has plenty of room.
 */
public final class Retention {
  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);
  private static final long CHECK_MS = 250;

  /** A round is spread over this fraction of the time for which entries are kept. */
  private static final int ROUNDS_IN_KEEP = 6;

  private static final int DROPS_IN_KEEP = 6_000;
  private static final long FREEING_PAUSE_MS = 15;

  /** The log shrinks to leave this much of the disk free, or a quarter of a small one. */
  private static final long HEADROOM_BYTES = 2L << 30;

  /** How many times its cap the log may grow to, while a follower or a backup needs it. */
  private static final int PINNED_CAPS = 4;

  /** Every replica's size is measured once in so many checks. */
  private static final int CHECKS_IN_A_SURVEY = 16;

  private final NodeContext node;
  private final Tuning tuning;
  private final Disk disk;
  private final Loop loop;
  private final List<Replica> replicas;
  private volatile long freeBytes;
  private boolean trimming;
  private boolean freeing;
  private int turn;

  public Retention(NodeContext node, Disk disk, Loop diskLoop, List<Replica> replicas) {
    this.node = node;
    this.tuning = node.tuning;
    this.disk = disk;
    this.loop = diskLoop;
    this.replicas = replicas;
    this.freeBytes = disk.freeBytes();
  }

  /** Any thread may call. */
  public long freeBytes() {
    return freeBytes;
  }

  /** What new replicas may take above a reserve, as the log gives way. Any thread may call. */
  public long roomBytes(long reserveBytes) {
    return freeBytes < reserveBytes ? 0 : freeBytes - reserveBytes + node.trimmableBytes();
  }

  public void tick() {
    freeBytes = node.snapshotRoom.measure();
    turn = (turn + 1) % CHECKS_IN_A_SURVEY;
    for (int group = turn; group < replicas.size(); group += CHECKS_IN_A_SURVEY) {
      replicas.get(group).size().estimate();
    }
    for (int group : node.sizesInQuestion.stream().toArray()) {
      if (replicas.get(group).size().countSome()) {
        break;
      }
    }
    node.snapshotTraffic.setUrgent(lastSegmentPast(0, 0.4) >= pinnedSegment());
    // A round starts past the age and goes well below it, so that rounds are few. Near the cap
    // it takes little, since a checkpoint that is trimmed before the next comes is written twice.
    if (!trimming && lastSegmentPast(1.3, 0.85) > 0) {
      trimming = true;
      release(0, lastSegmentOfRound());
    }
    if (!freeing) {
      freeSome();
    }
    loop.schedule(CHECK_MS, this::tick);
  }

  private long lastSegmentOfRound() {
    return lastSegmentPast(0.7, 0.7);
  }

  /** The newest segment beyond a share of the age or of the cap, or 0. */
  private long lastSegmentPast(double shareOfAge, double shareOfCap) {
    List<Segment> segments = node.log.segments();
    long weight = segments.stream().mapToLong(Segment::weight).sum();
    long room = weight + freeBytes;
    long affordable = room - headroomBytes();
    // The last third is for the store, which a round gives whatever is still needed of the log.
    long cap = Math.min(Math.min(tuning.logCapBytes(), room / 3 * 2), affordable);
    long pinned = pinnedSegment();
    long lacked = replicas.stream().mapToLong(Replica::lackedSegment).min().orElseThrow();
    long last = 0;
    for (Segment segment : segments.subList(0, Math.max(0, segments.size() - 1))) {
      // What another server lacks stays for the whole time, and one segment more, as a server may
      // know of entries that it has yet to sync.
      double share = segment.number() < lacked - 1 ? shareOfAge : Math.max(1, shareOfAge);
      boolean old = loop.nowMs() - segment.writtenAtMs() > share * tuning.logKeepMs();
      boolean past =
          segment.number() < pinned
              ? old || weight > shareOfCap * cap
              : weight > shareOfCap * Math.min(PINNED_CAPS * cap, affordable);
      if (!past || weight <= tuning.logFloorBytes()) {
        break;
      }
      last = segment.number();
      weight -= segment.weight();
    }
    return last;
  }

  private long headroomBytes() {
    return Math.min(HEADROOM_BYTES, disk.totalBytes() / 4);
  }

  private long pinnedSegment() {
    return LongStream.concat(
            replicas.stream().mapToLong(Replica::pinnedSegment),
            node.snapshotsOfBackups.stream().mapToLong(Snapshot::firstSegment))
        .min()
        .orElseThrow();
  }

  private void release(int next, long through) {
    if (next == replicas.size()) {
      node.replay.flush(loop.nowMs());
      node.store.then(loop, () -> drop(through));
      return;
    }
    Replica replica = replicas.get(next);
    replica
        .loop()
        .execute(
            () ->
                replica.release(
                    through, done -> loop.execute(() -> released(next, through, done))));
  }

  private void released(int replica, long through, boolean done) {
    if (done) {
      // Saves that came back to back would delay more than the slowest hundredth of all commands.
      long usualMs = tuning.logKeepMs() / ROUNDS_IN_KEEP / replicas.size();
      pause(usualMs, () -> release(replica + 1, through));
    } else {
      trimming = false;
    }
  }

  private void drop(long released) {
    // A snapshot may have begun to read some of them during the round.
    trimming = node.log.segments().getFirst().number() <= Math.min(released, lastSegmentOfRound());
    try {
      if (trimming) {
        node.log.dropOldest();
        if (!freeing) {
          freeSome();
        }
        pause(tuning.logKeepMs() / DROPS_IN_KEEP, () -> drop(released));
      }
    } catch (IOException e) {
      LOG.warn("An old part of the log cannot be dropped ({}). Trying again.", e.toString());
      trimming = false;
    }
  }

  /** A little at a time, since freeing gigabytes at once takes a core for a second. */
  private void freeSome() {
    boolean plenty =
        disk.freeBytes()
            > node.log.bytes() + 2 * (headroomBytes() + node.snapshotRoom.reserveBytes());
    try {
      freeing = node.log.freeSome(plenty ? loop.nowMs() - tuning.logKeepMs() : Long.MAX_VALUE);
    } catch (IOException e) {
      LOG.debug("A spare file of the log cannot be freed yet.", e);
      freeing = false;
    }
    if (freeing) {
      loop.schedule(plenty ? FREEING_PAUSE_MS : 0, this::freeSome);
    }
  }

  /** A pause ends once the log is over its cap, since a long time to keep makes it last hours. */
  private void pause(long ms, Runnable next) {
    if (ms <= 0 || lastSegmentPast(Double.MAX_VALUE, 1) > 0) {
      loop.execute(next);
    } else {
      loop.schedule(Math.min(ms, CHECK_MS), () -> pause(ms - CHECK_MS, next));
    }
  }
}
