package squall.rig.score;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import squall.rig.history.Batch;
import squall.rig.scenario.Source;

/** What became of one source's jobs. */
final class SourceTally {
  private static final int MAX_QUEUES_SHOWN = 100;

  final Source source;
  final Samples waits = new Samples();
  final Samples saves = new Samples();
  final Samples results = new Samples();

  /** When each result came, from the run's start. */
  final Samples resultTimes = new Samples();

  final long[] slotMsByQueue;

  /** The same, with warm-up and drain. */
  final long[] wholeSlotMsByQueue;

  long offered;
  long accepted;
  long refused;
  long givenUp;
  long ended;
  long lastResultMs = -1;

  SourceTally(Source source) {
    this.source = source;
    wholeSlotMsByQueue = new long[source.queues().size()];
    slotMsByQueue = new long[source.queues().size()];
  }

  void count(Batch batch) {
    accepted += batch.getJobsCount();
    switch (batch.getStep()) {
      case STEP_OFFERED -> offered += batch.getCount();
      case STEP_REFUSED -> refused += batch.getCount();
      case STEP_GIVEN_UP, STEP_IN_DOUBT -> givenUp += batch.getCount();
      default -> {}
    }
  }

  /** Whether it will offer no more, and every job of it that was accepted has ended. */
  boolean isOver(long nowMs) {
    boolean allOffered =
        source.jobsPerMs() > 0 ? nowMs > source.endMs() : offered == source.count();
    return allOffered && ended + givenUp == offered;
  }

  /** The least that a rung had accepted in a second, in percent of the most before it. */
  static @Nullable Double worstRung(List<SourceTally> rungs) {
    Double worst = null;
    double most = 0;
    for (SourceTally rung : rungs) {
      double rate =
          rung.accepted / (double) Math.max(1, rung.source.endMs() - rung.source.startMs());
      if (most > 0 && (worst == null || 100 * rate / most < worst)) {
        worst = 100 * rate / most;
      }
      most = Math.max(most, rate);
    }
    return worst;
  }

  /** Each queue's share of all the slot time, for the largest queues. */
  static Map<String, Double> queueShares(List<SourceTally> sources) {
    Map<String, Long> slotMs = new TreeMap<>();
    for (SourceTally tally : sources) {
      for (int queue = 0; queue < tally.slotMsByQueue.length; queue++) {
        slotMs.put(tally.source.queueName(queue), tally.slotMsByQueue[queue]);
      }
    }
    double total = slotMs.values().stream().mapToLong(Long::longValue).sum();
    Map<String, Double> shares = new LinkedHashMap<>();
    slotMs.entrySet().stream()
        .filter(queue -> queue.getValue() > 0)
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_QUEUES_SHOWN)
        .forEach(queue -> shares.put(queue.getKey(), queue.getValue() / total));
    return shares;
  }

  Report.Source report() {
    Double lastResultS = lastResultMs < 0 ? null : lastResultMs / 1000.0;
    return new Report.Source(
        accepted,
        refused,
        ended,
        waits.inSeconds(),
        saves.inMs(),
        results.inMs(),
        resultTimes.inSeconds(),
        lastResultS);
  }
}
