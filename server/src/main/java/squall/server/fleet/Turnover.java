package squall.server.fleet;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import squall.server.proto.Census;

/**
 * Works out from servers' counts how many machines came and went, with no table of machines. One
 * that is changing servers is in nobody's count for a while, so a shortfall is a loss only once it
 * has lasted. A surplus that lasts is a join: of a machine that was taken for lost, or that a
 * server welcomed just before it died.
 */
public final class Turnover {
  /** Longer than a worker takes to leave a server that it can hear. */
  private static final int CALM_PATIENCE_MS = 6_000;

  private static final int LEAST_TROUBLED_PATIENCE_MS = 10_000;

  /** A worker finds another server within a lease, or its jobs are lost too. */
  private final long troubledPatienceMs;

  private final long startedMs;
  private final Map<String, Census> lastHeard = new HashMap<>();
  private final ArrayDeque<Shortfall> shortfalls = new ArrayDeque<>();
  private Map<String, Census> previous = Map.of();
  private long troubledUntilMs;

  /** The machines that there would be, by servers' reports, if none had ever gone missing. */
  private long reported;

  /** Those that have, for good, less those that turned up unreported. */
  private long missing;

  /** What one census found. */
  public record Change(int joins, int losses, int retirements) {}

  /** How many fewer machines one census found than were reported. */
  private record Shortfall(long atMs, long machines) {}

  /** {@code startedMs} is the Unix time at which this server started. */
  public Turnover(long leaseMs, long startedMs) {
    this.startedMs = startedMs;
    troubledPatienceMs = Math.max(leaseMs, LEAST_TROUBLED_PATIENCE_MS);
  }

  /**
   * Takes the servers' latest counts, and says how the fleet has changed.
   *
   * @param serving false while workers cannot renew, and so go from server to server
   * @param slow whether they may be heard late
   */
  public Change count(long nowMs, Map<String, Census> answers, boolean serving, boolean slow) {
    long present = answers.values().stream().mapToLong(it -> it.getCounts().getMachines()).sum();
    boolean isFirst = lastHeard.isEmpty();
    long inherited = 0;
    long joins = 0;
    long retirements = 0;
    boolean sameServers = answers.keySet().equals(previous.keySet());
    for (var answer : answers.entrySet()) {
      Census now = answer.getValue();
      Census before = lastHeard.put(answer.getKey(), now);
      if (before == null && now.getStartedMs() <= startedMs) {
        inherited += now.getCounts().getMachines();
        before = now;
      } else if (before == null || before.getStartedMs() != now.getStartedMs()) {
        sameServers = false;
        before = Census.getDefaultInstance();
      }
      joins += now.getJoins() - before.getJoins();
      retirements += now.getRetirements() - before.getRetirements();
    }
    previous = answers;
    reported += inherited + joins - retirements;
    if (!isFirst && (!sameServers || !serving || slow)) {
      troubledUntilMs = nowMs + troubledPatienceMs;
    }
    if (isFirst || !serving) {
      // So that nothing is decided until the patience has run from here.
      shortfalls.addLast(new Shortfall(nowMs, missing));
    }
    shortfalls.addLast(new Shortfall(nowMs, reported - present));
    long missingBefore = missing;
    LongSummaryStatistics lately =
        shortfallsWithin(nowMs < troubledUntilMs ? troubledPatienceMs : CALM_PATIENCE_MS, nowMs);
    missing = Math.clamp(missing, lately.getMin(), lately.getMax());
    return new Change(
        (int) (joins + Math.max(0, missingBefore - missing)),
        (int) Math.max(0, missing - missingBefore),
        (int) retirements);
  }

  private LongSummaryStatistics shortfallsWithin(long ms, long nowMs) {
    while (shortfalls.size() > 2 && shortfalls.getFirst().atMs < nowMs - troubledPatienceMs) {
      shortfalls.removeFirst();
    }
    LongSummaryStatistics lately = new LongSummaryStatistics();
    for (Shortfall shortfall : shortfalls.reversed()) {
      // After a pause of this server, one census alone must not decide.
      if (shortfall.atMs >= nowMs - ms || lately.getCount() < 2) {
        lately.accept(shortfall.machines);
      }
    }
    return lately;
  }
}
