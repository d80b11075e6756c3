package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Hello;
import squall.api.JobSpec;
import squall.api.SetQueueRequest;
import squall.server.ToyFleet;

/**
 * A job costs about the same whatever else waits. The measure is the memory that the cluster
 * allocates for it, which follows the work done and, unlike time, not the load on the machine.
 */
final class DispatchCostTest {
  private static final int MANY = 5_000;

  private final ToyFleet fleet = new ToyFleet();

  @Test
  void besideManyPriorities() {
    assertCheapBeside(() -> submitMany(i -> job("q", 1).setPriority(-1 - i)));
  }

  @Test
  void besideManySetups() {
    assertCheapBeside(
        () -> submitMany(i -> job("q", 1).setPriority(-1).setSetupScript("make " + i)));
  }

  @Test
  void besideManyLabelsThatNoMachineHas() {
    assertCheapBeside(
        () -> submitMany(i -> job("q", 1).putRequire("os", "linux").putRequire("rig", "" + i)));
  }

  @Test
  void besideManySizesThatNoMachineFits() {
    assertCheapBeside(() -> submitMany(i -> job("q", 1).setMemoryMib(9_000 + i)));
  }

  @Test
  void besideManyPrioritiesUnderACap() {
    cap("q", 1_000);
    assertCheapBeside(() -> submitMany(i -> job("q", 1).setPriority(-1 - i)));
  }

  @Test
  void besideManyCappedQueues() {
    assertCheapBeside(
        () -> {
          IntStream.range(0, 500).forEach(i -> cap("capped" + i, 2));
          for (int round = 0; round < 3; round++) {
            submitMany(i -> job("capped" + i % 500, 1).putRequire("gpu", "yes"));
          }
        });
  }

  /**
   * Every third machine has no labels, so no label can simply be ignored. With so many shapes each
   * job is also a batch and a grant of its own, which nearly doubles its cost.
   */
  @ParameterizedTest
  @CsvSource({"4, 8, 500", "16, 1000, 1"})
  void amongSixteenThousandShapesThatAllFit(int widths, int sizes, int choices) {
    long few = new DispatchCostTest().bytesAmongShapes(widths, 4, 4, 1, 1);

    assertThat(bytesAmongShapes(widths, widths, sizes, choices, 1)).isLessThan(3 * few);
  }

  /** See "What is left" in journal/dispatch-cost.md. */
  @Test
  @Tag("known-issue")
  void alsoIfTheyAreSpreadOverAHundredQueues() {
    long few = new DispatchCostTest().bytesAmongShapes(16, 4, 4, 1, 1);
    long many = bytesAmongShapes(16, 16, 2, 500, 101);

    assertThatThrownBy(() -> assertThat(many).as("bytes for a job").isLessThan(2 * few))
        .hasMessageContaining("bytes for a job");
  }

  private long bytesAmongShapes(int widest, int widths, int sizes, int choices, int queues) {
    int labels = 9;
    IntFunction<JobSpec> shaped =
        i -> {
          JobSpec.Builder job =
              job("q" + i % queues, 20).setSlots(widest - i % widths * widest / widths);
          int choice = ~(i / widths / sizes % choices);
          IntStream.range(0, labels)
              .filter(bit -> (choice >> bit & 1) == 1)
              .forEach(bit -> job.putRequire("has-" + bit, "yes"));
          return job.setMemoryMib(64 + 3 * (i / widths % sizes)).build();
        };
    for (int first = 0; first < 16_000; first += 4_000) {
      fleet.submit(IntStream.range(first, first + 4_000).mapToObj(shaped).toList());
    }
    for (int i = 0; i < 9; i++) {
      Hello.Builder machine = hello("m" + i, 8 * widest).setMemoryMib(64_000);
      IntStream.range(0, i < 3 ? 0 : labels).forEach(bit -> machine.putLabels("has-" + bit, "yes"));
      fleet.add(machine);
    }
    fleet.cluster.advance(200);
    return bytesForEachJob();
  }

  private void assertCheapBeside(Runnable load) {
    fleet.sweep(job("q", 20), 1_000_000);
    for (int i = 0; i < 12; i++) {
      fleet.add(hello("m" + i, 4).setMemoryMib(8_500).putLabels("os", "linux"));
    }
    bytesForEachJob();
    long alone = bytesForEachJob();
    load.run();
    fleet.cluster.advance(500);

    assertThat(bytesForEachJob()).isLessThan(2 * alone);
  }

  private long bytesForEachJob() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    long jobs = granted();
    fleet.cluster.advance(1_000);
    return (threads.getCurrentThreadAllocatedBytes() - bytes) / (granted() - jobs);
  }

  private long granted() {
    return fleet.machines.stream().mapToLong(machine -> machine.granted.size()).sum();
  }

  private void submitMany(IntFunction<JobSpec.Builder> job) {
    fleet.submit(IntStream.range(0, MANY).mapToObj(i -> job.apply(i).build()).toList());
  }

  private void cap(String queue, int jobs) {
    var request = SetQueueRequest.newBuilder().setName(queue).setMaxRunning(jobs).build();
    fleet.cluster.call(fleet.cluster.front(0).fleets()::setQueue, request);
  }
}
