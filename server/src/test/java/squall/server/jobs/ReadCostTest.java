package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_DELETE;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.CheckpointRequest;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.Limits;
import squall.api.ListJobsReply;
import squall.api.ListSweepsRequest;
import squall.api.Row;
import squall.api.RowSet;
import squall.api.Selector;
import squall.api.StageRowsRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.server.call.Caller;

/** What a read costs follows what it gives, and its reply suits a stock gRPC client. */
class ReadCostTest {
  private static final int STOCK_LIMIT = 4 << 20;

  private final Desk desk = new Desk();

  @Test
  void listingSweepsReadsNoneOfOtherQueuesAndNoneThatHaveEnded() {
    String deleted = desk.submit(array("1").setJob(job("x").setQueue("mine")));
    String ended = desk.submit(array("1").setJob(job("x").setQueue("mine")));
    desk.act(VERB_CANCEL, queue("mine"));
    desk.act(VERB_DELETE, id(deleted));
    String mine = desk.submit(array("1-2000").setJob(job("x").setQueue("mine")));
    IntStream.range(0, 1_200).forEach(_ -> desk.submit(array("1")));
    desk.act(VERB_CANCEL, queue("default"));
    desk.cluster.advance(2_000);
    long before = storeReads();

    assertThat(sweeps(ListSweepsRequest.newBuilder().setQueue("mine")))
        .containsExactly(mine, ended);
    assertThat(sweeps(ListSweepsRequest.newBuilder().setUnfinishedOnly(true)))
        .containsExactly(mine);
    assertThat(storeReads() - before).isLessThan(50);
  }

  @Test
  void countingByAColumnAgainReadsNoRowsAgain() {
    String id = hundredFirmwares();
    assertThat(desk.count(id(id).putWhere("fw", "7"))).isEqualTo(320);
    desk.act(VERB_CANCEL, id(id).setIndexes("1-1000"));
    long before = storeReads();

    assertThat(desk.count(id(id).putWhere("fw", "7").putWhere("state", "queued"))).isEqualTo(310);
    assertThat(storeReads() - before).isLessThan(20);
    assertThat(desk.count(id(id).putWhere("fw", "70"))).isEqualTo(320);
  }

  @Test
  void sparingManyValuesOfAColumnReadsItsRowsOnce() {
    String id = hundredFirmwares();
    Selector.Builder most = id(id);
    IntStream.range(0, 50).forEach(i -> most.addWhereNotBuilder().setKey("fw").setValue("" + i));
    long before = storeReads();

    desk.act(VERB_CANCEL, most);

    assertThat(storeReads() - before).isLessThan(5 * 32_000 / Limits.ROWS_IN_PAGE);
    assertThat(desk.count(id(id).putWhere("state", "cancelled"))).isEqualTo(16_000);
    assertThat(desk.count(id(id).putWhere("fw", "49").putWhere("state", "queued"))).isEqualTo(320);
    assertThat(desk.count(most.putWhere("state", "queued"))).isZero();
  }

  @Test
  void pagesOfLargeOutputsStayUnderTheLimitOfAStockClient() {
    String id = desk.submit(array("1-2000"));
    desk.end(desk.lease(150), _ -> "x".repeat(64 << 10));

    for (var selector : List.of(id(id), queue("default"))) {
      List<ListJobsReply> pages = desk.pages(selector.putWhere("state", "failed"), 0);
      assertThat(pages).allMatch(page -> page.getSerializedSize() < STOCK_LIMIT);
      assertThat(pages.stream().mapToInt(ListJobsReply::getJobsCount).sum()).isEqualTo(150);
    }
    FollowRequest.Builder follow = FollowRequest.newBuilder();
    int followed = 0;
    FollowReply page;
    do {
      page = desk.call(JobsService::follow, follow.build());
      assertThat(page.getSerializedSize()).isLessThan(STOCK_LIMIT);
      followed += page.getJobsCount();
      follow.setCursor(page.getCursor());
    } while (page.getBehind());
    assertThat(followed).isEqualTo(150);
  }

  @Test
  void aCrowdedServerListsEveryJobInShorterPages() throws Exception {
    String id = desk.submit(array("1-20000"));
    Context crowded = Context.current().withValue(Caller.PAGE_BYTES, 64 << 10);

    for (var selector : List.of(id(id), queue("default"))) {
      List<ListJobsReply> pages = crowded.call(() -> desk.pages(selector, 20_000));
      assertThat(pages).allMatch(page -> page.getSerializedSize() < 80 << 10);
      assertThat(pages.stream().flatMap(page -> page.getJobsList().stream()).map(Job::getIndex))
          .hasSize(20_000)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void leasesWithLargeCheckpointsStayUnderTheLimitOfAStockClient() {
    desk.submit(array("1-20"));
    ByteString data = ByteString.copyFrom(new byte[1 << 20]);
    for (Lease lease : desk.lease(20)) {
      CheckpointRequest.Builder save =
          CheckpointRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      desk.cluster.call(
          desk.cluster.front(0).leases()::saveCheckpoint,
          save.setSequence(1).setData(data).build());
    }
    desk.cluster.advance(35_000);

    List<Lease> leases = new ArrayList<>();
    LeaseRequest request =
        LeaseRequest.newBuilder().setWorker("w").setSlots(20).setWaitMs(500).build();
    for (int call = 0; call < 20 && leases.size() < 20; call++) {
      LeaseReply reply = desk.cluster.call(desk.cluster.front(0).leases()::acquire, request);
      assertThat(reply.getSerializedSize()).isLessThan(STOCK_LIMIT);
      leases.addAll(reply.getLeasesList());
    }

    assertThat(leases).hasSize(20).allMatch(lease -> lease.getCheckpoint().getData().equals(data));
  }

  private List<String> sweeps(ListSweepsRequest.Builder request) {
    return desk.call(JobsService::listSweeps, request.build()).getSweepsList().stream()
        .map(Sweep::getId)
        .toList();
  }

  private String hundredFirmwares() {
    RowSet rows = RowSet.newBuilder().addColumns("fw").setCount(32_000).setDigest("d").build();
    StageRowsRequest.Builder stage = StageRowsRequest.newBuilder().setKey("k").setRowSet(rows);
    IntStream.range(0, 32_000)
        .forEach(i -> stage.addRows(Row.newBuilder().addValues("" + i % 100)));
    desk.call(JobsService::stageRows, stage.build());
    return desk.submit(SubmitSweepRequest.newBuilder().setKey("k").setJob(job("x")).setRows(rows));
  }

  private long storeReads() {
    return IntStream.range(0, 4).mapToLong(p -> desk.cluster.partition(p).storeReads()).sum();
  }
}
