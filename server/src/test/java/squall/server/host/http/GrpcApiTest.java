package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static squall.server.host.http.EchoServer.USER;
import static squall.server.host.http.EchoServer.WORKER;

import com.google.rpc.RetryInfo;
import com.linecorp.armeria.client.grpc.GrpcClients;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.Limits;
import squall.api.ServerMessage;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.server.call.Refusal;

class GrpcApiTest {
  @AutoClose private final EchoServer server = new EchoServer(1_000);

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
  void revokingATokenEndsItsStream() {
    List<ServerMessage> received = new CopyOnWriteArrayList<>();
    CompletableFuture<Status> end = new CompletableFuture<>();
    StreamObserver<WorkerMessage> stream =
        stub(WORKER, LeasesGrpc.LeasesStub.class)
            .work(
                new StreamObserver<>() {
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
                });
    server.api.expelRevoked();
    stream.onNext(WorkerMessage.getDefaultInstance());
    await().until(() -> received.size() == 1);
    assertThat(server.api.workers()).isEqualTo(1);

    CompletableFuture.completedFuture("worker")
        .thenComposeAsync(name -> server.tokens.change(table -> table.without(name)), server.loop)
        .join();
    server.api.expelRevoked();

    await().until(end::isDone);
    assertThat(end.join().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
    await().until(() -> server.events.contains("broken") && server.api.workers() == 0);
  }

  @Test
  void aBrokenConnectionCountsAsACancelAndARealFaultDoesNot() {
    assertThat(GrpcDialect.statusOfLostCaller(new IOException("write failed: Broken pipe")))
        .extracting(Status::getCode)
        .isEqualTo(Status.Code.CANCELLED);
    assertThat(GrpcDialect.statusOfLostCaller(new IllegalStateException("A bug."))).isNull();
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
        .addHeader("authorization", "Bearer " + token)
        .build(type);
  }
}
