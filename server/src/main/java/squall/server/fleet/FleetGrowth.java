package squall.server.fleet;

import java.util.ArrayDeque;
import java.util.Deque;
import squall.api.Sample;

/** How fast the fleet is gaining slots. The front's loop owns it. */
public final class FleetGrowth {
  private static final int WINDOW_MS = 120_000;

  /** Less than this within the window is churn. */
  private static final double LEAST_GAIN = 0.02;

  /** Growth is over once the fleet has been no larger than before for this part of the window. */
  private static final int LULL_PARTS = 4;

  private final Deque<Sample> recent = new ArrayDeque<>();
  private double slotsPerMs;

  public void add(Sample now) {
    recent.addLast(now);
    recent.removeIf(old -> old.getAtMs() < now.getAtMs() - WINDOW_MS);
    Sample lowest = now;
    Sample lately = now;
    for (Sample sample : recent.reversed()) {
      lowest = sample.getSlots() < lowest.getSlots() ? sample : lowest;
      lately = sample.getAtMs() >= now.getAtMs() - WINDOW_MS / LULL_PARTS ? sample : lately;
    }
    double gain = now.getSlots() - lowest.getSlots();
    boolean grows = gain > LEAST_GAIN * now.getSlots() && now.getSlots() > lately.getSlots();
    slotsPerMs = grows ? gain / Math.max(1, now.getAtMs() - lowest.getAtMs()) : 0;
  }

  /** 0 unless it is growing. */
  public double slotsPerMs() {
    return slotsPerMs;
  }
}
