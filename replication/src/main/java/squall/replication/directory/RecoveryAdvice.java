package squall.replication.directory;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import squall.replication.peers.Roster;
import squall.replication.recovery.RecoveryState;
import squall.replication.routing.Trust;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Listing;
import squall.replication.wire.Report;

/**
 * Words the {@link RecoveryState}s of the replicas within reach, with the commands that mend them.
 */
final class RecoveryAdvice {
  private final Roster roster;
  private final Map<String, BitSet> awaited = new TreeMap<>();
  private final Map<String, Set<String>> trustableWithout = new TreeMap<>();
  private final Map<String, BitSet> emptied = new TreeMap<>();
  private final Map<String, BitSet> setBack = new TreeMap<>();
  private final Map<String, BitSet> outvoted = new TreeMap<>();
  private final Map<String, CommitPosition> goneBack = new TreeMap<>();
  private final Map<String, Set<String>> parted = new TreeMap<>();
  private final BitSet noCopy = new BitSet();

  RecoveryAdvice(Roster roster) {
    this.roster = roster;
    for (String server : roster.names().stream().filter(roster::reachable).toList()) {
      roster.pulse(server).getReportsList().forEach(report -> note(server, report));
    }
  }

  /** Such as "3 partitions and the directory". */
  static String describe(Roster roster, BitSet groups) {
    int partitions = roster.directory().getPartitions();
    List<String> parts = new ArrayList<>();
    int count = groups.get(0, partitions).cardinality();
    if (count > 0) {
      parts.add(count == 1 ? roster.nameOf(groups.nextSetBit(0)) : count + " partitions");
    }
    if (groups.get(partitions)) {
      parts.add(roster.nameOf(partitions));
    }
    return String.join(" and ", parts);
  }

  List<String> problems() {
    List<String> problems = new ArrayList<>(each(awaited, this::describeWait));
    problems.addAll(each(goneBack, this::describeMissing));
    problems.addAll(
        each(
            parted,
            (name, others) ->
                "The history of server %s has parted from that of %s, so they ignore each other. Keep their data folders."
                    .formatted(name, String.join(", ", others))));
    if (!noCopy.isEmpty()) {
      problems.add(
          "All copies of %s are gone. Stop a server that held one and give it its disk back, or restore a backup."
              .formatted(describe(roster, noCopy)));
    }
    problems.addAll(
        each(
            emptied,
            (name, groups) ->
                "Most copies of %s are gone, that of server %s among them. Restore its disk, or to go on from what is left: %s"
                    .formatted(describe(roster, groups), name, lose(name))));
    problems.addAll(
        each(
            setBack,
            (name, groups) ->
                "Most copies of %s lack entries that they once had, that of server %s among them. Give it its latest disk back, or let it reach a server that has them. To go on without them: %s"
                    .formatted(describe(roster, groups), name, trust(name, " --accept-loss"))));
    problems.addAll(each(outvoted, this::describeOutvoted));
    return problems;
  }

  /** What to do about a server that does not answer. */
  private String ifGone(String name) {
    return roster.running(name)
        ? "Server %s is running, so check the network between the servers, and that it does not hang."
            .formatted(name)
        : "If %s is gone for good: %s".formatted(name, lose(name));
  }

  /** The same, but while every group is served, a loss need not be declared. */
  String ifUnreachable(Listing server) {
    boolean served =
        IntStream.rangeClosed(0, roster.directory().getPartitions())
            .allMatch(group -> roster.leaderReport(group) != null);
    if (!served || roster.reachedByAny(server.getName())) {
      return ifGone(server.getName());
    }
    return server.getSuperseded()
        ? "A spare is taking its place."
        : "Start it, or start a spare with `squall server --join`. " + ifGone(server.getName());
  }

  private void note(String server, Report report) {
    int group = report.getGroup();
    RecoveryState state = RecoveryState.of(report);
    state.awaited().forEach(absent -> note(awaited, absent, group));
    switch (state) {
      case RecoveryState.Sound _ -> {}
      case RecoveryState.Waiting(List<String> absent, boolean trustable) -> {
        if (trustable
            && !Trust.old(roster.pulse(server).getReportsList())
            && !inVain(group, absent)) {
          absent.forEach(
              it -> trustableWithout.computeIfAbsent(it, _ -> new TreeSet<>()).add(server));
        }
      }
      case RecoveryState.MostForgot most -> {
        most.emptied().forEach(name -> note(emptied, name, group));
        most.setBack().forEach(name -> note(setBack, name, group));
      }
      case RecoveryState.NoCopy _ -> noCopy.set(group);
      case RecoveryState.GoneBack(CommitPosition missing) -> {
        goneBack.putIfAbsent(server, missing);
        // Each side may lack the other's work, so say who is on which.
        report.getPartedMap().keySet().forEach(other -> noteParted(server, other));
      }
      case RecoveryState.Parted(List<String> from) ->
          from.forEach(other -> noteParted(server, other));
      case RecoveryState.Outvoted _ -> note(outvoted, server, group);
    }
  }

  private void noteParted(String server, String other) {
    parted.computeIfAbsent(server, _ -> new TreeSet<>()).add(other);
  }

  /** Whether the group needs, for a majority without the absent, a disk that cannot be trusted. */
  private boolean inVain(int group, List<String> absent) {
    List<String> placed = roster.placement(group).getServersList();
    long untrustable =
        placed.stream()
            .filter(roster::reachable)
            .filter(
                server ->
                    RecoveryState.of(roster.report(server, group))
                            instanceof RecoveryState.Waiting waiting
                        && !waiting.trustable())
            .count();
    long present = placed.stream().filter(server -> !absent.contains(server)).count();
    return untrustable > 0 && 2 * (present - untrustable) <= placed.size();
  }

  private static void note(Map<String, BitSet> groupsByServer, String server, int group) {
    groupsByServer.computeIfAbsent(server, _ -> new BitSet()).set(group);
  }

  private static <T> List<String> each(Map<String, T> found, BiFunction<String, T, String> words) {
    return found.entrySet().stream().map(it -> words.apply(it.getKey(), it.getValue())).toList();
  }

  private String describeWait(String absent, BitSet groups) {
    if (roster.isEstranged(absent)) {
      return "Restarted replicas of %s wait until they can talk with server %s."
          .formatted(describe(roster, groups), absent);
    }
    String trust =
        trustableWithout.getOrDefault(absent, Set.of()).stream()
            .filter(_ -> roster.anyEstranged().isEmpty())
            .map(name -> trust(name, ""))
            .collect(joining(", "));
    return "Restarted replicas of %s wait for server %s, which may hold what they have forgotten. Start it.%s %s"
        .formatted(
            describe(roster, groups),
            absent,
            trust.isEmpty()
                ? ""
                : " Or vouch for each disk that is not an old copy: " + trust + ".",
            ifGone(absent));
  }

  /** Old disks that were stopped before each had noted the loss would keep the latest ones out. */
  private String describeMissing(String name, CommitPosition entry) {
    List<String> unready = roster.yetToNoteGoingBack();
    if (!unready.isEmpty()) {
      return "Server %s has found that a disk or a machine has gone back in time. Before you stop any server, ask again in a moment: %s must first take note."
          .formatted(name, String.join(", ", unready));
    }
    return "Server %s lacks acknowledged work, such as entry %d of %s: a disk or a machine has gone back in time. If other servers have that work, stop those that lack it and declare them lost there. To go on without it: %s"
        .formatted(
            name, entry.getIndex(), roster.nameOf(entry.getGroup()), trust(name, " --accept-loss"));
  }

  private String describeOutvoted(String name, BitSet groups) {
    boolean ledByOthers =
        groups.stream()
            .mapToObj(roster::leaderReport)
            .allMatch(leader -> leader != null && !leader.getLeader().equals(name));
    return "Most copies of %s differ from that of server %s, which no longer answers from it. %s"
        .formatted(
            describe(roster, groups),
            name,
            ledByOthers
                ? "Stop that server, move its data folder aside, and start it again."
                : "Keep its data folder until another server leads. If none can, restore a backup,"
                    + " or to go on from a copy that may be wrong: "
                    + trust(name, " --accept-loss"));
  }

  private String trust(String name, String options) {
    Optional<String> estranged = roster.anyEstranged();
    if (estranged.isPresent()) {
      return "first see to server " + estranged.get() + ", which may have what is missing.";
    }
    return (roster.pulse(name).getMoved()
            ? "`squall cluster trust %s%s --moved%s` (its disk has moved: first destroy the copy"
                + " that it left, or reboot that machine)"
            : "`squall cluster trust %s%s%s`")
        .formatted(name, options, proof());
  }

  private String lose(String name) {
    return "`squall cluster remove " + name + " --lost" + proof() + "`";
  }

  /** No token is enough at a server that may have missed its revocation. */
  private String proof() {
    return roster.hearsMostOfTheDirectory() ? "" : " --config cluster.toml";
  }
}
