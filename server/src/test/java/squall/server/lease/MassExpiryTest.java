package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Selector;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.ToyMachine;

/** A machine vanishes with many single jobs of one partition. */
class MassExpiryTest {
  private static final int JOBS = 2_000;

  private final TestCluster cluster = new TestCluster(1, 1, 1, TestCluster.DEFAULTS);

  @BeforeEach
  void vanish() {
    for (int i = 0; i < JOBS; i++) {
      JobSpec.Builder job = JobSpec.newBuilder().setName("j" + i).addCommand("600000");
      var request = SubmitRequest.newBuilder().addJobs(job).build();
      var _ = cluster.start(cluster.front(0).jobs()::submit, request);
    }
    cluster.advance(1_000);
    ToyMachine machine = new ToyMachine(cluster, 0, ToyMachine.hello("m", JOBS));
    cluster.advance(5_000);
    machine.vanish();
    cluster.advance(28_000);
    assertThat(queued()).isZero();
  }

  @Test
  void theirRecordsAreNotRead() {
    long before = cluster.partition(0).storeReads();

    cluster.advance(4_000);

    assertThat(queued()).isEqualTo(JOBS);
    assertThat(cluster.partition(0).storeReads() - before).isLessThan(JOBS / 10);
  }

  @Test
  void theyAreRequeuedInSmallSlicesWithCallsBetween() {
    List<Long> steps = new ArrayList<>();
    for (long seen = 0; seen < JOBS && steps.size() < 5_000; seen += steps.getLast()) {
      steps.add(queued() - seen);
    }

    assertThat(steps).filteredOn(step -> step > 0).hasSize(8).containsOnly(250L);
  }

  private long queued() {
    return cluster.call(cluster.front(0).jobs()::count, Selector.getDefaultInstance()).getQueued();
  }
}
