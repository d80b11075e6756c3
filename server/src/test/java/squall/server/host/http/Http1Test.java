package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.host.http.EchoServer.USER;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Role;
import squall.server.host.security.TokenTable;

/** What HTTP/1 itself demands, and libraries seldom send. */
class Http1Test {
  private static final String TOKEN = "Authorization: Bearer " + USER + "\r\n";
  private static final String LAST = "Connection: close\r\n\r\n";

  @AutoClose private final EchoServer server = new EchoServer(1_000);

  Http1Test() throws IOException {}

  @Test
  void pipelinedRequestsAreAnsweredInTheirOrder() throws IOException {
    String answers =
        talk(get("/v1/jobs/slow") + "\r\n" + get("/nothing") + "\r\n" + get("/v1/jobs/j1") + LAST);

    assertThat(answers).containsSubsequence("\"slow\"", "HTTP/1.1 404", "\"j1\"");
  }

  @Test
  void anOldClientIsAnsweredAndThenHungUpOn() throws IOException {
    assertThat(talk("GET /healthz HTTP/1.0\r\n\r\n")).endsWith("\r\n\r\nok\n");
  }

  @Test
  void theAnswerToHeadHasALengthAndNoBody() throws IOException {
    assertThat(talk("HEAD /healthz HTTP/1.1\r\n" + LAST))
        .contains("content-length: 3")
        .endsWith("\r\n\r\n");
  }

  @ParameterizedTest
  @CsvSource({
    "//v1//jobs/j1, 200",
    "/v1/jobs/, 404",
    "/v1/sweeps/, 404",
    "/v1/jobs/%zz, 400",
    "/v1/jobs/j1?a=%, 400",
    "/ui/main.js?v=1, 200",
    "/ui/uplot/uPlot.esm.js, 200",
    "/ui/../dashboard/main.js, 404",
    "/squall.v1.Jobs/GetJob, 505"
  })
  void eachPathGetsItsStatus(String path, int status) throws IOException {
    assertThat(talk(get(path) + LAST)).startsWith("HTTP/1.1 " + status);
  }

  @Test
  void whatIsNotHttpIsRefusedAndEndsItsConnection() throws IOException {
    assertThat(talk("nonsense-and-more-nonsense\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(talk(get("/" + "x".repeat(5_000)) + "\r\n")).startsWith("HTTP/1.1 414");
    assertThat(talk(get("/") + "X: " + "x".repeat(9_000) + "\r\n\r\n")).startsWith("HTTP/1.1 431");
  }

  @Test
  void aBodyThatBreaksOffIsNoCall() throws IOException {
    String head = "POST /v1/jobs HTTP/1.1\r\n" + TOKEN + "Transfer-Encoding: chunked\r\n\r\n";

    assertThat(talk(head + "2\r\n{}\r\nnonsense\r\n")).startsWith("HTTP/1.1 400");
  }

  @Test
  void aLargeBodyIsKeptWhileItsTokenIsLookedUp() throws IOException {
    String secret = TokenTable.newSecret();
    TokenTable grown = EchoServer.FOUNDING.with(EchoServer.token("new", Role.ROLE_USER, secret));
    server.cluster.latest = Map.of(TokenTable.SETTING, grown.stored());
    String body = "{" + " ".repeat(200_000) + "}";
    String post =
        "POST /v1/jobs HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n"
            .formatted(secret, body.length());

    assertThat(talk(get("/v1/jobs/j1") + "\r\n" + post + LAST + body)).contains("[\"new\"]");
  }

  /** Most clients send a whole body before they read, and a busy server is slow to take it. */
  @Test
  void aCallerWhoIsRefusedWhileItsBodyIsStillArrivingGetsTheRefusal() throws Exception {
    byte[] piece = " ".repeat(64 << 10).getBytes(UTF_8);
    int pieces = 40;
    String head =
        "POST /v1/jobs HTTP/1.1\r\nContent-Length: %d\r\n".formatted(pieces * piece.length);

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write((head + LAST).getBytes(UTF_8));
      for (int sent = 0; sent < pieces; sent++) {
        socket.getOutputStream().write(piece);
        Thread.sleep(100);
      }
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 401");
    }
  }

  private static String get(String path) {
    return "GET " + path + " HTTP/1.1\r\n" + TOKEN;
  }

  /** All that the server sends until it hangs up. */
  private String talk(String requests) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
