package squall.server.sharing;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.core.model.Codecs;
import squall.replication.Receipt;
import squall.server.FrontParts;
import squall.server.board.Board;
import squall.server.proto.SavedCost;

/**
 * Adds up the prices of connected machines' time, as {@link squall.server.fleet.MachineTime} does
 * that time. It also saves how the total stood as each hour began, for as long as usage is kept.
 */
public final class FleetCost {
  private static final String SETTING = "fleet/cost";
  private static final int SAVE_MS = 30_000;
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final int HOURS_IN_DAY = 24;

  /** A server that was paused does not know who was connected meanwhile. */
  private static final int LONGEST_STEP_MS = 10_000;

  private final FrontParts parts;
  private double total;
  private double hourly;
  private long countedAtMs;
  private long savedAtMs;

  public FleetCost(FrontParts parts) {
    this.parts = parts;
  }

  public double total() {
    return total;
  }

  /** The time must be the start of an hour or, if over a week ago, of a day. */
  public double since(long fromMs) {
    SavedCost saved = parse(parts.cluster().settings().get(SETTING));
    Map.Entry<Long, Double> first =
        new TreeMap<>(saved.getBeforeHourMap()).ceilingEntry(fromMs / HOUR_MS);
    return Math.max(0, total + uncounted() - (first == null ? saved.getTotal() : first.getValue()));
  }

  /**
   * Takes a census: what its machines cost for an hour, and the highest total that came with it.
   */
  public void count(double hourlyNow, double heardTotal) {
    hourly = hourlyNow;
    ByteString stored = parts.cluster().settings().get(SETTING);
    SavedCost saved = parse(stored);
    total = Math.max(total + uncounted(), Math.max(heardTotal, saved.getTotal()));
    countedAtMs = parts.loop().nowMs();
    boolean isDue = savedAtMs == 0 || countedAtMs - savedAtMs >= SAVE_MS;
    if (isDue && total > saved.getTotal() && parts.cluster().leadsHere(Board.POLICY_HOME)) {
      savedAtMs = countedAtMs;
      // If this is lost, the next one makes up for it.
      parts
          .cluster()
          .changeSetting(SETTING, stored, next(saved), Receipt.NONE, parts.loop(), _ -> {});
    }
  }

  private double uncounted() {
    long ms = countedAtMs == 0 ? 0 : Math.min(parts.loop().nowMs() - countedAtMs, LONGEST_STEP_MS);
    return hourly * ms / HOUR_MS;
  }

  /** Older hours give way to the first of their day. Like usage, they are kept by their count. */
  private ByteString next(SavedCost saved) {
    NavigableMap<Long, Double> hours = new TreeMap<>(saved.getBeforeHourMap());
    hours.putIfAbsent(parts.loop().wallMs() / HOUR_MS, saved.getTotal());
    for (long hour : hours.descendingKeySet().stream().skip(Limits.USAGE_HOURS + 1L).toList()) {
      Long earlier = hours.lowerKey(hour);
      if (earlier != null && earlier / HOURS_IN_DAY == hour / HOURS_IN_DAY) {
        hours.remove(hour);
      }
    }
    while (hours.size() > Limits.USAGE_HOURS + Limits.USAGE_DAYS + 2) {
      hours.pollFirstEntry();
    }
    return SavedCost.newBuilder().setTotal(total).putAllBeforeHour(hours).build().toByteString();
  }

  private static SavedCost parse(@Nullable ByteString saved) {
    return saved == null ? SavedCost.getDefaultInstance() : Codecs.parse(SavedCost.parser(), saved);
  }
}
