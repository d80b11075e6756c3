package squall.rig.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import squall.rig.history.Event;

/** Holds the events of all parts for a moment, to pass them on in the order of their times. */
final class Sorter {
  private static final long BUCKET_MS = 50;
  private static final Comparator<Event> BY_TIME = Comparator.comparingLong(Event::getAtMs);

  private final TreeMap<Long, List<Event>> buckets = new TreeMap<>();

  void add(List<Event> events) {
    long number = Long.MIN_VALUE;
    List<Event> bucket = new ArrayList<>(0);
    for (Event event : events) {
      if (event.getAtMs() / BUCKET_MS != number) {
        number = event.getAtMs() / BUCKET_MS;
        bucket = buckets.computeIfAbsent(number, _ -> new ArrayList<>());
      }
      bucket.add(event);
    }
  }

  /** Passes on what happened before a time. An event that comes late is passed on late. */
  void release(long beforeMs, Consumer<List<Event>> sink) {
    var due = buckets.headMap(beforeMs / BUCKET_MS);
    for (List<Event> bucket : due.values()) {
      bucket.sort(BY_TIME);
      sink.accept(bucket);
    }
    due.clear();
  }
}
