package squall.rig.score;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The finish times that the servers foretold, set against the last results that the rig saw. */
public final class Forecasts {
  private final Map<String, List<Said>> bySource = new TreeMap<>();

  /** What the servers said. Times are the run's. */
  public record Said(long atMs, long finishMs, long earliestMs, long latestMs) {}

  /**
   * One forecast.
   *
   * @param error as a share of the sweep's whole duration, and above 0 if it ended sooner than
   *     foretold; null if it did not end
   */
  public record Point(
      double atS, double finishS, double earliestS, double latestS, @Nullable Double error) {}

  /** Any thread may call this. */
  public synchronized void add(String source, Said said) {
    bySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(said);
  }

  synchronized Map<String, List<Point>> report(List<SourceTally> sources) {
    Map<String, List<Point>> points = new TreeMap<>();
    for (SourceTally tally : sources) {
      List<Said> said = bySource.get(tally.source.name());
      if (said != null) {
        points.put(tally.source.name(), said.stream().map(it -> judge(it, tally)).toList());
      }
    }
    return points;
  }

  private static Point judge(Said said, SourceTally tally) {
    double durationMs = (double) tally.lastResultMs - tally.source.startMs();
    boolean ended = tally.ended == tally.source.count();
    return new Point(
        said.atMs / 1000.0,
        said.finishMs / 1000.0,
        said.earliestMs / 1000.0,
        said.latestMs / 1000.0,
        ended ? (said.finishMs - tally.lastResultMs) / durationMs : null);
  }
}
