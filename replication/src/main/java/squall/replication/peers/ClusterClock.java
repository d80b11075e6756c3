package squall.replication.peers;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import squall.platform.Loop;
import squall.replication.TimeStanding;
import squall.replication.wire.Pulse;

/**
 * The cluster's time: the Unix time on which most servers' clocks agree. While they do not, it runs
 * on by the monotonic clock from the last time that they did. So one machine's clock, however
 * wrong, dates nothing and expires nothing. See journal/cluster-time.md.
 *
 * <p>Each clock is kept as its lead over this process's monotonic clock. The control loop writes,
 * and any thread may read.
 */
public final class ClusterClock {
  /** Clocks this close agree. It is far more than a pulse takes on a link that works. */
  public static final long TOLERANCE_MS = 5_000;

  /** Pulses that have waited out a pause of this process make the others look slow, briefly. */
  private static final long OUTVOTED_MS = 2_000;

  /** Two readings of one clock differ by less. */
  private static final long JITTER_MS = 50;

  /** A peer's own clock, and the cluster's time there if it has been agreed. */
  private record Heard(long clockLeadMs, OptionalLong timeLeadMs) {}

  private final Loop control;
  private final Roster roster;
  private final Map<String, Heard> peers = new HashMap<>();
  private volatile long leadMs;
  private volatile TimeStanding standing = TimeStanding.UNCHECKED;
  private volatile long disputedByMs;
  private long outvotedSinceMs = Long.MAX_VALUE;

  public ClusterClock(Loop control, Roster roster) {
    this.control = control;
    this.roster = roster;
    leadMs = ownLeadMs();
  }

  public TimeStanding standing() {
    return standing;
  }

  /** By how much the time may be ahead, if any of the clocks that were compared is right. */
  public long doubtMs() {
    return switch (standing) {
      case UNCHECKED -> Long.MAX_VALUE / 4;
      case DISPUTED -> disputedByMs;
      case AGREED -> 0;
    };
  }

  public long timeMs() {
    long machineMs = control.wallMs();
    long clusterMs = control.nowMs() + leadMs;
    // The machine's clock while that is right, which keeps servers' beats in step.
    return Math.abs(machineMs - clusterMs) <= JITTER_MS ? machineMs : clusterMs;
  }

  /** The same loop, but its {@link Loop#wallMs} is the cluster's time. */
  public Loop on(Loop loop) {
    return new OnClusterTime(loop);
  }

  void describe(Pulse.Builder pulse) {
    long clockMs = control.wallMs();
    pulse.setClockMs(clockMs);
    if (standing == TimeStanding.AGREED) {
      pulse.setClockFastMs(clockMs - (control.nowMs() + leadMs));
    }
  }

  void heard(String peer, Pulse pulse) {
    long clockLeadMs = pulse.getClockMs() - control.nowMs();
    peers.put(
        peer,
        new Heard(
            clockLeadMs,
            pulse.hasClockFastMs()
                ? OptionalLong.of(clockLeadMs - pulse.getClockFastMs())
                : OptionalLong.empty()));
    if (standing != TimeStanding.AGREED) {
      review();
    }
  }

  void review() {
    peers.keySet().removeIf(peer -> !roster.admitted(peer) || !roster.heardLately(peer));
    long ownMs = ownLeadMs();
    List<Long> clocks = new ArrayList<>(List.of(ownMs));
    peers.values().stream().map(Heard::clockLeadMs).sorted().forEach(clocks::add);
    OptionalLong agreed = ofMost(clocks);
    boolean stepsBack =
        standing == TimeStanding.AGREED && agreed.orElse(leadMs) < leadMs - TOLERANCE_MS;
    long awakeMs = roster.awakeMs(control.nowMs());
    outvotedSinceMs = stepsBack ? Math.min(outvotedSinceMs, awakeMs) : Long.MAX_VALUE;
    if (agreed.isEmpty()) {
      carryOn(clocks);
    } else if (!stepsBack || awakeMs - outvotedSinceMs >= OUTVOTED_MS) {
      boolean isNearEnough = standing == TimeStanding.AGREED && agree(agreed.getAsLong(), leadMs);
      // A peer's clock is known only as well as its pulse was quick.
      leadMs = agreed.getAsLong() != ownMs && isNearEnough ? leadMs : agreed.getAsLong();
      standing = TimeStanding.AGREED;
    }
  }

  /** The first that most agree with. One is enough only in a cluster of one server. */
  private OptionalLong ofMost(List<Long> clocks) {
    boolean isAlone =
        roster.directory().getVersion() > 0
            && roster.names().stream().filter(roster::admitted).allMatch(roster.self()::equals);
    long needed = Math.max(isAlone ? 1 : 2, clocks.size() / 2 + 1);
    return clocks.stream()
        .filter(one -> clocks.stream().filter(other -> agree(one, other)).count() >= needed)
        .mapToLong(Long::longValue)
        .findFirst();
  }

  /**
   * With no majority, it takes the latest of the times that were once agreed, since a monotonic
   * clock loses time while its machine is suspended. With none of those it takes the latest clock,
   * since work that is dated too late is only kept too long.
   */
  private void carryOn(List<Long> clocks) {
    OptionalLong latest = peers.values().stream().flatMapToLong(it -> it.timeLeadMs.stream()).max();
    if (standing == TimeStanding.AGREED) {
      leadMs = latest.orElse(leadMs) > leadMs + TOLERANCE_MS ? latest.getAsLong() : leadMs;
    } else if (latest.isPresent()) {
      leadMs = latest.getAsLong();
      standing = TimeStanding.AGREED;
    } else if (!peers.isEmpty()) {
      disputedByMs = Collections.max(clocks) - Collections.min(clocks);
      leadMs = Collections.max(clocks);
      standing = TimeStanding.DISPUTED;
    }
  }

  private static boolean agree(long oneMs, long otherMs) {
    return Math.abs(oneMs - otherMs) <= TOLERANCE_MS;
  }

  private long ownLeadMs() {
    return control.wallMs() - control.nowMs();
  }

  private final class OnClusterTime implements Loop {
    private final Loop loop;

    OnClusterTime(Loop loop) {
      this.loop = loop;
    }

    @Override
    public long wallMs() {
      return timeMs();
    }

    @Override
    public long machineMs() {
      return loop.wallMs();
    }

    @Override
    public long nowMs() {
      return loop.nowMs();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
      return loop.schedule(delayMs, task);
    }

    @Override
    public RandomGenerator random() {
      return loop.random();
    }
  }
}
