package squall.replication.peers;

import static java.util.Objects.requireNonNull;
import static squall.replication.Tuning.PULSE_MS;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Finds the servers that the others are better off without, from everyone's {@link Probes}. They
 * are slow if the rest are a majority, and reach each other several times sooner than they reach
 * those. So one end of a single slow link is named, and where all are slow none is. Each server
 * votes, and most must agree. The control loop owns it.
 *
 * <p>See journal/slow-links.md.
 */
final class SlowServers {
  /** About one resent packet a second. */
  private static final int SLOW_MS = 15;

  private static final int TIMES_SLOWER = 4;

  /** Counted for each slow link, since the first to show does not say which end is at fault. */
  private static final long EVIDENCE_MS = 3_000;

  /**
   * A narrow link looks quick while its callers are stuck on another, so it has to stay so, or all
   * to be quick.
   */
  private static final long REMEMBERED_MS = 60_000;

  /** The most after a cut, which says nothing of whether a server is quick enough to lead. */
  private static final long PROBATION_AFTER_A_CUT_MS = 40_000;

  private record Link(String one, String other) {}

  private record Worst(int delayMs, long atMs) {}

  private final Roster roster;
  private final Map<Link, Worst> worst = new HashMap<>();
  private final Map<String, Probation> probations = new TreeMap<>();
  private final SortedSet<String> vote = new TreeSet<>();
  private final Map<String, Long> cutAtMs = new HashMap<>();
  private Set<String> suspects = Set.of();
  private long evidenceMs;
  private long nowMs;

  SlowServers(Roster roster) {
    this.roster = roster;
  }

  /** For this server's pulse. */
  SortedSet<String> vote() {
    return vote;
  }

  /** Weighs the delays between these servers, and returns those that most of them find slow. */
  Set<String> tick(SortedSet<String> servers) {
    nowMs += PULSE_MS;
    rememberCuts();
    remember(servers);
    accuse(servers);
    reviewProbations(servers);
    Set<String> slow = new TreeSet<>();
    for (String server : roster.names()) {
      long votes = servers.stream().filter(voter -> votesAgainst(voter, server)).count();
      long rest = servers.stream().filter(it -> !it.equals(server) && !slow.contains(it)).count();
      if (2 * votes > servers.size() && isMajority(rest)) {
        slow.add(server);
      }
    }
    return slow;
  }

  private boolean votesAgainst(String voter, String server) {
    return roster.pulse(voter).getSlowServersList().contains(server);
  }

  private void rememberCuts() {
    cutAtMs.values().removeIf(atMs -> nowMs - atMs > 1_000L * Probes.SECONDS);
    roster.names().stream()
        .filter(server -> roster.apartMs(server) >= Roster.STALL_MS)
        .forEach(server -> cutAtMs.put(server, nowMs));
  }

  private void remember(SortedSet<String> servers) {
    boolean allQuick = slowestAmong(servers, this::delayMs) < SLOW_MS;
    worst.values().removeIf(old -> allQuick || nowMs - old.atMs() >= REMEMBERED_MS);
    linksAmong(servers)
        .filter(link -> delayMs(link) > 0 && delayMs(link) >= worstMs(link))
        .forEach(link -> worst.put(link, new Worst(delayMs(link), nowMs)));
  }

  private void accuse(SortedSet<String> servers) {
    Set<String> found = findSuspects(servers);
    long links = found.stream().mapToLong(it -> linksOf(it, servers, SLOW_MS)).sum();
    evidenceMs = (found.equals(suspects) ? evidenceMs : 0) + links * PULSE_MS;
    suspects = found;
    if (evidenceMs >= EVIDENCE_MS) {
      if (!isMajority(Sets.difference(servers, Sets.union(vote, found)).size())) {
        vote.clear();
      }
      found.forEach(this::beginProbation);
    }
  }

  /** Leaves out the server with the most slow links, until those left out explain them all. */
  private Set<String> findSuspects(SortedSet<String> servers) {
    SortedSet<String> rest = new TreeSet<>(servers);
    while (isMajority(rest.size() - 1) && slowestAmong(rest, this::delayMs) >= SLOW_MS) {
      int slowMs = Math.max(SLOW_MS, slowestAmong(rest, this::delayMs) / (2 * TIMES_SLOWER));
      rest.remove(
          rest.stream()
              .max(Comparator.comparingLong(it -> linksOf(it, rest, slowMs)))
              .orElseThrow());
      Set<String> leftOut = Sets.difference(servers, rest);
      int barMs = TIMES_SLOWER * Math.max(slowestAmong(rest, this::worstMs), usualLatenessMs(rest));
      if (leftOut.stream().allMatch(server -> linksOf(server, rest, barMs) > 0)) {
        return Set.copyOf(leftOut);
      }
    }
    return Set.of();
  }

  /** Probes that are just short of doing harm count as none, though the servers are crowded. */
  private int usualLatenessMs(Set<String> servers) {
    int[] micros =
        servers.stream().mapToInt(it -> roster.pulse(it).getLateMicros()).sorted().toArray();
    return micros[micros.length / 2] / 1_000;
  }

  private void beginProbation(String server) {
    if (vote.add(server)) {
      long mostMs = cutAtMs.containsKey(server) ? PROBATION_AFTER_A_CUT_MS : Probation.LONGEST_MS;
      probations.computeIfAbsent(server, _ -> new Probation()).begin(nowMs, mostMs);
    }
  }

  private void reviewProbations(SortedSet<String> servers) {
    SortedSet<String> rest = new TreeSet<>(Sets.difference(servers, vote));
    int barMs = TIMES_SLOWER / 2 * slowestAmong(rest, this::delayMs);
    for (String server : List.copyOf(vote)) {
      Probation probation = requireNonNull(probations.get(server));
      // A very bad link comes and goes.
      if (roster.silentMs(server) < REMEMBERED_MS
          && !roster.pulse(server).getStarting()
          && linksOf(server, rest, barMs) > 0) {
        probation.restart(nowMs);
      } else if (probation.isOver(nowMs)) {
        vote.remove(server);
      }
    }
    probations.values().removeIf(past -> past.isForgotten(nowMs));
  }

  private boolean isMajority(long count) {
    return count >= roster.majority();
  }

  /** How many links from a server to these others are slow, and at least this slow. */
  private long linksOf(String server, Set<String> others, int leastMs) {
    return others.stream()
        .filter(other -> delayMs(new Link(server, other)) >= Math.max(SLOW_MS, leastMs))
        .count();
  }

  private static int slowestAmong(SortedSet<String> servers, ToIntFunction<Link> delay) {
    return linksAmong(servers).mapToInt(delay).max().orElse(0);
  }

  private static Stream<Link> linksAmong(SortedSet<String> servers) {
    return servers.stream()
        .flatMap(one -> servers.headSet(one).stream().map(other -> new Link(one, other)));
  }

  private int delayMs(Link link) {
    return Math.max(
        roster.pulse(link.one()).getDelaysMsOrDefault(link.other(), 0),
        roster.pulse(link.other()).getDelaysMsOrDefault(link.one(), 0));
  }

  private int worstMs(Link link) {
    return worst.getOrDefault(link, new Worst(0, 0)).delayMs();
  }
}
