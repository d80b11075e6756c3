package squall.replication.directory;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import squall.platform.PeerRefusal;
import squall.replication.ClusterView;
import squall.replication.ClusterView.PartitionView;
import squall.replication.ClusterView.ServerView;
import squall.replication.peers.Memberships;
import squall.replication.peers.Roster;
import squall.replication.recovery.RecoveryState;
import squall.replication.wire.Listing;
import squall.replication.wire.Report;

/** Judges this server and the cluster from the last pulses. It belongs to the control loop. */
public final class ClusterHealth {
  /** Longer than one pause keeps a server from leading. */
  private static final long LASTING_STUTTER_MS = 20_000;

  private final String clusterId;
  private final Roster roster;
  private final int partitions;

  /** The groups that this server has been a current voter of, since they were placed here. */
  private final BitSet served = new BitSet();

  private boolean caughtUpOnce;
  private volatile boolean filling;

  public ClusterHealth(String clusterId, Roster roster) {
    this.clusterId = clusterId;
    this.roster = roster;
    this.partitions = roster.directory().getPartitions();
  }

  /** Once it has caught up, neither an election nor a replica moving in makes it unready. */
  public boolean caughtUp() {
    String self = roster.self();
    boolean all = true;
    boolean fellBehind = false;
    for (int group = 0; group <= partitions; group++) {
      boolean placed = roster.placement(group).getServersList().contains(self);
      boolean led = roster.leaderReport(group) != null;
      boolean current = current(self, group);
      served.set(group, placed && (served.get(group) || current));
      all &= led && (current || !placed);
      fellBehind |= served.get(group) && led && !current;
    }
    filling = (caughtUpOnce ? filling : all && served.isEmpty()) && owesACopy();
    caughtUpOnce |= all && roster.directory().getVersion() > 0 && roster.admitted(self);
    return caughtUpOnce && !fellBehind && roster.admitted(self) && leaderless() < partitions;
  }

  /**
   * Whether it caught up only as it held nothing, and has copies to rebuild. Any thread may ask.
   */
  public boolean isFillingAVacancy() {
    return filling;
  }

  private boolean owesACopy() {
    String self = roster.self();
    DiskRoom room = new DiskRoom(roster);
    return groups()
        .filter(group -> !current(self, group) && !isWhole(group))
        .anyMatch(
            group ->
                roster.placement(group).getServersList().contains(self) || room.fits(group, self));
  }

  /** Any thread may call. */
  public int leaderless() {
    return (int) partitions().filter(group -> roster.leaderReport(group) == null).count();
  }

  public ClusterView view() {
    List<String> problems = problems();
    boolean healthy =
        roster.directory().getVersion() > 0
            && roster.admitted(roster.self())
            && roster.names().stream().noneMatch(roster::lost)
            && roster.names().stream().noneMatch(roster::isSlow)
            && groups().allMatch(this::isWhole)
            && roster.names().stream().filter(roster::reachable).allMatch(this::isSound)
            && roster.names().stream()
                .map(roster::pulse)
                .noneMatch(pulse -> pulse.getDiskFull() || !pulse.getDiskFault().isEmpty());
    return new ClusterView(
        clusterId,
        roster.directory().getServersList().stream()
            .filter(server -> !(roster.dismissed() && server.getName().equals(roster.self())))
            .map(this::server)
            .toList(),
        roster.directory().getRetiredList().stream().map(Listing::getName).toList(),
        partitions().mapToObj(this::partition).toList(),
        healthy,
        healthy && balanced(),
        problems);
  }

  /** A replica that is only moving in may poll for a moment, and no answer needs it yet. */
  private boolean isSound(String server) {
    return roster.pulse(server).getReportsList().stream()
        .allMatch(
            report ->
                switch (RecoveryState.of(report)) {
                  case RecoveryState.Sound _ -> true;
                  case RecoveryState.Waiting _ -> isMovingIn(server, report);
                  default -> false;
                });
  }

  private boolean isMovingIn(String server, Report own) {
    Report leader = roster.leaderReport(own.getGroup());
    return leader != null
        && !own.getHoldsData()
        && !leader.getMembership().getVotersList().contains(server);
  }

  private boolean current(String server, int group) {
    Report leader = roster.leaderReport(group);
    return leader != null
        && leader.getMembership().getVotersList().contains(server)
        && roster.reachable(server)
        && roster.report(server, group).getKeepingUp();
  }

  /** A move that only evens out the replicas takes no copy away before the new one is there. */
  private boolean isWhole(int group) {
    Report leader = roster.leaderReport(group);
    List<String> voters = leader == null ? List.of() : leader.getMembership().getVotersList();
    return areAllItsCopies(roster.placement(group).getServersList(), group)
        || (leader != null
            && roster.staying().containsAll(voters)
            && areAllItsCopies(voters, group));
  }

  private boolean areAllItsCopies(List<String> servers, int group) {
    return servers.size() >= roster.wantedVoters(group)
        && servers.stream().allMatch(server -> current(server, group));
  }

  private boolean balanced() {
    Layout layout = new Layout(roster);
    return (roster.tooFewStay() || roster.staying().equals(roster.names()))
        && groups()
            .allMatch(
                g -> PlacementController.settled(roster, g) && leader(g).equals(layout.leader(g)))
        && !layout.moveLeader((_, _) -> true)
        && layout.moveReplica(up(), _ -> true) < 0;
  }

  private List<String> up() {
    return roster.staying().stream().filter(roster::reachable).toList();
  }

  /** The groups that lack a replica on a server which stays, and for want of room get none. */
  private BitSet crowdedOut() {
    Layout layout = new Layout(roster);
    List<String> up = up();
    BitSet groups = new BitSet();
    for (int group : groups().toArray()) {
      List<String> sound =
          layout.servers(group).stream()
              .filter(server -> up.contains(server) && !DiskRoom.ranOut(roster, group, server))
              .toList();
      groups.set(
          group,
          roster.leaderReport(group) != null
              && sound.size() < Math.min(up.size(), roster.wantedVoters(group))
              && layout.takers(group, up).isEmpty());
    }
    return groups;
  }

  /** The groups of which a new copy is wanted, and seems not to fit. */
  public BitSet shortOfRoom() {
    BitSet groups = crowdedOut();
    up().stream()
        .map(roster::pulse)
        .filter(pulse -> pulse.getLackingBytes() > 0)
        .forEach(pulse -> pulse.getAwaitingRoomList().forEach(groups::set));
    return groups;
  }

  private ServerView server(Listing listing) {
    String name = listing.getName();
    return new ServerView(
        Directories.server(listing),
        state(listing),
        (int) partitions().filter(group -> members(group).contains(name)).count(),
        (int) partitions().filter(group -> leader(group).equals(name)).count(),
        roster.pulse(name).getFreeDiskBytes(),
        listing.getLeaving());
  }

  private String state(Listing listing) {
    String name = listing.getName();
    if (roster.lost(name)) {
      return "lost";
    } else if (!roster.reachable(name)) {
      return "unreachable";
    } else if (listing.getLeaving()) {
      return "leaving";
    } else if (!RecoveryState.at(roster, name).allMatch(RecoveryState.Sound.class::isInstance)) {
      return "waiting";
    }
    return roster.pulse(name).getCaughtUp() ? "up" : "catching up";
  }

  private PartitionView partition(int group) {
    Report leader = roster.leaderReport(group);
    List<String> voters =
        leader == null
            ? roster.placement(group).getServersList()
            : leader.getMembership().getVotersList();
    List<String> catchingUp =
        members(group).stream()
            .filter(server -> leader != null && roster.reachable(server) && !current(server, group))
            .toList();
    return new PartitionView(group, leader(group), List.copyOf(voters), catchingUp);
  }

  private List<String> problems() {
    List<String> problems = new ArrayList<>();
    if (roster.directory().getVersion() == 0) {
      problems.add("This server has an empty disk, and has not heard from a server that has data.");
    } else if (!roster.admitted(roster.self())) {
      // Nobody sends it pulses, so it knows nothing of the others.
      return List.of(roster.outsider());
    }
    RecoveryAdvice advice = new RecoveryAdvice(roster);
    problems.addAll(advice.problems());
    for (String name : roster.names()) {
      if (roster.isSlow(name)
          && roster.reachable(name)
          && roster.pulse(name).getDiskFault().isEmpty()) {
        problems.add(
            "Server %s is slow, so the others take its partitions, workers and clients. Check its CPU, and its links for loss, delay and a lack of bandwidth. It is taken back once it is well."
                .formatted(name));
      } else if (!roster.reachable(name) && !roster.lost(name)) {
        problems.add(describeAbsence(name, advice));
      } else if (!roster.pulse(name).getDiskFault().isEmpty()) {
        problems.add(
            "Work at server %s is held up: %s. Check its disk and its load. It carries on once they work."
                .formatted(name, roster.pulse(name).getDiskFault()));
      } else if (roster.pulse(name).getDiskFull()) {
        problems.add(
            "The disk of server %s is full. It carries on once there is room.".formatted(name));
      } else if (roster.pulse(name).getLackingBytes() > 0) {
        problems.add(describeLack(name));
      } else if (roster.pulse(name).getStutterMs() >= LASTING_STUTTER_MS) {
        problems.add(
            "Server %s keeps pausing or is short of cores, so the others take its partitions and clients. Check what else uses its CPU and its disk. It is taken back once it is well."
                .formatted(name));
      }
    }
    for (Listing server : roster.directory().getServersList()) {
      if (server.getLeaving() && !roster.lost(server.getName()) && roster.tooFewStay()) {
        problems.add(
            "Server %s cannot finish leaving: %d servers would be left for %d replicas. It keeps its copies until you add a server."
                .formatted(
                    server.getName(), roster.staying().size(), roster.directory().getReplicas()));
      }
    }
    problems.addAll(ClockAdvice.problems(roster));
    problems.addAll(RegionAdvice.problems(roster));
    BitSet crowdedOut = crowdedOut();
    if (!crowdedOut.isEmpty()) {
      problems.add(
          "No server has room above its disk reserve for a new copy of %s. Add a server, free some space, or delete finished work."
              .formatted(describe(crowdedOut)));
    }
    BitSet leaderless = new BitSet();
    groups().filter(group -> roster.leaderReport(group) == null).forEach(leaderless::set);
    if (!leaderless.isEmpty()) {
      problems.add("There is no leader for %s.".formatted(describe(leaderless)));
    }
    return problems;
  }

  private String describeAbsence(String name, RecoveryAdvice advice) {
    PeerRefusal refusal = roster.refusal(name);
    String what =
        refusal == null
            ? "Server " + name + " cannot be reached."
            : RefusalAdvice.describe(name, refusal);
    return roster.isEstranged(name)
        ? what
        : what + " " + advice.ifUnreachable(requireNonNull(roster.listing(name)));
  }

  private String describeLack(String name) {
    BitSet groups = new BitSet();
    roster.pulse(name).getAwaitingRoomList().forEach(groups::set);
    return "Server %s has too little disk to catch up on %s: a new copy must fit beside the old one. Free or add about %d MiB there, or delete finished work. It then carries on."
        .formatted(
            name, describe(groups), Math.ceilDiv(roster.pulse(name).getLackingBytes(), 1 << 20));
  }

  private String describe(BitSet groups) {
    return RecoveryAdvice.describe(roster, groups);
  }

  private String leader(int group) {
    Report leader = roster.leaderReport(group);
    return leader == null ? "" : leader.getLeader();
  }

  private List<String> members(int group) {
    Report leader = roster.leaderReport(group);
    return leader == null
        ? roster.placement(group).getServersList()
        : Memberships.members(leader.getMembership());
  }

  private IntStream partitions() {
    return IntStream.range(0, partitions);
  }

  private IntStream groups() {
    return IntStream.rangeClosed(0, partitions);
  }
}
