package squall.replication.replica;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.replication.consensus.Consensus;
import squall.replication.consensus.Consensus.Change;
import squall.replication.log.GroupLog;
import squall.replication.peers.Roster;
import squall.replication.wire.Membership;

/**
 * Brings a group's membership to its placement, one server at a time. It also votes out a member
 * that has been gone for long, which a restarted replica would otherwise wait for. That needs no
 * word from the directory, and the member is added again when it returns.
 */
final class Steering {
  private static final Logger LOG = LoggerFactory.getLogger(Steering.class);

  private final Seat seat;
  private final GroupLog log;
  private final Roster roster;
  private final Consensus consensus;
  private final Feeds feeds;

  Steering(Seat seat, Consensus consensus, Feeds feeds) {
    this.seat = seat;
    this.log = seat.log;
    this.roster = seat.site.roster;
    this.consensus = consensus;
    this.feeds = feeds;
  }

  /** Makes the next change, if one is due, and says whether it did. */
  boolean step() {
    Membership now = log.membership();
    List<String> placed = seat.placement().getServersList();
    if (now.getIndex() > log.commit() || placed.isEmpty()) {
      return false;
    }
    List<String> learners = now.getLearnersList();
    List<String> voters = now.getVotersList();
    return change(Change.REMOVE, learners, server -> gone(server) || !placed.contains(server))
        || change(Change.REMOVE, voters, server -> gone(server) && canSpare(voters))
        || change(Change.PROMOTE, learners, this::caughtUp)
        || (learners.size() < Consensus.MAX_LEARNERS
            && change(Change.ADD_LEARNER, placed, server -> missing(now, server)))
        || (placed.stream().allMatch(server -> voters.contains(server) && caughtUp(server))
            && change(Change.REMOVE, voters, server -> !placed.contains(server)));
  }

  private boolean gone(String server) {
    return !roster.admitted(server) || roster.apartMs(server) >= seat.site.tuning.voteOutMs();
  }

  /** A removal that is sent but never committed would leave the others waiting for this leader. */
  private boolean canSpare(List<String> voters) {
    long heard = 1 + feeds.voters().stream().map(Feed::server).filter(roster::prompt).count();
    return voters.size() > 2 && 2 * heard > voters.size() - 1;
  }

  private boolean missing(Membership now, String server) {
    return roster.admitted(server)
        && roster.prompt(server)
        && !Memberships.members(now).contains(server);
  }

  private boolean caughtUp(String server) {
    Feed feed = feeds.of(server);
    return feed == null
        ? server.equals(roster.self())
        : feed.keepingUp() && feed.acknowledged() >= log.membership().getIndex();
  }

  /** A leader never removes itself: it hands over first. */
  private boolean change(Change change, List<String> servers, Predicate<String> wanted) {
    Optional<String> chosen =
        servers.stream().filter(server -> !server.equals(roster.self())).filter(wanted).findFirst();
    chosen.ifPresent(
        server -> {
          LOG.info("Changing the members of {}: {} {}.", seat, change, server);
          consensus.change(change, server);
          if (change == Change.PROMOTE) {
            // It counts toward the leader's majority from now, before its next pulse.
            consensus.acknowledge(server, 0);
          }
        });
    return chosen.isPresent();
  }
}
