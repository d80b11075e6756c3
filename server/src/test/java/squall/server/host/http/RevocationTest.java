package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static squall.api.Frames.CLIENT_PROTOCOL;
import static squall.server.host.http.EchoServer.ADMIN;
import static squall.server.host.http.EchoServer.FOUNDING;
import static squall.server.host.http.EchoServer.USER;
import static squall.server.host.http.EchoServer.WORKER;

import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.AdminGrpc;
import squall.api.JobsGrpc;
import squall.api.LeaseRequest;
import squall.api.LeasesGrpc;
import squall.api.RenewRequest;
import squall.api.Role;
import squall.api.SubmitRequest;
import squall.api.TrustServerRequest;
import squall.server.host.security.TokenTable;

/** A revoked token changes nothing, and a call that is told so has saved nothing. */
class RevocationTest {
  private static final SubmitRequest SUBMISSION = SubmitRequest.getDefaultInstance();

  @AutoClose private final EchoServer server = new EchoServer(1_000);

  RevocationTest() throws IOException {}

  @Test
  void anAdminThatWasRevokedElsewhereCannotEditTheTokens() {
    TokenTable without =
        FOUNDING
            .with(EchoServer.token("heir", Role.ROLE_ADMIN, TokenTable.newSecret()))
            .without("admin");
    server.cluster.latest = Map.of(TokenTable.SETTING, without.stored());

    assertThatThrownBy(() -> server.revoke("user")).hasMessageContaining("was revoked");
    assertThat(server.cluster.latest).containsEntry(TokenTable.SETTING, without.stored());
  }

  @Test
  void aServerThatWasOutOfTouchHearsOfARevocationBeforeItMakesAChange() {
    server.cluster.latest = Map.of(TokenTable.SETTING, FOUNDING.without("user").stored());

    var reply = server.post(USER, "/v1/jobs", "{\"key\": \"slow\"}");

    assertThat(reply.body()).contains("UNAUTHENTICATED");
    assertThat(server.events).isEmpty();
  }

  @Test
  void aServerThatIsCutOffBeginsNoChangeButTakesRenewalsAndRepairs() throws IOException {
    server.cluster.hasLeader = false;
    server.cluster.hearsOthers = false;
    try (FrameClient admin = new FrameClient(server, CLIENT_PROTOCOL, ADMIN)) {
      Status refusal = admin.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status();

      assertThat(refusal.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(refusal.getDescription()).contains("majority", "was not saved");
      var renewal = admin.call(LeasesGrpc.getRenewMethod(), RenewRequest.getDefaultInstance());
      assertThat(renewal.status()).isEqualTo(Status.OK);
      var trust =
          admin.call(AdminGrpc.getTrustServerMethod(), TrustServerRequest.getDefaultInstance());
      assertThat(trust.status()).isEqualTo(Status.OK);
    }
  }

  @Test
  @Tag("known-issue")
  void norDoesItAnswerAReadWithATokenThatWasRevokedMeanwhile() {
    server.cluster.hasLeader = false;
    server.cluster.hearsOthers = false;
    server.cluster.latest = Map.of(TokenTable.SETTING, FOUNDING.without("user").stored());

    int status = server.get(USER, "/v1/jobs/j1").statusCode();

    assertThatThrownBy(() -> assertThat(status).as("the revoked token's read").isNotEqualTo(200))
        .hasMessageContaining("the revoked token's read");
  }

  @Test
  void aChangeThatHasBegunGetsItsTrueAnswerWhileALongPollIsEnded() throws IOException {
    try (FrameClient user = new FrameClient(server, CLIENT_PROTOCOL, USER);
        FrameClient worker = new FrameClient(server, CLIENT_PROTOCOL, WORKER)) {
      var _ = user.open(JobsGrpc.getSubmitMethod(), SUBMISSION.toBuilder().setKey("hold").build());
      user.flush();
      var _ = worker.open(LeasesGrpc.getAcquireMethod(), LeaseRequest.getDefaultInstance());
      worker.flush();
      await().atMost(Duration.ofMinutes(1)).until(() -> server.events.size() == 2);

      server.revoke("user");
      server.revoke("worker");

      assertThat(worker.read().status().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
      server.release.complete(true);
      assertThat(user.read().status()).isEqualTo(Status.OK);
      assertThat(user.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status().getCode())
          .isEqualTo(Status.Code.UNAUTHENTICATED);
    }
  }
}
