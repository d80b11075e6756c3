package squall.server.host.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/** HTTP/2 by hand, for what no library would send or show. */
final class Http2Frames {
  static final int DATA = 0;
  static final int HEADERS = 1;
  static final int RESET = 3;
  static final int SETTINGS = 4;
  static final int PING = 6;
  static final int UNKNOWN = 99;

  private Http2Frames() {}

  /** A connection's first bytes. Each answer may take {@code window} bytes. */
  static byte[] preface(int window) {
    return Bytes.concat(
        "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII),
        frame(SETTINGS, 0, 0, ByteBuffer.allocate(6).putShort((short) 4).putInt(window).array()),
        frame(SETTINGS, 1, 0, new byte[0]));
  }

  static byte[] get(int stream, String path) {
    return frame(HEADERS, 5, stream, headers("GET", path));
  }

  /** The headers of a request whose body is still to come. The fields are names and values. */
  static byte[] post(int stream, String path, String... fields) {
    return frame(HEADERS, 4, stream, Bytes.concat(headers("POST", path), literals(fields)));
  }

  static byte[] cancel(int stream) {
    return frame(RESET, 0, stream, new byte[] {0, 0, 0, 8});
  }

  static byte[] ping() {
    return frame(PING, 0, 0, new byte[8]);
  }

  static byte[] frame(int kind, int flags, int stream, byte[] payload) {
    return ByteBuffer.allocate(9 + payload.length)
        .putInt(payload.length << 8 | kind)
        .put((byte) flags)
        .putInt(stream)
        .put(payload)
        .array();
  }

  /** Reads a frame, and returns its kind. */
  static int read(DataInputStream in) throws IOException {
    int lengthAndKind = in.readInt();
    in.skipNBytes(5 + (lengthAndKind >>> 8));
    return lengthAndKind & 0xff;
  }

  private static byte[] headers(String method, String path) {
    return literals(":method", method, ":scheme", "http", ":authority", "x", ":path", path);
  }

  private static byte[] literals(String... fields) {
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    for (int i = 0; i < fields.length; i++) {
      if (i % 2 == 0) {
        block.write(0);
      }
      block.write(fields[i].length());
      block.writeBytes(fields[i].getBytes(US_ASCII));
    }
    return block.toByteArray();
  }
}
