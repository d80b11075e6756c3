package squall.replication.peers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import squall.replication.wire.Probe;

/**
 * Finds the servers whose links are far slower than the others'. Pulses have a stream of their own,
 * and get through where entries do not, so probes time the entries' stream. They pass no replica's
 * loop and no disk, so a busy server is not taken for a slow link. The control loop owns it.
 *
 * <p>See journal/slow-links.md.
 */
final class SlowLinks {
  /** An echo takes up to two ticks on a perfect link, so this is a round trip of 400 to 500 ms. */
  private static final int LATE_TICKS = 6;

  /** The span of the moving average. A link that turns bad is half late after 3.5 s. */
  private static final int AVERAGED_TICKS = 50;

  private static final int BAD_PERCENT = 50;
  private static final int SOUND_PERCENT = 10;

  /** A verdict outlasts the gaps in a bad link's pulses. */
  private static final int VERDICT_TICKS = 30;

  /** A narrow link looks sound while its callers are stuck on another, so it has to stay so. */
  private static final int NO_WITNESS_TICKS = 600;

  private record Link(String from, String to) {}

  private static final class Timing {
    long heard;
    long echoed;
    boolean late;
    double lateShare;
  }

  private final Roster roster;
  private final Map<String, Timing> timings = new TreeMap<>();
  private final Map<String, Long> slowUntilTick = new HashMap<>();
  private final Map<Link, Long> noWitnessUntilTick = new HashMap<>();
  private long tick;

  SlowLinks(Roster roster) {
    this.roster = roster;
  }

  /** Takes a sample of each link, and returns the servers that are on a slow one. */
  Set<String> tick() {
    tick++;
    timings.keySet().retainAll(roster.names());
    timings.forEach(this::sample);
    List<String> reached = roster.reached();
    noteBadLinks(reached);
    for (String server : reached) {
      if (standsOut(server, reached)) {
        slowUntilTick.put(server, tick + VERDICT_TICKS);
      }
    }
    slowUntilTick.values().removeIf(until -> until <= tick);
    return Set.copyOf(slowUntilTick.keySet());
  }

  Probe probeFor(String peer) {
    return Probe.newBuilder().setTick(tick).setEcho(timing(peer).heard).build();
  }

  void receive(String peer, Probe probe) {
    Timing timing = timing(peer);
    timing.heard = probe.getTick();
    // A greater one is the echo of an earlier process here.
    if (probe.getEcho() <= tick) {
      timing.echoed = Math.max(timing.echoed, probe.getEcho());
    }
  }

  /** For this server's pulse. */
  Map<String, Integer> latePercents() {
    Map<String, Integer> percents = new TreeMap<>();
    timings.forEach((peer, timing) -> percents.put(peer, (int) (100 * timing.lateShare)));
    percents.values().removeIf(percent -> percent == 0);
    return percents;
  }

  /** In a silence the last sample stands, or every pause would count against a server. */
  private void sample(String peer, Timing timing) {
    timing.late =
        roster.prompt(peer)
            ? tick - timing.echoed >= LATE_TICKS
            : timing.late && roster.reachable(peer);
    timing.lateShare += ((timing.late ? 1 : 0) - timing.lateShare) / AVERAGED_TICKS;
  }

  /**
   * Whether most of its peers have a bad link to it, and a sound one to another of them. So where
   * all links are slow, no server is named.
   */
  private boolean standsOut(String server, List<String> reached) {
    List<String> accusers =
        reached.stream().filter(peer -> latePercent(peer, server) >= BAD_PERCENT).toList();
    long witnesses =
        accusers.stream()
            .filter(one -> accusers.stream().anyMatch(other -> isSound(one, other)))
            .count();
    return 2 * witnesses > reached.size() - 1;
  }

  private void noteBadLinks(List<String> reached) {
    noWitnessUntilTick.values().removeIf(until -> until <= tick);
    for (String from : reached) {
      for (String to : reached) {
        if (latePercent(from, to) >= BAD_PERCENT) {
          noWitnessUntilTick.put(new Link(from, to), tick + NO_WITNESS_TICKS);
        }
      }
    }
  }

  private boolean isSound(String from, String to) {
    return !from.equals(to)
        && !noWitnessUntilTick.containsKey(new Link(from, to))
        && roster.pulse(from).getReachedList().contains(to)
        && latePercent(from, to) <= SOUND_PERCENT;
  }

  private int latePercent(String from, String to) {
    return roster.pulse(from).getLateProbesOrDefault(to, 0);
  }

  private Timing timing(String peer) {
    return timings.computeIfAbsent(peer, _ -> new Timing());
  }
}
