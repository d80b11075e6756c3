package squall.replication.replica;

import static squall.replication.peers.Roster.STALL_MS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.replication.consensus.Consensus;
import squall.replication.peers.Memberships;
import squall.replication.wire.Pulse;

/**
 * Tells the library which voters stand behind this leader, who steps down without a majority. Where
 * the voters that are left could not elect another by themselves, a stall of theirs is waited out:
 * an election would only follow it with a second one.
 */
final class Quorum {
  private static final long PATIENCE_MS = 5_000;

  private final ReplicaContext context;
  private final Consensus consensus;
  private final FollowerProgressTable followers;

  /** Those whose last word was that they follow this leader. */
  private final Set<String> following = new HashSet<>();

  /** The library would keep it in office with two of four voters, who can commit nothing. */
  private boolean lacksMajority;

  private final long electedAtMs;
  private boolean inTouch = true;
  private long majorityMs;
  private long countedUntilMs;

  Quorum(ReplicaContext context, Consensus consensus, FollowerProgressTable followers) {
    this.context = context;
    this.consensus = consensus;
    this.followers = followers;
    electedAtMs = context.loop.nowMs();
    countedUntilMs = context.node.roster.awakeMs(electedAtMs);
  }

  /** See {@link squall.replication.ReplicatedStateMachine.Leadership#majorityMs}. */
  long majorityMs() {
    long now = context.node.roster.awakeMs(context.loop.nowMs());
    long stepMs = now - countedUntilMs;
    if (inTouch) {
      // While this loop was held up, the majority may have gone.
      majorityMs += stepMs <= STALL_MS || hearsMajority() ? stepMs : STALL_MS;
    }
    countedUntilMs = now;
    return majorityMs;
  }

  void heard(String server, boolean follows) {
    // The library would count a learner toward the majority that keeps a leader in office.
    if (follows && Memberships.votes(context.log.membership(), server)) {
      following.add(server);
      acknowledge(server);
    } else {
      following.remove(server);
    }
  }

  void tick() {
    majorityMs();
    inTouch = hearsMajority();
    List<FollowerProgress> others = followers.voters();
    List<String> near =
        others.stream()
            .map(FollowerProgress::server)
            .filter(server -> context.node.roster.apartMs(server) < PATIENCE_MS)
            .toList();
    lacksMajority = 2 * (near.size() + 1) <= others.size() + 1;
    List<String> left = near.stream().filter(context.node.roster::admitted).toList();
    if (2 * left.size() <= others.size() + 1) {
      left.stream().filter(following::contains).forEach(this::acknowledge);
    }
    if (context.loop.nowMs() - electedAtMs < PATIENCE_MS) {
      // A slow voter takes seconds to learn who won, and to say so.
      left.stream().filter(this::yetToFollow).forEach(this::acknowledge);
    }
  }

  private boolean yetToFollow(String voter) {
    return !following.contains(voter) && context.node.roster.apartMs(voter) < STALL_MS;
  }

  /** Voters that cannot write are as good as away: no renewal could be committed with them. */
  private boolean hearsMajority() {
    long own = context.node.logFailing() || context.node.log.hangs() ? 0 : 1;
    return followers.majority(
            own, progress -> isWithUs(progress) && writes(progress.server()) ? 1 : 0)
        == 1;
  }

  /** A starved voter's pulses may be late while it still takes entries. */
  private boolean isWithUs(FollowerProgress voter) {
    return followsNow(voter.server()) || context.loop.nowMs() - voter.advancedAtMs() < STALL_MS;
  }

  private boolean writes(String voter) {
    Pulse pulse = context.node.roster.pulse(voter);
    return !pulse.getLogFailing() && !pulse.getLogHangs();
  }

  private boolean followsNow(String voter) {
    boolean tooSoonToSay = context.loop.nowMs() - electedAtMs < STALL_MS;
    return (tooSoonToSay || following.contains(voter))
        && context.node.roster.apartMs(voter) < STALL_MS;
  }

  private void acknowledge(String voter) {
    if (!lacksMajority) {
      consensus.acknowledge(voter, 0);
    }
  }
}
