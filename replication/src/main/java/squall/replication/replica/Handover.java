package squall.replication.replica;

import static squall.replication.Tuning.PULSE_MS;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import squall.replication.consensus.Consensus;
import squall.replication.log.GroupLog;
import squall.replication.wire.Placement;

/**
 * Passes leadership on: to the preferred leader, or to anyone fit if this server is stopping,
 * leaving, or has a stalled disk or a cut link. New commands wait while those in the log are
 * answered, so that no caller is left in doubt.
 */
final class Handover {
  /** How long to wait for answers alone, and then for the successor's log. */
  private static final long ANSWER_MS = 300;

  private static final long GIVE_UP_MS = 600;
  private static final long REST_MS = 3000;
  private static final long STUCK_MS = 2000;

  private final Seat seat;
  private final GroupLog log;
  private final Consensus consensus;
  private final Feeds feeds;
  private @Nullable Feed target;
  private long begunAtMs;
  private long lastCommit;
  private long stuckMs;
  private long restUntilMs = Long.MIN_VALUE;

  Handover(Seat seat, Consensus consensus, Feeds feeds) {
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
    if (target != null && nowMs - begunAtMs > GIVE_UP_MS) {
      target = null;
    } else if (!underWay()
        && (nowMs >= restUntilMs || seat.site.stopping.get())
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
    List<Feed> others = feeds.voters();
    return stuckMs >= STUCK_MS
        && 2 * others.stream().map(Feed::server).filter(seat.site.roster::fit).count()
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
  Optional<Feed> successor() {
    Placement placement = seat.placement();
    List<String> placed = placement.getServersList();
    boolean urgent = !seat.site.fit();
    if (!urgent && feeds.sendingSnapshot()) {
      return Optional.empty();
    }
    List<Feed> fit =
        feeds.voters().stream()
            .filter(feed -> feed.keepingUp() && seat.site.roster.fit(feed.server()))
            .filter(feed -> urgent || placed.contains(feed.server()))
            .toList();
    Optional<Feed> preferred =
        fit.stream().filter(feed -> feed.server().equals(placement.getLeader())).findFirst();
    if (preferred.isPresent() || fit.isEmpty() || (!urgent && placed.contains(seat.site.self))) {
      return preferred;
    }
    return Optional.of(fit.get(seat.group % fit.size()));
  }
}
