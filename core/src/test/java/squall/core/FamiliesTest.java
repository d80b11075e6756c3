package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.proto.Act;
import squall.core.proto.Scope;
import squall.core.proto.SweepDefinition;

class FamiliesTest {
  private final TestPartition shard = new TestPartition();

  @Test
  void aFailureDoesNotReadTheRerunsOfOtherTests() {
    shard.fidgets = false;
    long sweep = submit("1-1000", 0);
    shard.lease(1_000).forEach(lease -> shard.complete(lease, 1, ""));
    IntStream.rangeClosed(1, 1_000).forEach(index -> submit("" + index, sweep));
    List<Lease> leases = shard.lease(11);
    shard.complete(leases.removeLast(), 1, "");
    long before = shard.steady.store.gets;

    leases.forEach(lease -> shard.complete(lease, 1, ""));

    assertThat(shard.steady.store.gets - before).isLessThan(100);
  }

  @Test
  void aFailureIsPlacedAfterARerunThatCameSinceTheLastOne() {
    shard.fidgets = false;
    long sweep = submit("1-3", 0);
    shard.lease(3).forEach(lease -> shard.complete(lease, 1, ""));
    long slow = submit("1-3", sweep);
    List<Lease> leases = shard.lease(3);
    shard.complete(leases.getFirst(), 1, "");
    long newer = submit("2-3", slow);
    shard.lease(2).forEach(lease -> shard.complete(lease, 0, ""));

    for (Lease lease : leases.subList(1, 3)) {
      shard.complete(lease, 1, "");
      assertThat(shard.job(shard.id(lease)).getResult().getFailedAfterList())
          .containsExactly(BatchIds.sweepText(newer));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRerunThatAnOlderReleaseCancelledStandsIfItHadFailed(boolean failed) {
    shard.format = 9;
    long sweep = submit("1", 0);
    shard.complete(shard.lease(), 0, "");
    var definition = SweepDefinition.newBuilder().setIndexes("1").setRerunOf(sweep);
    long rerun = shard.submit(TestPartition.sweep(spec().setRetries(1), definition));
    Lease lease = shard.lease();
    var _ = failed ? shard.complete(lease, 3, "") : shard.release(lease);
    shard.act(rerun, Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    shard.format = 10;

    Scope.Builder gate = Scope.newBuilder().setBatch(sweep).addReruns(rerun);
    assertThat(shard.count(gate).getSucceeded()).isEqualTo(failed ? 0 : 1);
    assertThat(shard.job(shard.id(lease)).hasFailureBeforeCancel()).isEqualTo(failed);

    gate.addReruns(submit("1", sweep));
    shard.complete(shard.lease(), 0, "");
    assertThat(shard.count(gate).getSucceeded()).isOne();
  }

  private long submit(String indexes, long original) {
    var sweep = SweepDefinition.newBuilder().setIndexes(indexes).setRerunOf(original);
    return shard.submit(TestPartition.sweep(spec(), sweep));
  }
}
