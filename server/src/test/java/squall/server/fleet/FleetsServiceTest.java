package squall.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.Drain;
import squall.api.ExplainReply;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.JobRequest;
import squall.api.ListQueuesRequest;
import squall.api.Machine;
import squall.api.RetireRequest;
import squall.api.Sample;
import squall.api.SetFleetRequest;
import squall.api.SetQueueRequest;
import squall.api.TimelineRequest;
import squall.api.Token;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;
import squall.server.history.ClusterTotals;

class FleetsServiceTest {
  private static final long FOR_EVER_MS = 3_600_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  private Fleet look() {
    return cluster.call(
        cluster.front(2).fleets()::getFleet, FleetRequest.newBuilder().setMachines(9).build());
  }

  private void set(SetFleetRequest.Builder change) {
    cluster.call(cluster.front(1).fleets()::setFleet, change.build());
  }

  @Test
  void figuresAreMergedFromEveryServer() {
    fleet.add(hello("a1", 4).putLabels("zone", "a"));
    fleet.add(hello("a2", 4).putLabels("zone", "a"));
    fleet.add(hello("b1", 2).putLabels("zone", "b"));
    fleet.submit(job("q", FOR_EVER_MS).setSlots(2), 30);
    cluster.advance(500);

    assertThat(look().getTotal().getBusySlots()).isEqualTo(10);
    assertThat(look().getByLabelOrThrow("zone=a").getSlots()).isEqualTo(8);
    assertThat(look().getWantedSlots()).isEqualTo(60);
  }

  @Test
  void workersAreCountedByVersion() {
    fleet.add(hello("a", 1).setVersion("0.2.0"));
    fleet.add(hello("b", 1).setVersion("0.2.0"));
    fleet.add(1, 1);

    assertThat(look().getByVersionMap()).isEqualTo(Map.of("0.2.0", 2, "", 1));
  }

  @Test
  void aServerThatDoesNotAnswerIsNamed() {
    fleet.add(3, 4);
    cluster.setDeaf(0, true);

    assertThat(look().getTotal().getMachines()).isEqualTo(2);
    assertThat(look().getSilentServersList()).hasSize(1);
  }

  @Test
  void aMachineThatMissesARenewalIsCountedAsLateUntilItsStreamIsClosed() {
    fleet.add(3, 4);
    assertThat(look().getLateMachines()).isZero();
    fleet.machines.getFirst().vanish();
    cluster.advance(10_000);

    assertThat(look().getTotal().getMachines()).isEqualTo(2);
    assertThat(look().getLateMachines()).isEqualTo(1);
    cluster.advance(60_000);
    assertThat(look().getLateMachines()).isZero();
  }

  @Test
  void aJobThatFitsNowhereIsToldWhatIsLacking() {
    fleet.add(3, 4);

    var fit = cluster.call(cluster.front(0).fleets()::fit, job("q", 1).setSlots(8).build());
    assertThat(fit.getLack()).isEqualTo("3 of 3 have fewer than 8 slots");
  }

  @Test
  void machinesInDoubtAreCountedAtEveryServerIfTheyFit() {
    fleet.add(4, 8);
    fleet.add(1, 4);
    fleet.machines.stream().skip(1).forEach(machine -> machine.status.setInDoubt(true));
    cluster.advance(1_500);

    var fit = cluster.call(cluster.front(0).fleets()::fit, job("q", 1).setSlots(8).build());
    assertThat(fit.getFitting()).isEqualTo(4);
    assertThat(fit.getInDoubt()).isEqualTo(3);
  }

  @Test
  void aJobThatWaitsBesideFreeSlotsIsToldThatMemoryIsShort() {
    fleet.add(hello("m", 4).setMemoryMib(1_000));
    String sweep = fleet.sweep(job("q", FOR_EVER_MS).setMemoryMib(600), 3);
    cluster.advance(500);
    assertThat(fleet.running()).hasSize(1);

    for (String id : List.of(sweep, sweep + ":3")) {
      assertThat(explain(id).getReason()).isEqualTo("memory");
      assertThat(explain(id).getText()).contains("free memory", "600 MiB").doesNotContain("slots");
    }
    fleet.submit(job("q", FOR_EVER_MS), 3);
    cluster.advance(500);
    assertThat(explain(sweep).getText()).startsWith("It waits for free slots");
  }

  private ExplainReply explain(String id) {
    return cluster.call(
        cluster.front(0).jobs()::explain, JobRequest.newBuilder().setId(id).build());
  }

  @Test
  void machineHoursCountConnectedTimeAndAServerThatMissedSomeCatchesUp() {
    fleet.add(2, 4);
    cluster.setDeaf(2, true);
    cluster.advance(180_000);
    cluster.setDeaf(2, false);
    fleet.machines.forEach(ToyMachine::vanish);
    cluster.advance(180_000);

    assertThat(look().getMachineHours()).isCloseTo(0.1, withinPercentage(5));
  }

  @Test
  void aDrainedMachineIsSafeToStopOnlyOnceItsJobsHaveEnded() {
    ToyMachine drained = fleet.add(hello("m", 4).putLabels("zone", "a"));
    fleet.sweep(job("q", 3_000), 2_000);
    cluster.advance(100);
    Drain.Builder zone = Drain.newBuilder().setLabel("zone=a");
    set(SetFleetRequest.newBuilder().setDrain(zone));
    assertThat(look().getMachinesList()).noneMatch(Machine::getSafeToStop);

    cluster.advance(4_000);
    assertThat(look().getMachines(0).getSafeToStop()).isTrue();
    assertThat(drained.granted).hasSize(4);

    set(SetFleetRequest.newBuilder().setUndrain(zone));
    cluster.advance(200);
    assertThat(drained.running).hasSize(4);
  }

  @Test
  void aMachineThatJoinsUnderADrainGetsNothing() {
    set(SetFleetRequest.newBuilder().setDrain(Drain.newBuilder().setMachine("late")));
    fleet.submit(job("q", FOR_EVER_MS), 4);
    ToyMachine late = fleet.add(hello("late", 4));
    cluster.advance(2_000);

    assertThat(late.granted).isEmpty();
  }

  @Test
  void nearlyEmptyMachinesLeaveOnlyOnRequestAndTheirJobsRunOn() {
    for (int machine = 0; machine < 6; machine++) {
      fleet.submit(job("q", FOR_EVER_MS), 2);
      fleet.submit(job("q", 20_000), 6);
      fleet.add(1, 8);
    }
    cluster.advance(30_000);
    assertThat(fleet.machines).allMatch(machine -> machine.busySlots() == 2);

    set(SetFleetRequest.newBuilder().setConsolidate(true));
    cluster.advance(15_000);
    assertThat(fleet.machines).filteredOn(machine -> !machine.isGone()).hasSize(2);
    assertThat(fleet.running()).hasSize(12);
  }

  @Test
  void aLossOfMachinesShowsInTheTimelineWithinSecondsAndItsRequeuesLater() {
    fleet.add(6, 4);
    fleet.submit(job("q", FOR_EVER_MS), 24);
    cluster.advance(10_000);
    fleet.machines.subList(0, 2).forEach(ToyMachine::vanish);
    cluster.advance(8_000);
    var all = TimelineRequest.getDefaultInstance();
    var samples = cluster.call(cluster.front(0).fleets()::getTimeline, all).getSamplesList();
    assertThat(samples.stream().mapToInt(Sample::getLosses).sum()).isEqualTo(2);

    cluster.advance(27_000);
    samples = cluster.call(cluster.front(0).fleets()::getTimeline, all).getSamplesList();
    assertThat(samples.stream().mapToInt(Sample::getRequeues).sum()).isEqualTo(8);
    assertThat(samples.getLast().getQueued()).isEqualTo(8);
    assertThat(samples.stream().flatMap(sample -> sample.getLostMachinesList().stream()).distinct())
        .containsExactly("m0", "m1");
    assertThat(cluster.front(0).fleets().tally())
        .returns(2L, ClusterTotals::losses)
        .returns(8L, ClusterTotals::requeues);
  }

  @Test
  void machinesThatDieWithTheirServerAreCountedAsLost() {
    fleet.add(6, 4);
    cluster.advance(10_000);
    cluster.setDeaf(2, true);
    fleet.machines.get(2).vanish();
    fleet.machines.get(5).vanish();
    cluster.advance(45_000);

    assertThat(cluster.front(0).fleets().tally().losses()).isEqualTo(2);
  }

  /** See journal/bugs/machine-lost-with-its-server-has-no-name.md. */
  @Test
  @Tag("known-issue")
  void aMachineThatDiesWithItsServerIsNamedToo() {
    fleet.add(3, 4);
    fleet.submit(job("q", FOR_EVER_MS), 12);
    cluster.advance(10_000);
    cluster.setDeaf(2, true);
    fleet.machines.get(2).vanish();
    cluster.advance(60_000);

    var all = TimelineRequest.getDefaultInstance();
    var samples = cluster.call(cluster.front(0).fleets()::getTimeline, all).getSamplesList();
    assertThat(samples.stream().mapToInt(Sample::getLosses).sum()).isOne();
    var named = samples.stream().flatMap(it -> it.getLostMachinesList().stream()).toList();
    assertThatThrownBy(() -> assertThat(named).as("lost machines").contains("m2"))
        .hasMessageContaining("lost machines");
  }

  @Test
  void machinesThatLeaveAsPlannedAreNotLost() {
    fleet.add(hello("retired", 4).putLabels("group", "g"));
    ToyMachine drained = fleet.add(hello("drained", 4));
    ToyMachine idle = fleet.add(hello("idle", 4));
    ToyMachine reclaimed = fleet.add(hello("reclaimed", 4));
    cluster.advance(10_000);
    var retire = RetireRequest.newBuilder().setGroup("g").addMachines("retired").build();
    cluster.call(cluster.front(0).fleets()::retire, retire);
    cluster.advance(2_000);
    set(SetFleetRequest.newBuilder().setDrain(Drain.newBuilder().setMachine("drained")));
    idle.status.setLeaving(true).setIdleExit(true);
    reclaimed.status.setLeaving(true);
    cluster.advance(2_000);
    List.of(drained, idle, reclaimed).forEach(ToyMachine::vanish);
    cluster.advance(60_000);

    assertThat(cluster.front(0).fleets().tally())
        .returns(3L, ClusterTotals::retirements)
        .returns(1L, ClusterTotals::losses);
  }

  @Test
  void queuesAreSearchedAndListedInPagesBusiestFirst() {
    for (int jobs = 1; jobs <= 7; jobs++) {
      fleet.submit(job("Team-" + jobs, FOR_EVER_MS), (jobs + 1) / 2);
    }
    fleet.submit(job("other", FOR_EVER_MS), 9);
    var request = ListQueuesRequest.newBuilder().setSearch("tEAM").setLimit(3);
    List<String> names = new ArrayList<>();
    do {
      var page = cluster.call(cluster.front(names.size()).fleets()::listQueues, request.build());
      assertThat(page.getTotal()).isEqualTo(7);
      page.getQueuesList().forEach(queue -> names.add(queue.getName().substring(5)));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());

    assertThat(names).containsExactly("7", "5", "6", "3", "4", "1", "2");
    var foreign = request.setPageToken("s1.0").build();
    assertThat(cluster.refusal(cluster.front(0).fleets()::listQueues, foreign))
        .hasMessageContaining("not a page token");
  }

  @Test
  void aLimitedTokenCannotOutweighOrStopOthers() {
    cluster.useToken(Token.newBuilder().setName("team").setQueuePrefix("team-").build());
    var heavier = SetQueueRequest.newBuilder().setName("team-tests").setWeight(100).build();
    var brake = SetFleetRequest.newBuilder().setBraked(true).build();

    assertThat(cluster.refusal(cluster.front(0).fleets()::setQueue, heavier).getStatus().getCode())
        .isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(cluster.refusal(cluster.front(0).fleets()::setFleet, brake).getStatus().getCode())
        .isEqualTo(Status.Code.PERMISSION_DENIED);
  }
}
