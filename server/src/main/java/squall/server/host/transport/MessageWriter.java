package squall.server.host.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Serializes messages straight into the buffers that are sent. */
public final class MessageWriter {
  private MessageWriter() {}

  /** Takes over a buffer that has room for the message, and gives it back. */
  public static ByteBuf append(ByteBuf buffer, Message message) {
    int length = message.getSerializedSize();
    try {
      var out = CodedOutputStream.newInstance(buffer.nioBuffer(buffer.writerIndex(), length));
      message.writeTo(out);
      out.flush();
    } catch (IOException e) {
      buffer.release();
      throw new UncheckedIOException(e);
    }
    return buffer.writerIndex(buffer.writerIndex() + length);
  }
}
