package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.product;
import static squall.server.jobs.Desk.queue;
import static squall.server.jobs.Desk.request;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Axis;
import squall.api.Condition;
import squall.api.Counts;
import squall.api.FailureGroup;
import squall.api.FailuresRequest;
import squall.api.GetJobsRequest;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.Lease;
import squall.api.RerunRequest;
import squall.api.Row;
import squall.api.RowSet;
import squall.api.Selector;
import squall.api.StageRowsRequest;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.server.jobs.input.IdempotencyKeys;

class SweepTest {
  private final Desk desk = new Desk();

  @Test
  void aBusySweepsForecastIsSharedForASecondButItsCountsAndNotesAreFresh() {
    String sweep = desk.submit(array("1-5000"));
    List<Lease> leases = desk.lease(2_000);
    desk.end(leases.subList(0, 500), _ -> "");
    Sweep first = atFirstServer(sweep);

    desk.end(leases.subList(500, 600), _ -> "");
    Sweep soon = atFirstServer(sweep);
    assertThat(soon.getSucceeded()).isEqualTo(600);
    assertThat(soon.getForecast()).isEqualTo(first.getForecast());
    desk.act(Verb.VERB_HOLD, id(sweep));
    Sweep held = atFirstServer(sweep);
    assertThat(held.getNotes(0)).contains("held");
    assertThat(held.hasForecast()).isFalse();
    desk.act(Verb.VERB_RELEASE, id(sweep));

    desk.cluster.advance(1_000);
    assertThat(atFirstServer(sweep).getForecast().getFinishMs())
        .isGreaterThan(first.getForecast().getFinishMs());
    desk.act(Verb.VERB_CANCEL, id(sweep));
    assertThat(atFirstServer(sweep).hasForecast()).isFalse();
  }

  private Sweep atFirstServer(String sweep) {
    GetSweepRequest request = GetSweepRequest.newBuilder().setId(sweep).setDetail(true).build();
    return desk.cluster.call(desk.cluster.front(0).jobs()::getSweep, request);
  }

  private static SubmitSweepRequest.Builder ofRows(int count) {
    return SubmitSweepRequest.newBuilder()
        .setKey("k")
        .setJob(job("run", "{test}").setTimeoutColumn("limit"))
        .setRows(
            RowSet.newBuilder()
                .addColumns("test")
                .addColumns("limit")
                .setCount(count)
                .setDigest("d"));
  }

  private void stage(SubmitSweepRequest.Builder sweep, int from, int to, String limit) {
    StageRowsRequest.Builder request =
        StageRowsRequest.newBuilder()
            .setKey(sweep.getKey())
            .setRowSet(sweep.getRows())
            .setOffset(from);
    for (int row = from + 1; row <= to; row++) {
      request.addRows(Row.newBuilder().addValues("t" + row).addValues(limit));
    }
    desk.call(JobsService::stageRows, request.build());
  }

  private SubmitSweepReply rerun(RerunRequest.Builder request) {
    return desk.call(JobsService::rerun, request.build());
  }

  @Test
  void threeMillionJobsExistEverywhereOnceTheReplyComes() {
    String id = desk.submit(array("1-3000000"));

    assertThat(desk.sweep(id).getQueued()).isEqualTo(3_000_000);
    assertThat(desk.get(id + ":2999999").getSpec().getCommandList())
        .containsExactly("test", "2999999");
    assertRefused(404, () -> desk.get(id + ":3000001"));
  }

  @Test
  void aSweepThatWasCommittedButNeverAnsweredIsWholeForItsRepeat() {
    int other = (IdempotencyKeys.home(IdempotencyKeys.hash("submit", "k"), 4) + 1) % 4;
    desk.cluster.partition(other).setDown(true);
    assertRefused(503, () -> desk.submit(array("1-5000").setKey("k")));
    desk.cluster.partition(other).setDown(false);

    assertThat(desk.count(Selector.newBuilder())).isLessThanOrEqualTo(5_000);
    String id =
        desk.submit(
            array("1-5000").setKey("k").setOptions(SweepOptions.newBuilder().setDeadlineMs(9)));
    assertThat(desk.count(Selector.newBuilder())).isEqualTo(desk.count(id(id))).isEqualTo(5_000);
  }

  @Test
  void aJobIsNotCalledMissingBeforeItsPartitionHasHeardOfItsSweep() {
    int other = (IdempotencyKeys.home(IdempotencyKeys.hash("submit", "k"), 4) + 1) % 4;
    String id = new Desk().submit(array("1-5000").setKey("k")); // IDs are the same in a twin.
    desk.cluster.partition(other).setCommitMs(1_000);
    var _ = desk.start(JobsService::submitSweep, array("1-5000").setKey("k").build());
    desk.cluster.advance(50);

    var job = desk.start(JobsService::getJob, request(id + ":65"));
    var jobs =
        desk.start(JobsService::getJobs, GetJobsRequest.newBuilder().addIds(id + ":65").build());
    var count = desk.start(JobsService::count, id(id).build());

    assertThat(desk.sweep(id).getTotal()).isEqualTo(5_000);
    assertThat(desk.cluster.await(job).getState()).isEqualTo(JOB_STATE_QUEUED);
    assertThat(desk.cluster.await(jobs).getJobs(0).getState()).isEqualTo(JOB_STATE_QUEUED);
    assertThat(desk.cluster.await(count).getTotal()).isEqualTo(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {130, 3_000})
  void rowsReachTheirJobsOnceAllAreStaged(int count) {
    SubmitSweepRequest.Builder sweep = ofRows(count);
    stage(sweep, 64, count, "90s");
    assertRefused(400, () -> desk.submit(sweep)).contains("Send all rows to StageRows first");
    stage(sweep, 0, 128, "90s");

    List<Job> jobs = desk.list(id(desk.submit(sweep)), 1_000);

    assertThat(jobs)
        .hasSize(count)
        .allSatisfy(job -> assertThat(job.getSpec().getCommand(1)).isEqualTo("t" + job.getIndex()));
    assertThat(jobs.getLast().getSpec().getTimeoutMs()).isEqualTo(90_000);
  }

  @Test
  void aTimeoutColumnMustHoldDurations() {
    SubmitSweepRequest.Builder sweep = ofRows(65);
    stage(sweep, 0, 64, "90s");
    stage(sweep, 64, 65, "90");
    SubmitSweepRequest.Builder product = product(2, 2).setJob(job("x").setTimeoutColumn("seed"));

    assertRefused(400, () -> desk.submit(sweep))
        .contains("'limit' has values that are not durations");
    assertRefused(400, () -> desk.submit(product)).contains("'0' is not a duration");
    product.getJobBuilder().setTimeoutColumn("time");
    assertRefused(400, () -> desk.submit(product)).contains("it has seed, firmware");
  }

  @Test
  void badSweepsAreRefusedWithTheCause() {
    Axis.Builder clash = Axis.newBuilder().setName("SEED").addValues("1");

    assertRefused(400, () -> desk.submit(array("5-1"))).contains("ends before it starts");
    assertRefused(413, () -> desk.submit(array("0-2000000000"))).contains("Jobs in one sweep");
    assertRefused(413, () -> desk.submit(product(20_000, 20_000))).contains("Jobs in one sweep");
    assertRefused(400, () -> desk.submit(product(2, 2).setIndexes("1"))).contains("exactly one of");
    assertRefused(400, () -> desk.submit(product(2, 0))).contains("'firmware' has no values");
    assertRefused(400, () -> desk.submit(product(2, 2).addProduct(clash)))
        .contains("SQUALL_PARAM_SEED");
    assertRefused(400, () -> stage(ofRows(100), 10, 100, "")).contains("multiple of 64");
    assertRefused(400, () -> stage(ofRows(100), 0, 128, "")).contains("the row set has 100");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 500})
  void aRerunHasTheFailedIndexesWithAParameterChanged(int seeds) {
    String id = desk.submit(product(seeds, 3));
    RerunRequest.Builder request =
        RerunRequest.newBuilder().setKey("k").setSelector(id(id)).putSet("FIRMWARE", "fixed");
    assertRefused(400, () -> rerun(request)).contains("nothing to rerun");
    desk.end(desk.lease(3 * seeds), lease -> lease.getIndex() % 3 == 0 ? "broken" : "");

    SubmitSweepReply rerun = rerun(request);

    assertThat(desk.list(id(rerun.getId()), 100))
        .hasSize(seeds)
        .allMatch(job -> job.getIndex() % 3 == 0 && job.getSpec().getCommand(1).equals("fixed"));
    assertThat(rerun(request)).isEqualTo(rerun);
    assertThat(desk.sweep(id).getRerunsList()).containsExactly(rerun.getId());
    assertThat(desk.sweep(rerun.getId()).getRerunOf()).isEqualTo(id);
    assertRefused(400, () -> rerun(request.setKey("").putSet("fw", "x")))
        .contains("seed, firmware");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 500})
  void withRerunsTheNewestRunOfEachTestStands(int seeds) {
    String id = desk.submit(product(seeds, 3));
    desk.end(desk.lease(3 * seeds), lease -> lease.getIndex() % 3 == 0 ? "broken" : "");
    String second =
        rerun(RerunRequest.newBuilder().setSelector(id(id)).putSet("firmware", "new")).getId();
    desk.end(desk.lease(seeds), lease -> lease.getIndex() <= 9 ? "still broken" : "");
    String third =
        rerun(RerunRequest.newBuilder().setSelector(id(second).setIndexes("3-6"))).getId();
    String fourth = rerun(RerunRequest.newBuilder().setSelector(id(id).setIndexes("6"))).getId();
    Selector.Builder family = id(id).setWithReruns(true);

    assertThat(desk.call(JobsService::count, family.build()))
        .extracting(Counts::getQueued, Counts::getFailed, Counts::getSucceeded, Counts::getReruns)
        .containsExactly(3L, (long) seeds, 3L * seeds - 3, 3);
    assertThat(desk.list(family, 7))
        .hasSize(4 * seeds)
        .filteredOn(job -> job.getIndex() <= 9 && job.getIndex() % 3 == 0)
        .map(Job::getId)
        .containsExactly(
            id + ":3", third + ":3", fourth + ":6", third + ":6", id + ":9", second + ":9");
    assertThat(desk.count(family.clone().putWhere("firmware", "new"))).isEqualTo(seeds);
    assertThat(desk.count(family.clone().putWhere("firmware", "fw2"))).isEqualTo(seeds);
    FailuresRequest failures = FailuresRequest.newBuilder().setSelector(family).build();
    assertThat(desk.call(JobsService::failures, failures).getGroupsList())
        .map(FailureGroup::getCount)
        .containsExactly(seeds - 1, 1);
  }

  @Test
  void anActionNeverFoldsRerunsIn() {
    Selector.Builder family = id(desk.submit(array("1-5"))).setWithReruns(true);

    assertRefused(400, () -> desk.act(Verb.VERB_CANCEL, family)).contains("only for counting");
    assertRefused(400, () -> desk.count(queue("q").setWithReruns(true))).contains("Only a sweep");
  }

  @Test
  void aColumnIsMatchedWholeInEveryPageOfRows() {
    SubmitSweepRequest.Builder sweep = ofRows(2_000);
    stage(sweep, 0, 1_024, "90s");
    stage(sweep, 1_024, 2_000, "");
    String id = desk.submit(sweep);

    assertThat(desk.list(id(id).putWhere("test", "t128"), 10))
        .map(Job::getIndex)
        .containsExactly(128);
    assertThat(desk.count(id(id).putWhere("limit", "90s"))).isEqualTo(1_024);
    assertThat(desk.count(id(id).putWhere("limit", "90"))).isZero();
    assertThat(desk.act(Verb.VERB_CANCEL, id(id).putWhere("limit", ""))).isEqualTo(976);
  }

  @Test
  void failuresInAllPartitionsCountTowardsTheLimit() {
    String id =
        desk.submit(array("1-5000").setOptions(SweepOptions.newBuilder().setMaxFailures(4)));
    List<Lease> firstPages =
        desk.lease(5_000).stream()
            .filter(l -> l.getIndex() % 64 == 1 && l.getIndex() < 256)
            .toList();

    desk.end(firstPages.subList(0, 3), _ -> "broken");
    desk.cluster.advance(1_000);
    assertThat(desk.sweep(id).getCancelled()).isZero();
    desk.end(firstPages.subList(3, 4), _ -> "broken");
    desk.cluster.advance(1_000);

    assertThat(desk.sweep(id).getCancelled()).isEqualTo(4_996);
    assertThat(desk.get(id + ":5000").getCancelReason()).contains("limit of 4 failures");
  }

  @Test
  void whatComesAfterStartsOnSuccessAndIsCancelledOnFailure() {
    String build = desk.submit(job("build"));
    String tests = desk.submit(array("1-2000").setJob(job("test").setAfter(build)));
    String ship = desk.submit(job("ship").setAfter(tests));
    String tidy = desk.submit(job("tidy").setAfter(tests).setAfterAny(true));

    List<Lease> first = desk.lease(10);
    assertThat(first).extracting(Lease::getJobId).containsExactly(build);
    desk.end(first, _ -> "");
    desk.end(desk.lease(2_000), lease -> lease.getIndex() == 7 ? "broken" : "");

    assertThat(desk.lease(10)).extracting(Lease::getJobId).containsExactly(tidy);
    assertThat(desk.get(ship).getCancelReason()).contains(tests + ", which did not succeed");
  }

  @Test
  void moreWaitersThanOnePageHoldsAreAllSetFree() {
    String build = desk.submit(job("build"));
    SubmitRequest.Builder waiters = SubmitRequest.newBuilder();
    IntStream.range(0, 2_500)
        .forEach(i -> waiters.addJobs(job("x").setName("n" + i).setAfter(build)));
    desk.submit(waiters);

    desk.end(desk.lease(1), _ -> "");

    assertThat(desk.lease(3_000)).hasSize(2_500);
  }

  @Test
  void aSweepOfRowsThatWasSavedCanBeRepeatedWhileDisksAreShort() {
    SubmitSweepRequest.Builder sweep =
        SubmitSweepRequest.newBuilder().setKey("saved").setJob(Desk.job("test", "{limit}"));
    sweep.getRowsBuilder().addColumns("test").addColumns("limit").setCount(2).setDigest("digest");
    stage(sweep, 0, 2, "1s");
    String id = desk.submit(sweep);
    desk.cluster.setDiskShort(true);
    desk.cluster.advance(5_000);

    stage(sweep, 0, 2, "1s");
    assertThat(desk.submit(sweep)).isEqualTo(id);
    assertRefused(429, () -> stage(sweep.setKey("new"), 0, 2, "1s")).contains("disk");
  }

  @Test
  void rowsThatDifferFromThoseStagedUnderTheirKeyAreRefused() {
    SubmitSweepRequest.Builder sweep =
        SubmitSweepRequest.newBuilder().setKey("release").setJob(Desk.job("test", "{limit}"));
    sweep.getRowsBuilder().addColumns("test").addColumns("limit").setCount(2).setDigest("digest");
    stage(sweep, 0, 2, "1s");

    assertRefused(409, () -> stage(sweep, 0, 2, "2s")).contains("Other rows");
    stage(sweep, 0, 2, "1s");
    assertThat(desk.get(desk.submit(sweep) + ":1").getParamsMap()).containsEntry("limit", "1s");
  }

  @Test
  void aConditionFindsAColumnWhoseNameHasNoSimpleLowerCase() {
    String column = "\u0130slem";
    var axis = Axis.newBuilder().setName(column).addValues("keep").addValues("drop");
    String sweep =
        desk.submit(SubmitSweepRequest.newBuilder().setJob(Desk.job("t")).addProduct(axis));
    var keep = Condition.newBuilder().setKey(column).setValue("keep");

    assertThat(desk.count(id(sweep).putWhere(column, "keep"))).isEqualTo(1);
    assertThat(desk.act(Verb.VERB_CANCEL, id(sweep).addWhereNot(keep))).isEqualTo(1);
  }

  @Test
  void aStepThatWouldKeepPartitionsFromTheirLeasesIsRefused() {
    String wide = "0-1999999999:200";
    String sweep = desk.submit(array("1-5"));

    assertRefused(400, () -> desk.submit(array(wide))).contains("smaller step");
    assertRefused(400, () -> desk.act(Verb.VERB_CANCEL, id(sweep).setIndexes(wide)))
        .contains("smaller step");
  }

  @Test
  void whatWouldBeMisreadIsRefusedForEveryClient() {
    assertRefused(400, () -> desk.submit(array("1-3,000"))).contains("thousands");
    assertRefused(400, () -> desk.submit(array("1-3").setJob(job("test", "{INDEX}"))))
        .contains("Write {index}");
    String id = desk.submit(array("1-1,100-200").setJob(job("sh", "-c", "echo ${INDEX}")));
    assertThat(desk.count(id(id))).isEqualTo(102);
    assertRefused(400, () -> desk.count(id(id).setIndexes("1-1,000"))).contains("thousands");
  }
}
