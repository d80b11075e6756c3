package squall.replication.directory;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import squall.platform.Loop;
import squall.replication.Tuning;
import squall.replication.peers.Roster;
import squall.replication.wire.Directory;
import squall.replication.wire.DirectoryChange;
import squall.replication.wire.Listing;
import squall.replication.wire.Report;

/**
 * Plans where replicas and leaders should be, while this server leads the directory group. It
 * replaces servers that are lost, leaving or long gone, then evens the rest a few moves at a time.
 * Each group's leader carries its own part out. It runs on the control loop.
 */
public final class PlacementController {
  private static final long PLAN_MS = 500;

  /** Rebuilds go beyond this only from a server that sends no other to one that gets none. */
  private static final int MOVES_AT_ONCE = 3;

  private static final int LEADER_MOVES_IN_A_PLAN = 2;

  /** How long a server must have been fit before it is given work. */
  private static final long STEADY_MS = 1500;

  private static final long VERSIONS_SKIPPED_AFTER_A_LOSS = 1_000_000 * Versions.BLOCK;

  /** A copy of the single server may yet run by itself, and make versions of its own. */
  private static final long VERSIONS_SKIPPED_AT_GROWTH = 500_000 * Versions.BLOCK;

  /**
   * Versions begin with the directory group's era, so none that lost servers made outranks them.
   */
  private static final int BITS_OF_VERSIONS_IN_AN_ERA = 40;

  private final Loop loop;
  private final Roster roster;
  private final BiConsumer<DirectoryChange.Builder, Runnable> propose;
  private final Map<String, Long> fitMs = new HashMap<>();
  private final Departures departures;
  private boolean proposing;

  /** {@code propose} runs its second argument on the loop when the change has ended, either way. */
  public PlacementController(
      Loop loop,
      Roster roster,
      Tuning tuning,
      MemberKeys keys,
      BiConsumer<DirectoryChange.Builder, Runnable> propose) {
    this.loop = loop;
    this.roster = roster;
    this.propose = propose;
    departures = new Departures(roster, tuning, keys);
  }

  public void tick() {
    Directory directory = roster.directory();
    for (Listing server : directory.getServersList()) {
      String name = server.getName();
      fitMs.put(name, roster.fit(name) ? fitMs.getOrDefault(name, 0L) + PLAN_MS : 0);
    }
    fitMs.keySet().retainAll(roster.names());
    departures.tick(PLAN_MS);
    Report own = roster.report(roster.self(), directory.getPartitions());
    if (own.hasMembership() && own.getKeepingUp() && directory.getVersion() > 0 && !proposing) {
      DirectoryChange.Plan plan = plan(directory, own.getEra());
      if (plan.getVersionsSkipped() > 0
          || !plan.getServersList().equals(directory.getServersList())
          || !plan.getRetiredList().equals(directory.getRetiredList())
          || !plan.getPlacementsList().equals(directory.getPlacementsList())) {
        proposing = true;
        propose.accept(DirectoryChange.newBuilder().setPlan(plan), () -> proposing = false);
      }
    }
    loop.schedule(PLAN_MS, this::tick);
  }

  /** Whether a group's leader has brought it to its placement. */
  static boolean settled(Roster roster, int group) {
    Report leader = roster.leaderReport(group);
    return leader != null
        && leader.getMembership().getLearnersCount() == 0
        && Set.copyOf(leader.getMembership().getVotersList())
            .equals(Set.copyOf(roster.placement(group).getServersList()));
  }

  private DirectoryChange.Plan plan(Directory directory, int era) {
    DirectoryChange.Plan.Builder plan = departures.plan();
    List<String> staying = roster.staying();
    List<String> steady = staying.stream().filter(this::steady).toList();
    List<String> standIns =
        plan.getServersList().stream()
            .filter(server -> server.getLeaving() && roster.tooFewStay())
            .map(Listing::getName)
            .filter(this::steady)
            .toList();
    Layout layout = new Layout(roster);
    repairBetweenIdleServers(layout, staying, steady);
    long moving = groups().filter(group -> !receivers(layout, group).isEmpty()).count();
    for (int group = 0; group <= directory.getPartitions(); group++) {
      List<String> before = layout.servers(group);
      repair(layout, group, staying, moving < MOVES_AT_ONCE ? steady : List.of(), _ -> true);
      if (layout.servers(group).size() > wanted(group)) {
        layout.remove(group, layout.leastNeeded(group));
      }
      if (layout.servers(group).containsAll(steady)) {
        fill(layout, group, standIns, _ -> true);
      }
      moving += before.containsAll(layout.servers(group)) ? 0 : 1;
    }
    if (layout.placements().equals(directory.getPlacementsList())) {
      evenReplicas(layout, steady);
    }
    evenLeaders(layout);
    boolean loss = roster.names().stream().anyMatch(roster::lost);
    int own = directory.getPartitions();
    boolean grows = roster.placement(own).getServersCount() == 1 && layout.servers(own).size() > 1;
    long skipped = loss ? VERSIONS_SKIPPED_AFTER_A_LOSS : grows ? VERSIONS_SKIPPED_AT_GROWTH : 0;
    long shortOfEra = ((long) era << BITS_OF_VERSIONS_IN_AN_ERA) - directory.getVersion();
    return plan.addAllPlacements(layout.placements())
        .setVersionsSkipped(Math.max(shortOfEra, skipped))
        .build();
  }

  /** A server has one rate for sending and one for receiving, so only these add to the pace. */
  private void repairBetweenIdleServers(Layout layout, List<String> staying, List<String> steady) {
    Set<String> sending = new HashSet<>();
    Set<String> receiving = new HashSet<>();
    IntConsumer noteCopies =
        group -> {
          Report leader = roster.leaderReport(group);
          List<String> receivers = receivers(layout, group);
          if (leader != null && !receivers.isEmpty()) {
            sending.add(leader.getLeader());
            receiving.addAll(receivers);
          }
        };
    groups().forEach(noteCopies);
    for (int group = 0; group <= roster.directory().getPartitions(); group++) {
      Report leader = roster.leaderReport(group);
      if (leader != null && !sending.contains(leader.getLeader())) {
        repair(layout, group, staying, steady, server -> !receiving.contains(server));
        noteCopies.accept(group);
      }
    }
  }

  /** A server that is gone, leaving or out of room keeps its place until another can take it. */
  private void repair(
      Layout layout,
      int group,
      List<String> staying,
      List<String> steady,
      Predicate<String> ready) {
    for (String server : layout.servers(group)) {
      boolean unwanted =
          !staying.contains(server)
              || departures.isGone(server)
              || DiskRoom.ranOut(roster, group, server);
      if (roster.lost(server)
          || (unwanted
              && (layout.servers(group).size() > wanted(group)
                  || layout.addBest(group, steady, ready, server)))) {
        layout.remove(group, server);
      }
    }
    fill(layout, group, steady, ready);
  }

  private int wanted(int group) {
    return Math.max(1, roster.wantedVoters(group));
  }

  private void fill(Layout layout, int group, List<String> candidates, Predicate<String> ready) {
    for (int held = layout.servers(group).size(); held < roster.wantedVoters(group); held++) {
      layout.addBest(group, candidates, ready, "");
    }
  }

  /** The servers that are being sent a replica of the group, by its leader. */
  private List<String> receivers(Layout layout, int group) {
    Report leader = roster.leaderReport(group);
    if (leader == null) {
      return List.of();
    }
    return layout.servers(group).stream()
        .filter(server -> !leader.getMembership().getVotersList().contains(server))
        .filter(server -> steady(server) && !DiskRoom.ranOut(roster, group, server))
        .toList();
  }

  private void evenReplicas(Layout layout, List<String> steady) {
    Set<Integer> moving = new HashSet<>();
    groups().filter(group -> !settled(roster, group)).forEach(moving::add);
    while (moving.size() < MOVES_AT_ONCE && !moving.contains(-1)) {
      moving.add(layout.moveReplica(steady, group -> !moving.contains(group)));
    }
  }

  private void evenLeaders(Layout layout) {
    groups()
        .filter(group -> !keepsLead(layout, group))
        .forEach(group -> replaceLeader(layout, group));
    for (int move = 0; move < LEADER_MOVES_IN_A_PLAN; move++) {
      layout.moveLeader(this::mayLead);
    }
  }

  private boolean keepsLead(Layout layout, int group) {
    String preferred = layout.leader(group);
    return layout.servers(group).contains(preferred)
        && roster.reachable(preferred)
        && !roster.report(preferred, group).getOutvoted()
        && roster.pulse(preferred).getFit();
  }

  /** Whoever was elected meanwhile stays, unless the counts call for a move. */
  private void replaceLeader(Layout layout, int group) {
    Report elected = roster.leaderReport(group);
    if (elected != null) {
      layout.chooseLeader(group, server -> mayLead(group, server));
      layout.chooseLeader(group, server -> server.equals(elected.getLeader()) && steady(server));
    }
  }

  private boolean mayLead(int group, String server) {
    Report leader = roster.leaderReport(group);
    return steady(server)
        && roster.report(server, group).getKeepingUp()
        && !roster.report(server, group).getOutvoted()
        && leader != null
        && leader.getMembership().getVotersList().contains(server);
  }

  private boolean steady(String server) {
    return fitMs.getOrDefault(server, 0L) >= STEADY_MS;
  }

  private IntStream groups() {
    return IntStream.rangeClosed(0, roster.directory().getPartitions());
  }
}
