package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.CompleteRequest;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRequest;
import squall.api.Outcome;
import squall.api.ReleaseRequest;
import squall.api.SetFleetRequest;
import squall.api.SetQueueRequest;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

class DispatchTest {
  private static final long FOR_EVER_MS = 3_600_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;
  private final Random random = new Random(1);

  private List<String> acquire(int server, int slots) {
    var request = LeaseRequest.newBuilder().setWorker("w").setSlots(slots).build();
    var reply = cluster.call(cluster.front(server).leases()::acquire, request);
    return reply.getLeasesList().stream().map(Lease::getJobId).toList();
  }

  private void set(SetQueueRequest.Builder settings) {
    cluster.call(cluster.front(1).fleets()::setQueue, settings.build());
  }

  /** One submission, with run times that keep its jobs from ending together. */
  private void submitVaried(JobSpec.Builder job, int count) {
    fleet.submit(
        IntStream.range(0, count)
            .mapToObj(_ -> job.setCommand(1, "" + random.nextInt(2_000, 8_000)).build())
            .toList());
  }

  @Test
  void aCallAtAnyServerSeesEveryEarlierSubmissionByPriorityAndThenAge() {
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      expected.addAll(fleet.submit(job("q", 1), 1));
    }
    expected.addFirst(fleet.submit(job("q", 1).setPriority(1), 1).getFirst());

    for (int i = 0; i < 10; i++) {
      assertThat(acquire(i, 1)).containsExactly(expected.get(i));
    }
    assertThat(acquire(0, 1)).isEmpty();
  }

  @Test
  void aCallWithNoFreeSlotsGetsAnEmptyReply() {
    fleet.submit(job("q", 1), 1);

    assertThat(acquire(0, 0)).isEmpty();
  }

  @Test
  void jobsInOnePartitionFillEverySlotAtEveryServer() {
    fleet.submit(job("q", FOR_EVER_MS), 2_000);
    fleet.add(60, 25);
    cluster.advance(500);

    assertThat(fleet.running()).hasSize(1_500);
  }

  @Test
  void anUrgentJobTakesOneOfTheNextFreeSlots() {
    fleet.sweep(job("bulk", 5_000), 3_000_000);
    fleet.add(9, 4);
    cluster.advance(4_000);
    String urgent = fleet.submit(job("bulk", FOR_EVER_MS).setPriority(1), 1).getFirst();
    cluster.advance(1_200);

    assertThat(fleet.job(urgent).getState()).isEqualTo(JOB_STATE_RUNNING);
  }

  @Test
  void queuesShareSlotsByWeightWhereverTheirJobsAreStored() {
    set(SetQueueRequest.newBuilder().setName("two").setWeight(2));
    set(SetQueueRequest.newBuilder().setName("four").setWeight(4));
    fleet.sweep(job("one", 4_700), 1_000_000);
    submitVaried(job("two", 0), 10_000);
    IntStream.range(0, 20).forEach(_ -> submitVaried(job("four", 0), 500));
    fleet.add(28, 25);
    cluster.advance(30_000);

    assertThat(fleet.running("one")).isCloseTo(100, withinPercentage(5));
    assertThat(fleet.running("two")).isCloseTo(200, withinPercentage(5));
    assertThat(fleet.running("four")).isCloseTo(400, withinPercentage(5));

    set(SetQueueRequest.newBuilder().setName("one").setWeight(8));
    cluster.advance(15_000);
    assertThat(fleet.running("one")).isCloseTo(400, withinPercentage(5));
  }

  @Test
  void oneSlotAlternatesBetweenQueues() {
    fleet.submit(job("a", 100), 50);
    fleet.submit(job("b", 100), 50);
    fleet.add(1, 1);
    cluster.advance(3_000);

    List<Lease> granted = fleet.machines.getFirst().granted.subList(0, 20);
    assertThat(granted).filteredOn(lease -> lease.getSpec().getQueue().equals("b")).hasSize(10);
  }

  @Test
  void aSmallSweepIsNotStuckBehindALargeOneInTheSameQueue() {
    fleet.sweep(job("q", 1_000), 3_000_000);
    fleet.add(3, 4);
    String small = fleet.sweep(job("q", 1_000), 12);
    cluster.advance(4_500);

    assertThat(fleet.status(small).getSucceeded()).isEqualTo(12);
  }

  @Test
  void tenThousandQueuesEachGetASlotBeforeAnyGetsTwo() {
    for (int round = 0; round < 2; round++) {
      fleet.submit(
          IntStream.range(0, 10_000).mapToObj(i -> job("q" + i, FOR_EVER_MS).build()).toList());
    }
    cluster.advance(100);
    fleet.add(hello("large", 10_000));
    cluster.advance(2_000);

    assertThat(fleet.running().map(lease -> lease.getSpec().getQueue()).distinct()).hasSize(10_000);
  }

  @Test
  void jobsGoOnlyWhereTheyFitAndThoseThatFitNowhereBlockNothing() {
    String nowhere =
        fleet.submit(job("q", FOR_EVER_MS).putRequire("gpu", "yes"), 10_000).getFirst();
    fleet.submit(job("q", FOR_EVER_MS).setSlots(64), 100);
    fleet.submit(job("big", FOR_EVER_MS).setMemoryMib(3_000), 10);
    fleet.submit(job("arm", FOR_EVER_MS).putRequire("arch", "arm"), 3);
    fleet.submit(job("q", FOR_EVER_MS), 10);
    ToyMachine plain = fleet.add(hello("plain", 16).setMemoryMib(7_000));
    ToyMachine arm = fleet.add(hello("arm", 16).setMemoryMib(2_000).putLabels("arch", "arm"));
    cluster.advance(500);

    assertThat(fleet.running("q")).isEqualTo(10);
    assertThat(plain.running).filteredOn(l -> l.getSpec().getQueue().equals("big")).hasSize(2);
    assertThat(arm.running).filteredOn(l -> l.getSpec().getQueue().equals("arm")).hasSize(3);
    assertThat(fleet.running()).hasSize(15);
    assertThat(fleet.job(nowhere).getState()).isEqualTo(JOB_STATE_QUEUED);
  }

  @Test
  void aWholeMachineJobStartsAmongEndlessNarrowOnesWithinAboutTheLongestJob() {
    IntStream.range(0, 3).forEach(_ -> submitVaried(job("q", 0), 10_000));
    fleet.add(6, 16);
    cluster.advance(10_000);
    String wide = fleet.submit(job("q", FOR_EVER_MS).setSlots(16), 1).getFirst();
    cluster.advance(11_000);

    assertThat(fleet.job(wide).getState()).isEqualTo(JOB_STATE_RUNNING);
    assertThat(fleet.machines).allMatch(machine -> machine.busySlots() >= 15);
  }

  @Test
  void aQueuesCapIsNeverExceededAndIsUsedInFull() {
    set(SetQueueRequest.newBuilder().setName("licensed").setMaxRunning(5));
    fleet.add(6, 8);
    int[] most = {0};
    cluster
        .world()
        .afterEachStep(() -> most[0] = (int) Math.max(most[0], fleet.running("licensed")));
    List<String> ids = new ArrayList<>();
    IntStream.range(0, 50).forEach(_ -> ids.addAll(fleet.submit(job("licensed", 1_000), 1)));
    cluster.advance(12_000);

    assertThat(most[0]).isEqualTo(5);
    assertThat(ids).allMatch(id -> fleet.job(id).hasResult());
  }

  @Test
  void aCapsPermitsFindTheJobsThatFitBesideManyIdleCappedQueues() {
    for (int queue = 0; queue <= 100; queue++) {
      set(SetQueueRequest.newBuilder().setName("q" + queue).setMaxRunning(1));
      for (int i = 0; i < 4; i++) {
        fleet.submit(job("q" + queue, 1).putRequire("gpu", "yes"), 2);
      }
    }
    fleet.add(3, 4);
    List<String> ids = new ArrayList<>();
    IntStream.range(0, 10).forEach(_ -> ids.addAll(fleet.submit(job("q0", 100), 1)));
    cluster.advance(90_000);

    assertThat(ids).allMatch(id -> fleet.job(id).hasResult());
  }

  @Test
  void aRaisedCapWakesEveryMachineThatItsManyLinesNeed() {
    set(SetQueueRequest.newBuilder().setName("q").setMaxRunning(1));
    fleet.submit(
        IntStream.range(0, 300)
            .mapToObj(i -> job("q", FOR_EVER_MS).setPriority(i).build())
            .toList());
    fleet.add(300, 1);
    set(SetQueueRequest.newBuilder().setName("q").setMaxRunning(0));
    cluster.advance(300);

    assertThat(fleet.running()).hasSize(300);
  }

  @Test
  void aJobThatNeedsMostOfTheMemoryStartsAmongEndlessSmallOnes() {
    IntStream.range(0, 2).forEach(_ -> submitVaried(job("q", 0).setMemoryMib(1_000), 5_000));
    fleet.add(hello("only", 16).setMemoryMib(8_000));
    cluster.advance(10_000);
    String large = fleet.submit(job("q", FOR_EVER_MS).setMemoryMib(7_000), 1).getFirst();
    cluster.advance(11_000);

    assertThat(fleet.job(large).getState()).isEqualTo(JOB_STATE_RUNNING);
  }

  @Test
  void nothingStartsUnderTheBrake() {
    fleet.add(3, 4);
    cluster.call(
        cluster.front(0).fleets()::setFleet, SetFleetRequest.newBuilder().setBraked(true).build());
    fleet.sweep(job("q", FOR_EVER_MS), 5_000);
    cluster.advance(2_000);
    assertThat(fleet.running()).isEmpty();

    cluster.call(
        cluster.front(1).fleets()::setFleet, SetFleetRequest.newBuilder().setBraked(false).build());
    cluster.advance(200);
    assertThat(fleet.running()).hasSize(12);
  }

  @Test
  void aMachineThatMissesARenewalGetsNoMoreJobs() {
    ToyMachine dead = fleet.add(hello("dead", 4));
    cluster.advance(1_500);
    dead.vanish();
    cluster.advance(2_500);
    String id = fleet.submit(job("q", 1), 1).getFirst();
    cluster.advance(500);

    assertThat(fleet.job(id).getEpoch()).isZero();
  }

  @Test
  void newWorkFillsBusyMachinesFirst() {
    ToyMachine first = new ToyMachine(cluster, 0, hello("first", 8));
    ToyMachine second = new ToyMachine(cluster, 0, hello("second", 8));
    for (int i = 0; i < 8; i++) {
      fleet.submit(job("q", FOR_EVER_MS), 1);
      cluster.advance(300);
    }

    assertThat(List.of(first.busySlots(), second.busySlots())).containsExactlyInAnyOrder(8, 0);
  }

  @Test
  void leasesWhoseAnswerWasLostAreTakenBackAtOnceAndUncharged() {
    String id = fleet.submit(job("q", FOR_EVER_MS), 1).getFirst();
    cluster.advance(100);
    IntStream.range(0, 6).forEach(partition -> cluster.partition(partition).loseAnswers(1));
    fleet.add(1, 1);
    cluster.advance(1_000);

    assertThat(fleet.running()).singleElement().matches(lease -> lease.getLosses() == 0);
    assertThat(fleet.job(id).getEpoch()).isEqualTo(2);
  }

  @Test
  void leasesWhoseAnswerWasLostInALongOutageAreTakenBackAfterIt() {
    String id = fleet.submit(job("q", FOR_EVER_MS), 1).getFirst();
    cluster.advance(100);
    IntStream.range(0, 6).forEach(partition -> cluster.partition(partition).loseAnswers(1));
    IntStream.range(0, 6).forEach(partition -> cluster.partition(partition).setCommitMs(500));
    fleet.add(1, 1);
    cluster.advance(250);
    IntStream.range(0, 6).forEach(partition -> cluster.partition(partition).setDown(true));
    cluster.advance(60_000);
    IntStream.range(0, 6).forEach(partition -> cluster.partition(partition).setDown(false));
    cluster.advance(15_000);

    assertThat(fleet.running()).singleElement().matches(lease -> lease.getLosses() == 0);
    assertThat(fleet.job(id).getEpoch()).isEqualTo(2);
  }

  @Test
  void otherPartitionsKeepMachinesBusyWhileOneIsDown() {
    fleet.sweep(job("q", FOR_EVER_MS), 100_000);
    cluster.advance(100);
    cluster.partition(0).setDown(true);
    fleet.add(6, 16);
    cluster.advance(5_000);

    assertThat(fleet.running()).hasSize(96);
  }

  @Test
  void reclaimedJobsGoFirstThoughTheNextMachineIsAtAnotherServer() {
    fleet.sweep(job("q", FOR_EVER_MS), 50_000);
    ToyMachine reclaimed = fleet.add(hello("reclaimed", 8));
    cluster.advance(500);
    reclaimed.leave();
    cluster.advance(2_000);

    ToyMachine next = fleet.add(hello("next", 8));
    cluster.advance(500);

    assertThat(next.granted).hasSize(8).allMatch(lease -> lease.getAttempt() == 2);
  }

  @Test
  void aRetryGoesBeforeTheNewJobsOfItsSweep() {
    fleet.sweep(job("q", FOR_EVER_MS).setRetries(1), 50_000);
    String id = acquire(0, 1).getFirst();
    var failure = CompleteRequest.newBuilder().setId(id).setEpoch(1).setExitCode(1).build();
    cluster.call(cluster.front(0).leases()::complete, failure);
    cluster.advance(20_000);

    ToyMachine next = new ToyMachine(cluster, 1, hello("next", 1));
    cluster.advance(500);

    assertThat(next.granted).map(Lease::getJobId).containsExactly(id);
  }

  @Test
  void aWideSuspectHasSlotsKeptForIt() {
    String wide = fleet.submit(job("q", FOR_EVER_MS).setSlots(4).setPriority(100), 1).getFirst();
    for (int loss = 0; loss < 3; loss++) {
      var request = LeaseRequest.newBuilder().setWorker("lost" + loss).setSlots(4).build();
      cluster.call(cluster.front(0).leases()::acquire, request);
      cluster.advance(loss < 2 ? 35_000 : 1_000);
    }
    submitVaried(job("q", 0), 1_000);
    fleet.add(1, 4);
    cluster.advance(60_000);

    assertThat(fleet.running())
        .map(it -> it.getJobId() + " " + it.getLosses())
        .containsExactly(wide + " 3");
  }

  @Test
  void jobsWhoseSetupsFailedOnAMachineDoNotReturnToItHoweverManyTheyAre() {
    JobSpec.Builder job = job("q", FOR_EVER_MS).setSetupScript("fetch");
    List<String> ids =
        fleet.submit(
            IntStream.range(0, 350).mapToObj(i -> job.putEnv("SEED", "" + i).build()).toList());
    var leases = cluster.front(0).leases();
    var pull = LeaseRequest.newBuilder().setWorker("m").setSlots(300).build();
    List<Lease> failed = cluster.call(leases::acquire, pull).getLeasesList();
    assertThat(failed).hasSize(300);
    cluster.call(cluster.front(0).fleets()::setFleet, brake(true));
    ToyMachine machine = fleet.add(hello("m", 400));
    for (Lease lease : failed) {
      var release = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      cluster.call(leases::release, release.setOutcome(Outcome.OUTCOME_SETUP_FAILED).build());
      machine.status.addFailedSetupsBuilder().setSetupKey(lease.getSetupKey());
    }
    cluster.advance(2_000);
    cluster.call(cluster.front(0).fleets()::setFleet, brake(false));
    cluster.advance(2_000);

    List<String> failedIds = failed.stream().map(Lease::getJobId).toList();
    assertThat(machine.granted)
        .map(Lease::getJobId)
        .containsExactlyInAnyOrderElementsOf(
            ids.stream().filter(id -> !failedIds.contains(id)).toList());

    ToyMachine other = fleet.add(hello("other", 400));
    cluster.advance(2_000);
    assertThat(other.granted).map(Lease::getJobId).containsExactlyInAnyOrderElementsOf(failedIds);
  }

  /** The machine has time for only so many tries while one setup's bar lasts. */
  @ParameterizedTest
  @CsvSource({"0, 300", "3, 200"})
  void aSoundSetupIsTriedBehindAnyNumberOfFailingOnes(int roundsBefore, int tries) {
    JobSpec.Builder job = job("q", FOR_EVER_MS).setSetupScript("fetch");
    fleet.submit(
        IntStream.range(0, 400).mapToObj(i -> job.putEnv("SEED", "" + i).build()).toList());
    cluster.advance(2_000);
    for (int round = 0; round < roundsBefore; round++) {
      failSetups(tries);
    }
    String sound = fleet.submit(job("q", FOR_EVER_MS).setSetupScript("true"), 1).getFirst();

    for (int round = 0; round < 4 && fleet.job(sound).getEpoch() == 0; round++) {
      failSetups(tries);
    }

    assertThat(fleet.job(sound).getEpoch()).isPositive();
  }

  private void failSetups(int count) {
    var leases = cluster.front(0).leases();
    var pull = LeaseRequest.newBuilder().setWorker("m").setSlots(count).build();
    for (Lease lease : cluster.call(leases::acquire, pull).getLeasesList()) {
      var release = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      cluster.call(leases::release, release.setOutcome(Outcome.OUTCOME_SETUP_FAILED).build());
    }
    cluster.advance(2_000);
  }

  private static SetFleetRequest brake(boolean on) {
    return SetFleetRequest.newBuilder().setBraked(on).build();
  }

  @Test
  void aMachineThatTakesNoSetupsGetsOnlyJobsWithoutOne() {
    ToyMachine machine = fleet.add(hello("m", 4));
    machine.status.addFailedSetupsBuilder().setSetupKey("*");
    cluster.advance(2_000);
    fleet.submit(job("q", FOR_EVER_MS).setSetupScript("fetch"), 1);
    List<String> plain = fleet.submit(job("q", FOR_EVER_MS), 1);
    cluster.advance(2_000);

    assertThat(machine.granted).map(Lease::getJobId).isEqualTo(plain);
  }
}
