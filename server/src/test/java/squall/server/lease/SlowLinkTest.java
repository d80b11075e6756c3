package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.ServerCallStreamObserver;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.ServerMessage;
import squall.api.SubmitSweepRequest;
import squall.api.WorkerMessage;
import squall.core.model.EncodedLeases;
import squall.server.TestCluster;
import squall.server.ToyMachine;

class SlowLinkTest {
  private static final int JOBS = 1_000;

  @Test
  void aWorkerIsGrantedLargeLeasesNoFasterThanItTakesThem() {
    TestCluster cluster = new TestCluster();
    JobSpec.Builder job = JobSpec.newBuilder().addCommand("x".repeat(50_000));
    var sweep = SubmitSweepRequest.newBuilder().setJob(job).setIndexes("1-" + JOBS);
    var _ = cluster.call(cluster.front(0).jobs()::submitSweep, sweep.build());
    Link link = new Link();

    var stream = cluster.front(0).leases().work(link);
    stream.onNext(
        WorkerMessage.newBuilder()
            .setHello(ToyMachine.hello("m", JOBS).setProtocol(Limits.WORK_PROTOCOL))
            .setOffer(Offer.newBuilder().setSlots(JOBS))
            .build());

    for (int step = 0; step < 60; step++) {
      cluster.advance(150);
      assertThat(link.unsentBytes).isLessThan(12 << 20);
      if (step % 5 == 0) {
        stream.onNext(
            WorkerMessage.newBuilder()
                .setRenewal(WorkerMessage.getDefaultInstance().getRenewal())
                .build());
        cluster.advance(50);
      }
      link.unsentBytes = 0;
      link.onReady.run();
    }
    assertThat(link.leases).isEqualTo(JOBS);
  }

  /** A stream whose messages stay unsent until the test says that they have left. */
  private static final class Link extends ServerCallStreamObserver<ServerMessage> {
    long unsentBytes;
    int leases;
    Runnable onReady = () -> {};

    @Override
    public void onNext(ServerMessage message) {
      unsentBytes += message.getSerializedSize();
      leases += EncodedLeases.asReceived(message).getLeasesCount();
    }

    @Override
    public boolean isReady() {
      return unsentBytes < 1 << 20;
    }

    @Override
    public void setOnReadyHandler(Runnable handler) {
      onReady = handler;
    }

    @Override
    public void onError(Throwable failure) {
      throw new AssertionError(failure);
    }

    @Override
    public void onCompleted() {}

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {}

    @Override
    public void setCompression(String compression) {}

    @Override
    public void setMessageCompression(boolean enable) {}

    @Override
    public void disableAutoRequest() {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void request(int count) {}
  }
}
