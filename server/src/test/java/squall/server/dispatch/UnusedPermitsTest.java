package squall.server.dispatch;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.ToyFleet.job;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.ActRequest;
import squall.api.JobSpec;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.SubmitRequest;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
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

  @ParameterizedTest
  @CsvSource({"16,0", "0,16", "16,16"})
  void urgentJobsKeepThePermitsWhileAllWaitForMachines(int cap, int poolSize) {
    limit(cap, poolSize);
    fleet.add(2, 20);
    fleet.submit(spec(60_000).putRequire("board", "late").setPriority(9).setMemoryMib(2), 40);
    submitEach(40, spec(60_000).putRequire("board", "late"));

    for (int rig = 0; rig < 4; rig++) {
      cluster.advance(5_000);
      fleet.add(ToyMachine.hello("rig" + rig, 4).putLabels("board", "late"));
    }
    cluster.advance(1_000);

    assertThat(fleet.running()).hasSize(16).allMatch(lease -> lease.getSpec().getPriority() == 9);
  }

  @ParameterizedTest
  @CsvSource({"16,0", "0,16"})
  void norDoTheyLoseThemBecauseAnotherJobFitsNoMachine(int cap, int poolSize) {
    limit(cap, poolSize);
    fleet.submit(spec(60_000).setPriority(9), 40);
    submitEach(40, spec(60_000));
    fleet.submit(spec(100).putRequire("board", "mistyped").setPriority(-1), 1);

    for (int machine = 0; machine < 4; machine++) {
      cluster.advance(5_000);
      fleet.add(1, 4);
    }
    cluster.advance(1_000);

    assertThat(fleet.running()).hasSize(16).allMatch(lease -> lease.getSpec().getPriority() == 9);
  }

  @Test
  void norBecauseAMachinePassesThemOverForOtherJobs() {
    limit(0, 16);
    fleet.add(1, 1);
    fleet.submit(spec(600_000).setPriority(-1), 2);

    assertUrgentJobsStartFirst();
  }

  @Test
  void norBecauseTheirQueueHasOver64Shapes() {
    limit(0, 16);
    fleet.add(1, 1);
    for (int shape = 0; shape < 64; shape++) {
      fleet.submit(spec(100).putRequire("board", "mistyped" + shape).setPriority(-1), 1);
    }

    assertUrgentJobsStartFirst();
  }

  private void assertUrgentJobsStartFirst() {
    fleet.submit(spec(600_000).putRequire("board", "late").setPriority(9), 40);
    submitEach(40, spec(600_000).putRequire("board", "late"));

    for (int rig = 0; rig < 4; rig++) {
      cluster.advance(5_000);
      fleet.add(ToyMachine.hello("rig" + rig, 4).putLabels("board", "late"));
    }

    for (long waitMs : List.of(2_000, 60_000)) {
      cluster.advance(waitMs);
      assertThat(fleet.running().map(lease -> lease.getSpec().getPriority()))
          .doesNotContain(0)
          .filteredOn(priority -> priority == 9)
          .hasSizeGreaterThanOrEqualTo(14);
    }
  }

  @ParameterizedTest
  @CsvSource({"16,0", "0,16", "16,16"})
  void lessUrgentJobsFollowOnceTheUrgentOnesHaveStartedOrAreHeld(int cap, int poolSize) {
    limit(cap, poolSize);
    fleet.add(1, 1);
    fleet.submit(spec(600_000).setPriority(-1), 2);
    List<String> urgent = submitEach(6, spec(600_000).putRequire("board", "late").setPriority(9));
    List<String> low = submitEach(40, spec(100).putRequire("board", "late"));
    cluster.advance(20_000);
    var hold = ActRequest.newBuilder().setVerb(Verb.VERB_HOLD);
    hold.getSelectorBuilder().setId(urgent.getFirst());
    cluster.call(cluster.front(0).jobs()::act, hold.build());

    fleet.add(ToyMachine.hello("rig", 16).putLabels("board", "late"));
    cluster.advance(40_000);

    assertThat(low).allMatch(id -> fleet.job(id).hasResult());
  }

  /** These two labels have the same hash. */
  @ParameterizedTest
  @CsvSource({"4,0", "0,4"})
  void urgentJobsThatFitNoMachineKeepNoPermitsFromAShapeWithTheirHash(int cap, int poolSize) {
    limit(cap, poolSize);
    fleet.add(ToyMachine.hello("rig", 4).putLabels("board", "rpi3a"));
    submitEach(12, spec(100).putRequire("board", "rpi4B").setPriority(5));
    cluster.advance(2_000);

    List<String> fitting = submitEach(20, spec(1_000).putRequire("board", "rpi3a"));
    cluster.advance(30_000);

    assertThat(fitting).allMatch(id -> fleet.job(id).hasResult());
  }

  @Test
  void aJobThatWaitsForABusyDeviceKeepsNoPermitFromThoseThatNeedNone() {
    limit(1, 0);
    fleet.add(ToyMachine.hello("m", 4).putResources("gpu", 1));
    fleet.submit(job("other", 600_000).putUse("gpu", 1), 1);
    cluster.advance(1_000);
    fleet.submit(spec(100).putUse("gpu", 1), 1);
    cluster.advance(2_000);

    List<String> plain = submitEach(6, spec(100).setPriority(-1));
    cluster.advance(20_000);

    assertThat(plain).allMatch(id -> fleet.job(id).hasResult());
  }

  @Test
  void jobsThatFitNoMachineKeepNoPermitsThoughOtherQueuesFillTheFleet() {
    limit(2, 0);
    fleet.sweep(job("other", 500), 10_000);
    fleet.add(2, 4);
    fleet.submit(spec(100).putRequire("board", "mistyped").setPriority(9), 5);
    cluster.advance(2_000);

    List<String> plain = submitEach(12, spec(100));
    cluster.advance(20_000);

    assertThat(plain).allMatch(id -> fleet.job(id).hasResult());
  }

  @Test
  void aQueueGetsItsPermitsSoonBesideThousandsThatFitNoMachine() {
    fleet.add(1, 8);
    List<JobSpec> crowd = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      cap("crowd" + i, 1);
      crowd.add(job("crowd" + i, 100).putRequire("board", "mistyped").build());
    }
    // Keys spread them over the partitions, and so over the servers that lend their permits.
    for (int i = 0; i < 160; i++) {
      var some = SubmitRequest.newBuilder().addAllJobs(Lists.partition(crowd, 50).get(i % 40));
      cluster.call(cluster.front(0).jobs()::submit, some.setKey("crowd " + i).build());
    }
    limit(1, 0);
    String unfit = fleet.submit(spec(100).putRequire("board", "mistyped").setPriority(9), 1).get(0);
    cluster.advance(5_000);
    for (String id : submitEach(12, spec(60_000).putRequire("board", "late"))) {
      if (partitionOf(id) == partitionOf(unfit)) {
        var cancel = ActRequest.newBuilder().setVerb(Verb.VERB_CANCEL);
        cancel.getSelectorBuilder().setId(id);
        cluster.call(cluster.front(0).jobs()::act, cancel.build());
      }
    }

    fleet.add(ToyMachine.hello("rig", 1).putLabels("board", "late"));
    cluster.advance(10_000);

    assertThat(fleet.running()).hasSize(1);
  }

  private static int partitionOf(String job) {
    return BatchIds.home(requireNonNull(JobId.parse(job, BatchIds.MAX_PARTITIONS)).batch());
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

  private void cap(String queue, int jobs) {
    cluster.call(
        cluster.front(1).fleets()::setQueue,
        SetQueueRequest.newBuilder().setName(queue).setMaxRunning(jobs).build());
  }

  private void limit(int cap, int poolSize) {
    cap("q", cap);
    if (poolSize > 0) {
      pool = "seats";
      cluster.call(
          cluster.front(1).fleets()::setPool,
          SetPoolRequest.newBuilder().setName(pool).setSize(poolSize).build());
    }
  }
}
