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
 * its reserve of disk passes it to one with room, one that is starting to one that is warm, and one
 * that stutters to one that is steady. New commands wait while those in the log are answered, so
 * that no caller is left in doubt.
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

  private final ReplicaContext context;
  private final GroupLog log;
  private final Consensus consensus;
  private final FollowerProgressTable followers;
  private @Nullable FollowerProgress target;
  private long begunAtMs;
  private long lastCommit;
  private long stuckMs;
  private long crampedMs;
  private long fullMs;
  private long restUntilMs = Long.MIN_VALUE;

  Handover(ReplicaContext context, Consensus consensus, FollowerProgressTable followers) {
    this.context = context;
    this.log = context.log;
    this.consensus = consensus;
    this.followers = followers;
  }

  boolean underWay() {
    return target != null || consensus.transferring();
  }

  void tick() {
    long nowMs = context.loop.nowMs();
    crampedMs = hasRoom(context.node.self) ? 0 : crampedMs + PULSE_MS;
    fullMs = context.node.diskFull() ? fullMs + PULSE_MS : 0;
    if (target != null && nowMs - begunAtMs > GIVE_UP_MS) {
      target = null;
    } else if (!underWay()
        && (context.node.stopping.get()
            || (nowMs >= restUntilMs && (fullMs == 0 || fullMs > FULL_MS)))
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
    boolean stuck =
        !context.node.fit() && log.commit() == lastCommit && lastCommit < log.lastIndex();
    stuckMs = stuck ? stuckMs + PULSE_MS : 0;
    lastCommit = log.commit();
    List<FollowerProgress> others = followers.voters();
    return stuckMs >= STUCK_MS
        && 2
                * others.stream()
                    .map(FollowerProgress::server)
                    .filter(context.node.roster::fit)
                    .count()
            > others.size() + 1;
  }

  void advance(boolean allAnswered) {
    if (target != null
        && log.commit() == log.lastIndex()
        && target.acknowledged() == log.lastIndex()
        && (allAnswered || context.loop.nowMs() - begunAtMs > ANSWER_MS)) {
      consensus.transferTo(target.server());
      target = null;
    }
  }

  /** The voter that should lead instead, if there is one. */
  Optional<FollowerProgress> successor() {
    List<String> placed = context.placement().getServersList();
    boolean urgent = !context.node.fit() || context.recovery.outvoted();
    List<FollowerProgress> fit =
        followers.voters().stream()
            .filter(progress -> progress.keepingUp() && context.node.roster.fit(progress.server()))
            .filter(progress -> !context.isSuspect(progress.server()))
            .filter(progress -> !context.reportOf(progress.server()).getOutvoted())
            .filter(progress -> urgent || placed.contains(progress.server()))
            .filter(progress -> context.node.stopping.get() || !isFull(progress.server()))
            .toList();
    List<FollowerProgress> roomy =
        fit.stream().filter(progress -> hasRoom(progress.server())).toList();
    if (!roomy.isEmpty() && (urgent || crampedMs >= CRAMPED_MS)) {
      return anyOf(roomy);
    } else if (urgent) {
      return anyOf(fit);
    } else if (followers.sendingSnapshot()) {
      return Optional.empty();
    } else if (!placed.contains(context.node.self)) {
      return anyOf(roomy.isEmpty() ? fit : roomy);
    }
    List<FollowerProgress> steady = steady(roomy);
    if (context.node.roster.stutters(context.node.self) && !steady.isEmpty()) {
      return anyOf(steady);
    }
    List<FollowerProgress> warm =
        steady.stream().filter(progress -> coldPercent(progress.server()) == 0).toList();
    if (context.node.roster.pulse(context.node.self).getStarting() && !warm.isEmpty()) {
      return anyOf(warm);
    }
    return preferred(crampedMs >= CRAMPED_MS ? steady(fit) : steady).filter(this::isWarmEnough);
  }

  /** Groups go back a few at a time, so that few calls meet code that has never run. */
  private boolean isWarmEnough(FollowerProgress heir) {
    return coldPercent(heir.server()) <= context.group % RETURN_STEPS * RETURN_STEP_PERCENT
        || coldPercent(context.node.self) > 0;
  }

  private int coldPercent(String server) {
    return context.node.roster.pulse(server).getColdPercent();
  }

  /** A reserve is no part of fitness: disks fill alike, and handovers must go on when all have. */
  private boolean hasRoom(String server) {
    return !context.node.roster.pulse(server).getBelowReserve();
  }

  /** Such an heir could not even store its term, and the group would be left with no leader. */
  private boolean isFull(String server) {
    return context.node.roster.pulse(server).getDiskFull();
  }

  private Optional<FollowerProgress> preferred(List<FollowerProgress> heirs) {
    String leader = context.placement().getLeader();
    return heirs.stream().filter(progress -> progress.server().equals(leader)).findFirst();
  }

  private List<FollowerProgress> steady(List<FollowerProgress> heirs) {
    return heirs.stream().filter(heir -> !context.node.roster.unsteady(heir.server())).toList();
  }

  private Optional<FollowerProgress> anyOf(List<FollowerProgress> able) {
    List<FollowerProgress> heirs = steady(able).isEmpty() ? able : steady(able);
    List<FollowerProgress> near =
        context.node.roster.regions().best(heirs, FollowerProgress::server);
    return heirs.isEmpty()
        ? Optional.empty()
        : preferred(heirs).or(() -> Optional.of(near.get(context.group % near.size())));
  }
}
