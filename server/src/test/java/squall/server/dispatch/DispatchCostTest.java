package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
