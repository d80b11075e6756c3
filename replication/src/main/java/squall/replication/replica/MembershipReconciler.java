package squall.replication.replica;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.replication.consensus.Consensus;
import squall.replication.consensus.Consensus.Change;
import squall.replication.log.GroupLog;
import squall.replication.peers.Memberships;
import squall.replication.peers.Roster;
import squall.replication.wire.Membership;

/**
 * Brings a group's membership to its placement, one server at a time. A voter is removed only once
 * another has taken its place, however long it has been silent. So a majority of the voters is
 * always a majority of the configured replicas, or of all servers if there are fewer.
 */
final class MembershipReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipReconciler.class);

  private final ReplicaContext context;
  private final GroupLog log;
  private final Roster roster;
  private final Consensus consensus;
  private final FollowerProgressTable followers;

  MembershipReconciler(
      ReplicaContext context, Consensus consensus, FollowerProgressTable followers) {
    this.context = context;
    this.log = context.log;
    this.roster = context.node.roster;
    this.consensus = consensus;
    this.followers = followers;
  }

  /** Makes the next change, if one is due, and says whether it did. */
  boolean step() {
    Membership now = log.membership();
    List<String> placed = context.placement().getServersList();
    if (now.getIndex() > log.commit() || placed.isEmpty()) {
      return false;
    }
    List<String> learners = now.getLearnersList();
    List<String> voters = now.getVotersList();
    boolean complete =
        placed.stream().allMatch(server -> voters.contains(server) && caughtUp(server));
    Predicate<String> unwanted = server -> !placed.contains(server) || !roster.admitted(server);
    // Data of earlier releases may have too few voters. Absent members then count again at once.
    // But a directory that grows past the configured replicas waits until each has its copy.
    int promised = Math.min(placed.size(), roster.directory().getReplicas());
    boolean tooFew = voters.size() / 2 < promised / 2 && heardAreMajorityOf(voters.size() + 1);
    Predicate<String> owed = server -> tooFew && !roster.reachable(server);
    return change(Change.REMOVE, learners, unwanted)
        || (voters.size() > roster.wantedVoters(context.group)
            && heardAreMajorityOf(voters.size() - 1)
            && change(Change.REMOVE, voters, unwanted.and(s -> complete || !roster.reachable(s))))
        || change(Change.PROMOTE, learners, owed.or(this::caughtUp))
        || (learners.size() < Consensus.MAX_LEARNERS
            && change(
                Change.ADD_LEARNER, placed, owed.or(roster::prompt).and(s -> missing(now, s))));
  }

  /**
   * Whether a majority of its voters is none of its replicas, as in data of earlier releases, and
   * it hears too few to make up for that. It may then change the members, but answer nothing. A
   * sole voter is exempt, as its cluster is growing or has lost most copies.
   */
  boolean hearsAMinority() {
    int voters = log.membership().getVotersCount();
    int placed = context.placement().getServersCount();
    return voters > 1
        && voters / 2 < placed / 2
        && log.era() == 0
        && !heardAreMajorityOf(Math.min(placed, roster.wantedVoters(context.group)));
  }

  /** A change that is sent but never committed would leave the others waiting for this leader. */
  private boolean heardAreMajorityOf(int voters) {
    return 2 * (1 + followers.voters().stream().filter(FollowerProgress::keepingUp).count())
        > voters;
  }

  private boolean missing(Membership now, String server) {
    return roster.admitted(server) && !Memberships.members(now).contains(server);
  }

  private boolean caughtUp(String server) {
    FollowerProgress progress = followers.of(server);
    return progress == null
        ? server.equals(roster.self())
        : progress.keepingUp() && progress.acknowledged() >= log.membership().getIndex();
  }

  /** A leader never removes itself: it hands over first. */
  private boolean change(Change change, List<String> servers, Predicate<String> wanted) {
    Optional<String> chosen =
        servers.stream().filter(server -> !server.equals(roster.self())).filter(wanted).findFirst();
    chosen.ifPresent(
        server -> {
          LOG.info("Changing the members of {}: {} {}.", context, change, server);
          consensus.change(change, server);
          if (change == Change.PROMOTE) {
            // It counts toward the leader's majority from now, before its next pulse.
            consensus.acknowledge(server, 0);
          }
        });
    return chosen.isPresent();
  }
}
