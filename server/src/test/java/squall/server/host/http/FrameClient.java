package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import squall.api.Frames;

/** Speaks frames on a bare socket. What it is told to send leaves at the next flush or read. */
final class FrameClient implements AutoCloseable {
  /** A frame that carries a message or ends a call. */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record Answer(int call, Status status, int hintMs, byte[] message) {}

  private final Socket socket;
  private final DataInputStream in;
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private final DataOutputStream out = new DataOutputStream(unsent);
  private int lastCall;

  FrameClient(EchoServer server, String protocol, String token) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), server.port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    in = new DataInputStream(socket.getInputStream());
    out.write(protocol.getBytes(UTF_8));
    frame(0, Frames.TOKEN, token.getBytes(UTF_8));
  }

  /** Returns the call's number. */
  int open(MethodDescriptor<?, ?> method, MessageLite first) throws IOException {
    return open(method.getFullMethodName(), first.toByteArray());
  }

  int open(String method, byte[] first) throws IOException {
    frame(++lastCall, Frames.OPEN, method.getBytes(UTF_8));
    frame(lastCall, Frames.MESSAGE, first);
    return lastCall;
  }

  Answer call(MethodDescriptor<?, ?> method, MessageLite request) throws IOException {
    var _ = open(method, request);
    return read();
  }

  void frame(int call, byte kind, byte[] payload) throws IOException {
    out.writeInt(payload.length);
    out.writeInt(call);
    out.writeByte(kind);
    out.write(payload);
  }

  void flush() throws IOException {
    unsent.writeTo(socket.getOutputStream());
    unsent.reset();
  }

  void flushByteByByte() throws IOException {
    for (byte each : unsent.toByteArray()) {
      socket.getOutputStream().write(each);
    }
    unsent.reset();
  }

  Answer read() throws IOException {
    flush();
    while (true) {
      byte[] payload = new byte[in.readInt()];
      int call = in.readInt();
      byte kind = in.readByte();
      in.readFully(payload);
      if (kind == Frames.CLOSE) {
        ByteBuffer close = ByteBuffer.wrap(payload);
        Status status = Status.fromCodeValue(close.get());
        int hintMs = close.getInt();
        return new Answer(
            call, status.withDescription(UTF_8.decode(close).toString()), hintMs, new byte[0]);
      } else if (kind != Frames.PING) {
        return new Answer(call, Status.OK, 0, payload);
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
