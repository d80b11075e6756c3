package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.api.LeaseRequest;
import squall.server.TestCluster;

class HandoverPullTest {
  @Test
  void aPullOutlastsAShortSilenceOfOnePartitionAsOtherCallsDo() {
    TestCluster cluster = new TestCluster();
    var request = LeaseRequest.newBuilder().setWorker("w").setSlots(1).setWaitMs(500).build();
    assertThat(cluster.call(cluster.front(0).leases()::acquire, request).getLeasesList()).isEmpty();
    cluster.partition(0).setDown(true);
    cluster.advance(3_500);

    var pull = cluster.start(cluster.front(0).leases()::acquire, request);
    cluster.advance(1_000);
    cluster.partition(0).setDown(false);

    assertThat(cluster.await(pull).getLeasesList()).isEmpty();
  }
}
