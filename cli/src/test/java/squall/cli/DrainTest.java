package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.Done;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.api.SetFleetRequest;

@Timeout(60)
class DrainTest {
  @Test
  void aWaitThatASilentServerHoldsUpSaysSoOnce() throws IOException {
    try (FakeCluster cluster = new FakeCluster(new SilentAtFirst())) {
      Desk.Run drain = cluster.desk().run("fleet", "drain", "w1", "--wait");

      assertThat(drain.err()).containsOnlyOnce("Waiting for server c");
      assertThat(drain.out()).endsWith("Safe to stop.\n");
    }
  }

  private static final class SilentAtFirst extends FleetsGrpc.FleetsImplBase {
    private final AtomicInteger reads = new AtomicInteger();

    @Override
    public void getFleet(FleetRequest request, StreamObserver<Fleet> to) {
      Fleet.Builder fleet = Fleet.newBuilder();
      to.onNext((reads.incrementAndGet() <= 3 ? fleet.addSilentServers("c") : fleet).build());
      to.onCompleted();
    }

    @Override
    public void setFleet(SetFleetRequest request, StreamObserver<Done> to) {
      to.onNext(Done.getDefaultInstance());
      to.onCompleted();
    }
  }
}
