package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.simulation.Lab.LEASE_MS;
import static squall.simulation.Lab.PROMISED_MS;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.Network.Traffic;
import squall.platform.sim.Host.Crash;
import squall.platform.sim.SimNetwork;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/** All servers are slow, but alive. That costs time, and neither leases nor promise 5. */
final class StarvedClusterTest {
  private static final int WORKERS = 60;
  private static final int SLOTS = 2;
  private static final long HOUR_MS = 3_600_000;

  @ParameterizedTest
  @ValueSource(ints = {5_000, 12_000})
  void workersStayAndOrphansAreRequeuedInTime(int entryMs) {
    Lab lab = new Lab(Setup.standard(3));
    List<SimWorker> workers = lab.busyWorkers(WORKERS, SLOTS);
    long streams = streamsOf(workers);

    starve(lab, workers, 2, entryMs, () -> {});

    assertThat(streamsOf(workers) - streams).as("new streams").isLessThan(2 * WORKERS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void alsoIfAServerDiesOrRestartsMeanwhile(long seed) {
    Lab lab = new Lab(seed, Setup.standard(3));
    List<SimWorker> workers = lab.busyWorkers(WORKERS, SLOTS);
    SimServer dying = lab.sim.servers().any();
    Crash how = lab.stage.any(List.of(Crash.KILL, Crash.POWER_LOSS));
    long downMs = lab.stage.oneIn(2) ? HOUR_MS : lab.stage.between(1_000, 20_000);

    starve(
        lab,
        workers,
        lab.stage.between(1, 10),
        lab.stage.between(1_000, 8_000),
        () -> lab.stage.after(lab.stage.between(0, LEASE_MS), () -> dying.crash(how, downMs)));
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 8);
  }

  /** See journal/bugs/deep-starvation-loses-leases.md. */
  @Test
  @Tag("known-issue")
  void leasesAndPromiseFiveOutlastLoopsThatFallEverFurtherBehind() {
    Lab lab = new Lab(Setup.standard(3));
    List<SimWorker> workers = lab.busyWorkers(WORKERS, SLOTS);

    assertThatThrownBy(() -> starve(lab, workers, 30, 0, () -> {}))
        .isInstanceOf(AssertionError.class);
  }

  /** The kernel's queue takes longer than a worker's patience, so none who hangs up gets in. */
  @Test
  void aDeadServersWorkersGetInThroughALongQueueOfConnections() {
    Lab lab = new Lab(Setup.standard(3));
    List<SimWorker> workers = lab.busyWorkers(300, 1);
    lab.servers().forEach(server -> server.entrance().setQueue(250, 40));

    lab.servers().getLast().crash(Crash.KILL, HOUR_MS);
    lab.sim.runFor(2 * LEASE_MS);

    assertThat(lab.stillHeldBy(workers)).isEqualTo(300);
  }

  /** Their renewals wait behind all that the servers have yet to read. */
  @Test
  void leasesOutlastFrontsThatStandStillForMostOfALease() {
    Lab lab = new Lab(Setup.standard(3));
    List<SimWorker> workers = lab.busyWorkers(WORKERS, 1);
    lab.sim.runFor(5_000);

    lab.servers()
        .forEach(it -> it.host().setTaskCosts(loop -> loop.equals("front") ? 32_000_000 : 0));
    lab.sim.runFor(1_000);
    lab.servers().forEach(server -> server.slowDown(0));
    lab.sim.runFor(2 * LEASE_MS);

    assertThat(lab.stillHeldBy(workers)).isEqualTo(WORKERS);
  }

  @Test
  void aNearlyFullServerDoesNotTakeItsOwnPauseForItsWorkersSilence() {
    Lab lab = new Lab(Setup.standard(1).withConnections(22));
    List<SimWorker> workers = lab.busyWorkers(WORKERS, 1);
    lab.sim.runFor(10_000);
    long streams = streamsOf(workers);

    for (SimServer server : lab.servers()) {
      server.host().pause();
      lab.sim.runFor(3_000);
      server.host().resume();
      lab.sim.runFor(10_000);
    }

    assertThat(streamsOf(workers)).isEqualTo(streams);
  }

  /** Checks promise 5 meanwhile, and afterwards the healthy leases and the recovery. */
  private static void starve(
      Lab lab, List<SimWorker> workers, int taskMs, int entryMs, Runnable otherFault) {
    List<SimWorker> dead = workers.subList(0, 4);
    long endMs = lab.stage.nowMs() + 3 * LEASE_MS;
    var _ = lab.keepSubmitting(200, () -> lab.stage.nowMs() < endMs);
    lab.stage.audit().expectSlowCommits();
    for (SimServer server : lab.servers()) {
      server.slowDown(1_000 * taskMs);
      server.entrance().setQueue(100, 60);
      server.entrance().setHandshakeMs(200);
    }
    delayEntries(lab, entryMs, endMs);
    lab.sim.runFor(LEASE_MS / 2);
    otherFault.run();
    dead.forEach(SimWorker::vanish);

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isLessThan(PROMISED_MS);
    lab.sim.runFor(endMs - lab.stage.nowMs());
    lab.servers().forEach(server -> server.slowDown(0));
    lab.sim.runFor(20_000);

    assertThat(lab.stillHeldBy(workers)).isGreaterThanOrEqualTo((WORKERS - 4L) * SLOTS);
    long sentMs = lab.stage.nowMs();
    lab.submit(Lab.ENDLESS);
    assertThat(lab.stage.nowMs() - sentMs).as("a submission afterwards").isLessThan(2_000);
  }

  /** An entry from another server's front makes four trips. Pulses and votes stay prompt. */
  private static void delayEntries(Lab lab, int entryMs, long untilMs) {
    SimNetwork network = lab.stage.world().network();
    network.setFilter(
        sent -> {
          boolean waits = sent.traffic() == Traffic.DATA && lab.stage.nowMs() < untilMs;
          if (waits) {
            long waitMs = Math.min(entryMs / 4, untilMs - lab.stage.nowMs());
            lab.stage.world().after(waitMs, () -> network.deliver(sent));
          }
          return !waits;
        });
  }

  private static long streamsOf(List<SimWorker> workers) {
    return workers.stream().mapToLong(worker -> worker.link().openedAtMs().size()).sum();
  }
}
