package squall.core.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Lease;
import squall.core.TestPartition;
import squall.core.proto.SweepDefinition;

/** {@link RandomHistoryTest} shows that saves, restarts and snapshots make no difference. */
class StateHashesTest {
  private final TestPartition shard = new TestPartition();

  @Test
  void aStoredResultThatDiffersIsFound() {
    shard.submit(TestPartition.jobs(spec(), 100));
    shard.lease(100).forEach(lease -> shard.complete(lease, 0, "passed " + lease.getJobId()));
    assertThat(compare()).isNotEmpty().containsOnly(true);

    replace("passed j35s-70", "failed j35s-70");

    assertThat(compare()).contains(false);
  }

  @Test
  void aStoredCommandThatDiffersIsFound() {
    var sweep = SweepDefinition.newBuilder().setIndexes("1-3").setTotal(3);
    shard.submit(TestPartition.sweep(spec().addCommand("flash"), sweep));
    shard.lease(3).forEach(lease -> shard.complete(lease, 0, ""));

    replace("flash", "erase");

    assertThat(compare()).contains(false);
  }

  @Test
  void aRunningJobThatDiffersIsFoundAtItsNextRenewal() {
    shard.submitOne(spec());
    Lease lease = shard.lease();
    shard.fidgets = false;
    shard.restless.restart(0);
    State altered = new State(0, 1, shard.restless.store);
    altered.batches.started().forEachWithDeadline(job -> job.setFailures(1));
    altered.save(0);
    shard.restless.reopen();

    shard.check();
    shard.renew(lease);

    assertThat(compare()).contains(false);
  }

  private void replace(String text, String other) {
    shard.restless.restart(0);
    shard.restless.store.keys.replaceAll(
        (_, value) -> new String(value, ISO_8859_1).replace(text, other).getBytes(ISO_8859_1));
    shard.restless.reopen();
  }

  private List<Boolean> compare() {
    return IntStream.range(0, 100).boxed().flatMap(_ -> shard.check().stream()).toList();
  }
}
