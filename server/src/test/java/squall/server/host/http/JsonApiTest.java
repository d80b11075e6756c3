package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static squall.server.host.http.EchoServer.ADMIN;
import static squall.server.host.http.EchoServer.READER;
import static squall.server.host.http.EchoServer.USER;
import static squall.server.host.http.EchoServer.WORKER;

import com.google.protobuf.util.Values;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Limits;
import squall.api.Role;
import squall.server.host.security.TokenTable;

class JsonApiTest {
  @AutoClose private final EchoServer server = new EchoServer(1_000);

  JsonApiTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(strings = {"application/json", "application/x-www-form-urlencoded", "text/plain"})
  void theContentTypeDoesNotMatter(String type) {
    var request = server.request(USER, "/v1/jobs").header("Content-Type", type);
    var reply = server.send(request.POST(BodyPublishers.ofString("{\"key\":\"k\"}"))).join();

    assertReply(reply, 200, "{\"ids\":[\"user\"]}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " \n", "\ufeff{}"})
  void anEmptyBodyOrAByteOrderMarkIsNoError(String body) {
    assertReply(server.post(USER, "/v1/jobs", body), 200, "user");
  }

  @Test
  void countsAreNumbersHoweverLarge() {
    assertReply(
        server.post(USER, "/v1/query/count", "{}"), 200, "\"total\":4300000000,\"queued\":0,");
  }

  @ParameterizedTest
  @ValueSource(strings = {"s1:7", "s1%3A7"})
  void anIdMayHoldAColon(String id) {
    assertReply(server.get(USER, "/v1/jobs/" + id), 200, "\"id\":\"s1:7\"");
    assertReply(server.post(USER, "/v1/jobs/" + id + "/cancel", ""), 200, "\"id\":\"s1:7\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{\"jobs\": [ | not valid JSON",
        "{key: \"k\"} | not valid JSON",
        "{\"key\": \"a\", \"key\": \"b\"} | Duplicate",
        "{} {} | goes on after",
        "[] | must be a JSON object",
        "{\"jbos\": []} | jbos",
        "{\"jobs\": 3} | Expected an array",
        "{\"jobs\": [null]} | null",
        "{\"jobs\": [{}, {\"slots\": -1}]} | jobs[1].slots",
        "{\"jobs\": [{\"priority\": \"high\"}]} | jobs[0].priority",
        "{\"key\": \"k\\ud800\"} | /key has a lone surrogate",
        "{\"jobs\": [{\"command\": [\"a\\udc80b\"]}]} | /jobs/0/command/0 has a lone",
        "{\"jobs\": [{\"env\": {\"\\udc80\": \"\"}}]} | surrogate",
        "{\"jobs\": [{\"priority\": 1e99}]} | 1e99",
        "{\"jobs\": [{\"priority\": \"1e999999999\"}]} | jobs[0].priority",
        "{\"jobs\": [{\"priority\": 1e-999999999}]} | jobs[0].priority",
        "{\"jobs\": [{\"priority\": 2147483648}]} | 32 bits",
        "{\"jobs\": [{\"env\": {\"A\": null}}]} | jobs[0].env.A",
        "{\"jobs\": [{\"memoryMib\": 1, \"memory_mib\": 2}]} | already been given"
      })
  void badInputIsRefusedWithItsCause(String body, String cause) {
    assertReply(server.post(USER, "/v1/jobs", body), 400, cause);
  }

  @Test
  void aResultKeepsItsWideIntegersAndIsNotRefusedForItsOutput() {
    String data = "{\"seed\": 9007199254740993, \"loss\": 0.1, \"steps\": 7}";
    String body = "{\"exitCode\": 0, \"output\": \"\\udc80\", \"data\": " + data + "}";

    assertReply(server.post(WORKER, "/v1/jobs/j1/complete", body), 200, "{}");
    assertThat(server.results.getFirst().getData().getFieldsMap())
        .containsEntry("seed", Values.of("9007199254740993"))
        .containsEntry("loss", Values.of(0.1))
        .containsEntry("steps", Values.of(7));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"epoch\": 1, \"output\": \"killed\"}",
        "{\"outcome\": \"OUTCOME_UNSPECIFIED\"}",
        "{\"outcome\": 0e0}",
        "{\"outcome\": \"+.0\"}",
        "{\"data\": {\"exitCode\": 0}}",
        "{\"exitCode\": null}",
        "{\"data\": {\"a\": [1]}, \"exit_code\": null, \"outcome\": null}",
        "{\"exitCode\": \"\"}",
        "{\"exitCode\": false}",
        "{\"exitCode\": 0.5}",
        "{\"exitCode\": 4294967296}"
      })
  void anExitCodeThatIsNoNumberIsNoPass(String body) {
    assertReply(server.post(WORKER, "/v1/jobs/j1/complete", body), 400, "is not valid");
    assertThat(server.results).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"outcome\": \"OUTCOME_SUCCEEDED\"}",
        "{\"exitCode\": 0, \"output\": null, \"outcome\": null}",
        "{\"exit_code\": 0, \"data\": {\"exitCode\": null}}",
        "{\"exitCode\": null, \"outcome\": \"OUTCOME_TIMEOUT\"}"
      })
  void aResultThatSaysHowItEndedMayHaveNulls(String body) {
    assertReply(server.post(WORKER, "/v1/jobs/j1/complete", body), 200, "{}");
  }

  @Test
  void theLimitOnABodyIsExact() {
    String largest = "{}" + " ".repeat(Limits.REQUEST_BYTES - 2);

    assertReply(server.post(USER, "/v1/jobs", largest), 200, "user");
    assertReply(server.post(USER, "/v1/jobs", largest + " "), 413, "bytes");
  }

  @Test
  void unknownPathsMethodsAndParametersAreAnsweredInJson() {
    assertReply(server.get(USER, "/v1/nothing"), 404, "\"message\":\"There is no call");
    assertReply(server.get(USER, "/v1/jobs"), 405, "another HTTP method");
    assertReply(server.post(USER, "/v1/job", " ".repeat(12_000)), 413, "There is no call");
    assertReply(server.get(USER, "/v1/jobs/j1?colour=red"), 400, "colour");
  }

  @Test
  void aReadAnswersHeadToo() {
    assertThat(server.send(server.request(USER, "/v1/jobs/j1").HEAD()).join().statusCode())
        .isEqualTo(200);
  }

  @Test
  void aServicesRefusalKeepsItsStatusMessageAndHint() {
    assertReply(server.post(USER, "/v1/jobs", "{\"key\":\"conflict\"}"), 409, "Übel.");

    var overload = server.post(USER, "/v1/jobs", "{\"key\":\"overload\"}");
    assertReply(overload, 429, "\"retryAfterMs\":");
    assertThat(overload.headers().firstValueAsLong("Retry-After").orElseThrow()).isBetween(2L, 5L);
  }

  @Test
  void aBodyOverALimitIsRefusedWhetherOrNotItsLengthIsDeclared() {
    byte[] huge = padded("k", 3 * Limits.REQUEST_BYTES).getBytes(UTF_8);
    var declared = server.request(USER, "/v1/jobs").POST(BodyPublishers.ofByteArray(huge));
    var chunked =
        server
            .request(USER, "/v1/jobs")
            .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(huge)));

    assertReply(server.send(declared).join(), 413, Limits.REQUEST_BYTES + " bytes");
    assertReply(server.send(chunked).join(), 413, Limits.REQUEST_BYTES + " bytes");
    assertReply(
        server.post(USER, "/v1/jobs", "{\"jobs\":[" + "{},".repeat(2_000_000) + "{}]}"),
        413,
        "values");
  }

  @Test
  void largeBodiesInHandAreBoundedAndDoNotHoldUpSmallOnesOrWorkers() {
    var held = server.postAsync(USER, "/v1/jobs", padded("hold", 6 << 20));
    await().until(() -> server.events.contains("held"));

    assertReply(server.post(USER, "/v1/jobs", padded("k", 6 << 20)), 429, "memory for requests");
    assertReply(server.post(USER, "/v1/jobs", "{}"), 200, "user");
    var _ = server.postAsync(WORKER, "/v1/leases", "{}" + " ".repeat(6 << 20));
    await().until(() -> server.events.contains("parked"));

    server.release.complete(true);
    assertReply(held.join(), 200, "user");
    assertReply(server.post(USER, "/v1/jobs", padded("k", 6 << 20)), 200, "user");
  }

  @Test
  void eachRoleMayDoOnlyItsOwnWork() {
    assertReply(server.post("", "/v1/jobs", "{}"), 401, "Bearer TOKEN");
    assertReply(server.post("guess", "/v1/jobs", "{}"), 401, "does not know");
    assertReply(server.post(WORKER, "/v1/jobs", "{}"), 403, "needs admin or user");
    assertReply(server.post(WORKER, "/v1/jobs/j1/cancel", "{}"), 403, "role worker");
    assertReply(server.post(READER, "/v1/jobs/j1/cancel", "{}"), 403, "role read-only");
    assertReply(server.post(USER, "/v1/leases", "{}"), 403, "needs admin or worker");
    assertReply(server.get(WORKER, "/v1/jobs/j1"), 200, "j1");
    assertReply(server.get(READER, "/v1/jobs/j1"), 200, "j1");
    assertReply(server.post(ADMIN + ".pin", "/v1/jobs", "{}"), 200, "admin");
  }

  @Test
  void aTokenMadeAtAnotherServerWorksAtOnce() {
    String secret = TokenTable.newSecret();
    TokenTable grown = EchoServer.FOUNDING.with(EchoServer.token("new", Role.ROLE_USER, secret));
    server.cluster.latest = Map.of(TokenTable.SETTING, grown.stored());

    assertReply(server.post(secret, "/v1/jobs", "{}"), 200, "new");
  }

  @Test
  void withoutALeaderKnownTokensWorkAndOthersAreNotCalledWrong() {
    server.cluster.hasLeader = false;

    assertReply(server.post(USER, "/v1/jobs", "{}"), 200, "user");
    assertReply(server.post(TokenTable.newSecret(), "/v1/jobs", "{}"), 503, "No leader.");
  }

  @Test
  void unknownTokensShareTheirRefreshes() {
    var answers =
        IntStream.range(0, 500)
            .mapToObj(
                _ -> server.tokens.recognise("Bearer " + TokenTable.newSecret(), Runnable::run))
            .toList();

    assertThat(answers).allSatisfy(it -> assertThat(it).failsWithin(Duration.ofMinutes(1)));
    assertThat(server.cluster.refreshes.get()).isLessThan(100);
  }

  @Test
  void aLongPollIsCancelledAsSoonAsItsCallerHangsUp() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
      String request =
          String.join(
              "\r\n",
              "POST /v1/leases HTTP/1.1",
              "Host: x",
              "Authorization: Bearer " + WORKER,
              "Content-Length: 0",
              "",
              "");
      socket.getOutputStream().write(request.getBytes(UTF_8));
      await().until(() -> server.events.contains("parked"));
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    // The server has one event loop, so it has dealt with the close before it answers this.
    assertReply(server.get("", "/healthz"), 200, "ok");
    assertThat(server.events).contains("left");
  }

  @Test
  void aStoppingServerEndsLongPollsAndTurnsCallsAway() {
    var poll = server.postAsync(WORKER, "/v1/leases", "{}");
    await().until(() -> server.events.contains("parked"));
    server.api.drain(Duration.ZERO);

    assertReply(poll.join(), 503, "stopping");
    assertReply(server.get(USER, "/v1/jobs/j1"), 503, "stopping");
    await().until(() -> server.events.contains("left"));
  }

  @Test
  void aStoppingServerFirstAsksCallersToLeaveAndThenClosesItsPort() {
    int port = server.api.port();
    server.api.setAvoided(true);
    var reply = server.get(USER, "/v1/jobs/j1");
    server.api.drain(Duration.ZERO);

    assertThat(reply.statusCode()).isEqualTo(200);
    assertThat(reply.headers().firstValue("Squall-Avoid")).contains("true");
    assertThatThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), port).close())
        .isInstanceOf(ConnectException.class);
  }

  @Test
  void aCompressedBodyIsRefusedByName() {
    var request =
        server
            .request(USER, "/v1/jobs")
            .header("Content-Encoding", "gzip")
            .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[] {0x1f, (byte) 0x8b, 8}));

    assertReply(server.send(request).join(), 400, "no compressed requests");
  }

  @Test
  void healthNeedsNoTokenAndMetricsDo() {
    assertReply(server.get("", "/healthz"), 200, "ok");
    server.healthy = false;
    assertReply(server.get("", "/healthz"), 503, "Not caught up");
    assertReply(server.get("", "/metrics"), 401, "token");

    server.post(WORKER, "/v1/jobs", "{}");
    assertReply(
        server.get(READER, "/metrics"),
        200,
        "squall_calls_total{code=\"PERMISSION_DENIED\",method=\"Submit\"} 1");
  }

  @Test
  void aConnectionOverTheLimitIsToldSo() throws IOException {
    try (EchoServer small = new EchoServer(1)) {
      var _ = small.postAsync(WORKER, "/v1/leases", "{}");
      await().until(() -> small.events.contains("parked"));

      assertReply(small.get(USER, "/v1/jobs/j1"), 503, "1 connections, its limit");
    }
  }

  private static String padded(String key, int bytes) {
    return "{\"key\":\"" + key + "\"}" + " ".repeat(bytes);
  }

  private static void assertReply(HttpResponse<String> reply, int status, String part) {
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(status);
    assertThat(reply.body()).contains(part);
  }

  @Test
  void noPartOfARequestIsPassedOver() {
    var getWithBody =
        server.request(USER, "/v1/jobs/j1").method("GET", BodyPublishers.ofString("{\"a\":1}"));

    assertReply(server.post(USER, "/v1/jobs?key=k", "{}"), 400, "in its body");
    assertReply(server.send(getWithBody).join(), 400, "as query parameters");
    assertReply(server.get(USER, "/v1/sweeps?queue=a&queue=b"), 400, "more than once");
    assertReply(server.post(USER, "/v1/jobs/j1/cancel", "{\"id\":\"j2\"}"), 400, "differs");
    assertReply(server.post(USER, "/v1/jobs/j1/cancel", "{\"id\":\"j1\"}"), 200, "j1");
  }

  @Test
  void aSemicolonDoesNotEndAParameter() {
    assertReply(server.get(USER, "/v1/jobs/j1?id=j1;j2"), 400, "j1;j2");
  }

  /** As `curl --http2` sends a large body. */
  @Test
  void anOfferToUpgradeDoesNotHideTheCallForTheBody() throws IOException {
    String head =
        """
        POST /v1/jobs HTTP/1.1\r
        Host: localhost\r
        Authorization: Bearer %s\r
        Connection: Upgrade, HTTP2-Settings\r
        Upgrade: h2c\r
        HTTP2-Settings: AAMAAABkAAQCAAAAAAIAAAAA\r
        Content-Length: 2\r
        Expect: 100-continue\r
        \r
        """
            .formatted(USER);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port)) {
      socket.setSoTimeout(60_000);
      var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(lines.readLine()).startsWith("HTTP/1.1 100");

      socket.getOutputStream().write("{}".getBytes(UTF_8));
      assertThat(lines.lines().filter(line -> line.startsWith("HTTP")).findFirst())
          .hasValue("HTTP/1.1 200 OK");
    }
  }
}
