package squall.server.host.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static squall.api.Frames.CLIENT_PROTOCOL;
import static squall.api.Frames.WORKER_PROTOCOL;
import static squall.server.host.http.EchoServer.ADMIN;
import static squall.server.host.http.EchoServer.READER;
import static squall.server.host.http.EchoServer.USER;
import static squall.server.host.http.EchoServer.WORKER;

import com.google.common.primitives.Bytes;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.AdminGrpc;
import squall.api.ClusterStatusRequest;
import squall.api.Frames;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;

/** No caller, with a token or without, can take more than a bounded part of a server. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BadCallersTest {
  private static final SubmitRequest SUBMISSION = SubmitRequest.getDefaultInstance();

  /** Far more than the sockets' buffers and the server's bounds take together. */
  private static final int FLOOD_BYTES = 16 << 20;

  @AutoClose private final EchoServer server = new EchoServer(1_000);
  private final List<AutoCloseable> clients = new ArrayList<>();

  BadCallersTest() throws IOException {}

  @AfterEach
  void hangUp() throws Exception {
    for (AutoCloseable client : clients) {
      client.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /healthz",
        "GET /",
        "GET /nothing",
        "GET /metrics",
        "GET /v1/jobs/j1",
        "OPTIONS *"
      })
  void aStrangerWhoTakesNoAnswersOverHttp1IsClosed(String request) throws IOException {
    assertClosed(new byte[0], _ -> ascii(request + " HTTP/1.1\r\nHost: x\r\n\r\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/healthz", "/", "/nothing", "/v1/jobs/j1"})
  void aStrangerWhoTakesNoAnswersOverHttp2IsClosed(String path) throws IOException {
    assertClosed(Http2Frames.preface(0), n -> Http2Frames.get(2 * n + 1, path));
  }

  @Test
  void aStrangerWhoTakesNoAnswersToItsPingsIsClosed() throws IOException {
    assertClosed(Http2Frames.preface(0), _ -> Http2Frames.ping());
  }

  @Test
  void aCallerWhoTakesNoRefusalsInFramesIsClosed() throws IOException {
    FrameClient reader = client(CLIENT_PROTOCOL, READER);

    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int call = 1; call < FLOOD_BYTES / 10; call++) {
                reader.frame(call, Frames.OPEN, ascii("x"));
                if (call % 1_000 == 0) {
                  reader.flush();
                }
              }
            });
  }

  @Test
  void strangersAreBoundedTogetherThoughEachHoldsLittle() throws IOException {
    for (int i = 0; i < 100; i++) {
      Socket stranger = connect();
      byte[] requests = Http2Frames.preface(0);
      for (int n = 0; n < 20; n++) {
        requests = Bytes.concat(requests, Http2Frames.get(2 * n + 1, "/healthz"));
      }
      stranger.getOutputStream().write(requests);
      // Its first answer, or its end, shows that it has been read.
      var _ = catchThrowable(() -> stranger.getInputStream().read());
    }

    await().atMost(Duration.ofMinutes(1)).until(() -> server.connections() <= 25);
    assertThat(server.post(USER, "/v1/jobs", "{}").statusCode()).isEqualTo(200);
  }

  /** Each byte of a body that waits unread keeps the whole buffer that it came in. */
  @Test
  void aStrangerWhoDribblesABodyAmongOtherBytesIsClosed() throws IOException {
    byte[] dribble =
        Bytes.concat(
            Http2Frames.frame(Http2Frames.DATA, 0, 1, new byte[1]),
            Http2Frames.frame(Http2Frames.UNKNOWN, 0, 0, new byte[16_000]));

    assertClosed(
        Bytes.concat(Http2Frames.preface(0), Http2Frames.post(1, "/healthz")), _ -> dribble);
  }

  @Test
  void theBodyOfARefusedCallIsDiscardedThoughTheRefusalIsNotTaken() throws Exception {
    Socket reader = connect();
    var out = new BufferedOutputStream(reader.getOutputStream());
    out.write(Http2Frames.preface(0));
    out.write(Http2Frames.post(1, "/v1/jobs", "authorization", "Bearer " + READER));
    for (int n = 0; n < 20_000; n++) {
      out.write(Http2Frames.frame(Http2Frames.DATA, 0, 1, new byte[1]));
    }
    out.write(Http2Frames.ping());
    out.flush();
    var in = new DataInputStream(reader.getInputStream());
    while (Http2Frames.read(in) != Http2Frames.PING) {}

    assertThat(liveInstances("io.netty.buffer.\\S*ByteBuf")).isLessThan(10_000);
  }

  @Test
  void aStrangerWhoTakesItsAnswersMayAskWithoutEnd() throws IOException {
    Socket prober = connect();
    var answers = new BufferedReader(new InputStreamReader(prober.getInputStream(), US_ASCII));
    for (int round = 0; round < 50; round++) {
      prober.getOutputStream().write(ascii("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n".repeat(50)));

      assertThat(answers.lines().filter("ok"::equals).limit(50)).hasSize(50);
    }
  }

  @Test
  void aBodyThatIsNoCallsIsNotGathered() throws IOException {
    Socket stranger = connect();
    stranger
        .getOutputStream()
        .write(
            ascii(
                "GET /ui/x HTTP/1.1\r\nHost: x\r\nContent-Length: 2000000000\r\n\r\n"
                    + " ".repeat(20_000)));

    assertThat(stranger.getInputStream().readNBytes(12))
        .asString(US_ASCII)
        .isEqualTo("HTTP/1.1 413");
  }

  @Test
  void atTheLimitOfConnectionsOneThatShowsNoTokenMakesWay() throws IOException {
    try (EchoServer small = new EchoServer(1);
        Socket silent = new Socket(InetAddress.getLoopbackAddress(), small.port)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                try (FrameClient user = new FrameClient(small, CLIENT_PROTOCOL, USER)) {
                  return user.call(JobsGrpc.getGetJobMethod(), JobRequest.getDefaultInstance())
                      .status()
                      .isOk();
                }
              });

      assertThat(silent.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aCancelledJsonCallIsLetGoOfWhileItsConnectionStaysOpen() throws Exception {
    Socket caller = connect();
    caller.getOutputStream().write(Http2Frames.preface(65_535));
    var in = new DataInputStream(caller.getInputStream());
    for (int n = 0; n < 1_000; n++) {
      byte[] call =
          Http2Frames.post(
              2 * n + 1,
              "/v1/query/count",
              "authorization",
              "Bearer " + READER,
              "content-length",
              "1000");
      caller.getOutputStream().write(Bytes.concat(call, Http2Frames.cancel(2 * n + 1)));
    }
    caller.getOutputStream().write(Http2Frames.ping());
    while (Http2Frames.read(in) != Http2Frames.PING) {}

    await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> liveInstances(JsonExchange.class.getName()) < 500);
  }

  @Test
  void aReadersUnfinishedCallsHoldUpNeitherChangesNorOtherReaders() throws IOException {
    fillMemory(READER, AdminGrpc.getGetClusterMethod());

    FrameClient user = client(CLIENT_PROTOCOL, USER);
    assertThat(user.call(JobsGrpc.getSubmitMethod(), SUBMISSION).status()).isEqualTo(Status.OK);
    assertThat(user.call(JobsGrpc.getGetJobMethod(), JobRequest.getDefaultInstance()).status())
        .isEqualTo(Status.OK);
  }

  @Test
  void unfinishedSubmissionsHoldUpNoAdministrationEvenWithTheSameToken() throws IOException {
    fillMemory(ADMIN, JobsGrpc.getSubmitMethod());

    var status =
        client(CLIENT_PROTOCOL, ADMIN)
            .call(AdminGrpc.getGetClusterMethod(), ClusterStatusRequest.getDefaultInstance());
    assertThat(status.status()).isEqualTo(Status.OK);
  }

  @Test
  void valuesCannotHideInAGroup() throws IOException {
    byte start = 15 << 3 | 3;
    byte end = 15 << 3 | 4;
    byte[] groups =
        Bytes.concat(
            Collections.nCopies(1_100_000, new byte[] {start, end}).toArray(byte[][]::new));
    FrameClient reader = client(CLIENT_PROTOCOL, READER);

    var _ =
        reader.open(
            JobsGrpc.getGetJobMethod().getFullMethodName(),
            Bytes.concat(new byte[] {start}, groups, new byte[] {end}));

    assertThat(reader.read().status().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  @Test
  void aWorkerThatReusesACallsNumberLeavesNoStreamBehind() throws IOException {
    try (FrameClient worker = new FrameClient(server, WORKER_PROTOCOL, WORKER)) {
      int work = worker.call(LeasesGrpc.getWorkMethod(), WorkerMessage.getDefaultInstance()).call();

      worker.frame(work, Frames.OPEN, ascii("squall.v1.Jobs/Dance"));

      assertThatIOException().isThrownBy(worker::read);
    }
    await().until(() -> server.events.contains("broken") && server.api.workers() == 0);
  }

  @ParameterizedTest
  @CsvSource({"/squall.v1.Jobs/Submit, true", "/squall.v1.Jobs/Submit, false", "/v1/jobs, false"})
  void aRefusalIsFollowedByNoResetWhileItsRequestArrives(String path, boolean hasToken)
      throws IOException {
    Socket caller = connect();
    var in = new DataInputStream(caller.getInputStream());
    caller
        .getOutputStream()
        .write(
            Bytes.concat(
                Http2Frames.preface(65_535),
                Http2Frames.post(1, path, "authorization", "Bearer " + (hasToken ? USER : "wrong")),
                Http2Frames.frame(Http2Frames.DATA, 0, 1, new byte[] {0, 1, 0, 0, 0}),
                Http2Frames.ping()));
    List<Integer> kinds = new ArrayList<>();
    while (!kinds.contains(Http2Frames.HEADERS) || !kinds.contains(Http2Frames.PING)) {
      kinds.add(Http2Frames.read(in));
    }

    caller
        .getOutputStream()
        .write(
            Bytes.concat(
                Http2Frames.frame(Http2Frames.DATA, 1, 1, new byte[1_000]), Http2Frames.ping()));
    do {
      kinds.add(Http2Frames.read(in));
    } while (kinds.getLast() != Http2Frames.PING);

    assertThat(kinds).doesNotContain(Http2Frames.RESET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/jbos", "/v1/cluster"})
  void norIsThatOfALargeRequestToAWrongPath(String path) throws IOException {
    assertThat(framesForALargeRequest(path)).doesNotContain(Http2Frames.RESET);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/healthz", "/metrics", "/ui/jobs.js", "/"})
  void norIsThatOfALargeRequestToAPage(String path) throws IOException {
    assertThat(framesForALargeRequest(path)).doesNotContain(Http2Frames.RESET);
  }

  private List<Integer> framesForALargeRequest(String path) throws IOException {
    Socket caller = connect();
    var in = new DataInputStream(caller.getInputStream());
    caller
        .getOutputStream()
        .write(
            Bytes.concat(
                Http2Frames.preface(65_535),
                Http2Frames.post(1, path, "authorization", "Bearer " + USER),
                Http2Frames.frame(Http2Frames.DATA, 0, 1, new byte[16_000])));
    List<Integer> kinds = new ArrayList<>();
    while (!kinds.contains(Http2Frames.HEADERS) && !kinds.contains(Http2Frames.RESET)) {
      kinds.add(Http2Frames.read(in));
    }

    caller.getOutputStream().write(Http2Frames.frame(Http2Frames.DATA, 1, 1, new byte[16_000]));
    for (int round = 0; round < 20; round++) {
      caller.getOutputStream().write(Http2Frames.ping());
      do {
        kinds.add(Http2Frames.read(in));
      } while (kinds.getLast() != Http2Frames.PING);
    }
    return kinds;
  }

  /** Opens calls and sends no request for them, until a new connection's first is refused. */
  private void fillMemory(String token, MethodDescriptor<?, ?> method) throws IOException {
    for (int calls = 1_024; calls > 0; ) {
      FrameClient hoarder = client(CLIENT_PROTOCOL, token);
      for (int call = 1; call <= calls; call++) {
        hoarder.frame(call, Frames.OPEN, ascii(method.getFullMethodName()));
      }
      hoarder.frame(0, Frames.OPEN, ascii("the end"));
      if (hoarder.read().call() != 0) {
        hoarder.close();
        calls /= 2;
      }
    }
  }

  private void assertClosed(byte[] first, IntFunction<byte[]> request) throws IOException {
    Socket stranger = connect();
    stranger.getOutputStream().write(first);

    assertThatIOException()
        .isThrownBy(
            () -> {
              var out = new BufferedOutputStream(stranger.getOutputStream());
              for (int n = 0; n < FLOOD_BYTES / request.apply(0).length; n++) {
                out.write(request.apply(n));
              }
            });
    assertThat(server.post(USER, "/v1/jobs", "{}").statusCode()).isEqualTo(200);
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket();
    clients.add(socket);
    socket.setReceiveBufferSize(4_096);
    socket.setSendBufferSize(64 << 10);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port));
    return socket;
  }

  private FrameClient client(String protocol, String token) throws IOException {
    FrameClient client = new FrameClient(server, protocol, token);
    clients.add(client);
    return client;
  }

  private static long liveInstances(String classes) throws JMException {
    String histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[0]},
                    new String[] {String[].class.getName()});
    Matcher row = Pattern.compile("(\\d+) +\\d+ +" + classes + "\\s").matcher(histogram);
    return row.results().mapToLong(each -> Long.parseLong(each.group(1))).sum();
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
