package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.FleetRequest;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Renewal;
import squall.api.ServerMessage;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.core.model.EncodedLeases;
import squall.server.TestCluster;
import squall.server.ToyMachine;
import squall.server.config.FrontConfig;
import squall.server.config.Thresholds;

/** A crowded server lets a renewal wait for another message, and allows for that. */
class RidingRenewalsTest {
  private final List<ServerMessage> heard = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"7500, 1", "8100, 0"})
  void anOfferLastsEightSecondsAndItsMachineIsStillCounted(int silentMs, int leases) {
    TestCluster cluster = withMachines(5);
    assertThat(heard.getFirst().getRenewWithinMs()).isEqualTo(7_000);

    cluster.advance(silentMs);
    JobSpec job = JobSpec.newBuilder().addCommand("true").build();
    var _ =
        cluster.start(
            cluster.front(0).jobs()::submit, SubmitRequest.newBuilder().addJobs(job).build());
    cluster.advance(300);

    assertThat(heard.stream().flatMap(it -> EncodedLeases.asReceived(it).getLeasesList().stream()))
        .hasSize(leases);
    assertThat(
            cluster
                .call(cluster.front(0).fleets()::getFleet, FleetRequest.getDefaultInstance())
                .getLateMachines())
        .isZero();
  }

  @Test
  void renewalsKeepToTheirPeriodWhileSavesWaitLessThanThat() {
    var _ = withMachines(4);

    assertThat(heard.getFirst().getRenewEveryMs()).isEqualTo(5_000);
    assertThat(heard.getFirst().getRenewWithinMs()).isZero();
  }

  /** The last of them has a free slot, renews once, and is heard. */
  private TestCluster withMachines(int count) {
    Thresholds crowded = new Thresholds(1, 0, 80, 1, 0.4, 0.15, Integer.MAX_VALUE);
    var config = new FrontConfig(30_000, 0, 256 << 20, Long.MAX_VALUE, 16 << 20, crowded);
    TestCluster cluster = new TestCluster(1, 1, 2, config);
    for (int number = 1; number < count; number++) {
      var _ =
          new ToyMachine(
              cluster, 0, ToyMachine.hello("m" + number, 1).setDedicated(true).putLabels("a", "b"));
    }
    cluster.advance(100);
    var hello = ToyMachine.hello("silent", 1).setProtocol(Limits.WORK_PROTOCOL);
    cluster
        .front(0)
        .leases()
        .work(new Ear())
        .onNext(
            WorkerMessage.newBuilder()
                .setHello(hello)
                .setRenewal(Renewal.newBuilder().setId(1))
                .setOffer(Offer.newBuilder().setSlots(1))
                .build());
    cluster.advance(50);
    return cluster;
  }

  private final class Ear implements StreamObserver<ServerMessage> {
    @Override
    public void onNext(ServerMessage message) {
      heard.add(message);
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}
