package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.simulation.Lab.LEASE_MS;
import static squall.simulation.Lab.PROMISED_MS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.RenewReply;
import squall.api.RenewRequest;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Fate;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.SimServer;

/** What a worker says reaches the servers late, while their lease clock runs. */
final class LateRenewalsTest {
  private static final int WORKERS = 300;
  private static final long HOUR_MS = 3_600_000;

  /** A worker's idea of the time is behind by as long as the answer took that told it. */
  private static final long SKEW_MS = 1_000;

  @Test
  void aTimelyRenewalIsWorthAWholeLease() {
    Lab lab = lab(1);
    List<SimWorker> workers = lab.busyWorkers(1, 1);

    lab.sim.runFor(2 * LEASE_MS);

    assertThat(workers.getFirst().link().renewals()).isGreaterThan(2);
    assertThat(lab.stillHeldBy(workers)).isOne();
  }

  @Test
  void aDeadServersWorkersKeepTheirLeasesIfTheyGetInElsewhereSoon() {
    assertThat(leasesLostAtAServersDeath(100)).isZero();
  }

  /** All are in after about 32 s. */
  @Test
  void aDeadServersWorkersKeepTheirLeasesThoughTheyWaitForOverALease() {
    assertThat(leasesLostAtAServersDeath(600)).isZero();
  }

  @Test
  void aVanishedMachinesJobIsRequeuedInTimeThoughWorkersWaitForEver() {
    Lab lab = lab(3);
    List<SimWorker> dead = lab.busyWorkers(1, 1);
    keepWorkersWaiting(lab);
    dead.getFirst().vanish();

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isBetween(LEASE_MS + 2_000L, 49_000L);
  }

  /** All are in after about 40 s. */
  @Test
  void andThoughTheyWaitForMostOfWhatPromiseFiveAllows() {
    assertThat(leasesLostAtAServersDeath(800)).isZero();
  }

  /** All would be in after about a minute. See journal/bugs/workers-wait-to-get-in.md. */
  @Test
  @Tag("known-issue")
  void andThoughTheyWaitForAMinute() {
    assertThatThrownBy(() -> assertThat(leasesLostAtAServersDeath(1_200)).isZero())
        .hasMessageContainingAll("LEASE_LASTS", "A healthy machine lost one");
  }

  /** Each of these once had an allowance of its own, and together they came to over a minute. */
  @ParameterizedTest
  @ValueSource(ints = {9_000, 19_000})
  void aHeldRenewalAndAGraceAndAnElectionShareOneBudget(int heldMs) {
    Lab lab = lab(1);
    List<SimWorker> dead = lab.busyWorkers(1, 1);
    SimWorker worker = dead.getFirst();
    lab.sim.runFor(3_000);
    worker.mute(heldMs + 1_000);
    lab.sim.runFor(1_000);
    worker.vanish();
    keepWorkersWaiting(lab);
    SimServer leader = lab.leaderOf(0);
    lab.stage.after(45_000, () -> leader.crash(Crash.SILENT, HOUR_MS));

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isLessThan(PROMISED_MS - 4_000);
  }

  /** Its machine may have vanished 20 s before the grant. */
  @Test
  void aLeaseFromASingleCallGetsAGraceOnlyOnceItHasBeenRenewed() {
    Lab lab = lab(1);
    lab.submit(2, Lab.ENDLESS);
    List<Lease> leases = lab.lease(2);
    var _ = lab.sim.ask(Lab.renew(leases.getLast())).value();
    keepWorkersWaiting(lab);

    assertThat(lab.msUntil(() -> !lab.isLive(leases.getFirst()))).isLessThan(LEASE_MS + 1_000);
    assertThat(lab.msUntil(() -> !lab.isLive(leases.getLast()))).isBetween(10_000L, 20_000L);
  }

  @Test
  void aDatedPlainRenewalThatIsHeldBackCountsFromItsDate() {
    Lab lab = lab(1);
    lab.submit(Lab.ENDLESS);
    Lease lease = lab.lease(1).getFirst();
    RenewReply first = lab.sim.ask(Lab.renew(lease, dated(1))).value();
    assertThat(first.getMisdated()).isTrue();
    assertThat(lab.sim.ask(Lab.renew(lease, dated(first.getTimeMs()))).value().getMisdated())
        .isFalse();

    for (int held = 0; held < 2; held++) {
      lab.sim.runFor(15_000);
      var _ = lab.sim.ask(Lab.renew(lease, dated(first.getTimeMs())));
    }

    assertThat(30_000 + lab.msUntil(() -> !lab.isLive(lease))).isBetween(30_000L, 36_000L);
  }

  private static Lab lab(int partitions) {
    return lab(partitions, SKEW_MS);
  }

  /** It fails if a server calls a renewal later than it was. */
  private static Lab lab(int partitions, long skewMs) {
    Lab lab = new Lab(partitions);
    lab.stage.audit().renewalAges().expectSkewOfAtMost(skewMs);
    return lab;
  }

  private static RenewRequest.Builder dated(long ms) {
    return RenewRequest.newBuilder().setDatedMs(ms);
  }

  private static void keepWorkersWaiting(Lab lab) {
    lab.servers().forEach(server -> server.entrance().setHandshakeMs(3_000));
    IntStream.range(0, WORKERS).forEach(_ -> lab.worker(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {15_000, 19_000, 25_000})
  void aVanishedMachinesJobIsRequeuedInTimeThoughAProxyHeldItsRenewals(int gapMs) {
    Lab lab = lab(1);
    List<SimWorker> dead = lab.busyWorkers(1, 1);
    SimWorker worker = dead.getFirst();
    worker.trickle(gapMs);
    int before = worker.link().renewals();
    lab.sim.await("two renewals", () -> worker.link().renewals() >= before + 2);
    worker.vanish();

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isLessThan(PROMISED_MS);
  }

  /**
   * The worker tries one new stream after another, and the proxy keeps each one's first renewal.
   */
  @ParameterizedTest
  @ValueSource(ints = {4_000, 5_000, 7_000})
  void soIsOneWhoseRenewalsWereEachTheFirstOnAStream(int gapMs) {
    Lab lab = lab(1);
    List<SimWorker> dead = lab.busyWorkers(1, 1);
    SimWorker worker = dead.getFirst();
    worker.trickle(gapMs);
    lab.sim.runFor(25_000);
    worker.vanish();

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isLessThan(PROMISED_MS);
  }

  /** Their renewals' dates are then all wrong, once. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, -1", "3, 1", "3, -1"})
  void workersKeepTheirLeasesWhenServersClocksAreSet(int clocks, int hours) {
    Lab lab = lab(3, HOUR_MS + SKEW_MS);
    List<SimWorker> workers = lab.busyWorkers(12, 1);
    var leases = workers.stream().flatMap(worker -> worker.started().stream()).toList();

    lab.servers().subList(0, clocks).forEach(it -> it.host().jumpWallClock(hours * HOUR_MS));
    lab.sim.runFor(3_000);
    lab.servers().getLast().crash(Crash.KILL, HOUR_MS);
    lab.sim.runFor(2 * LEASE_MS);

    assertThat(leases).allMatch(lab::isLive);
  }

  /** One that a proxy held back has the same bytes as a healthy worker's. */
  @Test
  void aRenewalWithNoDateCountsFromItsArrival() {
    Lab lab = lab(1);
    lab.submit(Lab.ENDLESS);
    Lease lease = lab.lease(1).getFirst();
    for (int held = 0; held < 2; held++) {
      lab.sim.runFor(25_000);
      var _ = lab.callAt(lab.servers().getFirst(), Lab.renew(lease));
    }

    long ms = 50_000 + lab.msUntil(() -> !lab.isLive(lease));

    assertThat(ms - 50_000).isBetween((long) LEASE_MS - 1_000, LEASE_MS + 2_000L);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "0, 0"})
  void aFailureOnAMachineThatWasCutOffForALeaseLeavesATrace(int exitCode, int others) {
    Job job = cutOffForALease(exitCode, others, 30_000);

    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(job.getFlaky()).isEqualTo(exitCode != 0);
    assertThat(job.getAttempts(0).getExitCode()).isEqualTo(exitCode);
  }

  /** Promise 5 forbids waiting for the machine, and promise 2 a later change of the result. */
  @Test
  void aFailureThatIsHeardOfAfterThePassMakesItFlaky() {
    Job job = cutOffForALease(1, 1, 1_000);

    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(job.getFlaky()).isTrue();
    assertThat(job.getLateFailure()).contains("exit code 1");
  }

  /** The servers hear the same as from a machine whose job was sound. */
  @Test
  void aFailureWhoseMachineNeverReturnsLeavesNoMark() {
    Job job = cutOffFor(HOUR_MS, 1, 1, 1_000);

    assertThat(job.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(job.getFlaky()).isFalse();
  }

  private static Job cutOffForALease(int exitCode, int others, int elsewhereMs) {
    return cutOffFor(LEASE_MS + 10_000, exitCode, others, elsewhereMs);
  }

  private static Job cutOffFor(long ms, int exitCode, int others, int elsewhereMs) {
    Lab lab = lab(1);
    SimWorker worker = lab.worker(1);
    worker.decideFates(lease -> new Fate(5_000, lease.getAttempt() == 1 ? exitCode : 0));
    String id = lab.submit(Lab.ENDLESS);
    lab.sim.await("its start", () -> worker.running() == 1);
    worker.cutOff(ms);
    IntStream.range(0, others)
        .forEach(_ -> lab.worker(1).decideFates(_ -> new Fate(elsewhereMs, 0)));
    lab.sim.awaitEnd();
    lab.sim.runFor(2 * LEASE_MS);
    return lab.job(id);
  }

  private static long leasesLostAtAServersDeath(int handshakeMs) {
    Lab lab = lab(3);
    List<SimWorker> workers = lab.busyWorkers(WORKERS, 1);
    var leases = workers.stream().flatMap(worker -> worker.started().stream()).toList();
    lab.servers().forEach(server -> server.entrance().setHandshakeMs(handshakeMs));

    lab.servers().getLast().crash(Crash.KILL, HOUR_MS);
    lab.sim.runFor(2 * LEASE_MS);

    return leases.stream().filter(lease -> !lab.isLive(lease)).count();
  }
}
