package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static squall.api.Frames.CLIENT_PROTOCOL;
import static squall.server.host.http.EchoServer.FOUNDING;

import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import squall.api.JobsGrpc;
import squall.api.Role;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.replication.TimeStanding;
import squall.server.host.security.TokenTable;

/** An expired token changes nothing, and no expiry loses anything. */
class ExpiryTest {
  private static final SubmitRequest SUBMISSION = SubmitRequest.getDefaultInstance();
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @AutoClose private final EchoServer server = new EchoServer(1_000);
  private final String secret = TokenTable.newSecret();

  ExpiryTest() throws IOException {}

  private static Token expiring(String name, Role role, String secret, long expiresMs) {
    return EchoServer.token(name, role, secret).toBuilder().setExpiresMs(expiresMs).build();
  }

  /** It expired a day ago by this server's clock, which may be two days ahead. */
  private void addTokenWhoseExpiryIsInDoubt(Role role) {
    Token token = expiring("ana", role, secret, System.currentTimeMillis() - DAY_MS);
    server.cluster.latest = Map.of(TokenTable.SETTING, FOUNDING.with(token).stored());
    server.cluster.timeDoubtMs = 2 * DAY_MS;
  }

  @Test
  void itEndsOnAnOpenConnectionTooButAChangeThatHasBegunGetsItsAnswer() throws IOException {
    addTokenWhoseExpiryIsInDoubt(Role.ROLE_USER);
    try (FrameClient ana = new FrameClient(server, CLIENT_PROTOCOL, secret)) {
      var _ = ana.open(JobsGrpc.getSubmitMethod(), SUBMISSION.toBuilder().setKey("hold").build());
      ana.flush();
      await().atMost(Duration.ofMinutes(1)).until(() -> server.events.size() == 1);
      Object before = server.tokens.edition();

      server.cluster.timeDoubtMs = 0;
      server.api.expelRevoked();

      assertThat(server.tokens.edition()).isNotEqualTo(before);
      server.release.complete(true);
      assertThat(ana.read().status()).isEqualTo(Status.OK);
      Status refusal = ana.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status();
      assertThat(refusal.getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
      assertThat(refusal.getDescription()).contains("expired");
    }
    assertThat(server.post(secret, "/v1/jobs", "{}").body()).contains("'ana' expired at");
  }

  @Test
  void itHoldsAgainIfTheClockWasWrong() {
    addTokenWhoseExpiryIsInDoubt(Role.ROLE_USER);
    server.cluster.timeDoubtMs = 0;
    assertThat(server.post(secret, "/v1/jobs", "{}").statusCode()).isEqualTo(401);
    server.revoke("reader");

    server.cluster.timeDoubtMs = 2 * DAY_MS;

    assertThat(server.post(secret, "/v1/jobs", "{}").statusCode()).isEqualTo(200);
  }

  @Test
  void aServerThatHasHeardNoOtherServesNoExpiredTokenAndGivesNoVerdictOnIt() {
    addTokenWhoseExpiryIsInDoubt(Role.ROLE_USER);
    server.cluster.timeStanding = TimeStanding.UNCHECKED;
    server.cluster.timeDoubtMs = Long.MAX_VALUE / 4;

    assertThat(server.post(secret, "/v1/jobs", "{}").body()).contains("UNAVAILABLE", "expired");
    assertThat(server.get(secret, "/metrics").statusCode()).isEqualTo(503);
  }

  @Test
  void noJobDependsOnATokenThatExpires() {
    addTokenWhoseExpiryIsInDoubt(Role.ROLE_ADMIN);

    assertThat(server.post(secret, "/v1/leases", "{}").body()).contains("Use a worker's token");
    assertThatThrownBy(() -> FOUNDING.with(expiring("w", Role.ROLE_WORKER, secret, 1)))
        .hasMessageContaining("cannot expire");
  }

  @Test
  void anAdminThatNeverExpiresRemains() {
    TokenTable table = FOUNDING.with(expiring("temp", Role.ROLE_ADMIN, secret, Long.MAX_VALUE));

    assertThatThrownBy(() -> table.without("admin")).hasMessageContaining("never expires");
  }

  @Test
  void anExpiredTokenGoesOnlyIfItsNameOrItsPlaceIsNeeded() {
    TokenTable table = FOUNDING.with(expiring("ana", Role.ROLE_USER, secret, 100));

    assertThat(table.makingRoomFor("ben", 100).opensWith(secret)).isNotNull();
    assertThat(table.makingRoomFor("ana", 99).opensWith(secret)).isNotNull();
    assertThat(table.makingRoomFor("ana", 100).opensWith(secret)).isNull();
    for (int i = 0; i < 1_100; i++) {
      Token next = expiring("ci-" + i, Role.ROLE_USER, TokenTable.newSecret(), 200 + i);
      table = table.makingRoomFor(next.getName(), 5_000).with(next);
    }
    assertThat(table.opensWith(secret)).isNull();
    assertThat(table.list()).hasSize(1_000).containsAll(FOUNDING.list());
  }
}
