package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Renewal;
import squall.api.ServerMessage;
import squall.api.SubmitSweepRequest;
import squall.api.WorkerMessage;
import squall.core.model.EncodedLeases;
import squall.server.TestCluster;
import squall.server.ToyMachine;
import squall.server.config.FrontConfig;

class SlowLinkTest {
  private static final int JOBS = 1_000;

  @Test
  void aWorkerIsGrantedLargeLeasesNoFasterThanItTakesThem() {
    TestCluster cluster = new TestCluster();
    submitLargeJobs(cluster, JOBS, 50_000);
    Link link = new Link();

    var stream = join(cluster, link, JOBS);

    for (int step = 0; step < 60; step++) {
      cluster.advance(150);
      assertThat(link.unsentBytes).isLessThan(12 << 20);
      if (step % 5 == 0) {
        renew(stream);
        cluster.advance(50);
      }
      link.unsentBytes = 0;
      link.onReady.run();
    }
    assertThat(link.leases).isEqualTo(JOBS);
  }

  /**
   * A transport stops grants at half its room, as these links do. They share one event loop of
   * eight, which has the least room for the size of the buffer.
   */
  @ParameterizedTest
  @CsvSource({"20, 100, 50000", "200, 10, 50000", "300, 1, 200000"})
  void manyWorkersThatAskAtOnceAreGrantedNoMoreThanThereIsRoomToSend(
      int workers, int slots, int jobBytes) {
    long roomBytes = 32 << 20;
    TestCluster cluster = new TestCluster(1, 3, 4, new FrontConfig(30_000, 0, roomBytes * 4));
    List<Link> links = new ArrayList<>();
    LongSupplier unsent = () -> links.stream().mapToLong(link -> link.unsentBytes).sum();
    List<StreamObserver<WorkerMessage>> streams = new ArrayList<>();
    for (int i = 0; i < workers; i++) {
      links.add(new Link());
      links.getLast().loopHasRoom = () -> unsent.getAsLong() < roomBytes / 2;
      streams.add(join(cluster, links.getLast(), slots));
    }

    submitLargeJobs(cluster, workers * slots, jobBytes);

    for (int step = 0; step < 20; step++) {
      cluster.advance(1_000);
      assertThat(unsent.getAsLong()).isLessThan(roomBytes);
      links.forEach(link -> link.unsentBytes = 0);
      links.forEach(link -> link.onReady.run());
      streams.forEach(SlowLinkTest::renew);
    }
    assertThat(links).allMatch(link -> link.leases == slots);
  }

  private static void renew(StreamObserver<WorkerMessage> stream) {
    stream.onNext(WorkerMessage.newBuilder().setRenewal(Renewal.getDefaultInstance()).build());
  }

  private static void submitLargeJobs(TestCluster cluster, int count, int bytes) {
    JobSpec.Builder job = JobSpec.newBuilder().addCommand("x".repeat(bytes));
    var sweep = SubmitSweepRequest.newBuilder().setJob(job).setIndexes("1-" + count);
    var _ = cluster.call(cluster.front(0).jobs()::submitSweep, sweep.build());
  }

  private static StreamObserver<WorkerMessage> join(TestCluster cluster, Link link, int slots) {
    var stream = cluster.front(0).leases().work(link);
    stream.onNext(
        WorkerMessage.newBuilder()
            .setHello(ToyMachine.hello("m", slots).setProtocol(Limits.WORK_PROTOCOL))
            .setOffer(Offer.newBuilder().setSlots(slots))
            .build());
    return stream;
  }

  /** A stream whose messages stay unsent until the test says that they have left. */
  private static final class Link extends ServerCallStreamObserver<ServerMessage> {
    long unsentBytes;
    int leases;
    Runnable onReady = () -> {};
    BooleanSupplier loopHasRoom = () -> true;

    @Override
    public void onNext(ServerMessage message) {
      unsentBytes += message.getSerializedSize();
      leases += EncodedLeases.asReceived(message).getLeasesCount();
    }

    @Override
    public boolean isReady() {
      return unsentBytes < 1 << 20 && loopHasRoom.getAsBoolean();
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
