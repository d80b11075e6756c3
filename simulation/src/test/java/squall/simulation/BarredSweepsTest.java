package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.ExplainReply;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.Queue;
import squall.api.SetQueueRequest;

/**
 * A sweep truly fails on the only machine with room. See
 * journal/bugs/failing-sweep-idles-a-new-machine.md.
 */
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
  void explainNamesTheMachinesThatLeaveItToOthers() {
    fleet.fails = _ -> true;
    fleet.submit(80, sweep -> sweep.getJobBuilder().setAtMostOnce(true));
    lab.sim.runFor(25_000);

    String job = aWaitingJob();
    for (String id : List.of(job, Ids.sweepOf(job))) {
      assertThat(explain(id).getText()).startsWith("1 machine with room takes no such job");
      assertThat(explain(id).getReason()).isEqualTo("failing_machines");
    }
  }

  @Test
  void soItDoesForAllWorkUntilTheBar() {
    fleet.fails = _ -> true;
    fleet.submit(80);
    lab.sim.runFor(5_000);

    assertThat(explain(lab.submit(Lab.ENDLESS)).getReason()).isEqualTo("failing_machines");
  }

  @Test
  void butNotOnceThatMachineIsFullToo() {
    fleet.fails = _ -> true;
    fleet.submit(80);
    lab.sim.runFor(25_000);
    var _ = lab.submit(4, Lab.ENDLESS);
    lab.sim.runFor(3_000);

    assertThat(explain(aWaitingJob()).getReason()).isEqualTo("behind");
  }

  private String aWaitingJob() {
    return fleet.jobs().stream().filter(it -> it.getEpoch() == 0).findAny().orElseThrow().getId();
  }

  private ExplainReply explain(String id) {
    JobRequest request = JobRequest.newBuilder().setId(id).build();
    return lab.sim.<ExplainReply>ask((front, to) -> front.jobs().explain(request, to)).value();
  }

  @Test
  void lessUrgentWorkRunsUnderTheSameCap() {
    fleet.passMs = 500;
    fleet.fails = lease -> lease.getSpec().getPriority() > 0;
    fleet.submit(200, sweep -> sweep.getJobBuilder().setPriority(5));
    String queue = fleet.jobs().getFirst().getSpec().getQueue();
    SetQueueRequest cap = SetQueueRequest.newBuilder().setName(queue).setMaxRunning(50).build();
    var _ = lab.sim.<Queue>ask((front, to) -> front.fleets().setQueue(cap, to)).value();
    lab.sim.runFor(5_000);
    IntStream.range(0, 4).forEach(_ -> fleet.submit(1));
    lab.sim.runFor(85_000);

    assertThat(fleet.jobs().subList(200, 204)).allMatch(Job::hasResult);
  }
}
