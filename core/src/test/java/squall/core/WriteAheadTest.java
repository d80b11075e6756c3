package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;
import squall.core.proto.Commands;
import squall.core.proto.Scope;
import squall.core.proto.Verdict;

/** What changes is given to the store as it goes, so that no save has much to do. */
final class WriteAheadTest {
  private static final int BATCHES = 3_000;

  private final TestPartition partition = new TestPartition();

  @Test
  void checkpointsLeaveTheLogInSlicesWhileJobsGoOn() {
    partition.submit(TestPartition.jobs(spec(), 2_000));
    List<Lease> leases = partition.lease(2_000);
    ByteString old = ByteString.copyFromUtf8("old");
    Commands.Builder saves = Commands.newBuilder();
    leases.forEach(lease -> saves.addSaves(partition.save(lease, 1, old)));
    partition.apply(saves, Collections.nCopies(2_000, old).toArray(ByteString[]::new));
    long through = partition.steady.store.log.lastKey();

    assertThat(partition.steady.prepareSave(through)).isFalse();
    partition.checkpoint(leases.getFirst(), 2, "new");
    partition.checkpoint(leases.getLast(), 2, "new");
    partition.complete(leases.get(1), 0, "");
    while (!partition.steady.prepareSave(through)) {}
    partition.steady.restart(through);

    partition.advance(TestPartition.LEASE_MS + 3_000);
    assertThat(partition.lease(2_000))
        .hasSize(1_999)
        .map(lease -> lease.getCheckpoint().getData().toStringUtf8())
        .filteredOn(data -> !data.equals("old"))
        .containsExactly("new", "new");
  }

  @Test
  void aSaveWritesFewKeysHoweverManyJobsHaveEndedSinceTheLast() {
    Commands.Builder submit = Commands.newBuilder();
    IntStream.range(0, BATCHES).forEach(_ -> submit.addOrders(TestPartition.jobs(spec(), 2)));
    partition.apply(submit);
    List<Lease> leases = new ArrayList<>(partition.lease(2 * BATCHES));
    Collections.shuffle(leases, new Random(1));
    Verdict.Builder success = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED);
    for (List<Lease> some : Lists.partition(leases.subList(0, 5_000), 500)) {
      Commands.Builder results = Commands.newBuilder();
      some.forEach(lease -> results.addFinishes(partition.finish(lease, success)));
      partition.apply(results);
    }
    assertThat(partition.count(Scope.newBuilder()).getSucceeded()).isEqualTo(5_000);
    while (!partition.steady.prepareSave(0)) {}
    Map<byte[], byte[]> before = new TreeMap<>(partition.steady.store.keys);

    partition.steady.restart(0);

    assertThat(partition.steady.store.keys.entrySet())
        .filteredOn(key -> !Arrays.equals(key.getValue(), before.get(key.getKey())))
        .hasSizeLessThan(1_300);
    assertThat(partition.jobs())
        .filteredOn(job -> job.getState() == JobState.JOB_STATE_SUCCEEDED)
        .hasSize(5_000);
  }
}
