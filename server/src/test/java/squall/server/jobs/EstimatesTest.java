package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Forecast;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.ReleaseRequest;
import squall.api.RerunRequest;
import squall.api.Row;
import squall.api.RowSet;
import squall.api.StageRowsRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.core.model.JobId;
import squall.core.model.Lengths;
import squall.server.ToyMachine;

class EstimatesTest {
  private static final SweepOptions BY_COLUMN =
      SweepOptions.newBuilder().setEstimateColumn("Took").build();
  private static final SweepOptions BY_ROW =
      SweepOptions.newBuilder().setRowEstimates(true).build();

  private final Desk desk = new Desk();

  /** From 1 to 64 minutes. Early rows are short, and pages differ, so partitions do too. */
  private static int minutes(int index) {
    return 1 << (index * 31 + index / 64) % (2 + index / 64 % 6);
  }

  private static Row.Builder row(String took) {
    return Row.newBuilder().addValues(took);
  }

  private String submit(int count, SweepOptions options, IntFunction<Row.Builder> rows) {
    return submit(count, options, rows, job("run", "{index}"));
  }

  private String submit(
      int count, SweepOptions options, IntFunction<Row.Builder> rows, JobSpec.Builder job) {
    RowSet set = RowSet.newBuilder().addColumns("took").setCount(count).setDigest("d").build();
    for (int offset = 0; offset < count; offset += 640) {
      var request = StageRowsRequest.newBuilder().setKey("k").setRowSet(set).setOffset(offset);
      IntStream.rangeClosed(offset + 1, Math.min(count, offset + 640))
          .mapToObj(rows)
          .forEach(request::addRows);
      desk.call(JobsService::stageRows, request.setOptions(options).build());
    }
    var sweep = SubmitSweepRequest.newBuilder().setJob(job).setOptions(options);
    return desk.submit(sweep.setKey("k").setRows(set));
  }

  private String submit(int count) {
    return submit(count, BY_COLUMN, index -> row(minutes(index) + "m"));
  }

  private static List<Integer> indexes(List<Lease> leases) {
    return leases.stream().map(lease -> Integer.valueOf(lease.getCommand(1))).toList();
  }

  /** Leases them all, some at a time, and checks that each call gets the longest that are left. */
  private List<Lease> assertLongestFirst(IntStream indexes, int atOnce) {
    List<Integer> expected = indexes.map(index -> -minutes(index)).sorted().boxed().toList();
    List<Lease> all = new ArrayList<>();
    for (List<Integer> next : Lists.partition(expected, atOnce)) {
      List<Lease> leases = desk.lease(next.size());
      assertThat(indexes(leases).stream().map(index -> -minutes(index)).sorted()).isEqualTo(next);
      all.addAll(leases);
    }
    assertThat(indexes(all)).doesNotHaveDuplicates();
    return all;
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 3_000})
  void longerJobsStartFirstInOnePartitionOrInAllAndSoDoThoseOfARerun(int count) {
    String sweep = submit(count);
    List<Lease> leases = assertLongestFirst(IntStream.rangeClosed(1, count), 70);

    desk.end(leases, lease -> Integer.parseInt(lease.getCommand(1)) % 3 == 0 ? "failed" : "");
    desk.call(JobsService::rerun, RerunRequest.newBuilder().setSelector(id(sweep)).build());
    assertLongestFirst(IntStream.rangeClosed(1, count).filter(index -> index % 3 == 0), 25);
  }

  @Test
  void jobsThatAreStillBeingFreedFillAPullFromOnePartitionAndAreInStepOnceAllAreFree() {
    String tests = desk.submit(Desk.array("1-3000"));
    List<Lease> running = desk.lease(3_000);
    submit(3_000, BY_COLUMN, index -> row(index + "s"), job("run", "{index}").setAfterEach(tests));
    desk.end(running.stream().filter(lease -> lease.getIndex() % 64 != 0).toList(), _ -> "");
    desk.cluster.advance(1_000);

    List<Integer> first = indexes(desk.lease(200));
    int partitions = 4;
    assertThat(first)
        .hasSize(200)
        .isSortedAccordingTo(Comparator.comparingInt(index -> -Lengths.of(index * 1_000L)));
    assertThat(
            first.stream()
                .map(
                    index ->
                        Objects.requireNonNull(JobId.parse(tests + ":" + index, partitions))
                            .partition(partitions))
                .distinct())
        .hasSize(1);

    desk.end(running.stream().filter(lease -> lease.getIndex() % 64 == 0).toList(), _ -> "");
    desk.cluster.advance(1_000);
    List<Integer> next = indexes(desk.lease(200));
    List<Integer> rest = indexes(desk.lease(3_000));
    assertThat(Lengths.of(Collections.min(next) * 1_000L))
        .isGreaterThanOrEqualTo(Lengths.of(Collections.max(rest) * 1_000L));
  }

  @Test
  void theOrderHoldsBeyondOneBlockOfIndexes() {
    submit(70_000, BY_COLUMN, index -> row(index % 5_000 == 0 ? index / 5_000 + "h" : "1s"));

    assertThat(indexes(desk.lease(4))).containsExactlyInAnyOrder(70_000, 65_000, 60_000, 55_000);
  }

  @Test
  void theOrderOutlastsHoldsCancelsAndChangesOfPriority() {
    String sweep = submit(3_000);
    desk.act(Verb.VERB_HOLD, id(sweep).setIndexes("1-2000"));
    desk.act(Verb.VERB_CANCEL, id(sweep).setIndexes("1-500,2501-3000"));
    assertLongestFirst(IntStream.rangeClosed(2_001, 2_500), 50);

    desk.act(Verb.VERB_RELEASE, id(sweep));
    var raise = ActRequest.newBuilder().setVerb(Verb.VERB_PRIORITIZE).setPriority(5);
    desk.act(raise.setSelector(queue("default")));
    assertLongestFirst(IntStream.rangeClosed(501, 2_000), 50);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2_000})
  void aRequeuedJobGoesFirstAndThenRowsWithNoEstimate(int count) {
    String sweep =
        submit(count, BY_COLUMN, index -> row(index == 150 ? " " : index == 70 ? "0s" : "1h"));
    desk.act(Verb.VERB_HOLD, id(sweep));
    desk.act(Verb.VERB_RELEASE, id(sweep).setIndexes("70"));
    Lease brief = desk.lease(1).getFirst();
    desk.act(Verb.VERB_RELEASE, id(sweep));

    var release = ReleaseRequest.newBuilder().setId(brief.getJobId()).setEpoch(brief.getEpoch());
    desk.cluster.call(desk.cluster.front(0).leases()::release, release.build());
    desk.cluster.advance(100);
    assertThat(indexes(desk.lease(1))).containsExactly(70);
    assertThat(indexes(desk.lease(1))).containsExactly(150);
  }

  @Test
  void aRepeatMayDifferInItsRowsEstimatesAndTheFirstOnesStand() {
    String sweep = submit(3, BY_ROW, index -> row("x").setEstimateMs(1_000L * index));

    assertThat(submit(3, BY_ROW, index -> row("x").setEstimateMs(9_000L / index))).isEqualTo(sweep);
    assertThat(indexes(desk.lease(4))).containsExactly(3, 2, 1);
  }

  @Test
  void theForecastNeedsNoJobToHaveEnded() {
    String sweep = submit(2_000, BY_COLUMN, index -> row(index % 2 == 0 ? "10m" : "1m"));
    desk.lease(100);

    Sweep read = desk.sweep(sweep);
    assertThat(read.getForecast().getFinishMs() - read.getSubmittedMs())
        .isCloseTo(110 * 60_000L, withinPercentage(5));
  }

  @Test
  void whileTheFleetGrowsTheForecastSaysSoAndItsRangeHoldsTheEnd() {
    String sweep = submit(2_000, BY_COLUMN, _ -> row("30s"), job("run", "30000"));
    List<Forecast> said = new ArrayList<>();
    for (int machine = 0; machine < 40; machine++) {
      var _ = new ToyMachine(desk.cluster, machine, ToyMachine.hello("m" + machine, 5));
      desk.cluster.advance(3_000);
      said.add(desk.sweep(sweep).getForecast());
    }
    desk.cluster.advance(35_000);
    Forecast steady = desk.sweep(sweep).getForecast();
    desk.cluster.advance(300_000);
    Sweep ended = desk.sweep(sweep);
    long endMs = ended.getUsage().getLastResultMs();

    assertThat(said.subList(3, 36))
        .allMatch(Forecast::getFleetGrowing)
        .allMatch(ramp -> ramp.getEarliestMs() <= endMs && endMs <= ramp.getLatestMs());
    assertThat(steady.getFleetGrowing()).isFalse();
    assertThat(steady.getFinishMs() - ended.getSubmittedMs())
        .isCloseTo(endMs - ended.getSubmittedMs(), withinPercentage(10));
  }

  @Test
  void theLongestEstimatesStillGiveAForecast() {
    String sweep = submit(2_000, BY_COLUMN, _ -> row("36500d"));
    desk.lease(1);

    assertThat(desk.sweep(sweep).getForecast().getFinishMs()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"90", "-5s", "soon", "36501d", "999999999d"})
  void aBadEstimateIsRefusedByItsRow(String took) {
    assertRefused(400, () -> submit(9, BY_COLUMN, index -> row(index == 7 ? took : "1s")))
        .contains("row 7", took, "90s");
  }

  @Test
  void estimatesThatWouldBeIgnoredAreRefused() {
    var missing = SweepOptions.newBuilder().setEstimateColumn("time").build();
    var both = BY_COLUMN.toBuilder().setRowEstimates(true).build();

    assertRefused(400, () -> submit(1, missing, _ -> row("1s"))).contains("'time'", "took");
    assertRefused(400, () -> submit(1, both, _ -> row("1s"))).contains("not both");
    assertRefused(400, () -> submit(1, BY_COLUMN, _ -> row("").setEstimateMs(1)))
        .contains("row_estimates");
    assertRefused(400, () -> submit(1, BY_ROW, _ -> row("").setEstimateMs(-1))).contains("at most");
    assertRefused(400, () -> desk.submit(array("1-5").setOptions(BY_ROW))).contains("`rows`");
  }
}
