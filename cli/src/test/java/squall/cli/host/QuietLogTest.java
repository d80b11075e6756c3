package squall.cli.host;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import squall.api.Hello;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.LeaseRequest;
import squall.api.LeasesGrpc;
import squall.api.Limits;
import squall.api.WorkerMessage;
import squall.cli.testing.TestCluster;

/** Callers that leave are ordinary traffic. */
@Timeout(120)
class QuietLogTest {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  @AutoClose private final TestCluster cluster;

  QuietLogTest(@TempDir Path dir) {
    cluster = TestCluster.start(dir, "--server-count", "1", "--workers", "0");
  }

  @Test
  void cancelledCallsAndDroppedConnectionsLeaveNoWarning() throws Exception {
    LocalCluster.Server server = cluster.server(0);
    ManagedChannel channel =
        Grpc.newChannelBuilder(
                URI.create(server.url()).getAuthority(), InsecureChannelCredentials.create())
            .build();
    List<ClientCall<?, ?>> open = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      open.addAll(startCalls(channel));
    }
    TestCluster.eventually(() -> metrics().contains("squall_worker_streams 100"));

    for (int i = 0; i < 100; i++) {
      startCalls(channel).forEach(call -> call.cancel("It has only just begun.", null));
      open.get(i).cancel("It has been open a while.", null);
    }
    TestCluster.eventually(() -> metrics().contains("code=\"CANCELLED\",method=\"Work\""));
    assertThat(channel.shutdownNow().awaitTermination(30, SECONDS)).isTrue();
    TestCluster.eventually(() -> metrics().contains("squall_worker_streams 0"));
    cluster.down().ok();

    assertThat(Path.of(server.log())).content().contains("Stopped").doesNotContain("WARN", "ERROR");
  }

  private String metrics() throws Exception {
    return cluster.get(0, cluster.file().token(), "/metrics").body();
  }

  /** A stream, a long poll and a call that is soon answered. */
  private List<ClientCall<?, ?>> startCalls(ManagedChannel channel) {
    Hello hello =
        Hello.newBuilder().setProtocol(Limits.WORK_PROTOCOL).setWorker("w").setSlots(1).build();
    return List.of(
        start(
            channel,
            LeasesGrpc.getWorkMethod(),
            WorkerMessage.newBuilder().setHello(hello).build()),
        start(
            channel,
            LeasesGrpc.getAcquireMethod(),
            LeaseRequest.newBuilder().setSlots(1).setWaitMs(100_000).build()),
        start(channel, JobsGrpc.getGetJobMethod(), JobRequest.newBuilder().setId("j1-0").build()));
  }

  private <Q, R> ClientCall<Q, R> start(
      ManagedChannel channel, MethodDescriptor<Q, R> method, Q message) {
    Metadata headers = new Metadata();
    headers.put(AUTHORIZATION, "Bearer " + cluster.file().workerToken());
    ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, headers);
    call.request(Integer.MAX_VALUE);
    call.sendMessage(message);
    if (method.getType().clientSendsOneMessage()) {
      call.halfClose();
    }
    return call;
  }
}
