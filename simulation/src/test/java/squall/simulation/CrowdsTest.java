package squall.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.simulation.Lab.ENDLESS;
import static squall.simulation.Lab.LEASE_MS;
import static squall.simulation.Lab.PROMISED_MS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/**
 * Storms, herds and skew. Tasks take no simulated time, so these show what the protocols cost in
 * round trips and waits, and not what they cost in CPU.
 */
final class CrowdsTest {
  private static final long SUBMIT_TARGET_MS = 100;

  @Test
  void aFleetThatIsCutOffForThreeLeasesAndReturnsAtOnceRecoversUnaided() {
    // The check of queues then binds: each server may keep only a megabyte waiting.
    Lab lab = new Lab(Setup.standard(3).withBufferBytes(1 << 20));
    List<SimWorker> workers = lab.workers(100, 8);
    lab.submit(400, ENDLESS);
    lab.sim.await("the grants", () -> lab.truth.running() == 400);
    long healedMs = lab.stage.nowMs() + 3 * LEASE_MS;
    workers.forEach(worker -> worker.cutOff(3 * LEASE_MS));
    lab.sim.runFor(3 * LEASE_MS - 5_000);
    List<Long> submitMs = lab.keepSubmitting(10, () -> lab.stage.nowMs() < healedMs + 5_000);
    lab.sim.runFor(5_000);

    assertThat(lab.msUntil(() -> lab.stillHeldBy(workers) >= 360)).isLessThan(5_000);
    lab.sim.await("all", () -> lab.truth.unfinished() == 400 && lab.stillHeldBy(workers) == 400);
    assertThat(lab.stage.nowMs() - healedMs).isLessThan(10_000);
    assertThat(workers.stream().mapToInt(SimWorker::running).sum()).isEqualTo(400);
    assertThat(submitMs).allMatch(ms -> ms <= SUBMIT_TARGET_MS);
  }

  @Test
  void whenSomeWorkersDieAndOthersFlapEachLostLeaseIsRequeuedOnce() {
    Lab lab = new Lab(3);
    List<SimWorker> workers = lab.busyWorkers(100, 4);
    List<SimWorker> dead = workers.subList(0, 15);
    List<Long> submitMs = lab.keepSubmitting(50, () -> true);

    dead.forEach(SimWorker::vanish);
    for (SimWorker flapping : workers.subList(15, 30)) {
      for (int atMs = 0; atMs < PROMISED_MS; atMs += 10_000) {
        lab.stage.after(atMs + lab.stage.between(0, 1_000), () -> flapping.cutOff(6_000));
      }
    }

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isLessThan(45_000);
    lab.sim.runFor(LEASE_MS);
    assertThat(lab.truth.requeued()).isEqualTo(15 * 4);
    assertThat(submitMs).hasSizeGreaterThan(1_000).allMatch(ms -> ms <= SUBMIT_TARGET_MS);
  }

  @Test
  void twoThousandWorkersReturnAfterARestartWithinALeaseAndNotAllAtOnce() {
    Lab lab = new Lab(3);
    List<SimWorker> workers = lab.busyWorkers(2_000, 1);
    long crashedMs = lab.stage.nowMs();

    lab.servers().forEach(server -> server.crash(Crash.KILL, 3_000));
    lab.sim.runFor(3_500);

    assertThat(lab.msUntil(() -> connected(lab) == 2_000)).isLessThan(LEASE_MS / 3);
    Map<Long, Long> attemptsByTenth =
        workers.stream()
            .flatMap(worker -> worker.link().openedAtMs().stream())
            .filter(atMs -> atMs >= crashedMs)
            .collect(groupingBy(atMs -> atMs / 100, counting()));
    assertThat(attemptsByTenth.values()).allMatch(attempts -> attempts < 2_000 / 4);
    assertThat(lab.truth.requeued()).isZero();
  }

  @Test
  void workersEvenOutOnceTheirServerIsBackAndLoseNoLease() {
    Lab lab = new Lab(3);
    List<SimWorker> workers = lab.busyWorkers(2_100, 1);
    lab.servers().getFirst().crash(Crash.KILL, 5_000);
    lab.sim.runFor(4_900);
    assertThat(workersAt(lab.servers().get(1)) + workersAt(lab.servers().get(2))).isEqualTo(2_100);

    lab.sim.runFor(60_000);

    assertThat(lab.servers())
        .allSatisfy(server -> assertThat(workersAt(server)).isBetween(630, 735));
    assertThat(workers).allMatch(worker -> worker.link().openedAtMs().size() <= 3);
    assertThat(lab.truth.requeued()).isZero();
  }

  @Test
  void everyNewMachineHasWorkWithinASecondThoughAZoneOfThreeServersIsSilent() {
    Lab lab = new Lab(Setup.standard(1).withServers(9));
    lab.submit(300, ENDLESS);
    List.of(2, 5, 8).forEach(server -> lab.servers().get(server).host().pause());
    lab.sim.runFor(5_000);

    var _ = lab.workers(300, 1);

    assertThat(lab.msUntil(() -> lab.truth.running() == 300)).isLessThan(1_000);
  }

  private static int workersAt(SimServer server) {
    return requireNonNull(server.process()).workers();
  }

  @Test
  void theRenewalsOfWorkersThatStartTogetherSpreadOverTheWholePeriod() {
    Lab lab = new Lab(3);
    List<SimWorker> workers = new ArrayList<>();
    for (int i = 0; i < 700; i++) {
      lab.stage.after(i * 1_000 / 700, () -> workers.add(lab.worker(32)));
    }
    int periodMs = LEASE_MS / 6;
    lab.sim.runFor(periodMs);

    List<Integer> perHalfSecond = new ArrayList<>();
    for (int atMs = 0; atMs < 10 * periodMs; atMs += 500) {
      int before = renewals(workers);
      lab.sim.runFor(500);
      perHalfSecond.add(renewals(workers) - before);
    }

    int ifEven = 700 * 500 / periodMs;
    assertThat(Collections.max(perHalfSecond)).isBetween(ifEven, ifEven * 3 / 2);
  }

  @Test
  void jobsInOnePartitionOfManyFillEverySlotAtEveryServer() {
    Lab lab = new Lab(16);
    lab.submit(2_000, ENDLESS);

    List<SimWorker> workers = lab.workers(60, 16);

    assertThat(lab.msUntil(() -> workers.stream().allMatch(worker -> worker.running() == 16)))
        .isLessThan(1_000);
  }

  @Test
  void threeMillionJobsAreSubmittedAndCancelledWithoutDisturbingOthers() {
    Lab lab = new Lab(8);
    List<SimWorker> workers = lab.busyWorkers(10, 4);
    lab.sim.runFor(10_000);
    int elections = lab.stage.trace().tallies().count("elections");
    long beganMs = lab.stage.nowMs();

    var array =
        SubmitSweepRequest.newBuilder().setIndexes("1-3000000").setJob(ENDLESS.job(0, "{index}"));
    String id =
        lab.sim
            .<SubmitSweepReply>ask(
                (front, caller) -> front.jobs().submitSweep(array.build(), caller))
            .value()
            .getId();
    var cancel =
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_CANCEL)
            .setSelector(Selector.newBuilder().setId(id));
    ActReply cancelled =
        lab.sim.<ActReply>ask((front, caller) -> front.jobs().act(cancel.build(), caller)).value();

    assertThat(lab.stage.nowMs() - beganMs).isLessThan(500);
    assertThat(cancelled.getChanged()).isEqualTo(3_000_000);
    lab.sim.runFor(LEASE_MS + 5_000);
    assertThat(lab.stillHeldBy(workers)).isEqualTo(40);
    assertThat(lab.stage.trace().tallies().count("elections")).isEqualTo(elections);
  }

  private static int connected(Lab lab) {
    return lab.servers().stream()
        .mapToInt(server -> requireNonNull(server.process()).workers())
        .sum();
  }

  private static int renewals(List<SimWorker> workers) {
    return workers.stream().mapToInt(worker -> worker.link().renewals()).sum();
  }
}
