package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.api.Queue;
import squall.api.SetQueueRequest;

/** A sweep truly fails on the only machine with room. See journal/bugs/sheriff-2.md. */
final class BarredSweepsTest {
  private final JudgedFleet fleet = new JudgedFleet(1);
  private final Lab lab = fleet.lab;

  @BeforeEach
  void oneMachineHasRoom() {
    fleet.full(Integer.MAX_VALUE);
    fleet.sound(4);
  }

  @Test
  @Tag("known-issue")
  void oneThatMayRunOnlyOnceEndsWhereOtherWorkPasses() {
    fleet.passMs = 500;
    fleet.fails = lease -> lease.getIndex() <= 60;
    fleet.submit(80, sweep -> sweep.getJobBuilder().setAtMostOnce(true));
    fleet.runOtherWork(120);

    assertThatThrownBy(() -> assertThat(fleet.jobs()).as("verdicts").allMatch(Job::hasResult))
        .hasMessageContaining("verdicts");
  }

  @Test
  @Tag("known-issue")
  void lessUrgentWorkRunsUnderTheSameCap() {
    fleet.passMs = 500;
    fleet.fails = lease -> lease.getSpec().getPriority() > 0;
    fleet.submit(200, sweep -> sweep.getJobBuilder().setPriority(5));
    String queue = fleet.jobs().getFirst().getSpec().getQueue();
    SetQueueRequest cap = SetQueueRequest.newBuilder().setName(queue).setMaxRunning(50).build();
    var _ = lab.sim.<Queue>ask((front, to) -> front.fleets().setQueue(cap, to)).value();
    lab.sim.runFor(5_000);
    fleet.submit(1);
    lab.sim.runFor(85_000);

    Job other = fleet.jobs().getLast();
    assertThatThrownBy(() -> assertThat(other.hasResult()).as("other work").isTrue())
        .hasMessageContaining("other work");
  }
}
