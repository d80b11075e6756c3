package squall.server.renting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import io.grpc.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Ability;
import squall.api.Autoscaler;
import squall.api.Group;
import squall.api.GroupMachine;
import squall.api.GroupRequest;
import squall.api.Hello;
import squall.api.Preemptible;
import squall.api.RetireRequest;
import squall.api.SetFleetRequest;
import squall.api.SetQueueRequest;
import squall.api.SetupFailure;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.api.WaitingJobs;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

/** The calls that an autoscaler makes. */
class MachineGroupsTest {
  private static final long FOR_EVER_MS = 3_600_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  private ToyMachine member(String name) {
    return fleet.add(hello(name, 4).putLabels("group", "spot"));
  }

  private Group look() {
    return cluster.call(
        cluster.front(2).fleets()::getGroup, GroupRequest.newBuilder().setName("spot").build());
  }

  private static RetireRequest request(boolean now, String... names) {
    return RetireRequest.newBuilder()
        .setGroup("spot")
        .addAllMachines(List.of(names))
        .setNow(now)
        .build();
  }

  private List<String> retire(boolean now, String... names) {
    return cluster.call(cluster.front(1).fleets()::retire, request(now, names)).getLeftList();
  }

  @Test
  void everyMachineIsListedAndOnlyTheGroupsAreItsKinds() {
    member("a");
    member("b");
    fleet.add(hello("other", 8));
    cluster.advance(100);

    assertThat(look().getMachinesList())
        .extracting(GroupMachine::getName, GroupMachine::getOutside)
        .containsExactlyInAnyOrder(tuple("a", false), tuple("b", false), tuple("other", true));
    assertThat(look().getKindsList()).singleElement().matches(kind -> kind.getSlots() == 4);
    assertThat(look().getIncomplete()).isFalse();

    cluster.setDeaf(0, true);
    assertThat(look().getMachinesList()).hasSize(2);
    assertThat(look().getIncomplete()).isTrue();
  }

  @Test
  void aRareKindShowsAmongManyLikeMachines() {
    for (int i = 1; i <= 250; i++) {
      fleet.add(hello("m" + i, i < 250 ? 4 : 64).putLabels("group", "spot").setInstance(i));
    }
    cluster.advance(100);

    assertThat(look().getKindsList()).extracting(Hello::getSlots).containsExactly(4, 64);
  }

  @Test
  void waitingJobsAreThoseThatCapsAndTheBrakeWouldLetStart() {
    fleet.sweep(job("free", 1).setMemoryMib(500).putRequire("os", "linux"), 2_000);
    fleet.sweep(job("capped", 1).setSlots(2), 2_000);
    var cap = SetQueueRequest.newBuilder().setName("capped").setMaxRunning(7).build();
    cluster.call(cluster.front(0).fleets()::setQueue, cap);

    assertThat(look().getWaitingList())
        .extracting(
            WaitingJobs::getJobs,
            WaitingJobs::getSlots,
            WaitingJobs::getMemoryMib,
            WaitingJobs::getRequireCount)
        .containsExactly(tuple(2_000L, 1, 500, 1), tuple(7L, 2, 0, 0));

    cluster.call(
        cluster.front(0).fleets()::setFleet, SetFleetRequest.newBuilder().setBraked(true).build());
    assertThat(look().getWaitingList()).isEmpty();
  }

  @Test
  void manySmallSetsAreMergedAndNoJobIsLeftOut() {
    for (int from = 0; from < 6_000; from += 500) {
      fleet.submit(
          IntStream.range(from, from + 500)
              .mapToObj(i -> job("q", 1).setSetupScript("fetch " + i).build())
              .toList());
    }

    assertThat(look().getWaitingList()).hasSize(5_001);
    assertThat(look().getWaiting(0))
        .returns("*", WaitingJobs::getSetupKey)
        .returns(1_000L, WaitingJobs::getJobs);
  }

  @Test
  void aSetupsPassesAndFailuresAreCountedWithinTheGroup() {
    fleet.sweep(job("q", FOR_EVER_MS).setSetupScript("fetch"), 100);
    String key = look().getWaiting(0).getSetupKey();
    member("a").status.addPassedSetups(key);
    member("b").status.addFailedSetups(SetupFailure.newBuilder().setSetupKey(key));
    member("c").status.addFailedSetups(SetupFailure.newBuilder().setSetupKey(key));
    fleet.add(hello("other", 4)).status.addPassedSetups(key);
    cluster.advance(2_000);

    assertThat(look().getWaiting(0))
        .returns(1, WaitingJobs::getSetupPasses)
        .returns(2, WaitingJobs::getSetupFailures);
  }

  @Test
  void onlyTheGroupsIdleMachinesRetireUnlessJobsAreToBeHandedBack() {
    ToyMachine busy = member("busy");
    fleet.submit(job("q", FOR_EVER_MS), 1);
    cluster.advance(500);
    member("idle");
    ToyMachine other = fleet.add(hello("other", 4));
    cluster.advance(100);

    assertThat(retire(false, "busy", "idle", "other", "unknown")).isEmpty();
    cluster.advance(1_000);
    assertThat(retire(false, "busy", "idle", "other", "unknown")).containsExactly("idle");
    assertThat(busy.running).hasSize(1);

    retire(true, "busy", "other");
    cluster.advance(1_000);
    assertThat(retire(true, "busy", "other")).containsExactly("busy");
    assertThat(other.running).hasSize(1);
  }

  @Test
  void aMachineThatIsGrantedAJobAsItRetiresKeepsItAndTakesMore() {
    int raced = 0;
    for (int delayMs = 0; delayMs < 30; delayMs++) {
      ToyMachine machine = member("m" + delayMs);
      cluster.advance(100);
      var submit = SubmitRequest.newBuilder().addJobs(job("q", 5_000)).build();
      var _ = cluster.start(cluster.front(0).jobs()::submit, submit);
      cluster.advance(delayMs);
      retire(false, "m" + delayMs);
      cluster.advance(1_000);

      assertThat(machine.isGone()).isEqualTo(machine.granted.isEmpty());
      if (!machine.isGone()) {
        raced++;
        fleet.submit(job("q", 1_000), 1);
        cluster.advance(6_000);
        assertThat(machine.granted).hasSizeGreaterThan(1);
      }
      ToyMachine sweeper = member("sweeper");
      cluster.advance(6_000);
      retire(false, "m" + delayMs, "sweeper");
      cluster.advance(1_000);
      assertThat(sweeper.isGone()).isTrue();
    }
    assertThat(raced).isBetween(1, 29);
  }

  @Test
  void aBusyMachineIsGivenBackOnlyOnceItsJobsCanMove() {
    ToyMachine stubborn = member("stubborn");
    stubborn.lingers = true;
    ToyMachine signalled = member("signalled");
    signalled.lingers = true;
    signalled.status.addPreemptible(Preemptible.newBuilder().setSlots(4));
    fleet.submit(job("q", 20_000), 20);
    cluster.advance(2_000);
    RetireRequest request =
        request(false, "stubborn", "signalled").toBuilder().setWhenMovable(true).build();

    cluster.call(cluster.front(1).fleets()::retire, request);
    cluster.advance(5_000);
    assertThat(retire(false, "stubborn", "signalled")).containsExactly("signalled");
    assertThat(stubborn.running).hasSize(4);

    cluster.advance(20_000);
    assertThat(stubborn.granted).hasSize(4);
  }

  @Test
  void waitingJobsSayWhatAWorkerMustBeAbleToDoAndAnyLargeSweepThatTheyAreOf() {
    String large = fleet.sweep(job("q", 1), 20_000);
    fleet.submit(job("q", 1).addReports("tap:-"), 1);

    assertThat(look().getWaiting(0).getSweep()).isEqualTo(large);
    assertThat(look().getWaiting(1).getAbilitiesList()).contains(Ability.ABILITY_REPORTS);
  }

  @Test
  void autoscalersHearOfEachOtherAtAnyServerUntilOneFallsSilent() {
    var first = Autoscaler.newBuilder().setId("first").addGroups("a").setTtlMs(10_000);
    Autoscaler second = first.clone().setId("second").build();
    cluster.call(cluster.front(0).fleets()::announce, first.setSequence(2).build());
    cluster.call(cluster.front(0).fleets()::announce, first.clone().setSequence(1).build());

    cluster.setDeaf(0, true);
    assertThat(cluster.call(cluster.front(1).fleets()::announce, second).getOthersList())
        .containsExactly(first.build());
    cluster.advance(10_000);
    assertThat(cluster.call(cluster.front(2).fleets()::announce, second).getOthersList()).isEmpty();
  }

  @Test
  void aLimitedTokenRetiresNothing() {
    cluster.useToken(Token.newBuilder().setName("team").setQueuePrefix("team-").build());

    assertThat(
            cluster
                .refusal(cluster.front(0).fleets()::retire, request(true, "a"))
                .getStatus()
                .getCode())
        .isEqualTo(Status.Code.PERMISSION_DENIED);
  }
}
