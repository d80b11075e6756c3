package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final long RATE = 10_000_000;
  private static final int SECONDS = 600;
  private static final int SETTLING_MS = 200_000;

  private final Allowance allowance = new Allowance(RATE);
  private final List<Worker> workers = new ArrayList<>();
  private long mostBytesAhead;

  /** Sends a save as often as it has one and is not resting. */
  private static final class Worker {
    final String queue;
    final int bytes;
    final int everyMs;
    long nextMs;
    long sentBytes;
    long restedMs;

    Worker(String queue, int bytes, int everyMs, long firstMs) {
      this.queue = queue;
      this.bytes = bytes;
      this.everyMs = everyMs;
      this.nextMs = firstMs;
    }
  }

  @Test
  void aFloodGetsWhatAModestQueueLeavesAndNeverMakesItWait() {
    add(200, "flood", 1_000_000, 100);
    add(100, "modest", 100_000, 10_000);
    run();

    assertThat(workers)
        .filteredOn(it -> it.queue.equals("modest"))
        .allMatch(it -> it.restedMs == 0);
    assertThat(rate("flood") + rate("modest")).isCloseTo(RATE, withinPercentage(5));
  }

  @Test
  void twoFloodsShareEquallyHoweverManyMachinesEachHas() {
    add(100, "many", 1_000_000, 100);
    add(10, "few", 200_000, 100);
    run();

    assertThat(rate("many")).isCloseTo(RATE / 2, withinPercentage(5));
    assertThat(rate("few")).isCloseTo(RATE / 2, withinPercentage(5));
  }

  @Test
  void manyQueuesTogetherKeepToTheRate() {
    for (int queue = 0; queue < 100; queue++) {
      add(1, "q" + queue, 100_000, 200);
    }
    run();

    assertThat(rate("q7")).isCloseTo(RATE / 100, withinPercentage(5));
  }

  @Test
  void fromItsFirstInstantAFloodGetsOnlyOneSaveAMachineAheadOfTheRate() {
    add(200, "flood", 1_000_000, 100);
    run();

    assertThat(mostBytesAhead).isLessThanOrEqualTo(200 * 1_000_000 + RATE);
  }

  private void add(int count, String queue, int bytes, int everyMs) {
    for (long i = 0; i < count; i++) {
      workers.add(new Worker(queue, bytes, everyMs, everyMs * i / count - SETTLING_MS));
    }
  }

  /** Counts bytes once the debts have settled, since each worker's first save is on credit. */
  private void run() {
    long total = 0;
    for (long nowMs = -SETTLING_MS; nowMs < SECONDS * 1000; nowMs += 10) {
      if (nowMs % 1000 == 0) {
        allowance.forgetIdle(nowMs);
      }
      for (Worker worker : workers) {
        if (worker.nextMs <= nowMs) {
          int restMs = allowance.charge(worker.queue, worker.bytes, nowMs);
          worker.sentBytes += nowMs < 0 ? 0 : worker.bytes;
          worker.restedMs += restMs;
          total += worker.bytes;
          mostBytesAhead = Math.max(mostBytesAhead, total - RATE * (SETTLING_MS + nowMs) / 1000);
          worker.nextMs = nowMs + Math.max(restMs, worker.everyMs);
        }
      }
    }
  }

  private long rate(String queue) {
    return workers.stream().filter(it -> it.queue.equals(queue)).mapToLong(it -> it.sentBytes).sum()
        / SECONDS;
  }
}
