package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.simulation.client.Fate;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission;

/** A machine that fails every job of a sweep stops getting them, in whatever way they fail. */
final class BoundedHarmTest {
  private static final int EXCUSED = 75;
  private static final int TOO_MANY = 70;
  private static final Fate SAVES_AND_HANGS = new Fate(6_000, 0, false, true);

  private final JudgedFleet fleet = new JudgedFleet(1);
  private final Lab lab = fleet.lab;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void byAnExitCodeThatIsExcused(boolean fleetIsFull, boolean passesOtherWork) {
    var _ = fleetIsFull ? fleet.full(40_000) : fleet.sound(2);
    SimWorker machine = fleet.broken(4, new Fate(10, EXCUSED));
    fleet.submit(150, sweep -> sweep.getJobBuilder().addRetryOn(EXCUSED));

    run(30, passesOtherWork);

    assertThat(testsMetBy(machine)).isLessThan(TOO_MANY);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "5, false", "5, true"})
  void byATimeoutAfterASave(int retries, boolean passesOtherWork) {
    fleet.passMs = 2_500;
    fleet.sound(8);
    SimWorker machine = fleet.broken(8, SAVES_AND_HANGS);
    fleet.submit(400, sweep -> sweep.getJobBuilder().setTimeoutMs(4_000).setRetries(retries));

    run(70, passesOtherWork);

    assertThat(testsMetBy(machine)).isLessThan(TOO_MANY);
  }

  @Test
  void aTrialThatGetsOnWellLiftsTheBarBeforeItsEnd() {
    fleet.full(Integer.MAX_VALUE);
    SimWorker machine = fleet.broken(4);
    fleet.passMs = 1_200_000;
    fleet.submit(80, sweep -> sweep.getJobBuilder().setAtMostOnce(true));
    lab.sim.runFor(25_000);
    fleet.mend(machine);

    lab.sim.runFor(80_000);

    assertThat(machine.running()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsThatSaveAndGoOnWaitForNoFullMachine(boolean byExcuse) {
    fleet.full(Integer.MAX_VALUE);
    Fate first = byExcuse ? new Fate(4_000, EXCUSED, true) : SAVES_AND_HANGS;
    fleet.sound(48).decideFates(lease -> lease.getAttempt() < 3 ? first : new Fate(10, 0));
    fleet.submit(
        48, it -> it.getJobBuilder().setTimeoutMs(5_000).setRetries(2).addRetryOn(EXCUSED));

    var _ = fleet.awaitVerdicts(18_000);

    assertThat(fleet.misjudged()).isEmpty();
    assertThat(fleet.jobs()).allMatch(job -> job.getAttemptsCount() == 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSweepGoesOnAfterAnOutageThatAllItsJobsMet(boolean oneIsFull) {
    var _ = oneIsFull ? fleet.full(Integer.MAX_VALUE) : fleet.sound(2);
    IntStream.range(0, 2).forEach(_ -> fleet.sound(4));
    fleet.passMs = 200;
    fleet.exitCode = EXCUSED;
    fleet.fails = _ -> true;
    fleet.submit(100, sweep -> sweep.getJobBuilder().addRetryOn(EXCUSED));
    lab.sim.runFor(20_000);
    assertThat(fleet.quarantined()).isZero();
    fleet.fails = _ -> false;

    var _ = fleet.awaitVerdicts(40_000);

    assertThat(fleet.jobs()).extracting(Job::getState).containsOnly(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aFewJobsThatUseUpTheirExcusesWaitForNoFullMachine() {
    fleet.full(Integer.MAX_VALUE);
    fleet.sound(4);
    fleet.exitCode = EXCUSED;
    fleet.fails = _ -> true;
    fleet.submit(20, sweep -> sweep.getJobBuilder().addRetryOn(EXCUSED).setRetryOnLimit(4));

    var _ = fleet.awaitVerdicts(30_000);

    assertThat(fleet.misjudged()).isEmpty();
  }

  @Test
  void singleJobsThatAllFailSoKeepNoOtherWorkFromASoundMachine() {
    fleet.full(Integer.MAX_VALUE);
    fleet.sound(8);
    fleet.exitCode = EXCUSED;
    fleet.fails = _ -> true;
    submitSingleJobs();
    lab.sim.runFor(8_000);
    String other = lab.submit(Script.lasting(100));

    lab.sim.runFor(5_000);

    assertThat(fleet.quarantined()).isZero();
    assertThat(lab.job(other).hasResult()).isTrue();
  }

  @Test
  void singleJobsLeaveABrokenOneOnceTheyGetOnElsewhere() {
    fleet.passMs = 20_000;
    fleet.sound(2);
    SimWorker machine = fleet.broken(4, new Fate(500, EXCUSED));
    submitSingleJobs();

    lab.sim.runFor(30_000);

    assertThat(testsMetBy(machine)).isLessThan(TOO_MANY);
  }

  @Test
  void singleJobsLeaveItWhileTheFleetIsFullToo() {
    fleet.full(Integer.MAX_VALUE);
    SimWorker machine = fleet.broken(4, new Fate(10, EXCUSED));
    submitSingleJobs();

    lab.sim.runFor(20_000);

    assertThat(testsMetBy(machine)).isLessThan(TOO_MANY);
  }

  @Test
  void soDoThoseOfAFifthSweep() {
    fleet.full(Integer.MAX_VALUE);
    SimWorker machine = fleet.broken(4, new Fate(10, EXCUSED));
    IntStream.range(0, 6)
        .forEach(_ -> fleet.submit(200, it -> it.getJobBuilder().addRetryOn(EXCUSED)));

    lab.sim.runFor(25_000);

    assertThat(testsMetBy(machine)).isLessThan(3 * TOO_MANY);
  }

  @Test
  void aQueueIsTakenUpAgainOnceItsJobsStopFailing() {
    fleet.full(Integer.MAX_VALUE);
    SimWorker machine = fleet.broken(4, new Fate(10, EXCUSED));
    fleet.passMs = 100;
    submitSingleJobs();
    lab.sim.runFor(8_000);
    fleet.mend(machine);

    lab.sim.runFor(20_000);

    assertThat(lab.truth.unfinished()).as("only those that fill the other machine").isEqualTo(2);
  }

  private void submitSingleJobs() {
    int number = lab.sim.submitter().nextNumber();
    List<JobSpec> jobs =
        IntStream.range(0, 100)
            .mapToObj(i -> Script.lasting(100).job(number, Integer.toString(i)))
            .map(job -> job.setQueue(JudgedFleet.QUEUE).addRetryOn(EXCUSED).build())
            .toList();
    String _ =
        lab.sim.awaitAnswer(
            done ->
                lab.sim
                    .submitter()
                    .submit(
                        Submission.plain(number, jobs), it -> done.accept(it.ids().getFirst())));
  }

  private void run(int seconds, boolean withOtherWork) {
    for (int i = 0; i < seconds; i++) {
      if (withOtherWork) {
        var _ = lab.submit(Script.lasting(100));
      }
      lab.sim.runFor(1_000);
    }
  }

  private static long testsMetBy(SimWorker machine) {
    return machine.started().stream()
        .filter(JudgedFleet::isTest)
        .map(Lease::getJobId)
        .distinct()
        .count();
  }
}
