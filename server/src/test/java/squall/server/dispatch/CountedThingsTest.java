package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.ActRequest;
import squall.api.ExplainReply;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.GroupRequest;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.ListPoolsRequest;
import squall.api.ListQueuesRequest;
import squall.api.Pool;
import squall.api.Queue;
import squall.api.Selector;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.api.Verb;
import squall.api.WaitingJobs;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

/** The cluster's pools, and machines' resources. */
class CountedThingsTest {
  private static final long FOR_EVER_MS = 3_600_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  private static JobSpec.Builder licensed(String queue, long runMs) {
    return job(queue, runMs).setPool("seats");
  }

  private Pool resize(int size) {
    return cluster.call(
        cluster.front(1).fleets()::setPool,
        SetPoolRequest.newBuilder().setName("seats").setSize(size).build());
  }

  private void cap(String queue, int jobs) {
    cluster.call(
        cluster.front(1).fleets()::setQueue,
        SetQueueRequest.newBuilder().setName(queue).setMaxRunning(jobs).build());
  }

  private long seatsTaken() {
    return fleet.running().filter(lease -> !lease.getSpec().getPool().isEmpty()).count();
  }

  /** The mean number of seats taken over some time, which must never be above the most. */
  private double seatsOver(long forMs, int most) {
    long sum = 0;
    for (long ms = 0; ms < forMs; ms += 10) {
      cluster.advance(10);
      assertThat(seatsTaken()).isLessThanOrEqualTo(most);
      sum += seatsTaken();
    }
    return 10.0 * sum / forMs;
  }

  private ExplainReply explain(String id) {
    return cluster.call(
        cluster.front(0).jobs()::explain, JobRequest.newBuilder().setId(id).build());
  }

  private Fleet look() {
    return cluster.call(cluster.front(2).fleets()::getFleet, FleetRequest.getDefaultInstance());
  }

  private List<WaitingJobs> demand() {
    return cluster
        .call(cluster.front(2).fleets()::getGroup, GroupRequest.newBuilder().setName("g").build())
        .getWaitingList();
  }

  @Test
  void anUnknownPoolRunsNothingUntilItIsMadeAndIsNoQueue() {
    fleet.add(3, 8);
    String id = fleet.submit(licensed("a", FOR_EVER_MS), 5).getLast();
    assertThat(seatsOver(2_000, 0)).isZero();
    assertThat(explain(id).getText()).contains("'seats' does not exist");
    assertThat(demand()).isEmpty();

    resize(3);
    cluster.advance(500);

    assertThat(explain(id).getReason()).isEqualTo("pool");
    assertThat(
            cluster
                .call(cluster.front(0).fleets()::listPools, ListPoolsRequest.getDefaultInstance())
                .getPoolsList())
        .containsExactly(
            Pool.newBuilder().setName("seats").setSize(3).setRunning(3).setWaiting(2).build());
    assertThat(
            cluster
                .call(cluster.front(0).fleets()::listQueues, ListQueuesRequest.getDefaultInstance())
                .getQueuesList())
        .map(Queue::getName)
        .containsExactly("a");
    assertThat(
            cluster
                .call(cluster.front(0).jobs()::count, Selector.getDefaultInstance())
                .getRunning())
        .isEqualTo(3);
  }

  @Test
  void aPoolIsKeptFullAndNeverExceededThroughResizesAndItsRemoval() {
    fleet.add(6, 8);
    resize(10);
    fleet.sweep(licensed("a", 1_000), 2_000);
    fleet.submit(licensed("b", 1_300), 300);
    assertThat(seatsOver(10_000, 10)).isGreaterThan(9);

    resize(3);
    seatsOver(1_400, 10);
    assertThat(seatsOver(5_000, 3)).isGreaterThan(2.7);

    resize(0);
    resize(20);
    assertThat(seatsOver(5_000, 20)).isGreaterThan(18);

    resize(0);
    seatsOver(1_400, 20);
    assertThat(seatsOver(2_000, 0)).isZero();
  }

  @Test
  void aLostMachinesSeatsComeBackOnlyWithTheirLeases() {
    resize(2);
    ToyMachine lost = fleet.add(hello("lost", 8));
    fleet.submit(licensed("a", FOR_EVER_MS), 4);
    cluster.advance(1_000);
    lost.vanish();
    ToyMachine other = fleet.add(hello("other", 8));

    cluster.advance(25_000);
    assertThat(other.running).isEmpty();
    cluster.advance(10_000);
    assertThat(other.running).hasSize(2);
  }

  @Test
  void aNewQueueGetsItsShareOfAPoolThatAnOldSweepFills() {
    fleet.add(3, 8);
    resize(2);
    fleet.sweep(licensed("old", 1_000), 2_000);
    cluster.advance(10_000);

    List<String> late = fleet.submit(licensed("new", 1_000), 5);
    seatsOver(8_000, 2);

    assertThat(late).noneMatch(id -> fleet.job(id).getState() == JOB_STATE_QUEUED);
  }

  @Test
  void jobsUnderACapAndInAPoolGetBothPermitsAndHoldUpNoOthers() {
    fleet.add(6, 8);
    resize(2);
    cap("a", 6);
    IntStream.range(0, 60).forEach(_ -> fleet.submit(licensed("a", 1_000), 1));
    cluster.advance(2_000);
    List<String> plain =
        IntStream.range(0, 20).mapToObj(_ -> fleet.submit(job("a", 1_000), 1).getFirst()).toList();

    assertThat(seatsOver(10_000, 2)).isGreaterThan(1.7);
    assertThat(plain).noneMatch(id -> fleet.job(id).getState() == JOB_STATE_QUEUED);
  }

  @Test
  void aHeldOrCappedQueueKeepsNoSeatFromAnother() {
    fleet.add(6, 8);
    cap("capped", 1);
    fleet.sweep(licensed("held", 1_000).setPriority(1), 2_000);
    var hold =
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_HOLD)
            .setSelector(Selector.newBuilder().setQueue("held"));
    cluster.call(cluster.front(0).jobs()::act, hold.build());
    fleet.sweep(licensed("capped", 1_000).setPriority(1), 2_000);
    cluster.advance(2_000);
    fleet.submit(licensed("free", 1_000), 100);
    resize(5);

    assertThat(seatsOver(10_000, 5)).isGreaterThan(4.5);
  }

  @Test
  void machinesAreWantedOnlyForTheSeatsThatAreLeft() {
    resize(10);
    fleet.sweep(licensed("a", FOR_EVER_MS).setSlots(2), 50_000);
    fleet.add(1, 8);
    cluster.advance(2_000);

    assertThat(demand()).map(WaitingJobs::getJobs).containsExactly(6L);
    assertThat(look().getWantedSlots()).isEqualTo(20);
  }

  @Test
  void badNamesAndCountsAreRefusedAndSoIsALimitedToken() {
    for (JobSpec.Builder job :
        List.of(
            job("a", 1).setPool("{column}"),
            job("a", 1).putUse("gpu", 0),
            job("a", 1).putUse("GPU 1", 1))) {
      var request = SubmitRequest.newBuilder().addJobs(job).build();
      assertThat(cluster.refusal(cluster.front(0).jobs()::submit, request))
          .hasMessageContaining("INVALID_ARGUMENT");
    }
    var request = SetPoolRequest.newBuilder().setName("seats");
    assertThat(cluster.refusal(cluster.front(0).fleets()::setPool, request.build()))
        .hasMessageContaining("`size`");
    cluster.useToken(Token.newBuilder().setName("team").setQueuePrefix("a").build());
    assertThat(cluster.refusal(cluster.front(0).fleets()::setPool, request.setSize(1).build()))
        .hasMessageContaining("limited token");
  }

  @Test
  void jobsTakeOnlyTheResourcesThatAreFreeAndOthersFillTheSlotsBesideThem() {
    ToyMachine plain = fleet.add(hello("plain", 4));
    ToyMachine gpus = fleet.add(hello("gpus", 8).putResources("gpu", 2));
    String last = fleet.submit(job("a", FOR_EVER_MS).putUse("gpu", 1).setPriority(1), 5).getLast();
    String tooMany = fleet.submit(job("a", 1).putUse("gpu", 3), 1).getFirst();
    cluster.advance(3_000);
    fleet.submit(job("a", FOR_EVER_MS), 20);
    cluster.advance(1_000);

    assertThat(plain.running).hasSize(4).allMatch(lease -> lease.getSpec().getUseCount() == 0);
    assertThat(gpus.running)
        .hasSize(8)
        .filteredOn(lease -> lease.getSpec().getUseCount() > 0)
        .hasSize(2);
    assertThat(explain(last).getReason()).isEqualTo("resource");
    assertThat(explain(tooMany).getText()).contains("2 of 2 lack the resource gpu=3");
    assertThat(look().getTotal().getBusyResourcesMap()).containsEntry("gpu", 2L);
    assertThat(demand()).anyMatch(jobs -> jobs.getUseOrDefault("gpu", 0) == 3);
  }

  @Test
  void aJobThatUsesAllDevicesIsNotStarvedByThoseThatUseOne() {
    ToyMachine gpus = fleet.add(hello("gpus", 8).putResources("gpu", 2));
    fleet.submit(job("a", 1_500).putUse("gpu", 1), 1);
    fleet.submit(job("a", 3_000).putUse("gpu", 1), 100);
    cluster.advance(500);
    String both = fleet.submit(job("a", 1_000).putUse("gpu", 2).setPriority(1), 1).getFirst();
    cluster.advance(1_500);
    fleet.submit(job("a", FOR_EVER_MS), 3);
    cluster.advance(200);
    assertThat(gpus.running).hasSize(4);

    cluster.advance(2_000);
    assertThat(fleet.job(both).getState()).isNotEqualTo(JOB_STATE_QUEUED);
  }

  @Test
  void aJobThatAnIdleMachineDeclinesIsNotOfferedToItWithoutEnd() {
    ToyMachine gpus = fleet.add(hello("gpus", 8).putResources("gpu", 2));
    fleet.submit(job("a", FOR_EVER_MS).putUse("gpu", 1), 1);
    cluster.advance(500);
    fleet.submit(job("a", 1_000).putUse("gpu", 2).setPriority(1), 1);
    cluster.advance(500);
    long idleSteps = stepsInASecond();

    fleet.submit(job("a", 1_000).putUse("gpu", 1), 1);
    cluster.advance(500);

    assertThat(gpus.running).hasSize(1);
    assertThat(stepsInASecond()).isLessThan(10 * idleSteps);
  }

  private long stepsInASecond() {
    long before = cluster.world().steps();
    cluster.advance(1_000);
    return cluster.world().steps() - before;
  }

  @Test
  void aSingleCallGetsNoMoreThanItsFreeResources() {
    fleet.submit(job("a", 1).putUse("gpu", 2), 9);
    var request = LeaseRequest.newBuilder().setWorker("w").setSlots(9).putResources("gpu", 5);

    assertThat(cluster.call(cluster.front(0).leases()::acquire, request.build()).getLeasesList())
        .hasSize(2);
  }

  @Test
  void aSingleCallMayBeDedicatedToo() {
    fleet.submit(job("q", 1_000), 1);
    String asks = fleet.submit(job("q", 1_000).putRequire("disk", "fast"), 1).getFirst();
    fleet.cluster.advance(1_000);
    var pull = LeaseRequest.newBuilder().setWorker("w").setSlots(2).putLabels("disk", "fast");

    LeaseReply reply =
        fleet.cluster.call(
            fleet.cluster.front(0).leases()::acquire, pull.setDedicated(true).build());

    assertThat(reply.getLeasesList()).map(Lease::getJobId).containsExactly(asks);
  }

  @Test
  void aDedicatedMachineTakesOnlyJobsThatAskForWhatItHas() {
    fleet.add(hello("dear", 8).putLabels("disk", "fast").putResources("gpu", 2).setDedicated(true));
    String plain = fleet.submit(job("plain", FOR_EVER_MS).setPriority(1), 4).getFirst();
    fleet.submit(job("labelled", FOR_EVER_MS).putRequire("disk", "fast"), 1);
    fleet.submit(job("gpu", FOR_EVER_MS).putUse("gpu", 1), 1);
    cluster.advance(2_000);

    assertThat(fleet.running())
        .map(lease -> lease.getSpec().getQueue())
        .containsExactlyInAnyOrder("labelled", "gpu");
    assertThat(explain(plain).getText()).contains("1 of 1 are dedicated");
  }
}
