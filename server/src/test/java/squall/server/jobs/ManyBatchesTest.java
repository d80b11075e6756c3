package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.call.Calls;

/**
 * Jobs that differ in their names are few bytes and much work, which renewals would wait behind.
 */
class ManyBatchesTest {
  private static final int PARTITIONS = 8;
  private static final int JOBS = 5_000;

  private final Desk desk = new Desk(new TestCluster(1, 1, PARTITIONS, TestCluster.DEFAULTS));

  @Test
  void aFloodOfThemIsRefusedBeforeTheLogsWhileASmallOnePasses() {
    commitIn(300);

    List<CompletableFuture<Status>> flood =
        Stream.generate(() -> offer(JOBS, "q")).limit(24).toList();
    CompletableFuture<Status> small = offer(10, "small");
    desk.cluster.advance(450);

    assertThat(small).isCompletedWithValue(Status.OK);
    assertThat(flood.stream().filter(each -> each.getNow(Status.UNKNOWN).isOk()))
        .hasSizeLessThanOrEqualTo(2);
    List<Status> ends = desk.cluster.await(Calls.all(flood));
    assertThat(ends)
        .filteredOn(status -> !status.isOk())
        .isNotEmpty()
        .allMatch(status -> status.getCode() == Status.Code.RESOURCE_EXHAUSTED)
        .allMatch(status -> String.valueOf(status.getDescription()).contains("Repeat it in"));
    assertThat(desk.count(queue("q"))).isEqualTo(JOBS * ends.stream().filter(Status::isOk).count());
  }

  @Test
  void slowReplicasGetARestBetweenThem() {
    commitIn(1_000);

    List<CompletableFuture<Status>> burst =
        Stream.generate(() -> offer(JOBS, "q")).limit(4).toList();
    desk.cluster.advance(2_500);

    assertThat(burst.stream().filter(CompletableFuture::isDone)).hasSize(2);
    assertThat(desk.cluster.await(Calls.all(burst))).containsOnly(Status.OK);
  }

  @Test
  void aBurstOfThemWaitsItsTurnThroughAnElection() {
    IntStream.range(0, PARTITIONS).forEach(number -> desk.cluster.partition(number).setDown(true));
    List<CompletableFuture<Status>> burst =
        Stream.generate(() -> offer(JOBS, "q")).limit(8).toList();

    desk.cluster.advance(2_000);
    IntStream.range(0, PARTITIONS).forEach(number -> desk.cluster.partition(number).setDown(false));

    assertThat(desk.cluster.await(Calls.all(burst))).containsOnly(Status.OK);
  }

  private void commitIn(long ms) {
    IntStream.range(0, PARTITIONS)
        .forEach(number -> desk.cluster.partition(number).setCommitMs(ms));
  }

  private CompletableFuture<Status> offer(int jobs, String queue) {
    SubmitRequest.Builder request = SubmitRequest.newBuilder();
    IntStream.range(0, jobs)
        .forEach(n -> request.addJobs(job("t").setQueue(queue).setName("test-" + n)));
    return desk.start(JobsService::submit, request.build())
        .handle((_, refusal) -> refusal == null ? Status.OK : Status.fromThrowable(refusal));
  }
}
