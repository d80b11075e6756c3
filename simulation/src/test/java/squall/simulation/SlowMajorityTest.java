package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.simulation.Lab.LEASE_MS;
import static squall.simulation.Lab.PROMISED_MS;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.platform.sim.Host.Crash;
import squall.platform.sim.SimNetwork;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/** One server of three is dead, and the others are slow. Orphans are still requeued in time. */
final class SlowMajorityTest {
  private static final long HOUR_MS = 3_600_000;

  @ParameterizedTest
  @CsvSource({"1, 1, 500", "2, 1, 1000", "3, 1, 2000", "4, 2, 500", "5, 2, 1000", "6, 2, 1500"})
  void onSlowProcessors(long seed, int slowServers, int waitMs) {
    check(seed, slowServers, server -> server.starve(waitMs));
  }

  /** The quick server wins the election, and the slow one takes seconds to say that it follows. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 7, 8, 9, 10, 15, 16, 17, 18})
  void whenTheOnlyFollowerIsSlow(long seed) {
    onSlowProcessors(seed, 1, 2_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 19, 20})
  void whenAVoteTakesSeconds(long seed) {
    onSlowProcessors(seed, 2, 1_500);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 800", "2, 1, 3000", "3, 2, 1500", "4, 2, 3000"})
  void onSlowDisks(long seed, int slowServers, int syncMs) {
    check(seed, slowServers, server -> server.disk().setLatency(syncMs / 2.0, syncMs));
  }

  /**
   * Each disk is then slow enough to give up leading, and now and then quick enough to take over.
   */
  @ParameterizedTest
  @ValueSource(longs = {4, 7, 8, 9, 18})
  void onTwoDisksThatAreSlowByTurns(long seed) {
    onSlowDisks(seed, 2, 1_500);
  }

  /** With an election's wait left out of the lease, or cut short, five of these took 68 to 84 s. */
  @ParameterizedTest
  @MethodSource("sixtySeeds")
  void whenAnElectionTakesMostOfALease(long seed) {
    onSlowProcessors(seed, 2, 3_000);
  }

  static LongStream sixtySeeds() {
    return LongStream.rangeClosed(1, 60);
  }

  @Test
  void changesOfLeaderMakeNoOrphanLate() {
    Lab lab = new Lab(Setup.standard(1));
    List<SimWorker> dead = lab.busyWorkers(1, 1);
    dead.forEach(SimWorker::vanish);

    long vanishedMs = lab.stage.nowMs();
    long ledMs = 0;
    while (lab.stillHeldBy(dead) > 0) {
      SimServer leader = lab.leaderOf(0);
      lab.sim.runFor(100);
      ledMs += 100;
      if (ledMs % 1_000 == 0 && lab.sim.servers().allServe()) {
        leader.crash(Crash.KILL, 100);
      }
    }

    assertThat(lab.stage.nowMs() - vanishedMs).isBetween(LEASE_MS - 1_000L, LEASE_MS + 3_000L);
  }

  /** No vote can be saved, so the two that are left go without a leader for most of a lease. */
  @Test
  void aLongElectionCountsButLeavesHealthyWorkersTimeToRenew() {
    Lab lab = new Lab(Setup.standard(1));
    List<SimWorker> workers = lab.busyWorkers(12, 2);
    List<SimWorker> dead = workers.subList(0, 2);
    lab.sim.stage().audit().expectSlowCommits();
    lab.leaderOf(0).crash(Crash.POWER_LOSS, HOUR_MS);
    lab.servers().forEach(server -> server.disk().setStalled(true));
    dead.forEach(SimWorker::vanish);
    lab.sim.runFor(40_000);
    lab.servers().forEach(server -> server.disk().setStalled(false));

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isBetween(15_000L, 20_000L);
    lab.sim.runFor(2 * LEASE_MS);
    assertThat(lab.stillHeldBy(workers)).isEqualTo(10 * 2);
  }

  /** The checks are not told that commits are slow, since no disk or processor is. */
  @Test
  void aLeaseLastsFromTheArrivalOfARenewalThatIsSlowToCommit() {
    Lab lab = new Lab(Setup.standard(1));
    lab.submit(Lab.ENDLESS);
    Lease lease = lab.lease(1).getFirst();
    SimServer leader = lab.leaderOf(0);
    SimNetwork network = lab.stage.world().network();
    for (int delayMs = 50; delayMs <= 1_200; delayMs += 50) {
      network.setDelay(delayMs, delayMs + 1);
      lab.sim.runFor(200);
    }

    long sentMs = lab.stage.nowMs();
    var _ = lab.callAt(leader, Lab.renew(lease));
    network.setDelay(1, 2);

    assertThat(lab.msUntil(() -> !lab.isLive(lease))).isLessThan(LEASE_MS - 2_000);
    assertThat(lab.stage.nowMs() - sentMs).isGreaterThan(LEASE_MS - 250);
  }

  @Test
  void timeWithoutAMajorityDoesNotCount() {
    Lab lab = new Lab(Setup.standard(1));
    lab.submit(Lab.ENDLESS);
    Lease lease = lab.lease(1).getFirst();
    SimServer leader = lab.leaderOf(0);
    lab.anyBut(leader).crash(Crash.SILENT, 40_000);
    leader.crash(Crash.SILENT, HOUR_MS);
    lab.sim.runFor(40_000);

    assertThat(lab.msUntil(() -> !lab.isLive(lease))).isGreaterThan(LEASE_MS - 1_000);
  }

  private static void check(long seed, int slowServers, Consumer<SimServer> slowDown) {
    assertThat(requeueMs(seed, slowServers, slowDown)).isLessThan(PROMISED_MS);
  }

  /** It also checks that no healthy worker loses a lease. */
  private static long requeueMs(long seed, int slowServers, Consumer<SimServer> slowDown) {
    Lab lab = new Lab(seed, Setup.standard(3));
    List<SimWorker> workers = lab.busyWorkers(20, 6);
    List<SimWorker> dead = workers.subList(0, 4);

    lab.servers().getLast().crash(Crash.POWER_LOSS, HOUR_MS);
    lab.sim.stage().audit().expectSlowCommits();
    lab.servers().subList(0, slowServers).forEach(slowDown);
    dead.forEach(SimWorker::vanish);

    long requeueMs = lab.msUntil(() -> lab.stillHeldBy(dead) == 0);
    lab.sim.runFor(4 * LEASE_MS);
    assertThat(lab.stillHeldBy(workers)).as("healthy workers' leases").isEqualTo(16 * 6);
    return requeueMs;
  }
}
