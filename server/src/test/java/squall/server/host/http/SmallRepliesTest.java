package squall.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.host.http.EchoServer.USER;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import squall.api.JobRequest;
import squall.api.JobsGrpc;

/** Small replies pass Netty's encoder by, and must keep to HTTP/2's windows all the same. */
class SmallRepliesTest {
  private static final int FIRST_WINDOW = 65_535;
  private static final int WINDOW_UPDATE = 8;
  private static final byte[] REQUEST =
      JobRequest.newBuilder().setId("x".repeat(4_000)).build().toByteArray();

  /** A reply has the same ID, and nothing else. */
  private static final int BODY_BYTES = 5 + REQUEST.length;

  @AutoClose private final EchoServer server = new EchoServer(10);

  @AutoClose
  private final Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port);

  private final DataInputStream in = new DataInputStream(socket.getInputStream());
  private int bodyBytes;
  private int ended;

  SmallRepliesTest() throws IOException {
    socket.setSoTimeout(60_000);
  }

  @Test
  void togetherTheyFillTheConnectionsWindowAndNoMore() throws IOException {
    send(Http2Frames.preface(1 << 20));
    for (int call = 0; call < 20; call++) {
      read(1 + 2 * call);
    }

    expectNoMoreThan(FIRST_WINDOW);
    widen(0);
    expectWhole(20);
  }

  @Test
  void oneWaitsForItsOwnWindow() throws IOException {
    send(Http2Frames.preface(100));
    read(1);

    expectNoMoreThan(100);
    widen(1);
    expectWhole(1);
  }

  private void expectNoMoreThan(int window) throws IOException {
    while (bodyBytes < window) {
      takeFrame();
    }
    send(Http2Frames.ping());
    for (int kind = -1; kind != Http2Frames.PING; ) {
      kind = takeFrame();
    }
    assertThat(bodyBytes).isEqualTo(window);
  }

  private void expectWhole(int replies) throws IOException {
    while (ended < replies) {
      takeFrame();
    }
    assertThat(bodyBytes).isEqualTo(replies * BODY_BYTES);
  }

  private void read(int stream) throws IOException {
    send(
        Http2Frames.post(
            stream,
            "/" + JobsGrpc.getGetJobMethod().getFullMethodName(),
            "authorization",
            "Bearer " + USER));
    var body = ByteBuffer.allocate(BODY_BYTES).put((byte) 0).putInt(REQUEST.length).put(REQUEST);
    send(Http2Frames.frame(Http2Frames.DATA, 1, stream, body.array()));
  }

  private void widen(int stream) throws IOException {
    byte[] more = ByteBuffer.allocate(Integer.BYTES).putInt(1 << 20).array();
    send(Http2Frames.frame(WINDOW_UPDATE, 0, stream, more));
  }

  private void send(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Returns its kind. */
  private int takeFrame() throws IOException {
    int lengthAndKind = in.readInt();
    int kind = lengthAndKind & 0xff;
    boolean last = (in.readByte() & 1) != 0;
    in.skipNBytes(Integer.BYTES + (lengthAndKind >>> 8));
    bodyBytes += kind == Http2Frames.DATA ? lengthAndKind >>> 8 : 0;
    ended += kind == Http2Frames.HEADERS && last ? 1 : 0;
    return kind;
  }
}
