package squall.replication.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import squall.replication.Tuning;
import squall.replication.peers.Memberships;
import squall.replication.peers.Replicas;
import squall.replication.peers.Roster;
import squall.replication.recovery.RecoveryState;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryChange;
import squall.replication.wire.Listing;
import squall.replication.wire.Report;

/**
 * Plans who is listed. A server is taken off the list only when it is declared lost, or when every
 * group's leader shows that it is no member. So no vote and no copy goes with it. Unless an
 * operator has ordered it, that also waits while any replica is in doubt, since the silent server
 * may have what that one lacks.
 */
final class Departures {
  /** How long a server must have held nothing before it is taken off the list. */
  private static final long EMPTY_MS = 1500;

  private final Roster roster;
  private final Tuning tuning;
  private final MemberKeys keys;
  private final Map<String, Long> emptyMs = new HashMap<>();

  Departures(Roster roster, Tuning tuning, MemberKeys keys) {
    this.roster = roster;
    this.tuning = tuning;
    this.keys = keys;
  }

  void tick(long sinceLastMs) {
    emptyMs.keySet().retainAll(roster.names());
    boolean sound = RecoveryState.allSound(roster);
    int groups = roster.directory().getPartitions() + 1;
    for (Listing server : roster.directory().getServersList()) {
      String name = server.getName();
      boolean ordered = server.getLeaving() && !server.getSuperseded();
      boolean healing = sound && (server.getLeaving() || server.getReplaced());
      boolean empty = (ordered || healing) && holdsNone(name, groups);
      emptyMs.put(name, empty ? emptyMs.getOrDefault(name, 0L) + sinceLastMs : 0);
    }
  }

  /** A plan with the lists of servers filled in. */
  DirectoryChange.Plan.Builder plan() {
    Directory directory = roster.directory();
    DirectoryChange.Plan.Builder plan = DirectoryChange.Plan.newBuilder();
    List<Listing> retiring = new ArrayList<>();
    for (Listing listed : directory.getServersList()) {
      Listing.Builder server = listed.toBuilder().setReplaced(isReplaced(listed));
      keys.unlisted(listed).ifPresent(server::addKeys);
      boolean empty = emptyMs.getOrDefault(listed.getName(), 0L) >= EMPTY_MS;
      if (roster.lost(listed.getName())) {
        plan.addDropped(Listings.lost(server.build()));
      } else if (empty && listed.getLeaving()) {
        plan.addDropped(Listings.former(server.build(), listed.getSuperseded()));
      } else if (empty && retiring.isEmpty() && mayRetire(listed.getName())) {
        retiring.add(server.setReplaced(false).build());
      } else {
        plan.addServers(server);
      }
    }
    for (Listing retired : directory.getRetiredList()) {
      if (roster.lost(retired.getName())) {
        plan.addDropped(Listings.lost(retired));
      } else if (roster.hasReturned(retired.getName())) {
        plan.addServers(retired);
      } else {
        plan.addRetired(retired);
      }
    }
    fillVacancy(plan.getServersBuilderList());
    return plan.addAllRetired(retiring);
  }

  /**
   * A superseded server that is back before it has left serves as the spare for a silent or lost
   * one. Its replicas may have nowhere else to go, and no other spare comes while its machine runs.
   */
  private void fillVacancy(List<Listing.Builder> servers) {
    Optional<Listing.Builder> back =
        servers.stream().filter(it -> it.getSuperseded() && roster.fit(it.getName())).findFirst();
    Optional<Listing.Builder> silent =
        servers.stream()
            .filter(it -> !it.getLeaving() && roster.absentMs(it.getName()) >= tuning.vacantMs())
            .findFirst();
    boolean tooFew = roster.tooFewStay();
    if (back.isPresent() && (tooFew || silent.isPresent())) {
      back.get().setLeaving(false).setSuperseded(false);
      silent.filter(_ -> !tooFew).ifPresent(it -> it.setLeaving(true).setSuperseded(true));
    }
  }

  /**
   * Whether a silent server's replicas are to be rebuilt. That waits out a reboot, unless a server
   * was added since this one was last heard, and so is probably meant to replace it.
   */
  boolean isGone(String name) {
    long apartMs = roster.apartMs(name);
    long knew = roster.pulse(name).getDirectoryVersion();
    return apartMs >= tuning.replaceMs()
        || (apartMs >= tuning.vacantMs()
            && roster.directory().getServersList().stream()
                .anyMatch(
                    other ->
                        other.getAddedAfter() >= Math.max(1, knew)
                            && roster.reachable(other.getName())));
  }

  /** Silence alone must leave no group with fewer voters, as fewer servers or zones could. */
  private boolean mayRetire(String name) {
    Directory directory = roster.directory();
    int left = roster.staying().size() - 1;
    return !roster.reachedByAny(name)
        && IntStream.rangeClosed(0, directory.getPartitions())
            .allMatch(
                group ->
                    Replicas.wanted(directory, group, left, other -> !other.getName().equals(name))
                        >= roster.wantedVoters(group));
  }

  /** A new leader of the directory has not timed the silence, so only a return takes it back. */
  private boolean isReplaced(Listing server) {
    String name = server.getName();
    return server.getReplaced()
        ? !roster.reachable(name)
        : isGone(name) && holdsNone(name, roster.directory().getPartitions());
  }

  /** Of the first so many groups. */
  private boolean holdsNone(String server, int groups) {
    return IntStream.range(0, groups)
        .allMatch(
            group -> {
              Report leader = roster.leaderReport(group);
              return leader != null
                  && !Memberships.members(leader.getMembership()).contains(server)
                  && !roster.placement(group).getServersList().contains(server);
            });
  }
}
