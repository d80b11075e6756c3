package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.ToyFleet.job;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.JobSpec;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

/** Jobs that cannot start keep no permits from those that can. */
class UnusedPermitsTest {
  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;
  private String pool = "";

  @ParameterizedTest
  @CsvSource({"20,0,30", "0,20,30", "20,20,30", "20,0,1"})
  void jobsThatFitNoMachineDoNotStarveSteadyTraffic(int cap, int poolSize, int unfit) {
    limit(cap, poolSize);
    fleet.add(2, 20);
    submitEach(unfit, spec(100).putRequire("board", "mistyped"));
    cluster.advance(2_000);

    assertTrafficFlows();
  }

  @ParameterizedTest
  @CsvSource({"2,2", "1,0", "0,1", "1,1"})
  void norDoTheyKeepTheOnlyPermits(int cap, int poolSize) {
    limit(cap, poolSize);
    fleet.add(1, 8);
    submitEach(20, spec(100).putRequire("board", "mistyped"));
    cluster.advance(2_000);

    List<String> plain = submitEach(12, spec(100));
    cluster.advance(20_000);

    assertThat(plain).allMatch(id -> fleet.job(id).hasResult());
  }

  @Test
  void aSweepThatFitsOneSlotLeavesTheRestOfAPoolToOthers() {
    limit(0, 20);
    fleet.add(2, 20);
    fleet.add(ToyMachine.hello("rig", 1).putLabels("board", "rare"));
    fleet.sweep(spec(200).putRequire("board", "rare"), 1_000);
    cluster.advance(2_000);

    assertTrafficFlows();
  }

  @Test
  void oldJobsThatFitNoMachineDoNotKeepAFullCapInTheirPartition() {
    limit(4, 0);
    fleet.add(2, 20);
    List<JobSpec> jobs =
        new ArrayList<>(List.of(spec(100).putRequire("board", "mistyped").setPriority(9).build()));
    IntStream.range(0, 1_000).forEach(_ -> jobs.add(spec(200).build()));
    fleet.submit(jobs);
    cluster.advance(2_000);

    List<String> urgent = submitEach(12, spec(100).setPriority(5));
    cluster.advance(10_000);

    assertThat(urgent).allMatch(id -> fleet.job(id).hasResult());
  }

  @Test
  void jobsThatHaveRestedGetTheWholeCapBackOnceTheirMachinesCome() {
    limit(20, 0);
    fleet.add(2, 20);
    submitEach(60, spec(60_000).putRequire("board", "late").setPriority(1));
    fleet.sweep(spec(500), 5_000);
    cluster.advance(60_000);

    fleet.add(ToyMachine.hello("rig", 40).putLabels("board", "late"));
    cluster.advance(20_000);

    assertThat(fleet.running().filter(lease -> lease.getSpec().getPriority() == 1)).hasSize(20);
  }

  @Test
  void aBusyFleetStillTakesTheUrgentJobsOfACappedQueueFirst() {
    limit(20, 0);
    List<String> usual = submitEach(30, spec(3_000));
    fleet.submit(spec(3_000).setPriority(1), 10);
    cluster.advance(10_000);

    fleet.add(1, 1);
    cluster.advance(29_000);

    assertThat(usual).noneMatch(id -> fleet.job(id).hasResult());
  }

  private void assertTrafficFlows() {
    List<String> plain = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      plain.addAll(fleet.submit(spec(100), 1));
      cluster.advance(30);
    }
    assertThat(plain.subList(0, 220)).allMatch(id -> fleet.job(id).hasResult());
  }

  private JobSpec.Builder spec(long runMs) {
    return job("q", runMs).setPool(pool);
  }

  /** One at a time, so that they are in all partitions. */
  private List<String> submitEach(int count, JobSpec.Builder job) {
    return IntStream.range(0, count).mapToObj(_ -> fleet.submit(job, 1).getFirst()).toList();
  }

  private void limit(int cap, int poolSize) {
    cluster.call(
        cluster.front(1).fleets()::setQueue,
        SetQueueRequest.newBuilder().setName("q").setMaxRunning(cap).build());
    if (poolSize > 0) {
      pool = "seats";
      cluster.call(
          cluster.front(1).fleets()::setPool,
          SetPoolRequest.newBuilder().setName(pool).setSize(poolSize).build());
    }
  }
}
