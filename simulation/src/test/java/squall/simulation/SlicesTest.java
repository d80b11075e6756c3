package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Selector;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.platform.sim.Host;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission.Receipt;

final class SlicesTest {
  private static final int SLICE_MS = 10_000;
  private static final Script SAVER = new Script(35_000, 500, 0);

  private final Lab lab = new Lab(3);

  private Receipt submit(int total, Script script, int maxRunning) {
    return lab.submitSweep(
        total,
        script,
        sweep -> {
          sweep.setOptions(SweepOptions.newBuilder().setMaxRunning(maxRunning));
          sweep.getJobBuilder().setCheckpointSignal("USR1").setSliceMs(SLICE_MS);
        });
  }

  private List<Job> jobs(Receipt sweep) {
    return sweep.ids().stream().map(lab.truth::job).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void everyJobStartsEarlyAndAllEndTogetherWithNoRetryUsed(int cap) {
    SimWorker worker = lab.worker(cap == 0 ? 2 : 8);
    Receipt sweep = submit(6, SAVER, cap);

    long allStartedMs =
        lab.msUntil(() -> worker.started().stream().map(Lease::getIndex).distinct().count() == 6);
    long firstEndMs = lab.msUntil(() -> lab.truth.unfinished() < 6);
    long lastEndMs = lab.msUntil(() -> lab.truth.unfinished() == 0);

    assertThat(allStartedMs).isBetween(2L * SLICE_MS, 2L * SLICE_MS + 4_000);
    assertThat(allStartedMs + firstEndMs + lastEndMs).isLessThan(3 * 35_000 + SLICE_MS);
    assertThat(lastEndMs).isLessThan(3 * SLICE_MS);
    assertThat(jobs(sweep))
        .allSatisfy(
            job -> {
              assertThat(job.getResult().getExitCode()).isZero();
              assertThat(job.getFlaky()).isFalse();
              List<Attempt> slices = job.getAttemptsList().subList(0, job.getAttemptsCount() - 1);
              assertThat(slices).isNotEmpty().allMatch(it -> it.getDetail().contains("slice"));
              assertThat(slices).map(Attempt::getSpentMs).isSorted().allMatch(ms -> ms >= SLICE_MS);
              assertThat(slices.getLast().getSpentMs()).isLessThan(35_000);
            });
    lab.finish();
  }

  @ParameterizedTest
  @CsvSource({"19000, JOB_STATE_FAILED", "36000, JOB_STATE_SUCCEEDED"})
  void aSecondRunGetsOnlyWhatIsLeftOfTheTimeLimit(int timeoutMs, JobState verdict) {
    SimWorker first = lab.worker(6);
    Receipt sweep =
        lab.submitSweep(
            12,
            SAVER,
            it ->
                it.getJobBuilder()
                    .setCheckpointSignal("USR1")
                    .setSliceMs(SLICE_MS)
                    .setTimeoutMs(timeoutMs));
    lab.sim.await("second slices", () -> first.started().size() >= 18);
    lab.worker(3);

    lab.sim.await("their ends", () -> lab.truth.unfinished() == 0);

    assertThat(jobs(sweep)).extracting(Job::getState).containsOnly(verdict);
    assertThat(jobs(sweep))
        .flatMap(Job::getAttemptsList)
        .noneMatch(it -> it.getErased() || it.getDetail().startsWith("it passed"));
  }

  @Test
  void oneWaitingJobDoesNotRestartAllThatRun() {
    lab.workers(10, 4);
    Receipt sweep = submit(41, SAVER, 0);

    lab.finish();

    assertThat(jobs(sweep).stream().mapToInt(job -> job.getAttemptsCount() - 1).sum())
        .isBetween(1, 15);
  }

  @Test
  void aJobThatDoesNotSaveKeepsRunning() {
    lab.worker(1);
    Receipt sweep = submit(2, Script.lasting(35_000), 0);

    lab.finish();

    assertThat(jobs(sweep)).allMatch(job -> job.getAttemptsCount() == 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"held", "queue held", "less urgent"})
  void noJobGivesWayToOneThatWouldNotStart(String which) {
    SimWorker worker = lab.worker(1);
    Receipt sweep = submit(2, SAVER, 0);
    lab.sim.await("a start", () -> worker.running() == 1);
    Selector.Builder second = Selector.newBuilder().setId(sweep.ids().getLast());
    switch (which) {
      case "held" -> lab.act(Verb.VERB_HOLD, second, 0);
      case "queue held" -> lab.act(Verb.VERB_HOLD, Selector.newBuilder().setQueue("default"), 0);
      default ->
          lab.act(Verb.VERB_PRIORITIZE, Selector.newBuilder().setId(sweep.ids().getFirst()), 1);
    }

    lab.sim.await("an end", () -> lab.truth.unfinished() == 1);

    assertThat(jobs(sweep).getFirst().getAttemptsCount()).isEqualTo(1);
  }

  @Test
  void aSweepInAllPartitionsStartsEveryJobBeforeAnyEndsThoughAServerDies() {
    lab.workers(8, 50);
    Receipt sweep = submit(1_100, new Script(35_000, 2_500, 0), 0);
    lab.sim.runFor(SLICE_MS + 500);
    lab.leaderOf(0).crash(Host.Crash.SILENT, 10_000);

    lab.sim.await("an end", () -> lab.truth.unfinished() < 1_100);

    assertThat(jobs(sweep)).allMatch(job -> job.getEpoch() > 0);
    lab.finish();
  }
}
