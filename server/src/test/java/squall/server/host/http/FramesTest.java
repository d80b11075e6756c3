package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static squall.api.Frames.CLIENT_PROTOCOL;
import static squall.api.Frames.WORKER_PROTOCOL;
import static squall.server.host.http.EchoServer.USER;
import static squall.server.host.http.EchoServer.WORKER;

import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import squall.api.Frames;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.LeaseRequest;
import squall.api.LeasesGrpc;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.server.host.security.TokenTable;

class FramesTest {
  private static final JobRequest READ = JobRequest.newBuilder().setId("j1-0").build();
  private static final SubmitRequest SUBMISSION = SubmitRequest.getDefaultInstance();

  @AutoClose private final EchoServer server = new EchoServer(1_000);

  FramesTest() throws IOException {}

  @Test
  void aCallIsAnsweredHoweverItsBytesAreCut() throws IOException {
    try (FrameClient client = new FrameClient(server, CLIENT_PROTOCOL, USER)) {
      var _ = client.open(JobsGrpc.getGetJobMethod(), READ);
      client.flushByteByByte();

      assertThat(Job.parseFrom(client.read().message()).getId()).isEqualTo("j1-0");
    }
  }

  @Test
  void aBadCallFailsAloneAndSaysWhy() throws IOException {
    String submit = JobsGrpc.getSubmitMethod().getFullMethodName();
    var causes =
        Map.of(
            "limit of 8388608 bytes",
            Map.entry(submit, new byte[Limits.REQUEST_BYTES + 1]),
            "not a valid SubmitRequest",
            Map.entry(submit, new byte[] {-1}),
            "no call squall.v1.Jobs/Dance",
            Map.entry("squall.v1.Jobs/Dance", new byte[3]));
    try (FrameClient client = new FrameClient(server, CLIENT_PROTOCOL, USER)) {
      for (var bad : causes.entrySet()) {
        var _ = client.open(bad.getValue().getKey(), bad.getValue().getValue());

        assertThat(client.read().status().getDescription()).contains(bad.getKey());
        assertThat(client.call(JobsGrpc.getGetJobMethod(), READ).status()).isEqualTo(Status.OK);
      }
    }
  }

  @Test
  void onlyAClientThatSaysItsLevelGetsAJobInDoubt() throws IOException {
    JobRequest doubted = JobRequest.newBuilder().setId("doubted").build();
    try (FrameClient older = new FrameClient(server, CLIENT_PROTOCOL, USER)) {
      assertThat(older.call(JobsGrpc.getGetJobMethod(), doubted).status().getDescription())
          .contains("doubted is in doubt", "Upgrade it");
      assertThat(older.call(JobsGrpc.getGetJobMethod(), READ).status()).isEqualTo(Status.OK);
    }
    try (FrameClient client = new FrameClient(server, CLIENT_PROTOCOL, USER)) {
      client.frame(0, Frames.API_LEVEL, new byte[] {'5'});
      assertThat(client.call(JobsGrpc.getGetJobMethod(), doubted).status()).isEqualTo(Status.OK);
    }
  }

  @Test
  void tokensAndRolesAreCheckedAsOverHttp() throws IOException {
    for (String token : new String[] {"guess", TokenTable.newSecret()}) {
      try (FrameClient stranger = new FrameClient(server, CLIENT_PROTOCOL, token)) {
        assertThat(stranger.call(JobsGrpc.getGetJobMethod(), READ).status().getCode())
            .isEqualTo(Status.Code.UNAUTHENTICATED);
      }
    }
    try (FrameClient worker = new FrameClient(server, WORKER_PROTOCOL, WORKER)) {
      assertThat(worker.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status().getCode())
          .isEqualTo(Status.Code.PERMISSION_DENIED);
    }
  }

  @Test
  void revokingATokenEndsItsStreamAndRefusesLaterCallsOnItsConnection() throws IOException {
    try (FrameClient worker = new FrameClient(server, WORKER_PROTOCOL, WORKER)) {
      var _ = worker.call(LeasesGrpc.getWorkMethod(), WorkerMessage.getDefaultInstance());

      server.revoke("worker");

      assertThat(worker.read().status().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
      assertThat(worker.call(JobsGrpc.getGetJobMethod(), READ).status().getCode())
          .isEqualTo(Status.Code.UNAUTHENTICATED);
    }
  }

  @Test
  void theServiceLearnsWhenAStreamBacksUpAndWhenItHasDrained() throws IOException {
    int leases = 24;
    var offer = WorkerMessage.newBuilder().setOffer(Offer.newBuilder().setSlots(leases)).build();
    var patiently = await().atMost(Duration.ofMinutes(1));
    try (FrameClient worker = new FrameClient(server, WORKER_PROTOCOL, WORKER)) {
      var _ = worker.call(LeasesGrpc.getWorkMethod(), offer);
      patiently.until(() -> !server.streams.getFirst().isReady());

      for (int message = 0; message < leases; message++) {
        var _ = worker.read();
      }

      patiently.until(() -> server.streams.getFirst().isReady() && server.events.contains("ready"));
    }
  }

  @Test
  void noStreamIsReadyWhileAllTogetherHaveMuchUnsent() throws IOException {
    var offer = WorkerMessage.newBuilder().setOffer(Offer.newBuilder().setSlots(30)).build();
    var patiently = await().atMost(Duration.ofMinutes(1));
    try (FrameClient idle = new FrameClient(server, WORKER_PROTOCOL, WORKER);
        FrameClient stalled = new FrameClient(server, WORKER_PROTOCOL, WORKER)) {
      var _ = idle.call(LeasesGrpc.getWorkMethod(), WorkerMessage.getDefaultInstance());
      var _ = stalled.open(LeasesGrpc.getWorkMethod(), offer);
      stalled.flush();

      patiently.until(() -> !server.streams.getFirst().isReady());

      patiently.until(() -> server.api.workers() == 1 && server.events.contains("ready"));
      assertThat(server.streams.getFirst().isReady()).isTrue();
    }
  }

  @Test
  void theServiceHearsOfACancelAndOfAClosedConnection() throws IOException {
    try (FrameClient worker = new FrameClient(server, WORKER_PROTOCOL, WORKER)) {
      int pull = worker.open(LeasesGrpc.getAcquireMethod(), LeaseRequest.getDefaultInstance());
      var _ = worker.call(LeasesGrpc.getWorkMethod(), WorkerMessage.getDefaultInstance());
      await().until(() -> server.events.contains("parked"));

      worker.frame(pull, Frames.CLOSE, new byte[0]);
      worker.flush();
      await().until(() -> server.events.contains("left"));
    }
    await().until(() -> server.events.contains("broken") && server.api.workers() == 0);
  }
}
