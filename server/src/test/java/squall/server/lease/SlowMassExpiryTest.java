package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Counts;
import squall.api.JobSpec;
import squall.api.Selector;
import squall.api.SubmitSweepRequest;
import squall.server.TestCluster;
import squall.server.ToyMachine;

/** A zone vanishes, and its leases expire on servers that are slow to commit. */
class SlowMassExpiryTest {
  private static final int LEASE_MS = 30_000;
  private static final int SLOTS = 30_000;

  /** What promise 5 leaves for a mass expiry, beside the commit that ends it. */
  private static final int EXPIRY_MS = 8_000;

  private final TestCluster cluster = new TestCluster(1, 1, 1, TestCluster.DEFAULTS);

  /** Two such machines are one partition's share of a zone, in a fleet of 130,000. */
  @ParameterizedTest
  @CsvSource({"2, 300", "3, 1000", "2, 5000"})
  void howeverManyThereAreTheyAreAllRequeuedInTime(int machines, int commitMs) {
    var sweep =
        SubmitSweepRequest.newBuilder()
            .setIndexes("1-" + machines * SLOTS)
            .setJob(JobSpec.newBuilder().addCommand("600000"));
    var _ = cluster.call(cluster.front(0).jobs()::submitSweep, sweep.build());
    var zone =
        IntStream.range(0, machines)
            .mapToObj(i -> new ToyMachine(cluster, 0, ToyMachine.hello("m" + i, SLOTS)))
            .toList();
    cluster.advance(3_000);
    assertThat(counts().getRunning()).isEqualTo((long) machines * SLOTS);

    zone.forEach(ToyMachine::vanish);
    cluster.partition(0).setOwnCommitMs(commitMs);
    cluster.advance(LEASE_MS + EXPIRY_MS + (long) commitMs);

    assertThat(counts().getRunning()).isZero();
  }

  private Counts counts() {
    return cluster.call(cluster.front(0).jobs()::count, Selector.getDefaultInstance());
  }
}
