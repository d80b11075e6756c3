package squall.rig.score;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_QUEUED;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.client.ServerUrl;
import squall.rig.check.Checker;
import squall.rig.check.Story;
import squall.rig.check.Story.Holder;
import squall.rig.check.Zones;
import squall.rig.history.Batch;
import squall.rig.history.Calls;
import squall.rig.history.Event;
import squall.rig.history.Mark;
import squall.rig.history.ServerChange;
import squall.rig.history.Vitals;
import squall.rig.scenario.ScenarioReader;
import squall.rig.score.Report.Gate.Verdict;

/** Each job here takes 100 s, and each checkpoint's sequence stands for 10 s of that. */
class ScorekeeperTest {
  private static final String SCENARIO =
      """
      seed = 1
      duration_s = 1000
      fleet = { shapes = [[1, 1]], cap = 2 }
      [[source]]
      name = "</script>"
      count = 1
      run = { dist = "uniform", min_s = 1, max_s = 1 }
      """;

  private final Story story = new Story();

  @BeforeEach
  void oneJobAndOneSlot() {
    story.submit("j");
    story.join(0, 1);
  }

  private Report report() {
    return report("checkpoint_s = 0");
  }

  private Report report(String lastKeys) {
    return report("", lastKeys);
  }

  private Report report(String firstKeys, String lastKeys) {
    Scorekeeper score =
        new Scorekeeper(
            ScenarioReader.parse(firstKeys + SCENARIO + lastKeys, "test", null, null),
            ServerUrl.parseList("http://a"),
            _ -> {});
    Checker checker = new Checker(0, 1, Zones.NONE, score);
    for (Event event : story.events()) {
      checker.accept(event);
      score.accept(event);
    }
    checker.stopFleet(story.nowMs());
    return score.report(story.nowMs(), 0, checker.finish());
  }

  @Test
  void anIdleSlotCountsOnlyWhileAJobWantsIt() {
    Holder holder = story.after(25).grant("j", 1, 0);
    story.after(100);
    holder.complete().accepted();
    story.after(500);
    Report report = report();
    assertThat(report.goodput()).isEqualTo(0.8);
    assertThat(report.lastResultS()).isEqualTo(125);
    assertThat(report.sources().values())
        .singleElement()
        .extracting(Report.Source::resultS)
        .isEqualTo(new Report.Spread(125.0, 125.0, 125.0, 125.0));
    assertThat(report.firstJobMs().max()).isEqualTo(25_000);
    assertThat(report.gatesMissed())
        .containsExactly("first job p99: 25000 ms, over 1000 ms", "goodput: 80%, under 99.2%");
  }

  @Test
  void savesAndResultsAreTimedFromWhenTheirWorkWasDone() {
    Holder holder = story.grant("j", 1, 0);
    story.after(12);
    holder.save(1).accepted();
    story.after(88.5);
    holder.complete().accepted();
    assertThat(report().sources().values())
        .singleElement()
        .satisfies(
            source -> {
              assertThat(source.savedAfterMs().max()).isEqualTo(2_000);
              assertThat(source.endedAfterMs().max()).isEqualTo(500);
            });
  }

  @Test
  void loadingACheckpointIsNotUsefulWork() {
    story.restartsTake(10);
    Holder first = story.grant("j", 1, 0);
    story.after(30);
    first.save(3).accepted();
    first.release().accepted();
    story.grant("j", 2, 0, first.checkpoint(3));
    story.after(20);
    assertThat(report().goodput()).isEqualTo(0.8);
  }

  @Test
  void aSaveThatAPauseMadeLateIsNotTimed() {
    Holder holder = story.grant("j", 1, 0);
    story.after(5).mark(0, Mark.MARK_PAUSED);
    story.after(20).mark(0, Mark.MARK_RESUMED);
    story.after(5);
    holder.save(1).accepted();
    assertThat(report().sources().values()).allMatch(source -> source.savedAfterMs().max() == null);
  }

  @Test
  void workSinceTheLastCheckpointIsLostWithItsMachine() {
    Holder holder = story.grant("j", 1, 0);
    story.after(30);
    holder.save(3).accepted();
    story.after(10).mark(0, Mark.MARK_VANISHED);
    story.after(32).read(Story.job("j", JOB_STATE_QUEUED, 1));
    Report report = report();
    assertThat(report.goodput()).isEqualTo(0.75);
    assertThat(report.lostWorkS().leaseLost().max()).isEqualTo(10);
    assertThat(report.requeueS().max()).isEqualTo(32);
    assertThat(report.healthyLeasesLost()).isZero();
  }

  @Test
  void aJobThatIsHandedBackLosesNothingWhileItsReleaseAwaitsAnAnswer() {
    Holder holder = story.grant("j", 1, 0);
    story.after(11);
    holder.save(1).accepted();
    Story.Sent release = holder.release();
    story.after(7);
    release.accepted();
    assertThat(report().lostWorkS().handedBack().max()).isEqualTo(1);
  }

  @Test
  void workInHandOrLaterCancelledCounts() {
    story.join(1, 1);
    story.submit("k");
    story.grant("j", 1, 0);
    story.grant("k", 1, 1);
    story.after(20).askToCancel("k");
    story.read(Story.job("k", JOB_STATE_CANCELLED, 1));
    story.after(20);
    assertThat(report().goodput()).isEqualTo(1);
  }

  @Test
  void aPausedOrCutOffMachineCountsOnNeitherSide() {
    Holder holder = story.grant("j", 1, 0);
    story.after(10).mark(0, Mark.MARK_PAUSED);
    story.after(20).mark(0, Mark.MARK_RESUMED);
    story.after(10).mark(0, Mark.MARK_CUT_OFF);
    story.after(20).mark(0, Mark.MARK_HEALED);
    story.after(60);
    holder.complete().accepted();
    assertThat(report().goodput()).isEqualTo(1);
  }

  @Test
  void aRefusedJobIsStillWanted() {
    story.join(1, 1);
    story.batch(Batch.Step.STEP_OFFERED, Batch.newBuilder());
    story.batch(Batch.Step.STEP_REFUSED, Batch.newBuilder());
    story.grant("j", 1, 0);
    story.after(50);
    Report report = report();
    assertThat(report.goodput()).isEqualTo(0.5);
    assertThat(report.gatesMissed()).contains("submitted jobs refused: 1, over 0");
  }

  @Test
  void onlyAMachineThatWasWellLosesAHealthyLease() {
    story.submit("k");
    Holder well = story.grant("j", 1, 0);
    Holder paused = story.grant("k", 1, 1);
    story.mark(1, Mark.MARK_PAUSED);
    story.after(40).mark(1, Mark.MARK_RESUMED);
    well.toldLost();
    paused.save(1).stale();
    Report report = report();
    assertThat(report.healthyLeasesLost()).isEqualTo(1);
    assertThat(report.staleReportsRejected()).isEqualTo(1);
  }

  @Test
  void aSlowWindowJustAfterAServerFaultIsExcusedButItsLongestCallIsNot() {
    story.after(17).server("http://a:80", ServerChange.Kind.KIND_DOWN);
    answerSubmission(25_000, 6_000);
    answerSubmission(35_000, 70);
    Report report = report();
    assertThat(report.submitMs().worstWindowP99()).isEqualTo(70);
    assertThat(report.gatesMissed()).contains("longest submission: 6000 ms, over 5000 ms");
  }

  @Test
  void failoverIsTheLongestCallThatTouchedTheSecondsAfterAServersFault() {
    answerSubmission(10_000, 3_000);
    answerSubmission(16_900, 450);
    answerSubmission(21_000, 300);
    answerSubmission(23_000, 2_000);
    assertThat(report().failoverMs()).isNull();
    story.after(17).server("http://a:80", ServerChange.Kind.KIND_DOWN);
    assertThat(report().failoverMs()).isEqualTo(450);
  }

  @Test
  void aGateWithNoSamplesIsMissed() {
    story.events().clear();
    story.after(50);
    assertThat(report("[readers]\nrate_per_s = 1").gates())
        .filteredOn(gate -> gate.verdict() != Verdict.NOT_APPLICABLE)
        .filteredOn(gate -> !gate.name().equals("promises broken"))
        .hasSize(9)
        .allMatch(gate -> gate.verdict() == Verdict.MISSED && gate.detail().equals("no samples"));
  }

  @Test
  void aGateThatARunCannotHaveIsNeitherMetNorMissed() {
    story.grant("j", 1, 0);
    story.after(50);
    Report report = report();
    assertThat(report.gatesMissed()).isEmpty();
    assertThat(report.gates())
        .filteredOn(gate -> gate.verdict() == Verdict.NOT_APPLICABLE)
        .extracting(Report.Gate::name)
        .contains("longest requeue", "longest read", "checkpoint p99");
  }

  @Test
  void anOrphanThatWasNeverSeenRequeuedMissesAGate() {
    story.grant("j", 1, 0);
    story.after(10).mark(0, Mark.MARK_VANISHED);
    story.after(5);
    assertThat(report().gatesMissed()).contains("orphans never seen requeued: 1, over 0");
  }

  @Test
  void readsAreGatedExceptDuringAFloodAndTheFiveSecondsAfterIt() {
    String keys =
        "[readers]\nrate_per_s = 1\n[[flood]]\nkind = 'pages'\nrate_per_s = 1\nend_s = 20";
    refuseAReadAndAnswerOne(24_000, 900);
    refuseAReadAndAnswerOne(26_000, 200);
    story.after(30);
    Report report = report(keys);
    assertThat(report.reads()).isEqualTo(new Report.Calls(4, 2, 2, 0, 0));
    assertThat(report.timeline().get(13).reads().refused()).isEqualTo(1);
    assertThat(report.gatesMissed())
        .contains(
            "reads refused or held back: 1, over 0",
            "read p99 in the worst window: 200 ms, over 100 ms");
  }

  @Test
  void aCheckpointThatWasSkippedWaitsUntilALaterOneIsAccepted() {
    Holder holder = story.grant("j", 1, 0);
    story.after(21);
    holder.save(2).accepted();
    assertThat(report("checkpoint_s = 10").gatesMissed())
        .contains("checkpoint p99: 11000 ms, over 6000 ms");
  }

  @Test
  void aFleetIsFullOnceAllItsMachinesAreBusy() {
    story.submit("k");
    story.grant("j", 1, 0);
    story.after(3).join(1, 1);
    story.after(4).grant("k", 1, 1);
    story.after(10);
    assertThat(report().fullFleetS()).isEqualTo(7.1);
  }

  @Test
  void aServersCoresAreGivenForScaleOneUpToTheFirstFault() {
    for (int second = 0; second < 20; second++) {
      var used = Vitals.newBuilder().setServer("http://a:80").setCpuMs(500L * Math.min(10, second));
      story.events().add(Event.newBuilder().setAtMs(second * 1000L).setVitals(used).build());
    }
    story.after(10).server("http://a:80", ServerChange.Kind.KIND_DOWN);
    story.after(10);
    assertThat(report("scale = 0.25\n", "").servers().getFirst().coresPerScale()).isEqualTo(2);
  }

  @Test
  void thePageNeedsNoOtherFileAndKeepsNamesAsText() throws IOException {
    story.after(20);
    String page = ReportPage.of(report());
    assertThat(page).contains("var uPlot", "\\u003c/script>").doesNotContain(" src=", "<link");
    assertThat(report().toJson()).contains("\"p50\" : null");
  }

  @Test
  void eachRungIsHeldAgainstTheBestBeforeIt() {
    String rung =
        """
        [[source]]
        name = "rung-%d"
        rung = true
        rate_per_s = 1
        start_s = %d
        end_s = %d
        run = { dist = "uniform", min_s = 1, max_s = 1 }
        """;
    acceptJobs(1, 8);
    acceptJobs(2, 10);
    acceptJobs(3, 17);

    Report report =
        report(rung.formatted(1, 0, 10) + rung.formatted(2, 10, 20) + rung.formatted(3, 20, 40));

    assertThat(report.gatesMissed()).contains("accepted on the worst rung: 85%, under 90%");
  }

  private void acceptJobs(int source, int count) {
    Batch.Builder batch = Batch.newBuilder().setStep(Batch.Step.STEP_ACCEPTED).setSource(source);
    for (int job = 0; job < count; job++) {
      batch.addJobs("rung" + source + "-" + job).addTokens(100L * source + job);
    }
    story.events().add(Event.newBuilder().setBatch(batch.setCount(count)).build());
  }

  private void refuseAReadAndAnswerOne(long dueMs, int tookMs) {
    var calls =
        Calls.newBuilder()
            .setOffered(2)
            .setRefused(1)
            .setAnswered(1)
            .addDueMs(dueMs)
            .addTookMs(tookMs);
    story.events().add(Event.newBuilder().setAtMs(dueMs + tookMs).setCalls(calls).build());
  }

  private void answerSubmission(long dueMs, long tookMs) {
    Batch.Builder batch = Batch.newBuilder().setStep(Batch.Step.STEP_ACCEPTED).setDueMs(dueMs);
    story.events().add(Event.newBuilder().setAtMs(dueMs + tookMs).setBatch(batch).build());
  }
}
