package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_RELEASED;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Order;
import squall.api.ServerMessage;

class LeavingTest {
  private static final long HOUR = 3_600_000;

  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;
  private final FakeMachine machine = new FakeMachine(cluster, 4);

  @Test
  void aWarningThatNamesNoTimeSavesAndHandsBackEveryJobAtOnce() {
    FakeJob saver = saver();
    FakeJob plain = cluster.submit(HOUR);
    time.advance(100);

    machine.worker.leave(Duration.ZERO);
    time.advance(1_000);

    assertThat(saver.checkpoint.getData().toStringUtf8()).isEqualTo("on request");
    assertThat(List.of(saver, plain))
        .allMatch(job -> job.outcomes().equals(List.of(OUTCOME_RELEASED)));
    assertThat(machine.exit).isEqualTo(new Exit.Left());
  }

  @Test
  void aLongWarningIsUsedForWork() {
    FakeJob brief = cluster.submit(80_000);
    FakeJob endless = saver();
    time.advance(100);
    machine.worker.leave(Duration.ofMinutes(2));
    time.advance(100);
    FakeJob late = cluster.submit(1);

    time.advance(99_000);
    assertThat(brief.state).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(endless.state).isEqualTo(JOB_STATE_RUNNING);
    time.advance(10_000);
    assertThat(endless.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(late.executions).isZero();
  }

  @ParameterizedTest
  @CsvSource({"30, 2", "30, 12", "30, 25", "120, 12", "120, 60"})
  void eachJobRunsOnUntilItsOwnSaveTimeAndAMarginAreLeft(int warningS, int saveS) {
    FakeJob slow = saver();
    slow.spec.setSaveTimeMs(saveS * 1_000);
    FakeJob plain = cluster.submit(HOUR);
    machine.saveMs = saveS * 1_000L;
    time.advance(100);
    long endMs = time.nowMs() + warningS * 1_000L;
    machine.worker.leave(Duration.ofSeconds(warningS));
    time.advance(warningS * 1_000L - 3_900);

    assertThat(slow.checkpoint.getData().toStringUtf8()).isEqualTo("on request");
    assertThat(List.of(slow, plain)).map(FakeJob::outcomes).containsOnly(List.of(OUTCOME_RELEASED));
    long spreadMs = warningS == 30 ? 5_000 : 8_000;
    assertThat(endMs - slow.endedAtMs).isLessThan(4_000 + spreadMs);
    assertThat(endMs - plain.endedAtMs).isBetween(11_000L, 12_000 + spreadMs);
    assertThat(machine.exit).isNotNull();
  }

  @Test
  void aShutdownWaitsForTheLongestSaveTime() {
    FakeJob job = saver();
    job.spec.setSaveTimeMs(40_000);
    machine.saveMs = 40_000;
    time.advance(100);
    machine.worker.shutDown();
    time.advance(40_100);

    assertThat(job.checkpoint.getData().toStringUtf8()).isEqualTo("on request");
    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(machine.exit).isNotNull();
  }

  @Test
  void aShutdownEndsTheUseOfALongWarning() {
    FakeJob job = saver();
    time.advance(100);
    machine.worker.leave(Duration.ofMinutes(2));
    time.advance(10_000);
    machine.worker.shutDown();
    time.advance(1_000);
    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
  }

  @Test
  void aJobThatCannotSaveInTimeIsHandedBackBeforeTheMachineGoes() {
    FakeJob job = saver();
    job.spec.setSaveTimeMs(60_000);
    machine.saveMs = 60_000;
    time.advance(100);
    machine.worker.leave(Duration.ofSeconds(30));
    time.advance(29_900);

    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(machine.exit).isNotNull();
  }

  @Test
  void aZoneWithThirtySecondsDoesNotHandBackAllAtOnce() {
    List<FakeMachine> zone = Stream.generate(() -> new FakeMachine(cluster, 1)).limit(80).toList();
    cluster.sweep(84, HOUR);
    time.advance(100);
    zone.forEach(each -> each.worker.leave(Duration.ofSeconds(30)));
    long left = 0;
    for (int second = 0; second < 30; second++) {
      time.advance(1_000);
      long before = left;
      left = zone.stream().filter(each -> each.exit != null).count();
      assertThat(left - before).isLessThan(30);
    }
    assertThat(left).isEqualTo(80);
  }

  @Test
  void machinesThatHearOneNoticeAgainAndAgainStillLeaveAtDifferentTimes() {
    List<FakeMachine> zone = Stream.generate(() -> new FakeMachine(cluster, 1)).limit(40).toList();
    cluster.sweep(44, HOUR);
    time.advance(100);
    Set<Long> leftSoFar = new HashSet<>();
    for (int seconds = 120; seconds > 10; seconds--) {
      for (FakeMachine each : zone) {
        each.worker.leave(Duration.ofSeconds(seconds));
      }
      time.advance(1_000);
      leftSoFar.add(zone.stream().filter(each -> each.exit != null).count());
    }
    assertThat(leftSoFar).contains(0L, 40L).hasSizeGreaterThan(6);
  }

  @Test
  void aJobThatWillNeitherSaveNorDieIsStillHandedBackWithinTwentySeconds() {
    FakeJob job = saver();
    machine.saveMs = HOUR;
    machine.stopMs = HOUR;
    time.advance(100);
    machine.worker.leave(Duration.ZERO);
    time.advance(20_000);

    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(machine.exit).isNotNull();
  }

  @Test
  void aJobThatExitsWithZeroOnBeingAskedToSaveHasNotSucceeded() {
    FakeJob job = saver();
    time.advance(100);
    machine.worker.leave(Duration.ZERO);
    machine.copies.getFirst().endIn(50, AttemptResult.exited(0, "saved"));
    time.advance(1_000);
    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
  }

  @Test
  void aJobThatTheShutdownKilledJustBeforeWeHeardOfItIsReleased() {
    machine.realProcesses = true;
    FakeJob job = cluster.submit(10_000);
    job.exitCode = 143;
    time.advance(10_300);
    machine.worker.leave(Duration.ZERO);
    time.advance(2_000);
    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
  }

  @Test
  void aJobThatDiesOfTermWithNoShutdownHasFailed() {
    machine.realProcesses = true;
    FakeJob job = cluster.submit(10_000);
    job.exitCode = 143;
    time.advance(12_000);
    assertThat(job.outcomes()).containsExactly(OUTCOME_FAILED);
  }

  @Test
  void aGrantOnItsWayToALeavingMachineIsHandedBackUnstarted() {
    time.advance(100);
    machine.session().replyDelayMs = 500;
    FakeJob job = cluster.submit(1);
    time.advance(100);
    machine.worker.leave(Duration.ZERO);
    time.advance(2_000);

    assertThat(job.outcomes()).containsExactly(OUTCOME_RELEASED);
    assertThat(job.executions).isZero();
    assertThat(machine.exit).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1000, false"})
  void aJobWithASetupIsSaidNeverToHaveRunOnlyIfNoRunnerHasIt(long leavesAfterMs, boolean neverRun) {
    time.advance(100);
    machine.session().replyDelayMs = 500;
    machine.stopMs = HOUR;
    cluster.submit(HOUR).spec.setSetupScript("fetch").setAtMostOnce(true);
    time.advance(100 + leavesAfterMs);
    machine.worker.leave(Duration.ZERO);
    time.advance(20_000);

    assertThat(machine.reports().getFirst().getRelease().getNeverRun()).isEqualTo(neverRun);
  }

  @Test
  void aDrainedMachineSaysThatItIsEmptyOnlyWhenItHoldsNothingAndCanGetNothing() {
    time.advance(100);
    machine.session().reply(ServerMessage.newBuilder().setOrder(Order.ORDER_DRAIN));
    FakeJob inFlight = cluster.submit(10_000);
    time.advance(9_000);
    FakeJob later = cluster.submit(1);
    assertThat(machine.messages()).noneMatch(message -> message.getStatus().getEmptied());

    time.advance(5_000);
    assertThat(inFlight.state).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(machine.session().status.getEmptied()).isTrue();
    assertThat(later.executions).isZero();

    machine.session().reply(ServerMessage.newBuilder().setOrder(Order.ORDER_RESUME));
    time.advance(1_000);
    assertThat(later.state).isEqualTo(JOB_STATE_SUCCEEDED);
    assertThat(machine.session().status.getEmptied()).isFalse();
  }

  @Test
  void idleTimeCountsFromTheLastJob() {
    machine.worker.leave(Duration.ZERO);
    WorkerConfig settings =
        new WorkerConfig(
            "thrifty", 1, 0, Map.of(), List.of(), Map.of(), false, Duration.ofMinutes(1));
    FakeMachine thrifty = new FakeMachine(cluster, settings);
    time.advance(50_000);
    cluster.submit(100_000);

    time.advance(159_000);
    assertThat(thrifty.exit).isNull();
    time.advance(2_000);
    assertThat(thrifty.exit).isEqualTo(new Exit.Left());
  }

  private FakeJob saver() {
    FakeJob job = cluster.submit(HOUR);
    job.spec.setCheckpointSignal("USR1");
    return job;
  }

  @Test
  void consolidationLetsAFinallyScriptEnd() {
    machine.realProcesses = true;
    machine.tidyMs = 60_000;
    FakeJob failing = cluster.submit(10_000);
    failing.exitCode = 1;
    failing.spec.setFinallyScript("upload");
    time.advance(1_000);
    machine.copies.getFirst().save("step 1");
    time.advance(20_000);
    assertThat(machine.session().status.getMovable()).isFalse();

    machine
        .session()
        .reply(ServerMessage.newBuilder().setOrder(Order.ORDER_LEAVE).setWhenMovable(true));
    time.advance(45_000);
    assertThat(failing.outcomes()).isEmpty();
    time.advance(10_000);
    assertThat(failing.outcomes()).containsExactly(OUTCOME_FAILED);
    assertThat(machine.exit).isNotNull();
  }
}
