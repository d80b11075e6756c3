package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Attempt;
import squall.api.Job;
import squall.simulation.client.Fate;
import squall.simulation.client.SimWorker;

/** A retry goes to another machine if one is free, and does not wait long for one. */
final class RetryPlacementTest {
  private static final int EXCUSED = 75;
  private static final int JOBS = 12;

  private final Lab lab = new Lab(1);

  @Test
  void noRetryGoesBackToItsMachineWhileAnotherIsFree() {
    // With no backlog, new work goes to the fullest machine, which all the first tries then meet.
    SimWorker fullest = lab.worker(2 * JOBS);
    lab.submit(4, Lab.ENDLESS);
    lab.sim.await("four jobs", () -> fullest.running() == 4);
    failFirstTries(List.of(fullest, lab.worker(2 * JOBS)));

    assertThat(runSweep())
        .allSatisfy(
            job ->
                assertThat(job.getAttemptsList())
                    .map(Attempt::getWorker)
                    .hasSize(2)
                    .doesNotHaveDuplicates());
  }

  @Test
  void theOnlyMachineTakesItAtOnce() {
    failFirstTries(lab.workers(1, JOBS));

    assertThat(runSweep()).allMatch(job -> waitedMs(job) < 2_000);
  }

  @Test
  void itsMachineSoonTakesItIfTheOthersAreFull() {
    lab.busyWorkers(1, 1);
    failFirstTries(lab.workers(1, JOBS));

    assertThat(runSweep()).allMatch(job -> waitedMs(job) < 2_500);
  }

  private void failFirstTries(List<SimWorker> workers) {
    workers.forEach(
        it -> it.decideFates(lease -> new Fate(500, lease.getAttempt() == 1 ? EXCUSED : 0)));
    lab.sim.runFor(5_000);
  }

  private List<Job> runSweep() {
    String sweep =
        lab.submitSweep(JOBS, Lab.ENDLESS, it -> it.getJobBuilder().addRetryOn(EXCUSED)).sweep();
    lab.sim.runFor(30_000);
    List<Job> jobs =
        IntStream.rangeClosed(1, JOBS).mapToObj(it -> lab.job(sweep + ":" + it)).toList();
    assertThat(jobs).allMatch(Job::hasResult);
    return jobs;
  }

  private static long waitedMs(Job job) {
    return job.getAttempts(1).getStartedMs() - job.getAttempts(0).getEndedMs();
  }
}
