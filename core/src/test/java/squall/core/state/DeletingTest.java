package squall.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Verb;
import squall.core.TestPartition;
import squall.core.proto.Act;
import squall.core.proto.ActOnQueue;
import squall.core.proto.Commands;
import squall.core.proto.FollowQuery;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.Verdict;
import squall.core.state.batch.OrderKeys;

/** Deleted jobs leave next to nothing in the store. */
final class DeletingTest {
  private final TestPartition partition = new TestPartition();

  @Test
  void theJournalLetsGoOfDeletedJobsAndStillListsTheRest() {
    Commands.Builder submit = Commands.newBuilder();
    IntStream.range(0, 900)
        .forEach(_ -> submit.addOrders(TestPartition.jobs(spec().setQueue("old"), 6)));
    partition.apply(submit.addOrders(TestPartition.jobs(spec(), 40)));
    List<Lease> leases = new ArrayList<>(partition.lease(5_440));
    Collections.shuffle(leases, new Random(1));
    Verdict.Builder success = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED);
    for (List<Lease> some : Lists.partition(leases, 500)) {
      Commands.Builder results = Commands.newBuilder();
      some.forEach(lease -> results.addFinishes(partition.finish(lease, success)));
      partition.apply(results);
    }
    partition.steady.restart(0);
    assertThat(journalBytes()).isGreaterThan(40_000);

    Act.Builder delete = Act.newBuilder().setVerb(Verb.VERB_DELETE);
    partition.order(
        Order.newBuilder().setActOnQueue(ActOnQueue.newBuilder().setQueue("old").setAct(delete)));
    partition.fidgets = false;
    List<Boolean> comparisons = new ArrayList<>();
    for (int tick = 0; tick < 12; tick++) {
      partition.advance(200);
      comparisons.addAll(partition.check());
    }

    assertThat(comparisons).isNotEmpty().containsOnly(true);
    assertThat(journalBytes()).isLessThan(2_000);
    assertThat(
            partition
                .query(Query.newBuilder().setFollow(FollowQuery.newBuilder().setLimit(100)))
                .getJobsList())
        .map(Job::getId)
        .isEqualTo(
            leases.stream()
                .filter(lease -> lease.getSpec().getQueue().equals("default"))
                .map(Lease::getJobId)
                .toList());
  }

  @Test
  void theKeysOfDeletedSubmissionsAreForgottenAfterAnHour() {
    IntStream.rangeClosed(1, 6).forEach(this::submitAndDelete);
    assertThat(keysKept()).isEqualTo(2 * 6);

    partition.stepWallClock(OrderKeys.LATE_COPY_MS + 1_000);
    IntStream.rangeClosed(7, 9).forEach(this::submitAndDelete);

    assertThat(keysKept()).isEqualTo(2 * 3);
  }

  @Test
  void aLateCopyOfACallThatRepeatedASubmissionMakesNoDeletedJobAgain() {
    Order.Builder order = TestPartition.jobs(spec(), 1).setKey(ByteString.copyFromUtf8("key"));
    long batch = partition.submit(order.setCall(1));
    partition.complete(partition.lease(), 0, "");
    partition.stepWallClock(2 * OrderKeys.LATE_COPY_MS);
    partition.submit(order.setCall(2));
    partition.submit(order.setCall(3));
    partition.act(batch, Act.newBuilder().setVerb(Verb.VERB_DELETE));

    assertThat(List.of(1, 2, 3)).allMatch(call -> partition.submit(order.setCall(call)) == batch);
    assertThat(partition.submit(order.setCall(4))).isNotEqualTo(batch);
  }

  private void submitAndDelete(int call) {
    ByteString key = ByteString.copyFromUtf8("key " + call);
    long batch = partition.submit(TestPartition.jobs(spec(), 1).setKey(key).setCall(call));
    partition.complete(partition.lease(), 0, "");
    partition.act(batch, Act.newBuilder().setVerb(Verb.VERB_DELETE));
  }

  private long keysKept() {
    partition.steady.restart(0);
    return partition.steady.store.keys.keySet().stream()
        .filter(key -> key[0] == 'K' || key[0] == 'k')
        .count();
  }

  @Test
  void deletingAFewLargeOutputsBringsOnTheSaveThatFreesThem() {
    long batch = partition.submit(TestPartition.jobs(spec(), 50));
    partition.lease(50).forEach(lease -> partition.complete(lease, 0, "x".repeat(60_000)));
    partition.steady.restart(0);

    partition.act(batch, Act.newBuilder().setVerb(Verb.VERB_DELETE));

    assertThat(partition.steady.wantsSave()).isTrue();
    assertThat(partition.steady.store.bytes()).isLessThan(1_000);
  }

  private long journalBytes() {
    return partition
        .steady
        .store
        .keys
        .subMap(TableKeys.JOURNAL, TableKeys.after(TableKeys.JOURNAL))
        .values()
        .stream()
        .mapToLong(block -> block.length)
        .sum();
  }
}
