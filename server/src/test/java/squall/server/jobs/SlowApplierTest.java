package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Row;
import squall.api.StageRowsRequest;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.call.Calls;
import squall.server.config.FrontConfig;

/** An entry that has timed out is still in the log, and every renewal waits behind it. */
class SlowApplierTest {
  private static final int ORDER_MS = 15;
  private static final int EVERY_MS = ORDER_MS / 3;

  private Desk desk = new Desk(new TestCluster(1, 1, 1, TestCluster.DEFAULTS));

  @Test
  void thriceWhatAPartitionCanApplyIsRefusedAndLeavesNoBacklog() {
    desk.cluster.partition(0).setOrderMs(ORDER_MS);
    var _ = flood(30_000);

    List<Status> later = desk.cluster.await(Calls.all(flood(30_000)));

    assertThat(later.stream().filter(Status::isOk).count())
        .as("most of what it can apply is acknowledged")
        .isGreaterThan(30_000 / ORDER_MS * 2 / 3);
    assertThat(later.stream().filter(it -> it.getCode() == Status.Code.UNAVAILABLE).count())
        .as("few are left in doubt")
        .isLessThan(later.size() / 10);
    assertThat(desk.cluster.await(offer("after"))).isEqualTo(Status.OK);
  }

  @Test
  void afterAnOutageABurstIsTakenWhole() {
    desk.cluster.partition(0).setDown(true);
    desk.cluster.await(Calls.all(flood(5_000)));
    desk.cluster.partition(0).setDown(false);
    desk.cluster.advance(3_000);

    List<CompletableFuture<Status>> burst = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      burst.add(offer("after"));
    }

    assertThat(desk.cluster.await(Calls.all(burst))).containsOnly(Status.OK);
    assertThat(desk.count(queue("after"))).isEqualTo(burst.size());
  }

  @Test
  void afterAnOutageSlowCommitsAloneRefuseNoLightLoad() {
    desk.cluster.partition(0).setDown(true);
    desk.cluster.await(offer("lost"));
    desk.cluster.partition(0).setDown(false);
    desk.cluster.partition(0).setCommitMs(1_100);

    List<CompletableFuture<Status>> offers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      offers.add(offer("after"));
      desk.cluster.advance(150);
    }

    assertThat(desk.cluster.await(Calls.all(offers))).containsOnly(Status.OK);
  }

  @Test
  void rowsThatOnePartitionTurnsAwayAreNotCalledUnsavedIfAnotherTookItsShare() {
    desk = new Desk(new TestCluster(1, 1, 2, TestCluster.DEFAULTS));
    desk.cluster.partition(0).setDown(true);
    var rows = StageRowsRequest.newBuilder();
    rows.getRowSetBuilder().addColumns("n").setCount(1_536).setDigest("d");
    IntStream.range(0, 1_536).forEach(n -> rows.addRows(Row.newBuilder().addValues("" + n)));
    desk.cluster.await(statusOf(desk.start(JobsService::stageRows, rows.setKey("k").build())));
    desk.cluster.partition(0).setDown(false);
    desk.cluster.partition(0).setCommitMs(2_500);

    List<CompletableFuture<Status>> calls = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      calls.add(statusOf(desk.start(JobsService::stageRows, rows.setKey("k" + i).build())));
    }

    assertThat(desk.cluster.await(Calls.all(calls)))
        .extracting(Status::getCode)
        .contains(Status.Code.UNAVAILABLE)
        .doesNotContain(Status.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void aRefusalByTheServerThatCountsTheBacklogNamesTheBusyPartition() {
    desk = new Desk(new TestCluster(1, 3, 1, new FrontConfig(30_000, 20_000, 256 << 20)));
    desk.cluster.partition(0).setCommitMs(3_500);

    List<Status> ends = desk.cluster.await(Calls.all(flood(10_000)));

    assertThat(ends)
        .filteredOn(it -> it.getCode() == Status.Code.RESOURCE_EXHAUSTED)
        .isNotEmpty()
        .allMatch(it -> String.valueOf(it.getDescription()).matches("(?i).*partition.*"));
  }

  private List<CompletableFuture<Status>> flood(int ms) {
    List<CompletableFuture<Status>> offers = new ArrayList<>();
    for (int at = 0; at < ms; at += EVERY_MS) {
      offers.add(offer("flood"));
      desk.cluster.advance(EVERY_MS);
    }
    return offers;
  }

  private CompletableFuture<Status> offer(String queue) {
    var request = SubmitRequest.newBuilder().addJobs(job("t").setQueue(queue));
    return statusOf(desk.start(JobsService::submit, request.build()));
  }

  private static CompletableFuture<Status> statusOf(CompletableFuture<?> call) {
    return call.handle((_, refusal) -> refusal == null ? Status.OK : Status.fromThrowable(refusal));
  }
}
