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
  private final TestPartition partition = new TestPartition();

  @Test
  void aFailureDoesNotReadTheRerunsOfOtherTests() {
    partition.fidgets = false;
    long sweep = submit("1-1000", 0);
    partition.lease(1_000).forEach(lease -> partition.complete(lease, 1, ""));
    IntStream.rangeClosed(1, 1_000).forEach(index -> submit("" + index, sweep));
    List<Lease> leases = partition.lease(11);
    partition.complete(leases.removeLast(), 1, "");
    long before = partition.steady.store.gets;

    leases.forEach(lease -> partition.complete(lease, 1, ""));

    assertThat(partition.steady.store.gets - before).isLessThan(100);
  }

  @Test
  void aFailureIsPlacedAfterARerunThatCameSinceTheLastOne() {
    partition.fidgets = false;
    long sweep = submit("1-3", 0);
    partition.lease(3).forEach(lease -> partition.complete(lease, 1, ""));
    long slow = submit("1-3", sweep);
    List<Lease> leases = partition.lease(3);
    partition.complete(leases.getFirst(), 1, "");
    long newer = submit("2-3", slow);
    partition.lease(2).forEach(lease -> partition.complete(lease, 0, ""));

    for (Lease lease : leases.subList(1, 3)) {
      partition.complete(lease, 1, "");
      assertThat(partition.job(partition.id(lease)).getResult().getFailedAfterList())
          .containsExactly(BatchIds.sweepText(newer));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRerunThatAnOlderReleaseCancelledStandsIfItHadFailed(boolean failed) {
    partition.format = 9;
    long sweep = submit("1", 0);
    partition.complete(partition.lease(), 0, "");
    var definition = SweepDefinition.newBuilder().setIndexes("1").setRerunOf(sweep);
    long rerun = partition.submit(TestPartition.sweep(spec().setRetries(1), definition));
    Lease lease = partition.lease();
    var _ = failed ? partition.complete(lease, 3, "") : partition.release(lease);
    partition.act(rerun, Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    partition.format = 10;

    Scope.Builder gate = Scope.newBuilder().setBatch(sweep).addReruns(rerun);
    assertThat(partition.count(gate).getSucceeded()).isEqualTo(failed ? 0 : 1);
    assertThat(partition.job(partition.id(lease)).hasFailureBeforeCancel()).isEqualTo(failed);

    gate.addReruns(submit("1", sweep));
    partition.complete(partition.lease(), 0, "");
    assertThat(partition.count(gate).getSucceeded()).isOne();
  }

  private long submit(String indexes, long original) {
    var sweep = SweepDefinition.newBuilder().setIndexes(indexes).setRerunOf(original);
    return partition.submit(TestPartition.sweep(spec(), sweep));
  }
}
