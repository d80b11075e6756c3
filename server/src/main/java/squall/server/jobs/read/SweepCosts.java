package squall.server.jobs.read;

import java.time.Duration;
import java.util.List;
import squall.api.Sweep;
import squall.core.proto.Part;

/** What a sweep has cost, and what it will have by its end. */
final class SweepCosts {
  private static final double HOUR_MS = (double) Duration.ofHours(1).toMillis();

  private SweepCosts() {}

  /** The rest of its work is priced as the slots that it holds now. Parts have their detail. */
  static void add(Sweep.Builder sweep, List<Part> parts) {
    double soFar = parts.stream().mapToDouble(part -> part.getSpending().getCost()).sum();
    double hourly = parts.stream().mapToDouble(part -> part.getSpending().getHourlyCost()).sum();
    double slots = parts.stream().mapToDouble(Part::getRunningSlots).sum();
    double slotMs = parts.stream().mapToDouble(part -> part.getSpending().getSlotMs()).sum();
    sweep.setCost(soFar);
    if (sweep.hasForecast() && soFar + hourly > 0) {
      double slotPrice = slots > 0 ? hourly / slots : soFar * HOUR_MS / Math.max(1, slotMs);
      sweep
          .getForecastBuilder()
          .setCost(soFar + slotPrice * sweep.getForecast().getRemainingSlotHours());
    }
  }
}
