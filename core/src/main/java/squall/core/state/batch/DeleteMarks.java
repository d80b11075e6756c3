package squall.core.state.batch;

import java.util.Map;
import java.util.TreeMap;

/**
 * Counts the deletes in each queue, since a total alone cannot tell a delete and a submission from
 * no change. A count must outlast its queue, so queues share a fixed number of them.
 */
public final class DeleteMarks {
  private static final int COUNTS = 1_024;

  private final Map<Integer, Long> deletes;

  public DeleteMarks(Map<Integer, Long> stored) {
    deletes = new TreeMap<>(stored);
  }

  public void note(String queue) {
    deletes.merge(place(queue), 1L, Long::sum);
  }

  /** Of one queue, or with an empty name of all. It only rises. */
  public long of(String queue) {
    return queue.isEmpty()
        ? deletes.values().stream().mapToLong(Long::longValue).sum()
        : deletes.getOrDefault(place(queue), 0L);
  }

  public Map<Integer, Long> encode() {
    return deletes;
  }

  private static int place(String queue) {
    return Math.floorMod(queue.hashCode(), COUNTS);
  }
}
