package squall.server.jobs.submit;

import java.util.HashMap;
import java.util.Map;
import squall.platform.Loop;

/**
 * How many jobs each queue has offered to this server lately, refused or not. Counts halve every
 * two seconds, so memory follows the queues that are submitting. Any thread may use it.
 */
final class QueueRates {
  private static final int HALF_LIFE_MS = 2_000;

  /** Queues beyond these are judged by their one submission. */
  private static final int MAX_QUEUES = 20_000;

  private final Loop loop;
  private final Map<String, Long> offered = new HashMap<>();
  private long heaviest;
  private long halvedMs;

  QueueRates(Loop loop) {
    this.loop = loop;
    halvedMs = loop.nowMs();
  }

  /** Counts a submission, and gives the lightness of its heaviest queue beside all the others. */
  synchronized double offer(SubmissionLoad load) {
    age();
    long share = Math.ceilDiv(load.jobs(), load.queues().size());
    long own = share;
    for (String queue : load.queues()) {
      if (offered.size() < MAX_QUEUES || offered.containsKey(queue)) {
        own = Math.max(own, offered.merge(queue, share, Long::sum));
      }
    }
    heaviest = Math.max(heaviest, own);
    return SubmissionLoad.lightness(own, heaviest);
  }

  private void age() {
    long halvings = (loop.nowMs() - halvedMs) / HALF_LIFE_MS;
    if (halvings > 0) {
      halvedMs += halvings * HALF_LIFE_MS;
      int shift = (int) Math.min(halvings, Long.SIZE - 1);
      heaviest >>= shift;
      offered.replaceAll((_, jobs) -> jobs >> shift);
      offered.values().removeIf(jobs -> jobs == 0);
    }
  }
}
