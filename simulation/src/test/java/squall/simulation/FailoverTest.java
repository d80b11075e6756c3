package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.simulation.Lab.LEASE_MS;
import static squall.simulation.Lab.PROMISED_MS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Attempt;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission;
import squall.simulation.cluster.SimServer;

/** Whatever happens to leaders, a live worker keeps its leases and a dead one's run out. */
final class FailoverTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void aLeaderChangeEveryFifteenSecondsNeitherSavesADeadLeaseNorEndsALiveOne() {
    Lab lab = new Lab(1);
    List<SimWorker> workers = lab.busyWorkers(4, 2);
    List<SimWorker> dead = workers.subList(0, 1);
    dead.getFirst().vanish();

    for (int elapsedMs = 0; elapsedMs < 180_000; elapsedMs += 15_000) {
      if (elapsedMs == PROMISED_MS) {
        assertThat(lab.stillHeldBy(dead)).isZero();
      }
      lab.leaderOf(0).crash(Crash.SILENT, 3_000);
      lab.sim.runFor(15_000);
    }

    assertThat(lab.stillHeldBy(workers.subList(1, 4))).isEqualTo(6);
    assertThat(lab.truth.requeued()).isEqualTo(2);
  }

  @Test
  void aLeaderWhoseDiskStallsForTwoLeasesExpiresNothing() {
    Lab lab = new Lab(1);
    List<SimWorker> workers = lab.busyWorkers(6, 2);
    SimServer stalled = lab.leaderOf(0);

    stalled.disk().setStalled(true);
    lab.sim.runFor(2 * LEASE_MS);
    assertThat(lab.leaderOf(0)).isNotEqualTo(stalled);
    stalled.disk().setStalled(false);
    lab.sim.runFor(LEASE_MS);

    assertThat(lab.stillHeldBy(workers)).isEqualTo(12);
    lab.sim.verify();
  }

  @Test
  void aLeaderWithoutAMajorityConfirmsNoRenewalAndItsExpiriesAreVoid() {
    Lab lab = new Lab(1);
    List<SimWorker> workers = lab.busyWorkers(6, 2);
    Lease lease = workers.getFirst().started().getFirst();
    SimServer deposed = lab.leaderOf(0);

    deposed.disk().setStalled(true);
    lab.stage.world().network().isolate(deposed.host());
    assertThat(lab.callAt(deposed, Lab.renew(lease)).isInDoubt()).isTrue();
    lab.sim.runFor(2 * LEASE_MS);
    deposed.disk().setStalled(false);
    lab.stage.world().network().heal();
    lab.sim.runFor(LEASE_MS);

    assertThat(lab.stillHeldBy(workers)).isEqualTo(12);
    lab.sim.verify();
  }

  @ParameterizedTest
  @CsvSource({"true, 700", "false, 700", "false, 1500", "false, 3000"})
  void aLeaseThatIsRenewedAsAStallEndsLastsItsWholeTime(boolean leaderStalls, int stallMs) {
    Lab lab = new Lab(1);
    SimServer leader = lab.leaderOf(0);
    SimServer follower = lastFollower(lab, leader);
    lab.submit(Lab.ENDLESS);
    Lease lease = lab.lease(1).getFirst();
    SimServer stalled = leaderStalls ? leader : follower;
    stalled.host().pause();
    lab.sim.runFor(stallMs);

    long sentMs = lab.stage.nowMs();
    lab.stage.after(20, stalled.host()::resume);
    assertThat(lab.callAt(leader, Lab.renew(lease)).isOk()).isTrue();
    lab.sim.await("an expiry", () -> !lab.isLive(lease));

    assertThat(lab.stage.nowMs() - sentMs).isBetween((long) LEASE_MS, LEASE_MS + 1_000L);
  }

  /** Each stall begins at the same moment between two ticks. */
  @ParameterizedTest
  @CsvSource({"true, 10", "false, 10", "false, 60", "false, 110", "false, 160"})
  void theLeaseClockCountsAtMostASecondOfEachStall(boolean leaderStalls, int firstAfterMs) {
    Lab lab = new Lab(1);
    SimServer leader = lab.leaderOf(0);
    SimServer follower = lastFollower(lab, leader);
    lab.submit(Lab.ENDLESS);
    long askedMs = lab.stage.nowMs();
    Lease lease = lab.lease(1).getFirst();
    int stalls = 12;
    int stallMs = 1_380;
    lab.sim.runFor(firstAfterMs);

    for (int stall = 0; stall < stalls; stall++) {
      lab.sim.runFor(stall == 0 ? 0 : 2_000 - stallMs);
      SimServer stalled = leaderStalls ? leader : follower;
      stalled.host().pause();
      lab.sim.runFor(stallMs);
      stalled.host().resume();
    }
    lab.sim.await("an expiry", () -> !lab.isLive(lease));

    assertThat(lab.stage.nowMs() - askedMs).isGreaterThan(LEASE_MS + stalls * (stallMs - 1_000L));
  }

  @Test
  void orphansAreRequeuedInTimeWhenTheirLeaderDiesWithThem() {
    Lab lab = new Lab(3);
    List<SimWorker> workers = lab.busyWorkers(40, 6);
    List<SimWorker> dead = workers.subList(0, 6);

    lab.leaderOf(0).crash(Crash.POWER_LOSS, HOUR_MS);
    dead.forEach(SimWorker::vanish);

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isLessThan(45_000);
    assertThat(lab.stillHeldBy(workers)).isEqualTo(34 * 6);
  }

  @Test
  void renewalsThatWaitedAtAFrozenServerDoNotPutOffTheRequeue() {
    Lab lab = new Lab(1);
    List<SimWorker> workers = lab.busyWorkers(12, 2);
    SimServer frozen = lab.anyBut(lab.leaderOf(0));

    frozen.host().pause();
    lab.sim.runFor(1_500);
    workers.forEach(SimWorker::vanish);
    lab.stage.after(22_000, frozen.host()::resume);

    assertThat(lab.msUntil(() -> lab.stillHeldBy(workers) == 0)).isLessThan(45_000);
  }

  /** A worker is given no wall clock at all, so it has none to step. */
  @Test
  void stepsOfTheWallClockMakeNoLeaseEndEarlyOrLate() {
    for (long stepMs : List.of(HOUR_MS, -HOUR_MS)) {
      Lab lab = new Lab(1);
      List<SimWorker> workers = lab.busyWorkers(3, 2);
      List<SimWorker> dead = workers.subList(0, 1);
      SimServer leader = lab.leaderOf(0);

      dead.getFirst().vanish();
      lab.stage.after(5_000, () -> leader.host().jumpWallClock(stepMs));
      lab.stage.after(10_000, () -> lab.anyBut(leader).host().jumpWallClock(-stepMs));

      // Its last renewal may be a second old.
      assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) < 2)).isBetween(29_000L, 31_000L);
      assertThat(lab.stillHeldBy(workers.subList(1, 3))).isEqualTo(4);
    }
  }

  @Test
  void stepsOfTheWallClockNeitherFireAJobsTimeoutNorDelayIt() {
    for (long stepMs : List.of(HOUR_MS, -HOUR_MS)) {
      Lab lab = new Lab(1);
      lab.worker(2);
      List<JobSpec> jobs =
          List.of(
              Script.lasting(50_000).job(1, "0").setTimeoutMs(60_000).build(),
              Lab.ENDLESS.job(1, "1").setTimeoutMs(60_000).build());
      List<String> ids = lab.sim.ask(Submission.plain(1, jobs).call()).value().getIdsList();
      SimServer leader = lab.leaderOf(0);

      lab.stage.after(5_000, () -> leader.host().jumpWallClock(stepMs));
      lab.stage.after(10_000, () -> lab.anyBut(leader).host().jumpWallClock(-stepMs));
      lab.stage.after(15_000, () -> leader.crash(Crash.KILL, 1_000));

      assertThat(lab.msUntil(() -> lab.truth.unfinished() == 0)).isBetween(60_000L, 61_000L);
      assertThat(ids.stream().map(lab::job).flatMap(job -> job.getAttemptsList().stream()))
          .extracting(Attempt::getOutcome)
          .containsExactly(Outcome.OUTCOME_SUCCEEDED, Outcome.OUTCOME_TIMEOUT);
    }
  }

  @Test
  void idleWorkersLeaveAServerThatIsCutOffFromTheOthers() {
    Lab lab = new Lab(3);
    List<SimWorker> workers = lab.workers(30, 1);
    lab.sim.runFor(1_000);

    lab.stage.world().network().isolate(lab.leaderOf(0).host());
    lab.submit(30, Lab.ENDLESS);

    assertThat(lab.msUntil(() -> lab.stillHeldBy(workers) == 30)).isLessThan(LEASE_MS);
  }

  @Test
  void oneCutLinkBetweenTwoLeadersHoldsNoSweepUp() {
    Lab lab = new Lab(3);
    lab.workers(6, 8);
    SimServer one = lab.leaderOf(0);
    lab.stage.world().network().cut(one.host(), lab.leaderOf(1).host());

    lab.submitSweep(2_000, Script.lasting(10));

    assertThat(lab.msUntil(() -> lab.truth.unfinished() == 0)).isLessThan(LEASE_MS);
  }

  @Test
  void workersKeepTheirJobsThroughAnOutageLongerThanALease() {
    Lab lab = new Lab(3);
    List<SimWorker> workers = lab.busyWorkers(20, 4);

    lab.servers().subList(0, 2).forEach(server -> server.crash(Crash.SILENT, 45_000));
    lab.sim.runFor(45_000 + 2 * LEASE_MS);

    assertThat(lab.stillHeldBy(workers)).isEqualTo(80);
    assertThat(lab.truth.requeued()).isZero();
  }

  /** Kills one follower of three servers, and gives the other, which every majority then needs. */
  private static SimServer lastFollower(Lab lab, SimServer leader) {
    List<SimServer> others = lab.servers().stream().filter(it -> !it.equals(leader)).toList();
    others.getFirst().crash(Crash.KILL, HOUR_MS);
    lab.sim.runFor(6_000);
    return others.getLast();
  }
}
