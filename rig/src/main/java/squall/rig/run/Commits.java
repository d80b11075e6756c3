package squall.rig.run;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import squall.rig.history.Event;

/**
 * How far each partition's log is known to have come, by the results that it accepted. A log
 * commits in order, so each vouches for all that was proposed before it was sent.
 */
final class Commits {
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final long STEP_MS = 1_000;

  /** For each partition, by the step in which results were sent: when the first was accepted. */
  private final List<NavigableMap<Long, Long>> acceptedMs;

  private final Partitioning partitioning;

  Commits(int partitions, Partitioning partitioning) {
    this.partitioning = partitioning;
    acceptedMs = Stream.<NavigableMap<Long, Long>>generate(TreeMap::new).limit(partitions).toList();
  }

  void accept(Event event) {
    if (event.hasFinished()) {
      long step = Math.floorDiv(event.getSentMs(), STEP_MS);
      ofPartition(event.getJob()).ifPresent(it -> it.merge(step, event.getAtMs(), Math::min));
    }
  }

  /** A time by which a job's partition had committed what it proposed at this one. */
  long doneByMs(String job, long proposedMs) {
    return ofPartition(job)
        .map(it -> it.higherEntry(Math.floorDiv(proposedMs, STEP_MS)))
        .map(Map.Entry::getValue)
        .orElse(UNKNOWN);
  }

  private Optional<NavigableMap<Long, Long>> ofPartition(String job) {
    return partitioning.of(job, acceptedMs.size()).map(acceptedMs::get);
  }
}
