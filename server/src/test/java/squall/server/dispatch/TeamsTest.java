package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static squall.server.ToyFleet.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.ExplainReply;
import squall.api.FleetRequest;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.ListTeamsRequest;
import squall.api.RemoveTeamRequest;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.SetTeamRequest;
import squall.api.Team;
import squall.api.Token;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

/** How teams share the fleet, and their limits. */
class TeamsTest {
  private static final long FOR_EVER_MS = 3_600_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  private static SetTeamRequest.Builder team(String name) {
    return SetTeamRequest.newBuilder().setName(name).setQueuePrefix(name + "-");
  }

  private void set(SetTeamRequest.Builder team) {
    cluster.call(cluster.front(1).fleets()::setTeam, team.build());
  }

  private void remove(String name) {
    cluster.call(
        cluster.front(0).fleets()::removeTeam,
        RemoveTeamRequest.newBuilder().setName(name).build());
  }

  private List<Team> teams() {
    return cluster
        .call(cluster.front(2).fleets()::listTeams, ListTeamsRequest.getDefaultInstance())
        .getTeamsList();
  }

  private ExplainReply explain(String id) {
    return cluster.call(
        cluster.front(0).jobs()::explain, JobRequest.newBuilder().setId(id).build());
  }

  private void submitVaried(String queue, int meanMs) {
    fleet.submit(
        new SplittableRandom(meanMs)
            .ints(2_000, meanMs / 2, meanMs * 3 / 2)
            .mapToObj(ms -> job(queue, ms).build())
            .toList());
  }

  private int slots(String prefix) {
    return fleet
        .running()
        .map(Lease::getSpec)
        .filter(job -> job.getQueue().startsWith(prefix))
        .mapToInt(JobSpec::getSlots)
        .sum();
  }

  /** The mean slots of some queues, while those of team a are never above the most. */
  private double meanSlots(String prefix, long forMs, int most) {
    long sum = 0;
    for (long ms = 0; ms < forMs; ms += 10) {
      cluster.advance(10);
      assertThat(slots("a-")).isLessThanOrEqualTo(most);
      sum += slots(prefix);
    }
    return 10.0 * sum / forMs;
  }

  @Test
  void aTeamGetsItsWeightHoweverManyQueuesItHasAndTheyShareThatByTheirs() {
    for (int i = 0; i < 7; i++) {
      submitVaried("a-" + i, 1_500 + 137 * i);
    }
    submitVaried("b-heavy", 1_700);
    submitVaried("b-light", 2_300);
    submitVaried("loner", 1_900);
    set(team("a"));
    set(team("b").setWeight(3));
    cluster.call(
        cluster.front(1).fleets()::setQueue,
        SetQueueRequest.newBuilder().setName("b-heavy").setWeight(2).build());
    fleet.add(10, 16);
    cluster.advance(5_000);

    assertThat(meanSlots("a-", 8_000, 160)).isCloseTo(32, withinPercentage(2));
    assertThat(meanSlots("loner", 8_000, 160)).isCloseTo(32, withinPercentage(2));
    assertThat(meanSlots("b-heavy", 8_000, 160)).isCloseTo(64, withinPercentage(2));

    remove("a");
    cluster.advance(5_000);
    assertThat(slots("a-")).isGreaterThan(90);
    assertThat(teams()).map(Team::getName).containsExactly("b");
  }

  @Test
  void aTeamOfShortJobsLosesNothingByTheSecondForWhichResultsAreWithheld() {
    set(team("a"));
    set(team("b"));
    submitVaried("a-long", 3_000);
    for (int i = 0; i < 3; i++) {
      submitVaried("b-short", 500);
    }
    fleet.add(6, 16);
    fleet.machines.forEach(machine -> machine.withholdsMs = 1_000);
    cluster.advance(15_000);

    assertThat(meanSlots("a-", 15_000, 96)).isCloseTo(48, withinPercentage(2));
  }

  /** See journal/teams.md. */
  @Test
  void aSmallFleetIsSharedByWeightThoughEachTeamsJobsTakeTheSameTime() {
    set(team("a"));
    set(team("b").setWeight(3));
    fleet.sweep(job("a-long", 2_300), 1_000);
    fleet.sweep(job("b-short", 300), 10_000);
    fleet.add(2, 16);
    fleet.machines.forEach(machine -> machine.withholdsMs = 1_000);
    cluster.advance(15_000);

    double slots = meanSlots("a-", 30_000, 32);

    assertThat(slots).as("its share").isCloseTo(8, withinPercentage(2));
  }

  @Test
  void longJobsThatComeLateTakeLittleMoreThanTheirShareFromShortOnes() {
    fleet.add(2, 16);
    fleet.machines.forEach(machine -> machine.withholdsMs = 1_000);
    submitVaried("short", 2_000);
    cluster.advance(25_000);
    fleet.sweep(job("long", FOR_EVER_MS), 2_000);
    cluster.advance(25_000);

    assertThat(slots("long")).isBetween(16, 20);
  }

  @ParameterizedTest
  @CsvSource({"0, 16", "1000, 8"})
  void aJobCountsTowardsTheLimitUntilItsResultIsReported(int withheldMs, int busy) {
    set(team("a").setMaxSlots(16));
    submitVaried("a-short", 1_000);
    fleet.add(2, 16);
    fleet.machines.forEach(machine -> machine.withholdsMs = withheldMs);
    cluster.advance(5_000);

    assertThat(meanSlots("a-", 20_000, 16)).isCloseTo(busy, withinPercentage(5));
  }

  @Test
  void aTeamThatHadTheWholeFleetIsNotHeldToThatOnceItRunsNothing() {
    set(team("a"));
    set(team("b").setWeight(7));
    fleet.add(4, 8);
    fleet.machines.forEach(machine -> machine.withholdsMs = 1_000);
    fleet.sweep(job("a-1", 2_000), 2_000);
    cluster.advance(20_000);
    submitVaried("b-1", 2_000);
    cluster.advance(50_000);

    assertThat(meanSlots("a-", 10_000, 32)).isBetween(3.0, 5.0);
  }

  @Test
  void theLimitCountsSlotsOverAllQueuesAndExplainNamesIt() {
    fleet.add(3, 16);
    set(team("a").setMaxSlots(10));
    String tooWide = fleet.submit(job("a-1", 1).setSlots(12), 1).getFirst();
    String waiting = fleet.submit(job("a-1", FOR_EVER_MS).setSlots(4), 3).getLast();
    cluster.advance(2_000);
    fleet.submit(job("a-2", FOR_EVER_MS), 9);
    fleet.submit(job("b", FOR_EVER_MS), 5);
    cluster.advance(2_000);

    assertThat(teams())
        .containsExactly(
            Team.newBuilder()
                .setName("a")
                .setQueuePrefix("a-")
                .setWeight(1)
                .setMaxSlots(10)
                .setRunning(4)
                .setRunningSlots(10)
                .setQueued(9)
                .build());
    assertThat(explain(waiting).getReason()).isEqualTo("team");
    assertThat(explain(waiting).getText()).contains("team 'a' has a limit of 10 slots");
    assertThat(explain(tooWide).getText()).contains("no job of 12 can start");
    assertThat(
            cluster
                .call(cluster.front(2).fleets()::getFleet, FleetRequest.getDefaultInstance())
                .getWantedSlots())
        .isEqualTo(15);

    set(SetTeamRequest.newBuilder().setName("a").setMaxSlots(0));
    cluster.advance(2_000);
    assertThat(slots("a-")).isEqualTo(21);
  }

  @Test
  void jobsThatRanBeforeTheirQueueJoinedTheTeamCountTowardItsLimit() {
    fleet.add(6, 8);
    fleet.sweep(job("a-1", 3_000).setSlots(2), 2_000);
    set(team("a").setQueuePrefix("other-").setMaxSlots(10));
    cluster.advance(1_000);
    set(team("a"));
    cluster.advance(3_500);

    assertThat(meanSlots("a-", 10_000, 10)).isGreaterThan(9);
  }

  @Test
  void aJobAsWideAsTheLimitGetsItsTurnAmongEndlessNarrowOnes() {
    fleet.add(3, 16);
    set(team("a").setMaxSlots(8));
    fleet.sweep(job("a-narrow", 700), 3_000);
    fleet.sweep(job("a-other", 1_100), 3_000);
    cluster.advance(3_000);
    String wide = fleet.submit(job("a-wide", 500).setSlots(8), 1).getFirst();

    var _ = meanSlots("a-", 3_000, 8);
    assertThat(fleet.job(wide).getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(meanSlots("a-", 5_000, 8)).isGreaterThan(7);
  }

  /**
   * Its permits come to lie one each where only wide jobs wait, while it is a narrow one's turn.
   */
  @Test
  void mixedWidthsOfOneAgeNeverStall() {
    set(team("a").setMaxSlots(2));
    for (int i = 0; i < 3; i++) {
      fleet.submit(job("a-mixed", 100), 1);
      cluster.advance(100);
    }
    fleet.sweep(job("a-mixed", FOR_EVER_MS).setSlots(2), 2_000);
    fleet.add(3, 16);
    cluster.advance(5_000);

    assertThat(slots("a-")).isEqualTo(2);
  }

  @Test
  void everyWidthGetsOnAndFewPermitsLieIdle() {
    fleet.add(6, 16);
    set(team("a").setMaxSlots(40));
    List<String> sweeps =
        Stream.of(1, 3, 4, 7)
            .map(width -> fleet.sweep(job("a-" + width, 900 + 130 * width).setSlots(width), 2_000))
            .toList();

    assertThat(meanSlots("a-", 20_000, 40)).isGreaterThan(32);
    sweeps.forEach(sweep -> assertThat(fleet.status(sweep).getSucceeded()).isGreaterThan(8));
  }

  @Test
  void aJobThatFitsNoMachineDoesNotStopItsTeam() {
    fleet.add(6, 4);
    set(team("a").setMaxSlots(8));
    fleet.submit(job("a-wide", 500).setSlots(8), 1);
    fleet.sweep(job("a-narrow", 500), 3_000);
    cluster.advance(20_000);

    assertThat(meanSlots("a-", 20_000, 8)).isGreaterThan(7);
  }

  @Test
  void aJobThatWaitsForABusyMachineDoesNotStopItsTeam() {
    assertThat(narrowJobsPassedBesideAWaitingWideOne("unlimited", 0)).isEqualTo(8);
    assertThat(narrowJobsPassedBesideAWaitingWideOne("limited", 4)).isEqualTo(8);
  }

  /** Another team always has a job for the bench, and its own always has narrow ones. */
  @ParameterizedTest
  @CsvSource({"8, 0", "4, 0", "1, 0", "1, 1"})
  void itStillGetsThatMachineWhenItComesFree(int rivalSlots, int boards) {
    set(team("a").setMaxSlots(4));
    fleet.add(ToyMachine.hello("bench", 8).putLabels("bench", "b").putResources("board", 1));
    fleet.add(2, 8);
    UnaryOperator<JobSpec.Builder> onBench =
        job -> boards == 0 ? job.putRequire("bench", "b") : job.putUse("board", boards);
    for (int i = 0; i < 3; i++) {
      fleet.submit(onBench.apply(job("other", 40_000 + 700 * i)).setSlots(rivalSlots), 3);
    }
    fleet.sweep(onBench.apply(job("other", 40_000)).setSlots(rivalSlots), 500);
    cluster.advance(2_000);
    String wide = fleet.submit(onBench.apply(job("a-wide", 100)).setSlots(4), 1).getFirst();
    cluster.advance(1_000);
    submitVaried("a-narrow", 5_000);
    cluster.advance(5_000);
    assertThat(meanSlots("a-narrow", 25_000, 4)).isGreaterThan(3.9);

    var _ = meanSlots("a-", 25_000, 4);

    assertThat(fleet.job(wide).getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(meanSlots("a-narrow", 5_000, 4)).isGreaterThan(3.9);
    assertThat(slots("other")).isEqualTo(boards == 0 ? 8 : 1);
  }

  @Test
  void aMachineKeepsOnlyThatJobsRoomWhileItsTeamMakesWay() {
    set(team("a").setMaxSlots(4));
    fleet.add(ToyMachine.hello("bench", 16).putLabels("bench", "b"));
    fleet.add(1, 4);
    fleet.submit(job("other", 20_000).setSlots(16).putRequire("bench", "b"), 1);
    cluster.advance(2_000);
    fleet.submit(job("a-wide", 100).setSlots(4).putRequire("bench", "b"), 1);
    cluster.advance(1_000);
    fleet.submit(job("a-narrow", FOR_EVER_MS), 1);
    fleet.sweep(job("other", FOR_EVER_MS).putRequire("bench", "b"), 50);
    cluster.advance(25_000);
    String later = fleet.submit(job("a-narrow", 100), 1).getFirst();
    cluster.advance(1_000);

    assertThat(slots("a-narrow")).isEqualTo(1);
    assertThat(slots("other")).isEqualTo(12);
    assertThat(explain(later).getText()).contains("a job of 4 slots in the queue 'a-wide'");
  }

  @Test
  void itKeepsNoRoomForLongWhileTheTeamsJobsRunOnAndTheWideOneStillStarts() {
    set(team("a").setMaxSlots(4));
    fleet.add(ToyMachine.hello("bench", 4).putLabels("bench", "b"));
    fleet.add(1, 4);
    fleet.submit(job("other", 20_000).setSlots(4).putRequire("bench", "b"), 1);
    cluster.advance(2_000);
    String wide =
        fleet.submit(job("a-wide", 100).setSlots(4).putRequire("bench", "b"), 1).getFirst();
    cluster.advance(1_000);
    fleet.sweep(job("a-narrow", 120_000), 50);
    for (int i = 0; i < 4; i++) {
      fleet.sweep(job("other" + i, 17_000 + 1_300 * i).putRequire("bench", "b"), 50);
    }
    cluster.advance(60_000);
    assertThat(meanSlots("other", 20_000, 4)).isGreaterThan(3.9);

    cluster.advance(80_000);

    assertThat(fleet.job(wide).getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
    assertThat(slots("a-narrow")).isEqualTo(4);
  }

  private long narrowJobsPassedBesideAWaitingWideOne(String name, int limit) {
    set(team(name).setMaxSlots(limit));
    fleet.add(ToyMachine.hello(name + "-bench", 8).putLabels("bench", name));
    fleet.submit(job("other", FOR_EVER_MS).setSlots(8).putRequire("bench", name), 1);
    cluster.advance(2_000);
    fleet.add(1, 8);
    fleet.submit(job(name + "-wide", 100).setSlots(4).putRequire("bench", name), 1);
    cluster.advance(3_000);
    String narrow = fleet.sweep(job(name + "-narrow", 2_000), 8);
    cluster.advance(60_000);
    return fleet.status(narrow).getSucceeded();
  }

  @Test
  void aSweepThatFitsNoMachineStarvesNoOtherJobOfItsTeam() {
    fleet.add(1, 4);
    set(team("a").setMaxSlots(4));
    fleet.sweep(job("a-0", 100).putRequire("rig", "7"), 5_000);
    cluster.advance(5_000);
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      ids.addAll(fleet.submit(job("a-0", 100), 1));
    }

    cluster.advance(20_000);

    assertThat(ids).map(id -> fleet.job(id).getState()).containsOnly(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aLargeLimitIsFilledAtOnce() {
    fleet.add(30, 100);
    set(team("a").setMaxSlots(2_000));

    fleet.sweep(job("a-0", FOR_EVER_MS), 1);
    cluster.advance(100);
    fleet.submit(job("a-0", FOR_EVER_MS), 3_000);
    cluster.advance(1_000);

    assertThat(slots("a-")).isEqualTo(2_000);
  }

  @Test
  void aJobGetsItsPoolsItsQueuesAndItsTeamsPermitsTogether() {
    fleet.add(3, 8);
    set(team("a").setMaxSlots(5));
    cluster.call(
        cluster.front(1).fleets()::setPool,
        SetPoolRequest.newBuilder().setName("seats").setSize(3).build());
    cluster.call(
        cluster.front(1).fleets()::setQueue,
        SetQueueRequest.newBuilder().setName("a-0").setMaxRunning(1).build());
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      ids.addAll(fleet.submit(job("a-" + i % 2, 300).setSlots(1 + i % 3).setPool("seats"), 1));
    }

    var _ = meanSlots("a-", 20_000, 5);
    assertThat(ids).map(id -> fleet.job(id).getState()).containsOnly(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void badSettingsAreRefusedAndChangeNothing() {
    set(team("a"));
    Map.of(
            team("b").setQueuePrefix("a-b"), "two teams",
            team("b").setQueuePrefix("a"), "two teams",
            team("b").clearQueuePrefix(), "no such team",
            team("b").setQueuePrefix(""), "prefix",
            team("b").setWeight(0), "weight",
            team("b").setMaxSlots(-1), "max_slots",
            team("b").setName(" "), "name")
        .forEach(
            (team, cause) ->
                assertThatThrownBy(() -> set(team))
                    .hasMessageContainingAll("INVALID_ARGUMENT", cause));
    cluster.useToken(Token.newBuilder().setName("a").setQueuePrefix("a-").build());
    assertThatThrownBy(() -> set(team("a").setWeight(9))).hasMessageContaining("limited token");
    assertThatThrownBy(() -> remove("a")).hasMessageContaining("limited token");
    assertThat(teams()).map(Team::getWeight).containsExactly(1);
  }
}
