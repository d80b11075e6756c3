package squall.server.jobs.follow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.core.proto.PlacedRun;
import squall.core.proto.QueryReply;

/** The end of one partition's journal, by topic. It says which jobs ended, and not how. */
final class RecentRuns {
  /** About the heap that a run takes beyond its bytes. */
  private static final int RUN_BYTES = 400;

  /** With more runs than this, a search of the journal finds them about as cheaply. */
  private static final int MAX_RUNS_OF_TOPIC = 512;

  private final long maxBytes;
  private final int branchTag;
  private final ArrayDeque<PlacedRun> runs = new ArrayDeque<>();
  private final Map<Topic, ArrayDeque<PlacedRun>> byTopic = new HashMap<>();
  private List<String> unlistedQueues = List.of();
  private long bytes;

  // It has all the runs between these positions.
  private long start;
  private long end;

  RecentRuns(long maxBytes, int branchTag, long position) {
    this.maxBytes = maxBytes;
    this.branchTag = branchTag;
    start = position;
    end = position;
  }

  long end() {
    return end;
  }

  int branchTag() {
    return branchTag;
  }

  /** Whether it could hold this many more jobs, each in a run of its own. */
  boolean couldHold(long jobs) {
    return jobs < maxBytes / RUN_BYTES;
  }

  /** Takes the answer to a query from its end. */
  void add(QueryReply tail) {
    for (PlacedRun run : tail.getRunsList()) {
      runs.add(run);
      bytes += weigh(run);
      Topic.of(run).forEach(t -> byTopic.computeIfAbsent(t, _ -> new ArrayDeque<>(1)).add(run));
    }
    end = tail.getPosition();
    unlistedQueues = List.copyOf(tail.getUnlistedQueuesList());
    while (bytes > maxBytes) {
      dropFirst();
    }
  }

  /** A topic's runs after a place, or null if the journal must be searched for them. */
  @Nullable List<PlacedRun> after(Topic topic, Place place) {
    if (place.branchTag != branchTag
        || place.position < start
        || place.position == Long.MAX_VALUE) {
      return null;
    }
    ArrayDeque<PlacedRun> own = byTopic.get(topic);
    if (own == null) {
      return List.of();
    }
    List<PlacedRun> found = new ArrayList<>();
    for (PlacedRun run : own.reversed()) {
      if (run.getPosition() + run.getJobs() <= place.position) {
        break;
      }
      if (found.size() == MAX_RUNS_OF_TOPIC) {
        return null;
      }
      found.add(run);
    }
    return found.reversed();
  }

  /** Whether jobs of a topic may have ended that the journal has yet to list. */
  boolean mayLack(Topic topic) {
    return topic.queue().isEmpty()
        ? !unlistedQueues.isEmpty()
        : unlistedQueues.contains(topic.queue());
  }

  private void dropFirst() {
    PlacedRun run = runs.removeFirst();
    bytes -= weigh(run);
    start = run.getPosition() + run.getJobs();
    for (Topic topic : Topic.of(run)) {
      ArrayDeque<PlacedRun> own = Objects.requireNonNull(byTopic.get(topic));
      own.removeFirst();
      if (own.isEmpty()) {
        byTopic.remove(topic);
      }
    }
  }

  private static long weigh(PlacedRun run) {
    return RUN_BYTES + 2L * run.getSerializedSize();
  }
}
