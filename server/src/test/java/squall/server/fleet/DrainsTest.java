package squall.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.CompleteRequest;
import squall.api.Drain;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseRequest;
import squall.api.Preemptible;
import squall.api.RenewRequest;
import squall.api.RetireRequest;
import squall.api.SetFleetRequest;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

/** A drained machine gets no job, and none is called safe or gone while it may run one. */
class DrainsTest {
  private static final int PARTITIONS = 6;
  private static final long FOR_EVER_MS = 3_600_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  private void drain(Drain.Builder drain) {
    cluster.call(
        cluster.front(1).fleets()::setFleet, SetFleetRequest.newBuilder().setDrain(drain).build());
  }

  private Fleet zone(String name) {
    var request = FleetRequest.newBuilder().putLabels("zone", name).setMachines(1);
    return cluster.call(cluster.front(2).fleets()::getFleet, request.build());
  }

  @Test
  void aBusyMachineThatFallsSilentIsUnaccountedForUntilItsLeasesHaveRunOut() {
    ToyMachine silent = fleet.add(hello("m", 1).putLabels("zone", "a"));
    fleet.add(hello("other", 1).putLabels("zone", "b"));
    fleet.submit(job("q", FOR_EVER_MS), 2);
    cluster.advance(1_000);
    assertThat(zone("a").getUnaccounted()).as("the servers have just started").isTrue();
    cluster.advance(60_000);
    assertThat(zone("a").getUnaccounted()).isFalse();

    silent.vanish();
    cluster.advance(5_000);
    assertThat(zone("a").getTotal().getMachines()).isZero();
    assertThat(zone("a").getUnaccounted()).as("its stream is open").isTrue();
    assertThat(zone("b").getUnaccounted()).isFalse();
    cluster.advance(27_000);
    assertThat(zone("a").getUnaccounted()).as("its stream is closed").isTrue();
    cluster.advance(16_000);
    assertThat(zone("a").getUnaccounted()).as("a grace may have kept its leases").isTrue();
    cluster.advance(14_000);
    assertThat(zone("a").getUnaccounted()).isFalse();
  }

  @Test
  void withNoJobRunningNoMachineIsUnaccountedForAndTheSafeOnesAreCounted() {
    for (int i = 0; i < 5; i++) {
      fleet.add(hello("m" + i, 1).putLabels("zone", "a"));
    }
    assertThat(zone("a").getTotal().getSafeToStop()).isZero();
    drain(Drain.newBuilder().setLabel("zone=a"));
    cluster.advance(1_000);

    assertThat(zone("a").getTotal().getSafeToStop()).isEqualTo(5);
    assertThat(zone("a").getUnaccounted()).isFalse();
  }

  @Test
  void aDrainHoldsForSingleCallsAlsoForOneThatIsWaiting() {
    var pull = LeaseRequest.newBuilder().setWorker("desk").setSlots(1).setWaitMs(2_000);
    var waiting = cluster.start(cluster.front(0).leases()::acquire, pull.build());
    cluster.advance(100);
    drain(Drain.newBuilder().setMachine("desk"));
    drain(Drain.newBuilder().setLabel("zone=a"));
    fleet.submit(job("q", 1), 3);

    assertThat(cluster.await(waiting).getLeasesList()).isEmpty();
    pull.setWorker("other").setWaitMs(0);
    assertThat(cluster.call(cluster.front(0).leases()::acquire, pull.build()).getLeasesList())
        .hasSize(1);
    pull.putLabels("zone", "a");
    assertThat(cluster.call(cluster.front(0).leases()::acquire, pull.build()).getLeasesList())
        .isEmpty();
  }

  @Test
  void aWorkerThatMakesSingleCallsIsUnaccountedForWhileItHoldsALease() {
    fleet.add(hello("other", 1).putLabels("zone", "b"));
    fleet.submit(job("q", FOR_EVER_MS), 2);
    cluster.advance(40_000);
    var pull = LeaseRequest.newBuilder().setWorker("desk").setSlots(1).putLabels("zone", "a");
    Lease lease = cluster.call(cluster.front(0).leases()::acquire, pull.build()).getLeases(0);
    drain(Drain.newBuilder().setLabel("zone=a"));
    assertThat(zone("a").getUnaccounted()).isTrue();

    keepRenewing(lease, 0);
    assertThat(zone("a").getUnaccounted()).isTrue();
    assertThat(zone("b").getUnaccounted()).isFalse();
    keepRenewing(lease, 1);
    assertThat(zone("a").getUnaccounted()).as("it has moved to another server").isTrue();

    var done = CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    cluster.call(cluster.front(1).leases()::complete, done.build());
    assertThat(zone("a").getUnaccounted()).isFalse();
  }

  private void keepRenewing(Lease lease, int server) {
    var ref = LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch());
    var renewal = RenewRequest.newBuilder().addLeases(ref).build();
    for (int i = 0; i < 6; i++) {
      assertThat(cluster.call(cluster.front(server).leases()::renew, renewal).getLostList())
          .isEmpty();
      cluster.advance(10_000);
    }
  }

  @Test
  void drainsLeaveRoomInTheDirectoryForTokensAndServers() {
    IntFunction<Drain.Builder> nth = i -> Drain.newBuilder().setMachine("%0250d".formatted(i));
    IntStream.range(0, 1_450).mapToObj(nth).forEach(this::drain);

    assertThatThrownBy(() -> IntStream.range(1_450, 1_550).mapToObj(nth).forEach(this::drain))
        .hasMessageContaining("Lift some, or drain by label");

    drain(nth.apply(0).setNow(true));
    var lift = SetFleetRequest.newBuilder().setUndrain(nth.apply(0));
    cluster.call(cluster.front(1).fleets()::setFleet, lift.build());
    drain(nth.apply(2_000));
  }

  @Test
  void theLabelNameDrainsTheMachineOfThatName() {
    ToyMachine machine = fleet.add(hello("w1", 1));
    drain(Drain.newBuilder().setLabel("name=w1"));
    fleet.submit(job("q", 1), 1);
    cluster.advance(1_000);

    assertThat(machine.granted).isEmpty();
  }

  @Test
  void aServerThatWasCutOffGrantsNothingUntilItHasAskedForTheDrains() {
    ToyMachine machine = fleet.add(hello("m", 1));
    setPartitionsDown(true);
    cluster.setDirectoryDown(true);
    cluster.advance(10_000);
    setPartitionsDown(false);
    fleet.submit(job("q", 1), 1);
    cluster.advance(1_000);
    assertThat(machine.granted).isEmpty();

    cluster.advance(15_000);
    assertThat(machine.granted).as("a directory that is down stops no job for long").hasSize(1);
  }

  private void setPartitionsDown(boolean down) {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      cluster.partition(partition).setDown(down);
    }
  }

  @Test
  void aRetiredMachineThatIsBackAtAnotherServerHasNotLeft() {
    var _ = new ToyMachine(cluster, 0, hello("m", 1).putLabels("group", "g"));
    var request = RetireRequest.newBuilder().setGroup("g").addMachines("m").build();
    cluster.advance(100);
    cluster.call(cluster.front(2).fleets()::retire, request);
    cluster.advance(2_000);
    assertThat(cluster.call(cluster.front(2).fleets()::retire, request).getLeftList())
        .containsExactly("m");

    var _ = new ToyMachine(cluster, 1, hello("m", 1).putLabels("group", "g"));
    fleet.submit(job("q", FOR_EVER_MS), 1);
    cluster.advance(1_000);
    assertThat(cluster.call(cluster.front(2).fleets()::retire, request).getLeftList()).isEmpty();
  }

  @Test
  void aServerKeepsOnlyTheLowestOfAWorkersPreemptiblePriorities() {
    ToyMachine machine = fleet.add(hello("m", 1).putLabels("zone", "a"));
    for (int priority = 0; priority < 30_000; priority++) {
      machine.status.addPreemptible(Preemptible.newBuilder().setPriority(priority));
    }
    cluster.advance(1_500);

    assertThat(zone("a").getMachines(0).getStatus().getPreemptibleList())
        .isEqualTo(machine.status.getPreemptibleList().subList(0, 64));
  }
}
