package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.CheckpointRequest;
import squall.api.FleetRequest;
import squall.api.JobSpec;
import squall.api.Lease;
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

  @SuppressWarnings("NullAway.Init")
  private StreamObserver<WorkerMessage> stream;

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

    assertThat(leases()).hasSize(leases);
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

  @Test
  void answersShareAMessageThoughOnePartitionIsSlow() {
    TestCluster cluster = withMachines(5);
    JobSpec job = JobSpec.newBuilder().addCommand("true").build();
    for (int key = 0; key < 8; key++) {
      var request = SubmitRequest.newBuilder().setKey("k" + key).addJobs(job);
      var _ = cluster.call(cluster.front(0).jobs()::submit, request.build());
    }
    stream.onNext(WorkerMessage.newBuilder().setOffer(Offer.newBuilder().setSlots(8)).build());
    cluster.advance(2_000);
    WorkerMessage.Builder saves = WorkerMessage.newBuilder();
    for (Lease lease : leases()) {
      var save = CheckpointRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      saves.addReportsBuilder().setId(saves.getReportsCount()).setCheckpoint(save.setSequence(1));
    }
    heard.clear();
    cluster.partition(1).setCommitMs(250);

    stream.onNext(saves.build());
    cluster.advance(200);
    assertThat(heard).isEmpty();
    cluster.advance(200);
    assertThat(heard).singleElement().matches(message -> message.getAcceptedCount() == 8);
  }

  private List<Lease> leases() {
    return heard.stream()
        .flatMap(message -> EncodedLeases.asReceived(message).getLeasesList().stream())
        .toList();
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
    var hello = ToyMachine.hello("silent", 8).setProtocol(Limits.WORK_PROTOCOL);
    stream = cluster.front(0).leases().work(new Ear());
    stream.onNext(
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
