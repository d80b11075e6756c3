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
  private final TestPartition partition = new TestPartition();

  @Test
  void aStoredResultThatDiffersIsFound() {
    partition.submit(TestPartition.jobs(spec(), 100));
    partition
        .lease(100)
        .forEach(lease -> partition.complete(lease, 0, "passed " + lease.getJobId()));
    assertThat(compare()).isNotEmpty().containsOnly(true);

    replace("passed j35s-70", "failed j35s-70");

    assertThat(compare()).contains(false);
  }

  @Test
  void aStoredCommandThatDiffersIsFound() {
    var sweep = SweepDefinition.newBuilder().setIndexes("1-3").setTotal(3);
    partition.submit(TestPartition.sweep(spec().addCommand("flash"), sweep));
    partition.lease(3).forEach(lease -> partition.complete(lease, 0, ""));

    replace("flash", "erase");

    assertThat(compare()).contains(false);
  }

  @Test
  void aRunningJobThatDiffersIsFoundAtItsNextRenewal() {
    partition.submitOne(spec());
    Lease lease = partition.lease();
    partition.fidgets = false;
    partition.restless.restart(0);
    State altered = new State(0, 1, partition.restless.store);
    altered.batches.started().forEachWithDeadline(job -> job.setFailures(1));
    altered.save(0);
    partition.restless.reopen();

    partition.check();
    partition.renew(lease);

    assertThat(compare()).contains(false);
  }

  private void replace(String text, String other) {
    partition.restless.restart(0);
    partition.restless.store.keys.replaceAll(
        (_, value) -> new String(value, ISO_8859_1).replace(text, other).getBytes(ISO_8859_1));
    partition.restless.reopen();
  }

  private List<Boolean> compare() {
    return IntStream.range(0, 100).boxed().flatMap(_ -> partition.check().stream()).toList();
  }
}
