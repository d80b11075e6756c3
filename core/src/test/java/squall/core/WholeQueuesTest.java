package squall.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Verb;
import squall.core.proto.Act;
import squall.core.proto.FollowQuery;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Scope;
import squall.core.proto.Submit;

/** Queues of more batches than one slice holds. {@link RandomHistoryTest} has the small ones. */
class WholeQueuesTest {
  private static final int BATCHES = 2_500;
  private static final int ALL = Integer.MAX_VALUE;

  private final TestPartition partition = new TestPartition();

  @Test
  void aCancelShowsAtOnceAndReachesFollowersWithTheTicks() {
    List<Long> batches = submit(TestPartition.spec(), BATCHES);
    Lease running = partition.lease();

    assertDone(partition.actAtOnce("default", act(Verb.VERB_CANCEL), ALL), BATCHES);
    long later = partition.submit(TestPartition.jobs(TestPartition.spec(), 1));

    assertThat(partition.count(Scope.newBuilder()).getCancelled()).isEqualTo(BATCHES);
    assertThat(partition.counts(batches.getLast()).getCancelled()).isEqualTo(1);
    assertThat(partition.renew(running)).isFalse();
    assertThat(leaseAll()).containsExactly(later);
    assertThat(follow(batches.getLast()).getCaughtUp()).isFalse();
    partition.advance(11_000);
    assertThat(follow(batches.getLast()).getJobsCount()).isEqualTo(1);
    assertThat(follow(0).getPosition()).isEqualTo(BATCHES);
    assertThat(follow(0).getCaughtUp()).isTrue();
  }

  @Test
  void jobsThatGetOnePriorityStartByAge() {
    List<Long> ordinary = submit(TestPartition.spec(), BATCHES);
    List<Long> urgent = submit(TestPartition.spec().setPriority(9), 10);

    assertDone(
        partition.actAtOnce("default", act(Verb.VERB_PRIORITIZE).setPriority(3), ALL), 2_510);
    List<Long> later = submit(TestPartition.spec().setPriority(3), 10);
    partition.advance(1_000);
    assertDone(
        partition.actAtOnce("default", act(Verb.VERB_PRIORITIZE).setPriority(5), ALL), 2_520);

    assertThat(partition.jobs()).allMatch(job -> job.getSpec().getPriority() == 5);
    assertThat(leaseAll())
        .isEqualTo(List.of(ordinary, urgent, later).stream().flatMap(List::stream).toList());
  }

  @Test
  void aReleaseFallsBackOnSlicesUnlessEveryHeldBatchIsNamed() {
    List<Long> batches = submit(TestPartition.spec(), BATCHES);
    partition.act(batches.get(1_500), act(Verb.VERB_HOLD));
    partition.act(batches.getLast(), act(Verb.VERB_HOLD));

    OrderReply slice = partition.actAtOnce("default", act(Verb.VERB_RELEASE), 1);
    assertThat(slice.getNextBatch()).isEqualTo(batches.get(1_000));
    assertDone(partition.actAtOnce("default", act(Verb.VERB_RELEASE), 2), 2);
    assertThat(leaseAll()).hasSize(BATCHES);
  }

  @Test
  void aSmallQueueIsNotKeptWaitingBehindALargeOne() {
    submit(TestPartition.spec(), BATCHES);
    long small = partition.submit(TestPartition.jobs(TestPartition.spec().setQueue("small"), 1));
    partition.actAtOnce("default", act(Verb.VERB_CANCEL), ALL);
    partition.actAtOnce("small", act(Verb.VERB_CANCEL), ALL);

    partition.advance(2_000);

    assertThat(follow(small).getJobsCount()).isEqualTo(1);
  }

  /** Batches of one job each. */
  private List<Long> submit(JobSpec.Builder spec, int count) {
    Submit.Builder all = Submit.newBuilder();
    IntStream.range(0, count).forEach(_ -> all.mergeFrom(TestPartition.jobs(spec, 1).getSubmit()));
    return partition.order(Order.newBuilder().setSubmit(all)).getBatchesList();
  }

  private List<Long> leaseAll() {
    return partition.lease(10_000).stream().map(lease -> partition.id(lease).batch()).toList();
  }

  private QueryReply follow(long batch) {
    FollowQuery.Builder query = FollowQuery.newBuilder().setLimit(10_000).setBrief(true);
    return partition.query(
        Query.newBuilder().setFollow(query.setScope(Scope.newBuilder().setBatch(batch))));
  }

  private static Act.Builder act(Verb verb) {
    return Act.newBuilder().setVerb(verb);
  }

  private static void assertDone(OrderReply reply, long changed) {
    assertThat(reply.getChanged()).isEqualTo(changed);
    assertThat(reply.getNextBatch()).isZero();
  }
}
