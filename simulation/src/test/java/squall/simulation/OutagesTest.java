package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.simulation.Lab.LEASE_MS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Outcome;
import squall.simulation.client.Fate;
import squall.simulation.client.SimWorker;

/** Jobs that never save, on machines that are cut off or die, by their doing or not. */
final class OutagesTest {
  private static final int LONG_MS = 600_000;
  private static final int SLOTS = 16;

  private final Lab lab = new Lab(1);
  private final List<SimWorker> fleet = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void outagesThatTheWorkersOutliveLeaveTheFleetItsSlots(int outages) {
    List<String> jobs = lab.submit(2 * SLOTS, Lab.ENDLESS);
    start(2, SLOTS);
    for (int i = 0; i < outages; i++) {
      assertThat(lab.msUntil(() -> running() == 2 * SLOTS)).isLessThan(10_000);
      lab.sim.runFor(60_000);
      fleet.forEach(worker -> worker.cutOff(LEASE_MS + 10_000));
      lab.sim.runFor(LEASE_MS + 25_000);
    }

    assertThat(running()).isEqualTo(2 * SLOTS);
    lab.sim.runFor(LONG_MS);
    assertThat(jobs).map(lab::job).allMatch(OutagesTest::hasPassed);
    assertThat(lab.job(jobs.getFirst()).getAttemptsList())
        .noneMatch(Attempt::getStrike)
        .filteredOn(Attempt::getOutlived)
        .hasSizeGreaterThanOrEqualTo(outages);
  }

  /** Each machine runs 1, 5 and then all 16, as each round takes a little longer than 20 s. */
  @Test
  void aFleetThatWasKilledThreeTimesFillsUpOnceItsJobsRunPastThatPoint() {
    List<String> jobs = lab.submit(2 * SLOTS, Lab.ENDLESS);
    for (int i = 0; i < 3; i++) {
      start(2, SLOTS);
      lab.sim.await("a full fleet", () -> running() == 2 * SLOTS);
      lab.sim.runFor(20_000);
      fleet.forEach(SimWorker::vanish);
      fleet.clear();
      lab.sim.runFor(LEASE_MS + 5_000);
    }
    start(2, SLOTS);
    lab.sim.runFor(20_000);
    assertThat(running()).isEqualTo(2);

    assertThat(lab.msUntil(() -> running() == 2 * SLOTS)).isLessThan(60_000);
    lab.sim.runFor(LONG_MS + 5_000);
    assertThat(jobs).map(lab::job).allMatch(OutagesTest::hasPassed);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 2", "1, 3, 2", "1, 12, 20", "1, 24, 2", "1, 24, 60", "3, 12, 20"})
  void aJobThatKillsMachinesFailsAfterSixAndItsLongNeighboursPass(
      int machines, int aheadOfIt, int killsAfterSeconds) {
    List<String> good = new ArrayList<>();
    if (aheadOfIt > 0) {
      good.addAll(lab.submit(aheadOfIt, Lab.ENDLESS));
    }
    String poison = lab.submit(Lab.ENDLESS);
    if (aheadOfIt < 24) {
      good.addAll(lab.submit(24 - aheadOfIt, Lab.ENDLESS));
    }
    Map<SimWorker, Integer> ranSeconds = new HashMap<>();
    int kills = 0;
    start(machines, 25);
    for (int second = 0; second < 7_200 && !hasEnded(good, poison); second++) {
      lab.sim.runFor(1_000);
      for (SimWorker worker : List.copyOf(fleet)) {
        if (worker.started().stream().anyMatch(it -> it.getJobId().equals(poison))
            && ranSeconds.merge(worker, 1, Integer::sum) == killsAfterSeconds) {
          worker.vanish();
          fleet.remove(worker);
          start(1, 25);
          kills++;
        }
      }
    }

    assertThat(kills).isEqualTo(6);
    assertThat(lab.job(poison).getResult().getOutcome()).isEqualTo(Outcome.OUTCOME_KILLS_MACHINES);
    assertThat(good).map(lab::job).allMatch(OutagesTest::hasPassed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneMachineThatIsPausedAgainAndAgainFailsNoJob(boolean anotherTakesOver) {
    String job = lab.submit(Lab.ENDLESS);
    start(1, 1);
    pause(10);
    if (anotherTakesOver) {
      fleet.removeFirst().vanish();
      start(1, 1);
    }
    lab.sim.runFor(LONG_MS + 2L * LEASE_MS);

    assertThat(lab.job(job)).matches(OutagesTest::hasPassed);
  }

  @Test
  void aJobThatStallsItsOnlyMachineEveryTimeStillEnds() {
    String job = lab.submit(Lab.ENDLESS);
    start(1, 1);
    pause(29);
    assertThat(lab.job(job).hasResult()).isFalse();
    pause(2);

    assertThat(lab.job(job).getResult().getOutcome()).isEqualTo(Outcome.OUTCOME_KILLS_MACHINES);
    assertThat(lab.job(job).getResult().getOutput()).contains("stall");
  }

  private void pause(int times) {
    for (int i = 0; i < times; i++) {
      lab.sim.runFor(10_000);
      fleet.getFirst().pause(LEASE_MS + 10_000);
      lab.sim.runFor(LEASE_MS + 10_000);
    }
  }

  private void start(int machines, int slots) {
    for (SimWorker worker : lab.workers(machines, slots)) {
      worker.decideFates(_ -> new Fate(LONG_MS, 0));
      fleet.add(worker);
    }
  }

  private int running() {
    return fleet.stream().mapToInt(SimWorker::running).sum();
  }

  private boolean hasEnded(List<String> good, String poison) {
    return running() == 0
        && lab.job(poison).hasResult()
        && good.stream().allMatch(it -> lab.job(it).hasResult());
  }

  private static boolean hasPassed(Job job) {
    return job.getState() == JobState.JOB_STATE_SUCCEEDED;
  }
}
