package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static squall.server.host.http.EchoServer.USER;
import static squall.server.host.http.EchoServer.WORKER;

import com.google.protobuf.ByteString;
import com.google.rpc.RetryInfo;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.grpc.GrpcClients;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import squall.api.CheckpointRequest;
import squall.api.Hello;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Report;
import squall.api.ServerMessage;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.server.call.Refusal;

class GrpcApiTest {
  @AutoClose private final EchoServer server = new EchoServer(1_000);
  @AutoClose private final ClientFactory connections = ClientFactory.builder().build();

  GrpcApiTest() throws IOException {}

  @Test
  void theServiceLearnsWhoCalls() {
    assertThat(jobs(USER).submit(SubmitRequest.getDefaultInstance()).getIdsList())
        .containsExactly("user");
    assertRefused(WORKER, SubmitRequest.newBuilder(), Status.Code.PERMISSION_DENIED, "role worker");
    assertRefused(
        "guess", SubmitRequest.newBuilder(), Status.Code.UNAUTHENTICATED, "does not know");
  }

  @Test
  void aRequestOfTooManyBytesOrPartsIsInvalidRatherThanWorthRepeating() {
    assertRefused(
        USER, sized("k", 2 * Limits.REQUEST_BYTES), Status.Code.INVALID_ARGUMENT, "bytes");
    assertRefused(
        USER,
        SubmitRequest.newBuilder()
            .addAllJobs(Collections.nCopies(1_000_000, JobSpec.getDefaultInstance())),
        Status.Code.INVALID_ARGUMENT,
        "values");
  }

  @Test
  void aCompressedRequestIsUnimplemented() {
    assertThatThrownBy(() -> jobs(USER).withCompression("gzip").submit(sized("k", 1_000).build()))
        .hasMessageStartingWith("UNIMPLEMENTED");
  }

  @Test
  void aRefusalForWantOfMemoryCarriesBothHints() {
    var _ = server.postAsync(USER, "/v1/jobs", "{\"key\":\"hold\"}" + " ".repeat(6 << 20));
    await().until(() -> server.events.contains("held"));

    assertThatThrownBy(() -> jobs(USER).submit(sized("k", 6 << 20).build()))
        .isInstanceOfSatisfying(
            StatusRuntimeException.class,
            e -> {
              assertThat(e.getStatus().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
              assertThat(Objects.requireNonNull(e.getTrailers()).get(Refusal.PUSHBACK_MS))
                  .isNotNull();
              assertThat(Objects.requireNonNull(StatusProto.fromThrowable(e)).getDetailsList())
                  .anyMatch(detail -> detail.is(RetryInfo.class));
            });
  }

  @Test
  void aStreamsMessagesHoldRoomUntilTheyAreHandledAndSmallOnesPassLargeOnes() {
    Work stuck = new Work();
    stuck.exchange(bulky(6 << 20).setHello(Hello.newBuilder().setWorker("stuck")));
    Work late = new Work();

    late.send(WorkerMessage.newBuilder());
    late.send(bulky(6 << 20));

    assertThat(late.ending().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(late.received).hasSize(1);
    new Work().exchange(bulky(1 << 10));

    stuck.stream.onError(Status.CANCELLED.asException());
    await().until(() -> server.api.workers() == 1);
    Work again = new Work();
    for (int i = 0; i < 10; i++) {
      again.exchange(bulky(4 << 20));
    }
  }

  @Test
  void aWorkerThatTakesNoAnswersIsDroppedAtTheLimitAndOneThatTakesThemIsNot() {
    WorkerMessage.Builder offer =
        WorkerMessage.newBuilder().setOffer(Offer.newBuilder().setSlots(9));
    Work prompt = new Work();
    for (int round = 1; round <= 8; round++) {
      int answers = 10 * round;
      prompt.send(offer);
      await().until(() -> prompt.received.size() == answers);
    }

    Work deaf =
        new Work() {
          @Override
          public void beforeStart(ClientCallStreamObserver<WorkerMessage> call) {
            call.disableAutoRequestWithInitial(0);
          }
        };
    for (int round = 1; round <= 8; round++) {
      deaf.send(offer);
    }

    await().until(() -> server.events.contains("broken"));
  }

  @Test
  void aStreamsMessageOfTooManyBytesOrPartsEndsItAndNamesTheLimit() {
    Work bytes = new Work();
    Work parts = new Work();

    bytes.send(bulky(Limits.REQUEST_BYTES));
    parts.send(
        WorkerMessage.newBuilder()
            .addAllReports(Collections.nCopies(1_000_000, Report.getDefaultInstance())));

    assertThat(bytes.ending().toString()).contains("INVALID_ARGUMENT", "limit of 8388608 bytes");
    assertThat(parts.ending().toString()).contains("INVALID_ARGUMENT", "values");
  }

  @Test
  void aCallWhoseCallerLeavesWhileItWaitsForTheLoopIsDropped() {
    SubmitRequest request = sized("slow", 1).build();
    server.loop.execute(server.release::join);
    Future<SubmitReply> call = stub(USER, JobsGrpc.JobsFutureStub.class).submit(request);
    await().until(() -> server.events.contains("queued"));

    call.cancel(true);
    // This follows the cancel on the same connection.
    var _ = jobs(USER).submit(SubmitRequest.getDefaultInstance());
    server.release.complete(true);
    var _ = jobs(USER).submit(request);

    assertThat(server.events).containsOnlyOnce("ran");
  }

  @Test
  void revokingATokenEndsItsStream() {
    Work work = new Work();
    server.api.expelRevoked();
    work.exchange(WorkerMessage.newBuilder());
    assertThat(server.api.workers()).isEqualTo(1);

    server.revoke("worker");

    assertThat(work.ending().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
    await().until(() -> server.events.contains("broken") && server.api.workers() == 0);
  }

  @Test
  void aBrokenConnectionCancelsItsStream() {
    new Work().exchange(WorkerMessage.newBuilder());

    connections.close();

    await().until(() -> server.events.contains("broken") && server.api.workers() == 0);
  }

  private static WorkerMessage.Builder bulky(int bytes) {
    var checkpoint = CheckpointRequest.newBuilder().setData(ByteString.copyFrom(new byte[bytes]));
    return WorkerMessage.newBuilder().addReports(Report.newBuilder().setCheckpoint(checkpoint));
  }

  private static SubmitRequest.Builder sized(String key, int bytes) {
    return SubmitRequest.newBuilder()
        .setKey(key)
        .addJobs(JobSpec.newBuilder().addCommand("x".repeat(bytes)));
  }

  private void assertRefused(
      String token, SubmitRequest.Builder request, Status.Code code, String part) {
    assertThatThrownBy(() -> jobs(token).submit(request.build()))
        .hasMessageStartingWith(code.name())
        .hasMessageContaining(part);
  }

  private JobsGrpc.JobsBlockingStub jobs(String token) {
    return stub(token, JobsGrpc.JobsBlockingStub.class);
  }

  private <T> T stub(String token, Class<T> type) {
    return GrpcClients.builder("http://127.0.0.1:" + server.port)
        .factory(connections)
        .addHeader("authorization", "Bearer " + token)
        .maxResponseLength(0)
        .responseTimeoutMillis(0)
        .build(type);
  }

  /** A worker's end of one stream. */
  private class Work implements ClientResponseObserver<WorkerMessage, ServerMessage> {
    final List<ServerMessage> received = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Status> end = new CompletableFuture<>();
    final StreamObserver<WorkerMessage> stream =
        stub(WORKER, LeasesGrpc.LeasesStub.class).work(this);

    void send(WorkerMessage.Builder message) {
      stream.onNext(message.build());
    }

    void exchange(WorkerMessage.Builder message) {
      int before = received.size();
      send(message);
      await().until(() -> received.size() > before);
    }

    Status ending() {
      await().until(end::isDone);
      return end.join();
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<WorkerMessage> call) {}

    @Override
    public void onNext(ServerMessage message) {
      received.add(message);
    }

    @Override
    public void onError(Throwable failure) {
      end.complete(Status.fromThrowable(failure));
    }

    @Override
    public void onCompleted() {
      end.complete(Status.OK);
    }
  }
}
