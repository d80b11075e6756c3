package squall.server.host.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A message for a caller, which is serialized straight into the buffer that is sent.
 *
 * @param encoded more of its fields, which a service had as bytes already
 */
public record Outgoing(Message message, ByteString encoded) {
  public static Outgoing of(Message message) {
    return new Outgoing(message, ByteString.EMPTY);
  }

  public int size() {
    return message.getSerializedSize() + encoded.size();
  }

  /** The buffer must have room for it. */
  public ByteBuf appendTo(ByteBuf buffer) {
    int size = size();
    writeTo(CodedOutputStream.newInstance(buffer.nioBuffer(buffer.writerIndex(), size)));
    return buffer.writerIndex(buffer.writerIndex() + size);
  }

  public byte[] toByteArray() {
    byte[] bytes = new byte[size()];
    writeTo(CodedOutputStream.newInstance(bytes));
    return bytes;
  }

  private void writeTo(CodedOutputStream out) {
    try {
      message.writeTo(out);
      out.writeRawBytes(encoded);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
