package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.JobState.JOB_STATE_UNSPECIFIED;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_HOLD;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;
import static squall.server.jobs.Desk.product;
import static squall.server.jobs.Desk.queue;
import static squall.server.jobs.Desk.request;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.CheckpointRequest;
import squall.api.ExplainReply;
import squall.api.FailureGroup;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.GetJobsRequest;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.SetFleetRequest;
import squall.api.Standout;
import squall.api.Sweep;
import squall.core.model.Codecs;
import squall.server.call.Calls;

class ReadTest {
  private final Desk desk = new Desk();

  private ExplainReply explain(String id) {
    return desk.call(JobsService::explain, request(id));
  }

  @Test
  void aPartitionThatIsDownMakesAJobUnavailableAndNeverMissing() {
    String id = desk.submit(job("x"));
    IntStream.range(0, 4).forEach(partition -> desk.cluster.partition(partition).setDown(true));

    assertRefused(503, () -> desk.get(id));
    assertRefused(404, () -> desk.get("nonsense"));
  }

  @Test
  void encodedJobsAreTheSameJobs() {
    var request = ListJobsRequest.newBuilder().setSelector(id(desk.submit(array("1-2000"))));
    List<Job> plain = desk.call(JobsService::listJobs, request.build()).getJobsList();

    assertThat(
            desk.call(JobsService::listJobs, request.setEncoded(true).build()).getEncodedJobsList())
        .isNotEmpty()
        .map(bytes -> Codecs.parse(Job.parser(), bytes))
        .isEqualTo(plain);
  }

  @Test
  void manyJobsComeBackInTheOrderAskedFor() {
    List<String> ids = new ArrayList<>(desk.submit(jobs(5_000, "q")));
    String sweep = desk.submit(array("1-2000"));
    ids.addAll(List.of(sweep + ":2000", sweep + ":1", sweep + ":2001", "nonsense"));
    Collections.reverse(ids);

    List<Job> jobs =
        desk.call(JobsService::getJobs, GetJobsRequest.newBuilder().addAllIds(ids).build())
            .getJobsList();

    assertThat(jobs.stream().map(Job::getId).toList()).isEqualTo(ids);
    assertThat(jobs.subList(0, 2)).allMatch(job -> job.getState() == JOB_STATE_UNSPECIFIED);
    assertThat(jobs.subList(2, jobs.size())).allMatch(job -> job.getState() == JOB_STATE_QUEUED);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 100, 100_000})
  void aSweepIsListedInTheOrderOfItsIndexes(int pageSize) {
    String id = desk.submit(array("0-1500,90000-99999:7,2147483647"));

    List<ListJobsReply> pages = desk.pages(id(id), pageSize);

    assertThat(pages).allMatch(page -> page.getJobsCount() <= pageSize);
    assertThat(
            pages.stream().flatMap(page -> page.getJobsList().stream()).map(Job::getIndex).toList())
        .hasSize(1_501 + 1_429 + 1)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 5_000})
  void stripesHoldEachJobOnce(int jobs) {
    ListJobsRequest.Builder request =
        ListJobsRequest.newBuilder()
            .setSelector(id(desk.submit(array("1-" + jobs))))
            .setStripes(3)
            .setPageSize(jobs);
    List<Job> all = new ArrayList<>();

    for (int stripe = 0; stripe < 3; stripe++) {
      all.addAll(desk.call(JobsService::listJobs, request.setStripe(stripe).build()).getJobsList());
    }

    assertThat(all.stream().map(Job::getIndex).sorted())
        .isEqualTo(IntStream.rangeClosed(1, jobs).boxed().toList());
    assertRefused(400, () -> desk.call(JobsService::listJobs, request.setStripe(3).build()));
  }

  @Test
  void largeJobsMakeShortPagesAndNoneIsLeftOut() {
    String id = desk.submit(array("1-1100").setJob(job("x".repeat(60_000))));

    List<ListJobsReply> pages = desk.pages(id(id), 10_000);

    assertThat(pages)
        .hasSizeLessThan(25)
        .allMatch(page -> page.getSerializedSize() < Limits.PAGE_BYTES);
    assertThat(pages.stream().flatMap(page -> page.getJobsList().stream()).map(Job::getIndex))
        .isEqualTo(IntStream.rangeClosed(1, 1_100).boxed().toList());
  }

  @Test
  void aQueueIsListedWholeWithoutTheOthers() {
    List<String> ids =
        Stream.generate(() -> desk.submit(jobs(30, "a"))).limit(10).flatMap(List::stream).toList();
    desk.submit(jobs(30, "b"));

    assertThat(desk.list(queue("a"), 7))
        .extracting(Job::getId)
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void aFilterNarrowsReadsAndASlipInOneIsAnError() {
    String id = desk.submit(product(500, 4));

    assertThat(desk.count(id(id).putWhere("Firmware", "fw1").setIndexes("1-1000"))).isEqualTo(250);
    assertThat(desk.list(id(id).putWhere("seed", "499"), 100))
        .extracting(Job::getIndex)
        .containsExactly(1997, 1998, 1999, 2000);
    assertRefused(400, () -> desk.count(id(id).putWhere("firmwear", "fw1")))
        .contains("Choose from: state, name, seed, firmware");
    assertRefused(400, () -> desk.count(id(id).putWhere("state", "done")))
        .contains("queued, running");
    assertRefused(404, () -> desk.count(id(id + ":2001")));
    assertRefused(
        400,
        () ->
            desk.call(
                JobsService::listJobs,
                ListJobsRequest.newBuilder().setPageToken("j1.z.0.0").build()));
  }

  @Test
  void hundredsOfWatchersShareAFewReads() {
    GetSweepRequest request =
        GetSweepRequest.newBuilder().setId(desk.submit(array("1-3000000"))).build();
    desk.cluster.advance(100);
    int before = desk.cluster.partition(0).queries();

    List<Sweep> seen =
        desk.cluster.await(
            Calls.all(
                Stream.generate(() -> desk.start(JobsService::getSweep, request))
                    .limit(600)
                    .toList()));

    assertThat(seen).allMatch(sweep -> sweep.getQueued() == 3_000_000);
    assertThat(desk.cluster.partition(0).queries() - before).isLessThan(15);
  }

  @Test
  void sweepsAreListedNewestFirst() {
    List<String> ids = Stream.generate(() -> desk.submit(array("1-2000"))).limit(12).toList();
    desk.act(VERB_CANCEL, id(ids.getFirst()));
    ListSweepsRequest.Builder request =
        ListSweepsRequest.newBuilder().setPageSize(5).setUnfinishedOnly(true);
    List<Sweep> listed = new ArrayList<>();

    do {
      ListSweepsReply page = desk.call(JobsService::listSweeps, request.build());
      listed.addAll(page.getSweepsList());
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());

    assertThat(listed).extracting(Sweep::getId).isEqualTo(ids.subList(1, 12).reversed());
    assertThat(listed).allMatch(sweep -> sweep.getTotal() == 2_000);
  }

  @Test
  void followingYieldsEachEndedJobOnceThroughAnyServer() {
    String id = desk.submit(array("1-1500"));
    desk.act(VERB_CANCEL, id(desk.submit(array("1-1500"))));
    FollowRequest.Builder request = FollowRequest.newBuilder().setSelector(id(id)).setPageSize(50);
    List<Integer> seen = new ArrayList<>();

    for (int round = 0; round < 50; round++) {
      desk.end(desk.lease(100), _ -> "");
      FollowReply reply = desk.call(JobsService::follow, request.build());
      reply.getJobsList().forEach(job -> seen.add(job.getIndex()));
      request.setCursor(reply.getCursor());
    }

    assertThat(seen).hasSize(1_500).doesNotHaveDuplicates();
  }

  @Test
  void aFollowerWaitsForTheNextJobToEnd() {
    desk.call(JobsService::cancelJob, request(desk.submit(job("earlier"))));
    String id = desk.submit(job("x"));
    var reply =
        desk.start(
            JobsService::follow,
            FollowRequest.newBuilder().setFromNow(true).setWaitMs(30_000).build());
    desk.cluster.advance(5_000);

    desk.end(desk.lease(1), _ -> "");
    desk.cluster.advance(200);

    assertThat(reply).isCompleted();
    assertThat(reply.join().getJobsList()).extracting(Job::getId).containsExactly(id);
  }

  @Test
  void theOldestRunningJobsComeFirst() {
    String id = desk.submit(array("1-2000"));
    List<String> first = desk.lease(3).stream().map(Lease::getJobId).toList();
    desk.cluster.advance(1_000);
    desk.lease(500);

    ListJobsRequest.Builder request =
        ListJobsRequest.newBuilder().setSelector(id(id)).setOldestRunning(true).setPageSize(3);

    assertThat(desk.call(JobsService::listJobs, request.build()).getJobsList())
        .extracting(Job::getId)
        .containsExactlyInAnyOrderElementsOf(first);
  }

  @Test
  void aJobsCheckpointAndOutputCanBeRead() {
    String id = desk.submit(job("x"));
    List<Lease> leases = desk.lease(1);
    ByteString data = ByteString.copyFromUtf8("step 7");
    desk.cluster.call(
        desk.cluster.front(0).leases()::saveCheckpoint,
        CheckpointRequest.newBuilder().setId(id).setEpoch(1).setSequence(1).setData(data).build());

    assertThat(desk.call(JobsService::getCheckpoint, request(id)).getData()).isEqualTo(data);
    assertThat(desk.call(JobsService::getLogs, request(id)).getLive()).isFalse();
    desk.end(leases, _ -> "it broke");
    assertThat(desk.call(JobsService::getLogs, request(id)).getOutput()).isEqualTo("it broke");
  }

  @Test
  void explainNamesWhatStandsInTheWay() {
    String sweep = desk.submit(array("1-5"));
    String next = desk.submit(job("x").setAfter(sweep));
    desk.act(VERB_HOLD, id(sweep + ":2"));

    assertThat(explain(sweep + ":1").getReason()).isEqualTo("no_fit");
    assertThat(explain(sweep + ":2").getReason()).isEqualTo("held");
    assertThat(explain(next).getText()).contains("waits for " + sweep + " to succeed");
    assertThat(explain(desk.lease(1).getFirst().getJobId()).getText()).contains("run on 'w1'");
    desk.cluster.call(
        desk.cluster.front(0).fleets()::setFleet,
        SetFleetRequest.newBuilder().setBraked(true).build());
    assertThat(explain(sweep + ":5").getReason()).isEqualTo("braked");
    assertThat(String.join(" ", desk.sweep(sweep).getNotesList()))
        .contains("1 job is held", "brake", "No worker");
  }

  @Test
  void aSweepsRunTimeLeavesOutLostAttempts() {
    String sweep = desk.submit(array("1").setJob(job("test").setTimeoutMs(20_000)));
    desk.lease(1);
    desk.cluster.advance(35_000);
    List<Lease> again = desk.lease(1);
    desk.cluster.advance(19_500);
    desk.end(again, _ -> "");

    var usage = desk.sweep(sweep).getUsage();
    assertThat(usage.getRunMs().getMax()).isBetween(19_000.0, 20_000.0);
    assertThat(usage.getRunMs().getP50()).isEqualTo(usage.getRunMs().getMax());
    assertThat(usage.getHeldMs().getMax()).isGreaterThan(49_000);
    assertThat(usage.getLastResultMs())
        .isEqualTo(desk.get(sweep + ":1").getAttempts(1).getEndedMs());
  }

  @Test
  void failuresAreGroupedByCauseWithWhatStandsOut() {
    String id = desk.submit(product(400, 5));
    desk.end(
        desk.lease(2_000),
        lease ->
            lease.getParamsOrThrow("firmware").equals("fw3")
                ? "booting\nERROR: no reply from /dev/tty" + lease.getIndex() + " in 31 ms\nbye\n"
                : lease.getIndex() % 97 == 0 ? "licence refused" : "");

    FailuresReply reply =
        desk.call(JobsService::failures, FailuresRequest.newBuilder().setSelector(id(id)).build());

    assertThat(reply.getFailed()).isEqualTo(416);
    assertThat(reply.getGroupsList())
        .extracting(FailureGroup::getCount, FailureGroup::getMessage, FailureGroup::getExample)
        .containsExactly(
            tuple(400, "ERROR: no reply from <path> in <n> ms", id + ":4"),
            tuple(16, "licence refused", id + ":97"));
    assertThat(reply.getGroups(0).getStandoutsList())
        .containsExactly(
            Standout.newBuilder().setKey("firmware").setValue("fw3").setCount(400).build());
    assertThat(reply.getGroups(1).getStandoutsList()).isEmpty();
  }
}
