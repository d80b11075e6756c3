package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.ToyFleet.job;

import org.junit.jupiter.api.Test;
import squall.api.LeaseRequest;
import squall.api.ListQueuesRequest;
import squall.server.TestCluster;
import squall.server.ToyFleet;

class LongPullTest {
  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  @Test
  void aMinuteAfterAMachineVanishedItsPullsHoldNoJob() {
    var pull = LeaseRequest.newBuilder().setWorker("gone").setSlots(1).setWaitMs(300_000).build();
    for (int slot = 0; slot < 4; slot++) {
      var _ = cluster.start(cluster.front(0).leases()::acquire, pull);
    }
    cluster.advance(19_000);
    fleet.submit(job("q", 1_000), 1);
    cluster.advance(500);
    assertThat(running()).isEqualTo(1);

    cluster.advance(40_000);
    assertThat(running()).isZero();
  }

  private long running() {
    return cluster
        .call(cluster.front(1).fleets()::listQueues, ListQueuesRequest.getDefaultInstance())
        .getQueues(0)
        .getRunning();
  }
}
