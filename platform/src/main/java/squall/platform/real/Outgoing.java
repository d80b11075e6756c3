package squall.platform.real;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** A message on its way to a peer, which writes its bytes once there is a buffer for the socket. */
record Outgoing(int size, Consumer<ByteBuffer> writer) {
  static Outgoing of(ByteString bytes) {
    return new Outgoing(bytes.size(), bytes::copyTo);
  }

  static Outgoing of(MessageLite message) {
    return new Outgoing(message.getSerializedSize(), buffer -> write(message, buffer));
  }

  private static void write(MessageLite message, ByteBuffer buffer) {
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(buffer);
      message.writeTo(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
