package squall.server.jobs;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.CompleteRequest;
import squall.api.GetSweepRequest;
import squall.api.Lease;
import squall.api.ListStragglersReply;
import squall.api.ListStragglersRequest;
import squall.api.ListSweepsRequest;
import squall.api.Outcome;
import squall.api.Pace;
import squall.api.RenewRequest;
import squall.api.RowSet;
import squall.api.SetFleetRequest;
import squall.api.StageRowsRequest;
import squall.api.Straggler;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.api.SweepOptions;
import squall.api.Verb;

final class OutlookTest {
  private static final int DUE_IN_MS = 100_000;

  private final Desk desk = new Desk();

  @ParameterizedTest
  @CsvSource({"job, held", "queue, held", "brake, braked"})
  void aSweepIsNotOnTrackWhileAJobCannotStart(String what, String reason) {
    String sweep = underWay(array("1-8"));
    assertThat(pace(sweep)).isEqualTo(Pace.PACE_ON_TRACK);
    assertThat(late()).isEmpty();

    switch (what) {
      case "job" -> desk.act(Verb.VERB_HOLD, id(sweep).setIndexes("8"));
      case "queue" -> desk.act(Verb.VERB_HOLD, queue("default"));
      default ->
          desk.cluster.call(
              desk.cluster.front(0).fleets()::setFleet,
              SetFleetRequest.newBuilder().setBraked(true).build());
    }
    desk.cluster.advance(1_000);

    Sweep blocked = desk.sweep(sweep);
    assertThat(blocked.getOutlook().getPace()).isEqualTo(Pace.PACE_BLOCKED);
    assertThat(blocked.getOutlook().getBlockedBy()).isEqualTo(reason);
    assertThat(blocked.hasForecast()).isFalse();
    assertThat(late()).containsExactly(sweep);
  }

  @ParameterizedTest
  @CsvSource({"2s, 2000", "40s, 40000", "'', 2000", "'', 40000"})
  void aSweepWithAStragglerIsNotOnTrack(String estimate, int usualMs) {
    var request = estimate.isEmpty() ? array("1-12") : estimated(nCopies(12, estimate));
    request.getOptionsBuilder().setDeadlineMs(nowMs() + 3_600_000);
    String sweep = desk.submit(request);
    List<Lease> leases = desk.lease(12);
    List<Lease> hung = leases.subList(0, 1);
    keep(leases, usualMs);
    desk.end(leases.subList(1, 12), _ -> "");

    keep(hung, usualMs);
    assertThat(pace(sweep)).as("at twice the usual time").isEqualTo(Pace.PACE_ON_TRACK);

    keep(hung, Math.max(usualMs, 16_000));
    Sweep read = desk.sweep(sweep);
    assertThat(read.getOutlook().getPace()).isEqualTo(Pace.PACE_STRAGGLING);
    assertThat(read.getForecast().getOnTrack()).isFalse();
    assertThat(read.getOutlook().getStragglers()).isEqualTo(1);
    assertThat(read.getOutlook().getWorstStraggler()).isEqualTo(hung.getFirst().getJobId());
    assertThat(late()).containsExactly(sweep);
    assertThat(stragglers(sweep, 0).getJobsList())
        .singleElement()
        .matches(it -> it.getId().equals(hung.getFirst().getJobId()) && !it.getMachine().isEmpty());

    desk.end(hung, _ -> "");
    assertThat(desk.sweep(sweep).getOutlook().getStragglers()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHungJobThatWasStoppedHidesNoOther(boolean byAUser) {
    var request = array("1-12");
    request.getOptionsBuilder().setDeadlineMs(nowMs() + 3_600_000);
    String sweep = desk.submit(request);
    List<Lease> leases = desk.lease(12);
    keep(leases, 2_000);
    desk.end(leases.subList(3, 12), _ -> "");
    keep(leases.subList(0, 3), 24_000);
    Lease stopped = leases.getFirst();
    var end = CompleteRequest.newBuilder().setId(stopped.getJobId()).setEpoch(stopped.getEpoch());

    if (byAUser) {
      var fail = ActRequest.newBuilder().setVerb(Verb.VERB_FAIL).setReason("hung");
      desk.act(fail.setSelector(Desk.id(stopped.getJobId())));
    }
    end.setOutcome(byAUser ? Outcome.OUTCOME_ABORTED : Outcome.OUTCOME_TIMEOUT).setExitCode(-1);
    desk.cluster.call(desk.cluster.front(0).leases()::complete, end.build());

    assertThat(stragglers(sweep, 0).getJobsList()).hasSize(2);
    assertThat(pace(sweep)).isEqualTo(Pace.PACE_STRAGGLING);
  }

  @Test
  void aJobWhoseMachineHasDiedIsNoStraggler() {
    String sweep = desk.submit(array("1-12"));
    List<Lease> leases = desk.lease(12);
    keep(leases, 2_000);
    desk.end(leases.subList(2, 12), _ -> "");

    keep(leases.subList(0, 1), 24_000);

    Sweep read = desk.sweep(sweep);
    assertThat(read.getRunning()).isEqualTo(2);
    assertThat(read.getOutlook().getStragglers()).isEqualTo(1);
    assertThat(stragglers(sweep, 0).getJobsList())
        .map(Straggler::getId)
        .containsExactly(leases.getFirst().getJobId());
  }

  @Test
  void stragglersOfAllPartitionsAreListedWorstFirstAndPutOffTheForecast() {
    String sweep =
        desk.submit(
            estimated(
                IntStream.rangeClosed(1, 1_100)
                    .mapToObj(it -> it % 100 == 0 ? it / 100 + "s" : "1h")
                    .toList()));
    List<Lease> leases = desk.lease(1_100);
    desk.end(leases.stream().filter(it -> it.getIndex() % 100 != 0).toList(), _ -> "");

    keep(leases.stream().filter(it -> it.getIndex() % 100 == 0).toList(), 200_000);

    ListStragglersReply three = stragglers(sweep, 3);
    assertThat(three.getTotal())
        .isEqualTo(11)
        .isEqualTo(desk.sweep(sweep).getOutlook().getStragglers());
    assertThat(three.getJobsList())
        .map(Straggler::getId)
        .containsExactly(sweep + ":100", sweep + ":200", sweep + ":300");
    assertThat(three.getJobs(0).getRunningSeconds()).isBetween(198.0, 203.0);
    assertThat(desk.sweep(sweep).getForecast().getFinishMs() - nowMs())
        .isBetween(170_000L, 200_000L);
    Desk.assertRefused(400, () -> stragglers(sweep + ":100", 0)).contains("only a sweep");
    Desk.assertRefused(400, () -> stragglers(sweep, -1)).contains("limit");
  }

  @Test
  void aJobThatIsLongByItsEstimateIsNoStraggler() {
    var request = estimated(List.of("10m", "1s"));
    request.getOptionsBuilder().setDeadlineMs(nowMs() + 3_600_000);
    String sweep = desk.submit(request);
    List<Lease> leases = desk.lease(2);
    desk.end(leases.subList(1, 2), _ -> "");

    keep(leases.subList(0, 1), 300_000);

    assertThat(pace(sweep)).isEqualTo(Pace.PACE_ON_TRACK);
  }

  @Test
  void theSlotsThatADeadlineNeedsEndASweepInTime() {
    assertThat(lateByMs(0, _ -> false)).isNegative();
  }

  @Test
  void withEnoughSlotsItsRetriesEndInTimeToo() {
    assertThat(lateByMs(60, index -> index % 3 == 0)).isNegative();
  }

  /** See journal/bugs/deadline-leaves-no-room-for-retries.md. */
  @Test
  @Tag("known-issue")
  void theSlotsThatADeadlineNeedsAllowForRetries() {
    long lateMs = lateByMs(0, index -> index % 3 == 0);

    assertThatThrownBy(() -> assertThat(lateMs).as("late by").isNegative())
        .hasMessageContaining("late by");
  }

  /** Gives a sweep the slots that it asks for, with a tenth of its time to spare, or more. */
  private long lateByMs(int leastSlots, IntPredicate fails) {
    var request = estimated(nCopies(60, "60s"));
    request.getJobBuilder().setRetries(4);
    long dueMs = nowMs() + 900_000;
    String sweep = desk.submit(request);
    var question =
        GetSweepRequest.newBuilder().setId(sweep).setDetail(true).setDeadlineMs(dueMs - 90_000);
    int slots = Math.max(leastSlots, 1);
    while (true) {
      Sweep read = desk.call(JobsService::getSweep, question.build());
      if (read.getQueued() == 0) {
        return nowMs() - dueMs;
      }
      slots = Math.max(slots, read.getOutlook().getSlotsNeeded());
      List<Lease> wave = desk.lease(slots);
      keep(wave, wave.isEmpty() ? 0 : 60_000);
      desk.end(wave, it -> fails.test(it.getIndex()) ? "wrong" : "");
    }
  }

  private SubmitSweepRequest.Builder estimated(List<String> times) {
    var options = SweepOptions.newBuilder().setEstimateColumn("took");
    var set = RowSet.newBuilder().addColumns("took").setCount(times.size()).setDigest("d");
    var rows = StageRowsRequest.newBuilder().setKey("k").setRowSet(set).setOptions(options);
    times.forEach(took -> rows.addRowsBuilder().addValues(took));
    desk.call(JobsService::stageRows, rows.build());
    return array("").clearIndexes().setKey("k").setRows(set).setOptions(options);
  }

  private ListStragglersReply stragglers(String sweep, int limit) {
    return desk.call(
        JobsService::listStragglers,
        ListStragglersRequest.newBuilder().setId(sweep).setLimit(limit).build());
  }

  private void keep(List<Lease> leases, int forMs) {
    RenewRequest.Builder renewal = RenewRequest.newBuilder();
    leases.forEach(
        it -> renewal.addLeasesBuilder().setJobId(it.getJobId()).setEpoch(it.getEpoch()));
    for (int ms = 0; ms < forMs; ms += 2_000) {
      desk.cluster.call(desk.cluster.front(0).leases()::renew, renewal.build());
      desk.cluster.advance(2_000);
    }
  }

  @Test
  void aCapOnlySlowsIt() {
    SubmitSweepRequest.Builder capped = array("1-8");
    capped.getOptionsBuilder().setMaxRunning(2);

    Sweep sweep = desk.sweep(underWay(capped));

    assertThat(sweep.getNotesList()).anyMatch(note -> note.contains("max-running"));
    assertThat(sweep.getOutlook().getPace()).isEqualTo(Pace.PACE_ON_TRACK);
  }

  @ParameterizedTest
  @CsvSource({"1-3, 2", "1-1100, 65"})
  void aSweepThatARerunMendsAfterItsDeadlineIsLate(String indexes, int failing) {
    String sweep = submit(array(indexes));
    desk.run(index -> index == failing ? 1 : 0);
    String rerun = desk.rerun(id(sweep));
    desk.run(_ -> 1);
    desk.rerun(id(rerun));
    assertThat(pace(sweep)).isEqualTo(Pace.PACE_UNSPECIFIED);

    desk.cluster.advance(DUE_IN_MS + 20_000);
    assertThat(pace(sweep)).isEqualTo(Pace.PACE_OVERDUE);

    desk.run(_ -> 0);
    desk.cluster.advance(60_000);
    assertThat(pace(sweep)).isEqualTo(Pace.PACE_ENDED_LATE);
    assertThat(desk.sweep(sweep).getOutlook().getLateMs()).isBetween(20_000L, 40_000L);
  }

  @Test
  void oneThatPassedInTimeIsNotMadeLateByARerun() {
    String sweep = submit(array("1"));
    desk.run(_ -> 0);
    desk.cluster.advance(2 * DUE_IN_MS);

    desk.rerun(id(sweep).putWhere("state", "succeeded"));
    desk.run(_ -> 0);

    assertThat(pace(sweep)).isEqualTo(Pace.PACE_UNSPECIFIED);
  }

  @Test
  void aLaterStageThatWaitsIsNotListedAsLate() {
    String first = desk.submit(array("1-2"));
    desk.end(desk.lease(2).subList(0, 1), _ -> "");

    String second = submit(array("1-2").setJob(job("next").setAfterEach(first)));
    desk.cluster.advance(2_000);
    assertThat(desk.lease(1)).hasSize(1);

    assertThat(desk.sweep(second).getOutlook().getBlockedBy()).isEqualTo("after");
    assertThat(late()).isEmpty();
  }

  @Test
  void aFleetWithNoMachineBlocksIt() {
    String sweep = submit(array("1"));

    assertThat(desk.sweep(sweep).getOutlook().getBlockedBy()).isEqualTo("no_fit");
    assertThat(late()).containsExactly(sweep);
  }

  private String submit(SubmitSweepRequest.Builder request) {
    request.getOptionsBuilder().setDeadlineMs(nowMs() + DUE_IN_MS);
    return desk.submit(request);
  }

  private long nowMs() {
    return desk.get(desk.submit(job("probe").putRequire("rack", "none"))).getSubmittedMs();
  }

  private String underWay(SubmitSweepRequest.Builder request) {
    String sweep = submit(request);
    var first = desk.lease(2);
    desk.cluster.advance(1_000);
    desk.end(first, _ -> "");
    desk.lease(2);
    return sweep;
  }

  private Pace pace(String sweep) {
    return desk.sweep(sweep).getOutlook().getPace();
  }

  private List<String> late() {
    var request = ListSweepsRequest.newBuilder().setLateOnly(true).build();
    return desk.call(JobsService::listSweeps, request).getSweepsList().stream()
        .map(Sweep::getId)
        .toList();
  }
}
