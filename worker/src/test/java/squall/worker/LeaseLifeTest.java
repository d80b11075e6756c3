package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import squall.api.JobState;
import squall.api.Outcome;

/** Saves, signals, cancels, pauses and warnings meet a worker's leases in any order. */
class LeaseLifeTest {
  private static final int SLOTS = 4;

  private final List<FakeMachine.Copy> cutShort = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noExitAfterATermIsAVerdictAndEveryJobAndSlotComesBack(int seed) {
    Random random = new Random(seed * 7_919L);
    FakeServers cluster = new FakeServers(seed);
    List<FakeJob> jobs = cluster.sweep(24, 0);
    for (FakeJob job : jobs) {
      job.runMs = random.nextInt(100, 40_000);
      job.exitCode = random.nextInt(4) == 0 ? 1 : 0;
      job.losses = random.nextInt(8) == 0 ? 3 : 0;
      job.spec.setCheckpointSignal(random.nextBoolean() ? "USR1" : "");
      job.spec.setFinallyScript(random.nextInt(3) == 0 ? "tidy" : "");
    }
    FakeMachine machine = start(cluster, random);
    for (int step = 0; step < 40; step++) {
      cluster.time.advance(random.nextInt(4_000));
      machine = machine.exit == null ? machine : start(cluster, random);
      disturb(cluster, machine, random);
    }
    cluster.time.advance(120_000);
    FakeMachine last = machine.exit == null ? machine : start(cluster, random);
    cluster.time.advance(1_200_000);

    for (FakeJob job : jobs) {
      assertThat(job.state)
          .as("%s", job)
          .isIn(
              job.exitCode == 0 ? JobState.JOB_STATE_SUCCEEDED : JobState.JOB_STATE_FAILED,
              JobState.JOB_STATE_CANCELLED);
    }
    for (FakeMachine.Copy copy : cutShort) {
      assertThat(cluster.job(copy.lease.getJobId()).attempts)
          .filteredOn(it -> it.getEpoch() == copy.lease.getEpoch())
          .allMatch(
              it ->
                  List.of(Outcome.OUTCOME_RELEASED, Outcome.OUTCOME_LOST)
                      .contains(it.getOutcome()));
    }
    assertThat(last.session().status.getBusySlots()).isZero();
    last.worker.leave(Duration.ZERO);
    cluster.time.advance(1_000);
    assertThat(last.exit).as("it holds no lease, so it leaves at once").isNotNull();
  }

  private static FakeMachine start(FakeServers cluster, Random random) {
    FakeMachine machine = new FakeMachine(cluster, SLOTS);
    machine.realProcesses = true;
    machine.tidyMs = random.nextInt(3) * 700L;
    machine.stopMs = random.nextInt(3) * 900L;
    return machine;
  }

  private void disturb(FakeServers cluster, FakeMachine machine, Random random) {
    List<FakeMachine.Copy> running = machine.copies.stream().filter(it -> !it.ended).toList();
    if (running.isEmpty()) {
      return;
    }
    FakeMachine.Copy copy = running.get(random.nextInt(running.size()));
    FakeJob job = cluster.job(copy.lease.getJobId());
    switch (random.nextInt(16)) {
      case 0 -> {
        if (job.state == JobState.JOB_STATE_RUNNING) {
          job.state = JobState.JOB_STATE_CANCELLED;
        }
      }
      case 1 -> {
        machine.process.pauseFor(35_000);
        cluster.time.advance(35_000);
      }
      case 2 -> machine.worker.leave(Duration.ofSeconds(random.nextInt(30)));
      case 3 -> {
        // The jobs trap the TERM and exit with 0, just before their worker gets it.
        running.forEach(it -> it.endIn(0, AttemptResult.exited(0, "")));
        cutShort.addAll(running);
        cluster.time.advance(random.nextInt(900));
        machine.worker.shutDown();
      }
      case 4 -> cluster.reportsToBounce = 3;
      case 5 -> machine.worker.interrupt();
      case 6, 7 -> copy.owe("case");
      default -> copy.save("step");
    }
  }
}
