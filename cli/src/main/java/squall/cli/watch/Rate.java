package squall.cli.watch;

import java.util.ArrayDeque;
import java.util.Deque;

/** How fast a count has risen over the last minute. */
final class Rate {
  private static final long WINDOW_MS = 60_000;

  private record Reading(long atMs, long count) {}

  private final Deque<Reading> readings = new ArrayDeque<>();

  void record(long atMs, long count) {
    readings.add(new Reading(atMs, count));
    while (atMs - readings.getFirst().atMs() > WINDOW_MS) {
      readings.removeFirst();
    }
  }

  double perSecond() {
    if (readings.isEmpty()) {
      return 0;
    }
    long elapsedMs = readings.getLast().atMs() - readings.getFirst().atMs();
    long risen = readings.getLast().count() - readings.getFirst().count();
    return elapsedMs <= 0 ? 0 : 1000.0 * risen / elapsedMs;
  }
}
