package squall.replication.peers;

import static squall.replication.Tuning.PULSE_MS;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;

/**
 * Says when a server has been silent for so long that its groups should elect other leaders. Its
 * groups' messages break a silence as its pulses do, so under load a resent packet makes none. The
 * clock stands still while the control loop is late, so a pause here is not taken for one
 * elsewhere.
 *
 * <p>How long is too long follows the longest pause that any server has lately come back from. So
 * servers that are cold or overloaded are given more time. Any thread may call.
 *
 * <p>See journal/quick-elections.md.
 */
public final class Silences {
  private static final long SHORTEST_LIMIT_MS = 3 * PULSE_MS;
  private static final long LONGEST_LIMIT_MS = 5 * PULSE_MS;
  private static final int LIMIT_IN_PAUSES = 2;

  /** Two servers may last have heard a third one a pulse apart. */
  private static final long SUSPECT_MS = SHORTEST_LIMIT_MS - PULSE_MS;

  /** A pause counts for between one and two of these. */
  private static final long REMEMBERED_MS = 15_000;

  private record Tick(long atMs, long clockMs) {}

  private final Map<String, AtomicLong> heardAtMs = new ConcurrentHashMap<>();
  private final LongAccumulator longestPauseMs = new LongAccumulator(Math::max, 0);
  private volatile long earlierPauseMs = LONGEST_LIMIT_MS;
  private volatile Tick lastTick = new Tick(Long.MAX_VALUE / 2, 0);
  private long forgottenAtMs;

  /** A pulse has come, or messages of groups. */
  public void heard(String server, long nowMs) {
    long clockMs = clockMs(nowMs);
    AtomicLong last = heardAtMs.computeIfAbsent(server, _ -> new AtomicLong(clockMs));
    longestPauseMs.accumulate(clockMs - last.getAndSet(clockMs));
  }

  /** Since it was heard. It is 0 for a server that was never heard. */
  public long silentMs(String server, long nowMs) {
    AtomicLong last = heardAtMs.get(server);
    return last == null ? 0 : clockMs(nowMs) - last.get();
  }

  /** The silence after which a server is to be replaced. */
  public long limitMs() {
    long pauseMs = Math.max(longestPauseMs.get(), earlierPauseMs);
    return Math.clamp(LIMIT_IN_PAUSES * pauseMs, SHORTEST_LIMIT_MS, LONGEST_LIMIT_MS);
  }

  /** Whether it is silent enough to believe another server that has given it up. */
  public boolean isSuspect(String server, long nowMs) {
    return silentMs(server, nowMs) >= SUSPECT_MS;
  }

  /** For the control loop. Returns how soon silences reach the limit, if before the next tick. */
  LongStream tick(Collection<String> servers, long nowMs) {
    longestPauseMs.accumulate(nowMs - lastTick.atMs() - PULSE_MS);
    lastTick = new Tick(nowMs, clockMs(nowMs));
    if (lastTick.clockMs() - forgottenAtMs >= REMEMBERED_MS) {
      forgottenAtMs = lastTick.clockMs();
      earlierPauseMs = longestPauseMs.getThenReset();
    }
    heardAtMs.keySet().retainAll(servers);
    return servers.stream()
        .mapToLong(server -> limitMs() - silentMs(server, nowMs))
        .filter(leftMs -> leftMs > 0 && leftMs <= PULSE_MS);
  }

  private long clockMs(long nowMs) {
    Tick last = lastTick;
    return last.clockMs() + Math.clamp(nowMs - last.atMs(), 0, PULSE_MS);
  }
}
