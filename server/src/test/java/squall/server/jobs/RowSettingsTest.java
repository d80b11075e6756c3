package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.FleetRequest;
import squall.api.Job;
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
import squall.api.Token;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.ToyMachine;

class RowSettingsTest {
  private static final List<String> COLUMNS = List.of("cores", "mem", "rank", "took");

  private Desk desk = new Desk();
  private final JobSpec.Builder template = job("run", "3600000").setMemoryMib(100);
  private final SweepOptions.Builder options =
      SweepOptions.newBuilder()
          .setSlotsColumn("Cores")
          .setMemoryColumn("mem")
          .setPriorityColumn("rank");

  private static List<String> varied(int index) {
    return List.of(
        "" + (1 + index % 3),
        index % 5 == 0 ? " " : index % 2 + 1 + "G",
        "" + (index % 7 - 3),
        "1m");
  }

  /** Its slots, memory and priority. */
  private static List<Integer> expected(int index) {
    return List.of(1 + index % 3, index % 5 == 0 ? 100 : (index % 2 + 1) * 1024, index % 7 - 3);
  }

  private static List<Integer> settings(JobSpec spec) {
    return List.of(spec.getSlots(), spec.getMemoryMib(), spec.getPriority());
  }

  private String submit(int count, IntFunction<List<String>> rows) {
    RowSet set = RowSet.newBuilder().addAllColumns(COLUMNS).setCount(count).setDigest("d").build();
    for (int offset = 0; offset < count; offset += 640) {
      var request = StageRowsRequest.newBuilder().setKey("k").setRowSet(set).setOffset(offset);
      IntStream.rangeClosed(offset + 1, Math.min(count, offset + 640))
          .forEach(index -> request.addRows(Row.newBuilder().addAllValues(rows.apply(index))));
      desk.call(JobsService::stageRows, request.setOptions(options).build());
    }
    return desk.submit(
        SubmitSweepRequest.newBuilder()
            .setJob(template)
            .setOptions(options)
            .setKey("k")
            .setRows(set));
  }

  private String rerun(String sweep, RerunRequest.Builder request) {
    return desk.call(JobsService::rerun, request.setSelector(id(sweep)).build()).getId();
  }

  private List<Lease> leaseAll() {
    return desk.lease(60_000);
  }

  private long wantedSlots() {
    return desk.cluster
        .call(desk.cluster.front(0).fleets()::getFleet, FleetRequest.getDefaultInstance())
        .getWantedSlots();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 2_000})
  void eachJobHasItsRowsSettingsWhileItWaitsRunsAndHasEnded(int count) {
    String sweep = submit(count, RowSettingsTest::varied);
    long allSlots = IntStream.rangeClosed(1, count).map(index -> 1 + index % 3).sum();
    desk.act(Verb.VERB_HOLD, id(sweep).setIndexes("100-200"));
    assertThat(desk.list(id(sweep), 500))
        .allMatch(job -> settings(job.getSpec()).equals(expected(job.getIndex())))
        .filteredOn(Job::getHeld)
        .hasSize(101);
    desk.act(Verb.VERB_RELEASE, id(sweep));
    assertThat(wantedSlots()).isEqualTo(allSlots);

    assertThat(desk.lease(3)).allMatch(lease -> lease.getSpec().getPriority() == 3);
    List<Lease> rest = leaseAll();
    assertThat(rest)
        .allMatch(lease -> settings(lease.getSpec()).equals(expected(lease.getIndex())));
    assertThat(wantedSlots()).isEqualTo(allSlots);

    desk.end(rest, _ -> "");
    desk.act(Verb.VERB_CANCEL, id(sweep));
    assertThat(desk.list(id(sweep), 500))
        .allMatch(job -> settings(job.getSpec()).equals(expected(job.getIndex())));
    assertThat(wantedSlots()).isZero();
  }

  @Test
  void aMachineIsFilledByEachJobsOwnSlotsAndMemoryMostUrgentFirst() {
    submit(2_000, RowSettingsTest::varied);
    ToyMachine machine =
        new ToyMachine(desk.cluster, 0, ToyMachine.hello("m", 32).setMemoryMib(9_900));
    desk.cluster.advance(500);

    assertThat(machine.busySlots()).isEqualTo(32);
    assertThat(machine.running).allMatch(lease -> lease.getSpec().getPriority() == 3);
    assertThat(machine.running.stream().mapToInt(lease -> lease.getSpec().getMemoryMib()).sum())
        .isLessThanOrEqualTo(9_900);
  }

  @Test
  void aJobKeepsItsSizeThroughARequeueAndChangesOfPriority() {
    String sweep = submit(2_000, RowSettingsTest::varied);
    long allSlots = wantedSlots();
    for (Lease lease : desk.lease(60)) {
      var release = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      desk.cluster.call(desk.cluster.front(0).leases()::release, release.build());
    }
    desk.act(
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_PRIORITIZE)
            .setPriority(8)
            .setSelector(queue("default")));
    desk.act(
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_PRIORITIZE)
            .setPriority(9)
            .setSelector(id(sweep).setIndexes("5")));

    assertThat(wantedSlots()).isEqualTo(allSlots);
    assertThat(settings(desk.get(sweep + ":1999").getSpec())).containsExactly(2, 2_048, 8);
    assertThat(desk.lease(3).getFirst().getIndex()).isEqualTo(5);
    assertThat(leaseAll()).hasSize(1_997).allMatch(lease -> lease.getSpec().getPriority() == 8);
  }

  @Test
  void theyHoldForASweepThatWaitedForAnother() {
    String first = desk.submit(job("build"));
    template.setAfter(first);
    submit(2_000, RowSettingsTest::varied);
    desk.end(leaseAll(), _ -> "");
    desk.cluster.advance(1_000);

    assertThat(desk.lease(3)).allMatch(lease -> lease.getSpec().getPriority() == 3);
    assertThat(wantedSlots()).isEqualTo(4_001);
  }

  @Test
  void theyHoldForJobsThatEachWaitForAnother() {
    template.setAfterEach(desk.submit(array("1-2000")));
    submit(2_000, RowSettingsTest::varied);
    desk.end(leaseAll(), lease -> lease.getIndex() % 4 == 0 ? "failed" : "");
    desk.cluster.advance(3_000);

    assertThat(wantedSlots())
        .isEqualTo(
            IntStream.rangeClosed(1, 2_000)
                .filter(index -> index % 4 != 0)
                .map(index -> 1 + index % 3)
                .sum());
    assertThat(leaseAll())
        .hasSize(1_500)
        .allMatch(lease -> settings(lease.getSpec()).equals(expected(lease.getIndex())));
  }

  @Test
  void aRerunKeepsThemUnlessItReplacesASettingOrItsColumn() {
    template.setTimeoutColumn("took");
    String sweep = submit(2_000, RowSettingsTest::varied);
    desk.end(leaseAll(), lease -> lease.getIndex() % 11 == 0 ? "failed" : "");

    String same = rerun(sweep, RerunRequest.newBuilder());
    List<Lease> again = leaseAll();
    assertThat(again)
        .hasSize(181)
        .allMatch(lease -> settings(lease.getSpec()).equals(expected(lease.getIndex())));
    desk.end(again, _ -> "failed");

    rerun(
        same,
        RerunRequest.newBuilder()
            .setMemoryMib(9_000)
            .setTimeoutMs(7_000)
            .setPriority(1)
            .putSet("cores", "4"));
    assertThat(wantedSlots()).isEqualTo(4 * 181);
    assertThat(leaseAll())
        .hasSize(181)
        .map(Lease::getSpec)
        .allMatch(
            spec -> settings(spec).equals(List.of(4, 9_000, 1)) && spec.getTimeoutMs() == 7_000);
    assertRefused(400, () -> rerun(sweep, RerunRequest.newBuilder().putSet("mem", "lots")))
        .contains("'lots'");
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 3_000})
  void longerJobsStartFirstWhateverMemoryTheyNeed(int count) {
    options.setEstimateColumn("took");
    submit(
        count,
        index ->
            List.of("1", 1 + index % 9 + "G", "", index % 9 < 2 && index % 2 == 0 ? "1h" : "1m"));

    int hours =
        (int)
            IntStream.rangeClosed(1, count)
                .filter(index -> index % 9 < 2 && index % 2 == 0)
                .count();
    long first =
        IntStream.range(0, hours)
            .mapToObj(_ -> desk.lease(1).getFirst())
            .filter(lease -> lease.getParamsOrThrow("took").equals("1h"))
            .count();

    assertThat(first).isEqualTo(hours);
  }

  @Test
  void aLargeSweepGetsNoMoreTurnsInItsQueueForHavingManySizes() {
    submit(10_001, index -> List.of("1", 1 + index % 200 + "M", "", ""));
    desk.submit(Desk.jobs(10, "default"));

    assertThat(IntStream.range(0, 20).mapToObj(_ -> desk.lease(1).getFirst()))
        .filteredOn(Lease::hasIndex)
        .hasSize(10);
  }

  @Test
  void aSweepsCapBoundsItsLeasesAndItsDemandOverAllSizes() {
    options.setMaxRunning(4);
    submit(500, index -> List.of("1", 1 + index % 50 + "M", "", ""));

    assertThat(wantedSlots()).isEqualTo(4);
    assertThat(leaseAll()).hasSize(4);
  }

  @Test
  void theForecastCountsSlotsWhileOnlyTheWideJobsRun() {
    options.setEstimateColumn("took");
    String sweep =
        submit(
            2_000,
            index -> List.of(index % 2 == 0 ? "8" : "1", "", index % 2 == 0 ? "1" : "", "10m"));
    var _ = new ToyMachine(desk.cluster, 0, ToyMachine.hello("m", 400));
    desk.cluster.advance(500);

    Sweep read = desk.sweep(sweep);
    assertThat(read.getForecast().getFinishMs() - read.getSubmittedMs())
        .isCloseTo(230 * 60_000L, withinPercentage(5));
  }

  @Test
  void explainNamesTheRowsThatFitNoMachine() {
    var _ = new ToyMachine(desk.cluster, 0, ToyMachine.hello("m", 2));
    String sweep = submit(2_000, index -> List.of(index == 1_500 ? "64" : "1", "", "", ""));

    assertThat(desk.call(JobsService::explain, Desk.request(sweep)).getText())
        .contains("its largest jobs", "fewer than 64 slots");
    assertThat(desk.call(JobsService::explain, Desk.request(sweep + ":1500")).getReason())
        .isEqualTo("no_fit");
    assertThat(desk.call(JobsService::explain, Desk.request(sweep + ":1499")).getReason())
        .isEqualTo("behind");
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,1.5", "0,65537", "1,2", "1,-1G", "1,9999999T", "2,high", "2,2147483648"})
  void aBadCellIsRefusedByItsRowAndColumn(int column, String cell) {
    List<String> bad =
        IntStream.range(0, 4).mapToObj(place -> place == column ? cell : "").toList();

    assertRefused(400, () -> submit(900, index -> index == 777 ? bad : varied(index)))
        .contains("Row 777", "'" + COLUMNS.get(column) + "'", cell);
  }

  @Test
  void aThousandPrioritiesAreServedInOrder() {
    submit(1_000, index -> List.of("", "", "" + index * 7 % 1_000, ""));

    assertThat(leaseAll())
        .hasSize(1_000)
        .map(lease -> lease.getSpec().getPriority())
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void tooManyCombinationsAreRefusedAndEqualValuesCountOnce() {
    assertRefused(400, () -> submit(10_001, index -> List.of("", "", "" + index, "")))
        .contains("10,000", "Round");
    options.setMaxRunning(5);
    assertRefused(400, () -> submit(1_025, index -> List.of("", "", "" + index, "")))
        .contains("1,024");

    submit(
        2_048,
        index ->
            List.of(
                index > 1_024 ? "1" : " +1",
                index > 1_024 ? "1G" : "1024MiB",
                "" + index % 1_024,
                ""));
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 150, 200, 250, 400, 1_000})
  void aSweepIsTakenOrRefusedForGoodByTheServersHeapAndNeverToldToWaitForNothing(int priorities) {
    desk = new Desk(new TestCluster(1, 3, 2, MemoryShortageTest.small()));
    desk.cluster.advance(3_000);
    Runnable submit = () -> submit(priorities, index -> List.of("", "", "" + index, ""));

    if (priorities <= 150) {
      submit.run();
      assertThat(leaseAll()).hasSize(priorities);
    } else {
      assertRefused(413, submit).contains("need a heap of");
    }
  }

  @Test
  void aRowCannotRaiseAPriorityAboveItsTokens() {
    String sweep = submit(50, RowSettingsTest::varied);
    desk.end(leaseAll(), _ -> "failed");
    desk.cluster.useToken(Token.newBuilder().setName("limited").setMaxPriority(2).build());

    assertRefused(403, () -> rerun(sweep, RerunRequest.newBuilder()));
    assertRefused(403, () -> rerun(sweep, RerunRequest.newBuilder().putSet("rank", "3")));
    rerun(sweep, RerunRequest.newBuilder().setPriority(2));
    desk.act(Verb.VERB_CANCEL, queue("default"));
    desk.deleteQueue("default");
    assertRefused(403, () -> submit(50, RowSettingsTest::varied));
  }

  @Test
  void columnsThatWouldBeIgnoredAreRefused() {
    assertRefused(400, () -> desk.submit(array("1-5").setOptions(options))).contains("`rows`");
    options.setMemoryColumn("ram");
    assertRefused(400, () -> submit(1, RowSettingsTest::varied)).contains("'ram'", "cores, mem");
  }
}
