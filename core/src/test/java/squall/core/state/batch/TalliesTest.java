package squall.core.state.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import squall.api.Counts;
import squall.api.Lease;
import squall.api.SetQueueRequest;
import squall.api.Verb;
import squall.core.TestPartition;
import squall.core.model.Codecs;
import squall.core.proto.Act;
import squall.core.proto.Image;
import squall.core.proto.Order;
import squall.core.proto.Scope;
import squall.core.proto.SetPolicy;
import squall.core.proto.SweepDefinition;
import squall.core.state.TableKeys;

class TalliesTest {
  private final TestPartition partition = new TestPartition();

  @Test
  void aCountCoversMoreBatchesThanOneScanReads() {
    for (int i = 0; i < 1_100; i++) {
      submit(i % 2 == 0 ? "even" : "odd", 2);
    }
    partition.complete(partition.lease(), 0, "");

    assertThat(count("").getTotal()).isEqualTo(2_200);
    assertThat(count("odd").getQueued()).isEqualTo(1_100);
    assertThat(count("even").getSucceeded()).isEqualTo(1);
  }

  @Test
  void countsFollowHoldsResultsAndDeletions() {
    long first = submit("a", 3);
    long second = submit("a", 4);
    submit("b", 5);
    List<Lease> leases = partition.lease(4);
    partition.complete(leases.get(0), 0, "");
    partition.complete(leases.get(1), 1, "");
    act(second, Verb.VERB_HOLD);
    holdQueue("a");
    holdQueue("b");
    assertThat(count("").getHeld()).isEqualTo(8);

    act(first, Verb.VERB_CANCEL);
    act(first, Verb.VERB_DELETE);
    assertThat(count("").getTotal()).isEqualTo(9);
  }

  @Test
  void batchesThatWereStoredWithoutTalliesAreStillCounted() {
    submit("a", 3);
    partition.restless.restart(0);
    var keys = partition.restless.store.keys;
    Image image = Codecs.parse(Image.parser(), Objects.requireNonNull(keys.get(TableKeys.IMAGE)));
    keys.put(TableKeys.IMAGE, image.toBuilder().clearTallied().build().toByteArray());
    keys.keySet().removeIf(key -> key[0] == 'N');
    partition.restless.reopen();

    submit("a", 4);
    partition.restless.restart(0);
    assertThat(count("a").getTotal()).isEqualTo(7);
  }

  @Test
  void countsPassThirtyTwoBits() {
    var sweep = SweepDefinition.newBuilder().setIndexes("1-100000000").setTotal(100_000_000);
    for (int i = 0; i < 43; i++) {
      partition.submit(TestPartition.sweep(TestPartition.spec(), sweep));
    }

    assertThat(count("").getQueued()).isEqualTo(4_300_000_000L);
    assertThat(partition.countByScan("default").getTotal()).isEqualTo(4_300_000_000L);
  }

  private long submit(String queue, int jobs) {
    return partition.submit(TestPartition.jobs(TestPartition.spec().setQueue(queue), jobs));
  }

  private void act(long batch, Verb verb) {
    partition.act(batch, Act.newBuilder().setVerb(verb));
    checkAgainstScans();
  }

  private void holdQueue(String name) {
    var policy = SetPolicy.newBuilder().setSettings(SetQueueRequest.newBuilder().setName(name));
    partition.order(Order.newBuilder().setSetPolicy(policy.setHeld(true)));
    checkAgainstScans();
  }

  private void checkAgainstScans() {
    for (String queue : List.of("", "a", "b", "unknown")) {
      assertThat(count(queue)).isEqualTo(partition.countByScan(queue));
    }
  }

  private Counts count(String queue) {
    return partition.count(Scope.newBuilder().setQueue(queue));
  }
}
