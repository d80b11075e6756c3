package squall.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.platform.sim.Host.Crash;
import squall.platform.sim.SimNetwork.BadLink;
import squall.simulation.client.SimWorker;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/**
 * Where workers are sent when they have nearly all the places that they may. Simulated servers turn
 * nobody away, so these count the workers that real ones would.
 */
final class NearlyFullServersTest {
  @Test
  void theyEvenOutUntilNoServerIsFull() {
    int places = 714;
    Lab lab = new Lab(3, Setup.standard(3).withConnections(places * 8 / 7));
    lab.busyWorkers(2_100, 1);
    lab.servers().getFirst().crash(Crash.KILL, 5_000);

    lab.sim.runFor(90_000);

    assertThat(lab.servers()).allSatisfy(it -> assertThat(workersAt(it)).isLessThan(places));
    assertThat(lab.truth.requeued()).isZero();
  }

  @Test
  void aSlowServerKeepsItsFewWorkersIfTheOthersHaveManyMore() {
    Lab lab = new Lab(3, Setup.standard(3).withConnections(32));
    SimServer slow = lab.servers().getFirst();
    slow.crash(Crash.KILL, 10_000);
    lab.workers(48, 1);
    lab.sim.runFor(15_000);
    lab.sim.awaitHealthy();
    lab.workers(15, 1);
    lab.sim.runFor(10_000);
    int before = workersAt(slow);
    lab.sim.stage().audit().expectSlowCommits();

    lab.stage.world().network().setBadLink(slow.host(), new BadLink(0, 10_000_000, 100));
    lab.sim.await("the verdict", Lab.node(slow)::isSlow);
    lab.sim.runFor(20_000);

    assertThat(workersAt(slow)).isPositive().isEqualTo(before);
  }

  @Test
  void aPartitionThatStallsEverywhereSendsNobodyRoundTheFullServers() {
    Lab lab = new Lab(3, Setup.standard(10).withServers(5).withConnections(16));
    lab.servers().subList(0, 2).forEach(server -> server.host().pause());
    List<SimWorker> workers = lab.workers(42, 1);
    lab.sim.runFor(10_000);
    assertThat(Lab.node(lab.servers().getLast()).counters().leaderless()).isPositive();
    int before = streamsOpened(workers);

    lab.sim.runFor(40_000);

    assertThat(streamsOpened(workers)).isEqualTo(before);
  }

  private static int streamsOpened(List<SimWorker> workers) {
    return workers.stream().mapToInt(worker -> worker.link().openedAtMs().size()).sum();
  }

  private static int workersAt(SimServer server) {
    return requireNonNull(server.process()).workers();
  }
}
