package squall.replication.replica;

import static squall.replication.Tuning.PULSE_MS;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import squall.replication.consensus.Consensus;
import squall.replication.log.GroupLog;

/**
 * Passes leadership on: to the preferred leader, or to anyone fit if this server is stopping,
 * leaving, or has a stalled disk, a cut link or a copy that is outvoted, or is slow. A server below
 * its reserve of disk passes it to one with room, and one that is starting to one that is warm. New
 * commands wait while those in the log are answered, so that no caller is left in doubt.
 */
final class Handover {
  /** How long to wait for answers alone, and then for the successor's log. */
  private static final long ANSWER_MS = 300;

  private static final long GIVE_UP_MS = 600;
  private static final long REST_MS = 3000;
  private static final long STUCK_MS = 2000;

  /** Disks that fill together are measured up to a second apart, so room elsewhere may be stale. */
  private static final long CRAMPED_MS = 2000;

  /** A full disk is more pressing, and waits only for the others' next measure of their own. */
  private static final long FULL_MS = 500;

  private static final int RETURN_STEPS = 12;
  private static final int RETURN_STEP_PERCENT = 4;

  private final ReplicaContext seat;
  private final GroupLog log;
  private final Consensus consensus;
  private final FollowerProgressTable feeds;
  private @Nullable FollowerProgress target;
  private long begunAtMs;
  private long lastCommit;
  private long stuckMs;
  private long crampedMs;
  private long fullMs;
  private long restUntilMs = Long.MIN_VALUE;

  Handover(ReplicaContext seat, Consensus consensus, FollowerProgressTable feeds) {
    this.seat = seat;
    this.log = seat.log;
    this.consensus = consensus;
    this.feeds = feeds;
  }

  boolean underWay() {
    return target != null || consensus.transferring();
  }

  void tick() {
    long nowMs = seat.loop.nowMs();
    crampedMs = hasRoom(seat.site.self) ? 0 : crampedMs + PULSE_MS;
    fullMs = seat.site.diskFull() ? fullMs + PULSE_MS : 0;
    if (target != null && nowMs - begunAtMs > GIVE_UP_MS) {
      target = null;
    } else if (!underWay()
        && (seat.site.stopping.get() || (nowMs >= restUntilMs && (fullMs == 0 || fullMs > FULL_MS)))
        && log.membership().getIndex() <= log.commit()) {
      target = successor().orElse(null);
      begunAtMs = nowMs;
      restUntilMs = target == null ? nowMs : nowMs + REST_MS;
    }
  }

  /**
   * Whether to give up office with no successor, checked once a tick. A leader with a stalled disk
   * may be unable either to commit or to make the snapshot that a follower needs.
   */
  boolean shouldResign() {
    boolean stuck = !seat.site.fit() && log.commit() == lastCommit && lastCommit < log.lastIndex();
    stuckMs = stuck ? stuckMs + PULSE_MS : 0;
    lastCommit = log.commit();
    List<FollowerProgress> others = feeds.voters();
    return stuckMs >= STUCK_MS
        && 2 * others.stream().map(FollowerProgress::server).filter(seat.site.roster::fit).count()
            > others.size() + 1;
  }

  void advance(boolean allAnswered) {
    if (target != null
        && log.commit() == log.lastIndex()
        && target.acknowledged() == log.lastIndex()
        && (allAnswered || seat.loop.nowMs() - begunAtMs > ANSWER_MS)) {
      consensus.transferTo(target.server());
      target = null;
    }
  }

  /** The voter that should lead instead, if there is one. */
  Optional<FollowerProgress> successor() {
    List<String> placed = seat.placement().getServersList();
    boolean urgent = !seat.site.fit() || seat.recovery.outvoted();
    List<FollowerProgress> fit =
        feeds.voters().stream()
            .filter(feed -> feed.keepingUp() && seat.site.roster.fit(feed.server()))
            .filter(feed -> !seat.reportOf(feed.server()).getOutvoted())
            .filter(feed -> urgent || placed.contains(feed.server()))
            .filter(feed -> seat.site.stopping.get() || !isFull(feed.server()))
            .toList();
    List<FollowerProgress> roomy = fit.stream().filter(feed -> hasRoom(feed.server())).toList();
    if (!roomy.isEmpty() && (urgent || crampedMs >= CRAMPED_MS)) {
      return anyOf(roomy);
    } else if (urgent) {
      return anyOf(fit);
    } else if (feeds.sendingSnapshot()) {
      return Optional.empty();
    } else if (!placed.contains(seat.site.self)) {
      return anyOf(roomy.isEmpty() ? fit : roomy);
    }
    List<FollowerProgress> warm =
        roomy.stream().filter(feed -> coldPercent(feed.server()) == 0).toList();
    if (seat.site.roster.pulse(seat.site.self).getStarting() && !warm.isEmpty()) {
      return anyOf(warm);
    }
    return preferred(crampedMs >= CRAMPED_MS ? fit : roomy).filter(this::isWarmEnough);
  }

  /** Groups go back a few at a time, so that few calls meet code that has never run. */
  private boolean isWarmEnough(FollowerProgress heir) {
    return coldPercent(heir.server()) <= seat.group % RETURN_STEPS * RETURN_STEP_PERCENT
        || coldPercent(seat.site.self) > 0;
  }

  private int coldPercent(String server) {
    return seat.site.roster.pulse(server).getColdPercent();
  }

  /** A reserve is no part of fitness: disks fill alike, and handovers must go on when all have. */
  private boolean hasRoom(String server) {
    return !seat.site.roster.pulse(server).getBelowReserve();
  }

  /** Such an heir could not even store its term, and the group would be left with no leader. */
  private boolean isFull(String server) {
    return seat.site.roster.pulse(server).getDiskFull();
  }

  private Optional<FollowerProgress> preferred(List<FollowerProgress> heirs) {
    String leader = seat.placement().getLeader();
    return heirs.stream().filter(feed -> feed.server().equals(leader)).findFirst();
  }

  private Optional<FollowerProgress> anyOf(List<FollowerProgress> heirs) {
    return heirs.isEmpty()
        ? Optional.empty()
        : preferred(heirs).or(() -> Optional.of(heirs.get(seat.group % heirs.size())));
  }
}
