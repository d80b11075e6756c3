package squall.server.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.api.SubmitRequest;
import squall.core.model.JobId;
import squall.server.FakePartition;
import squall.server.TestCluster;

/** Reads of single jobs that come together share a query, and each still gets its own answer. */
class StatusReadsTest {
  private final Desk desk = new Desk(new TestCluster(1, 1, 1, TestCluster.DEFAULTS));
  private final FakePartition partition = desk.cluster.partition(0);

  @Test
  void readsThatComeTogetherShareQueries() {
    List<String> ids = desk.submit(jobs(160, "q"));
    List<Job> alone = ids.stream().map(desk::get).toList();
    int before = partition.queries();

    assertThat(readTogether(ids)).map(desk.cluster::await).isEqualTo(alone);
    assertThat(partition.queries() - before).isLessThan(15);
  }

  @Test
  void jobsThatAreTooLargeForOneReplyAreAllGiven() {
    var large = job("x".repeat(120_000), "y".repeat(120_000));
    List<String> ids = IntStream.range(0, 16).mapToObj(_ -> desk.submit(large)).toList();
    desk.end(desk.lease(16), _ -> "z".repeat(64 << 10));

    assertThat(readTogether(ids)).map(read -> desk.cluster.await(read).getId()).isEqualTo(ids);
  }

  @Test
  void aJobThatCannotBeReadFailsNoOtherRead() {
    String spoilt = desk.submit(job("spoilt"));
    partition.reopen();
    partition.spoilTable('C');
    String sound = desk.submit(job("sound"));

    var reads = readTogether(List.of(spoilt, sound));

    assertThat(desk.cluster.await(reads.getLast()).getId()).isEqualTo(sound);
    desk.cluster.advance(100);
    assertThat(reads.getFirst()).isCompletedExceptionally();
  }

  @Test
  void readsLeaveTheCommandsThatGrantsNeedInTheCache() {
    desk.submit(jobs(60, "q"));
    var large = job("x".repeat(100_000)).setQueue("q");
    List<String> others =
        IntStream.range(0, 30)
            .mapToObj(_ -> desk.submit(SubmitRequest.newBuilder().addJobs(large)).getFirst())
            .toList();
    desk.lease(1);
    others.forEach(desk::get);

    // Only a page that is still cached can give a lease now.
    partition.spoilTable('C');
    assertThat(desk.lease(1)).hasSize(1);
  }

  @Test
  void anEndedJobIsLookedUpOnceHoweverOftenItIsPolled() {
    String id = desk.submit(job("test"));
    desk.end(desk.lease(1), _ -> "it broke");
    partition.reopen();
    Job first = desk.get(id);

    partition.spoilTable('C');
    partition.spoilTable('E');

    assertThat(first.getResult().getOutput()).isEqualTo("it broke");
    assertThat(desk.get(id)).isEqualTo(first);
  }

  @Test
  void aPartitionThatIsFarBehindHasItsOwnReadsRefusedAndNoOthers() {
    Desk two = new Desk(new TestCluster(1, 1, 2, TestCluster.DEFAULTS));
    Map<Boolean, List<String>> bySlow =
        IntStream.range(0, 400)
            .mapToObj(_ -> two.submit(job("test")))
            .collect(partitioningBy(id -> requireNonNull(JobId.parse(id, 2)).partition(2) == 0));
    List<String> ofSlow = requireNonNull(bySlow.get(true));
    List<String> ofQuick = requireNonNull(bySlow.get(false));
    two.cluster.partition(0).setDown(true);

    var early = readTogether(two, ofSlow);
    two.cluster.advance(1_000);
    var asInAnElection = readTogether(two, ofSlow);
    two.cluster.advance(1_000);
    var late = readTogether(two, ofSlow);
    var others = readTogether(two, ofQuick);
    two.cluster.advance(100);

    assertThat(early).noneMatch(CompletableFuture::isDone);
    assertThat(asInAnElection).noneMatch(CompletableFuture::isDone);
    assertThat(late).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(late.getFirst().exceptionNow())
        .hasMessageContainingAll("RESOURCE_EXHAUSTED", "Partition 0 is too far behind");
    assertThat(others).map(read -> read.resultNow().getId()).isEqualTo(ofQuick);

    two.cluster.partition(0).setDown(false);
    two.cluster.advance(4_000);
    assertThat(readTogether(two, ofSlow))
        .map(read -> two.cluster.await(read).getId())
        .isEqualTo(ofSlow);
  }

  private List<CompletableFuture<Job>> readTogether(List<String> ids) {
    return readTogether(desk, ids);
  }

  private static List<CompletableFuture<Job>> readTogether(Desk desk, List<String> ids) {
    JobsService service = desk.cluster.front(0).jobs();
    return ids.stream().map(id -> desk.cluster.start(service::getJob, Desk.request(id))).toList();
  }
}
