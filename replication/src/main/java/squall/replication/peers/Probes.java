package squall.replication.peers;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Times the way to each peer. A probe goes as an entry does, through the stream that carries them
 * and one of the peer's replica loops, so it meets whatever holds up a commit but the disk. The
 * control loop owns it.
 *
 * <p>A link is judged by how much longer it takes than it usually does, so distance is no fault.
 * Loss, a queue and a lack of CPU all let some probes through quickly, and so the quickest shows
 * the distance. See journal/regions.md.
 */
final class Probes {
  /** A smaller delay leaves a call well within 100 ms, and counts as none. */
  private static final long HARMLESS_MS = 50;

  /** A quicker link is within one region. */
  private static final long NEAREST_MS = 5;

  /** Any more is a delay, however long it lasts. */
  private static final long FARTHEST_MS = 150;

  /** The quickest round trip counts for between one and two of these. */
  private static final int USUAL_FOR_SECONDS = 600;

  /** The same between regions, whose routes do change. */
  private static final int USUAL_BETWEEN_REGIONS_FOR_SECONDS = 10;

  /** While all links are well, each tick probes this many, unless that would be too seldom. */
  private static final int PEERS_IN_TICK = 2;

  private static final int MOST_TICKS_APART = 4;

  private static final long LONGEST_MS = 1_000;
  private static final int TICKS_IN_SECOND = 10;
  static final int SECONDS = 10;

  /** One pause of a server spoils fewer, since it then stops being probed. */
  private static final int BAD_SECONDS = 4;

  private static final class Timing {
    final ArrayDeque<Long> unanswered = new ArrayDeque<>();
    final long[] sumsMs = new long[SECONDS];
    long ticks;
    long worstMs;
    long quickestMs = FARTHEST_MS;
    long earlierQuickestMs = FARTHEST_MS;

    long usualMs() {
      long ms = Math.min(quickestMs, earlierQuickestMs);
      return ms < NEAREST_MS ? 0 : ms;
    }
  }

  private final Map<String, Timing> timings = new TreeMap<>();
  private long rounds;

  /**
   * Those of some peers that this tick probes. They take turns until a probe is late, so a server
   * of nine spends no more on this than one of three.
   */
  List<String> due(List<String> peers) {
    boolean anyLate =
        timings.values().stream().anyMatch(it -> Arrays.stream(it.sumsMs).anyMatch(ms -> ms > 0));
    int apart =
        anyLate ? 1 : Math.clamp(Math.ceilDiv(peers.size(), PEERS_IN_TICK), 1, MOST_TICKS_APART);
    rounds++;
    return IntStream.range(0, peers.size())
        .filter(place -> (rounds + place) % apart == 0)
        .mapToObj(peers::get)
        .toList();
  }

  void sent(String peer, long nowMs) {
    ArrayDeque<Long> unanswered = timings.computeIfAbsent(peer, _ -> new Timing()).unanswered;
    if (unanswered.size() == TICKS_IN_SECOND * SECONDS) {
      unanswered.remove();
    }
    unanswered.add(nowMs);
  }

  /** An echo also answers for earlier probes, which a new connection may have lost. */
  void echoed(String peer, long sentAtMs, long nowMs) {
    Timing timing = timings.get(peer);
    if (timing != null && timing.unanswered.contains(sentAtMs)) {
      timing.worstMs = Math.max(timing.worstMs, nowMs - sentAtMs);
      timing.quickestMs = Math.min(timing.quickestMs, nowMs - sentAtMs);
      timing.unanswered.removeIf(atMs -> atMs <= sentAtMs);
    }
  }

  /** Its past says nothing of a server that has started again. */
  void forgetIf(Predicate<String> gone) {
    timings.keySet().removeIf(gone);
  }

  /**
   * Takes a sample of the way to each peer that is being probed. The others' seconds stand still,
   * so that a link which comes and goes is judged by all its last moments.
   */
  void tick(Collection<String> probed, Predicate<String> inOtherRegion, long nowMs) {
    timings.forEach(
        (peer, timing) -> {
          if (probed.contains(peer)) {
            sample(timing, nowMs);
            age(timing, inOtherRegion.test(peer));
          } else {
            timing.unanswered.clear();
          }
        });
  }

  private static void sample(Timing timing, long nowMs) {
    int second = (int) (++timing.ticks / TICKS_IN_SECOND % SECONDS);
    if (timing.ticks % TICKS_IN_SECOND == 0) {
      timing.sumsMs[second] = 0;
    }
    Long oldest = timing.unanswered.peek();
    long sampleMs =
        Math.max(timing.worstMs, oldest == null ? 0 : nowMs - oldest) - timing.usualMs();
    timing.sumsMs[second] += sampleMs > HARMLESS_MS ? Math.min(sampleMs, LONGEST_MS) : 0;
    timing.worstMs = 0;
  }

  private static void age(Timing timing, boolean inOtherRegion) {
    int seconds = inOtherRegion ? USUAL_BETWEEN_REGIONS_FOR_SECONDS : USUAL_FOR_SECONDS;
    if (timing.ticks % ((long) seconds * TICKS_IN_SECOND) == 0) {
      timing.earlierQuickestMs = timing.quickestMs;
      timing.quickestMs = FARTHEST_MS;
    }
  }

  /** By peer, the usual round trip, once it has been probed for a second and unless it is near. */
  Map<String, Integer> usualMs() {
    Map<String, Integer> usual = new TreeMap<>();
    timings.forEach(
        (peer, timing) -> {
          if (timing.ticks >= TICKS_IN_SECOND && timing.usualMs() > 0) {
            usual.put(peer, (int) timing.usualMs());
          }
        });
    return usual;
  }

  /** By peer, the mean delay that several of the last seconds reached, unless that is 0. */
  Map<String, Integer> delaysMs() {
    Map<String, Integer> delays = new TreeMap<>();
    timings.forEach(
        (peer, timing) -> {
          long[] sorted = timing.sumsMs.clone();
          Arrays.sort(sorted);
          delays.put(peer, (int) (sorted[SECONDS - BAD_SECONDS] / TICKS_IN_SECOND));
        });
    delays.values().removeIf(delayMs -> delayMs == 0);
    return delays;
  }
}
