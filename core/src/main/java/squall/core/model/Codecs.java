package squall.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;
import org.roaringbitmap.RoaringBitmap;

/** Turns our own bytes back into values. They have passed a checksum, so a failure is a bug. */
public final class Codecs {
  /** A request is parsed up to 100 messages deep, and our own messages add a few around it. */
  private static final int MAX_DEPTH = 200;

  private Codecs() {}

  /**
   * The result's bytes fields share the input's memory. Unknown fields can only have come with a
   * caller's request, and are dropped, since nothing has checked their size or depth.
   */
  public static <T extends Message> T parse(Parser<T> parser, ByteString bytes) {
    try {
      CodedInputStream input = bytes.newCodedInput();
      input.enableAliasing(true);
      input.setRecursionLimit(MAX_DEPTH);
      return DiscardUnknownFieldsParser.wrap(parser).parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T extends Message> T parse(Parser<T> parser, byte[] bytes) {
    return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
  }

  /** Appends a message to a buffer from ByteBuffer.allocate. */
  @SuppressWarnings("ByteBufferBackingArray")
  static void write(MessageLite message, ByteBuffer into) {
    int size = message.getSerializedSize();
    try {
      message.writeTo(CodedOutputStream.newInstance(into.array(), into.position(), size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    into.position(into.position() + size);
  }

  /** Equal messages give equal bytes, in whatever order their maps were filled. */
  public static byte[] canonical(MessageLite message) {
    byte[] bytes = new byte[message.getSerializedSize()];
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      out.useDeterministicSerialization();
      message.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  /** A serialized message, with one more field whose value is serialized, and is not copied. */
  public static ByteString withField(MessageLite message, int field, ByteString value) {
    int headBytes = CodedOutputStream.computeBytesSize(field, value) - value.size();
    byte[] bytes = new byte[message.getSerializedSize() + headBytes];
    try {
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      message.writeTo(out);
      out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(value.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes).concat(value);
  }

  /** An empty set takes no bytes. */
  public static ByteString encode(RoaringBitmap bitmap) {
    if (bitmap.isEmpty()) {
      return ByteString.EMPTY;
    }
    bitmap.runOptimize();
    ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(buffer);
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  public static RoaringBitmap bitmap(ByteString bytes) {
    RoaringBitmap bitmap = new RoaringBitmap();
    try {
      if (!bytes.isEmpty()) {
        bitmap.deserialize(ByteBuffer.wrap(bytes.toByteArray()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bitmap;
  }

  /** A histogram with no samples takes no bytes. */
  public static ByteString encode(Histogram histogram) {
    if (histogram.getTotalCount() == 0) {
      return ByteString.EMPTY;
    }
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    histogram.encodeIntoByteBuffer(buffer);
    return ByteString.copyFrom(buffer.flip());
  }

  /** It grows as needed, and its buckets are at most 6% wide. */
  public static Histogram histogram(ByteString bytes) {
    Histogram histogram = new Histogram(1);
    if (!bytes.isEmpty()) {
      histogram.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes.toByteArray()), 0));
    }
    return histogram;
  }
}
