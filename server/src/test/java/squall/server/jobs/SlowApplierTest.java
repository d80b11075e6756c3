package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.call.Calls;

/** An entry that has timed out is still in the log, and every renewal waits behind it. */
class SlowApplierTest {
  private static final int ORDER_MS = 15;
  private static final int EVERY_MS = ORDER_MS / 3;

  private final Desk desk = new Desk(new TestCluster(1, 1, 1, TestCluster.DEFAULTS));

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
    return desk.start(JobsService::submit, request.build())
        .handle((_, refusal) -> refusal == null ? Status.OK : Status.fromThrowable(refusal));
  }
}
