package squall.worker.notice;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each cloud's protocol, against a mock on loopback. */
class CloudNoticesTest {
  private final HttpServer mock =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private volatile String token = "first";
  private volatile int status = 200;
  private volatile String body = "";

  CloudNoticesTest() throws IOException {
    mock.createContext(
        "/latest/api/token",
        call ->
            reply(
                call,
                has(call, "X-aws-ec2-metadata-token-ttl-seconds", "21600")
                        && call.getRequestMethod().equals("PUT")
                    ? 200
                    : 400,
                token));
    mock.createContext(
        "/latest/meta-data/spot/instance-action",
        call -> reply(call, has(call, "X-aws-ec2-metadata-token", token) ? status : 401, body));
    mock.createContext(
        "/computeMetadata/v1/instance/preempted",
        call -> reply(call, has(call, "Metadata-Flavor", "Google") ? status : 403, body));
    mock.createContext(
        "/metadata/scheduledevents",
        call -> reply(call, has(call, "Metadata", "true") ? status : 400, body));
    mock.createContext("/metadata/instance/compute/name", call -> reply(call, 200, "vm1"));
    mock.start();
  }

  @AfterEach
  void stop() {
    mock.stop(0);
  }

  @Test
  void awsRenewsAnExpiredTokenAndThenSeesTheNotice() throws IOException {
    NoticeSource aws = source(Cloud.AWS);
    status = 404;
    assertThat(aws.ask()).isEmpty();
    token = "second";
    assertThat(aws.ask()).isEmpty();

    token = "third";
    status = 200;
    body =
        "{\"action\": \"terminate\", \"time\": \"%s\"}".formatted(Instant.now().plusSeconds(100));
    assertThat(aws.ask().orElseThrow()).isBetween(Duration.ofSeconds(60), Duration.ofSeconds(100));
  }

  @ParameterizedTest
  @CsvSource({"2001-01-01T00:00:00Z, 0", "2999-01-01T00:00:00Z, 120", "soon, 0"})
  void awsTimesAreNotTrustedBeyondTwoMinutes(String time, int seconds) throws IOException {
    body = "{\"action\": \"stop\", \"time\": \"%s\"}".formatted(time);
    assertThat(source(Cloud.AWS).ask()).contains(Duration.ofSeconds(seconds));
  }

  @ParameterizedTest
  @CsvSource({"200, 120s, 118", "200, 0s, 0", "404, '', 0", "503, 120s, 0"})
  void gcpGivesTimeOnlyIfTheInstanceHasANotice(int answer, String notice, int seconds)
      throws IOException {
    mock.createContext(
        "/computeMetadata/v1/instance/attributes/squall-preemption-notice",
        call -> reply(call, has(call, "Metadata-Flavor", "Google") ? answer : 403, notice));
    NoticeSource gcp = source(Cloud.GCP);
    body = "FALSE";
    assertThat(gcp.ask()).isEmpty();
    assertThat(gcp.ask()).isEmpty();
    body = "TRUE";
    assertThat(gcp.ask()).contains(Duration.ofSeconds(seconds));
    assertThat(asked.getLast()).contains("wait_for_change=true", "last_etag=v1");
  }

  @Test
  void gcpsFlagOfUnknownAgeMeansNow() throws IOException {
    NoticeSource gcp = source(Cloud.GCP);
    body = "TRUE";
    assertThat(gcp.ask()).contains(Duration.ZERO);
    assertThat(gcp.ask()).contains(Duration.ZERO);
  }

  @ParameterizedTest
  @CsvSource({"Preempt, vm2", "Freeze, vm1"})
  void azureIgnoresNeighboursAndFreezes(String type, String machine) throws IOException {
    body = azureEvent(type, machine, "");
    assertThat(source(Cloud.AZURE).ask()).isEmpty();
  }

  @Test
  void azureReadsTheTimeOfAnEventUntilItHasStarted() throws IOException {
    ZonedDateTime later = ZonedDateTime.now(ZoneOffset.UTC).plusHours(1);
    body = azureEvent("Preempt", "vm1", DateTimeFormatter.RFC_1123_DATE_TIME.format(later));
    assertThat(source(Cloud.AZURE).ask()).contains(Duration.ofSeconds(30));
    body = azureEvent("Reboot", "vm1", "");
    assertThat(source(Cloud.AZURE).ask()).contains(Duration.ZERO);
  }

  @Test
  void azureIgnoresTheEventThatStartedTheMachineButNotTheNext() throws IOException {
    String started =
        """
        {"Events": [{"EventId": "%s", "EventStatus": "Started", "EventType": "Reboot",
          "Resources": ["vm1"], "NotBefore": ""}]}
        """;
    NoticeSource azure = source(Cloud.AZURE);
    body = started.formatted("before");
    assertThat(azure.ask()).isEmpty();
    assertThat(azure.ask()).isEmpty();
    body = started.formatted("next");
    assertThat(azure.ask()).contains(Duration.ZERO);
  }

  @ParameterizedTest
  @EnumSource
  void errorsAndGarbageAreNeitherANoticeNorAnAllClear(Cloud cloud) {
    body = "<html>";
    for (int each : List.of(200, 401, 403, 500)) {
      status = each;
      assertThatIOException().isThrownBy(source(cloud)::ask);
    }
  }

  private NoticeSource source(Cloud cloud) {
    return cloud.source(URI.create("http://127.0.0.1:" + mock.getAddress().getPort()));
  }

  private static String azureEvent(String type, String machine, String notBefore) {
    return "{\"Events\": [{\"EventType\": \"%s\", \"Resources\": [\"%s\"], \"NotBefore\": \"%s\"}]}"
        .formatted(type, machine, notBefore);
  }

  private static boolean has(HttpExchange call, String header, String value) {
    return value.equals(call.getRequestHeaders().getFirst(header));
  }

  private void reply(HttpExchange call, int code, String text) throws IOException {
    try (call) {
      asked.add(call.getRequestURI().toString());
      call.getResponseHeaders().add("ETag", "v1");
      call.sendResponseHeaders(code, 0);
      call.getResponseBody().write(text.getBytes(UTF_8));
    }
  }
}
