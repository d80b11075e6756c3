package squall.simulation;

import static io.grpc.Status.Code.OK;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.api.Attempt;
import squall.api.Lease;
import squall.api.RunTime;
import squall.platform.sim.Host;
import squall.simulation.cluster.Setup;

/** The lease clock stops with a lone server, and no election says so. */
final class PausedServerTest {
  @Test
  void withNoFigureFromTheWorkerTheRunTimeIsALowerBound() {
    Setup usual = Setup.standard(1);
    Lab lab = new Lab(new Simulation(1, new Setup(1, 1, 1, usual.front(), usual.tuning()), null));
    lab.submit(Lab.ENDLESS);
    lab.sim.runFor(1_000);
    Lease lease = lab.lease(1).getFirst();

    Host host = lab.servers().getFirst().host();
    host.pause();
    lab.sim.runFor(10_000);
    host.resume();
    lab.sim.runFor(1_000);
    assertThat(lab.code(Lab.complete(lease, 0))).isEqualTo(OK);

    Attempt attempt = lab.sim.ask(Lab.getJob(lease.getJobId())).value().getAttempts(0);
    assertThat(attempt.getEndedMs() - attempt.getStartedMs()).isBetween(11_000L, 12_000L);
    assertThat(RunTime.of(attempt).atLeast()).isTrue();
    assertThat(RunTime.of(attempt).ms()).isBetween(600L, 11_000L);
  }

  @Test
  void anIdleSpellIsNoPauseAndLetsNoStepOfTheWallClockCount() {
    Setup usual = Setup.standard(1);
    Lab lab = new Lab(new Simulation(1, new Setup(1, 1, 1, usual.front(), usual.tuning()), null));
    lab.sim.runFor(60_000);
    lab.submit(Lab.ENDLESS);
    Lease lease = lab.lease(1).getFirst();

    lab.sim.runFor(3_000);
    lab.servers().getFirst().host().jumpWallClock(3_600_000);
    lab.sim.runFor(3_000);
    assertThat(lab.code(Lab.complete(lease, 0))).isEqualTo(OK);

    Attempt attempt = lab.sim.ask(Lab.getJob(lease.getJobId())).value().getAttempts(0);
    assertThat(RunTime.of(attempt).ms()).isBetween(5_000L, 7_000L);
  }
}
