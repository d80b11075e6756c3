package squall.server.host.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/** A message in protobuf's wire format, written from front to back. */
final class WireBuffer {
  /** A message's length is not known at its start, so each is padded to this. */
  private static final int LENGTH_BYTES = 4;

  private static final int MOST_FIELD_OVERHEAD = 16;

  private byte[] bytes;
  private int size;

  WireBuffer(int capacity) {
    bytes = new byte[capacity];
  }

  void varint(int field, long value) {
    tag(field, WireFormat.WIRETYPE_VARINT, 0);
    varint(value);
  }

  void fixed64(int field, long value) {
    tag(field, WireFormat.WIRETYPE_FIXED64, 0);
    for (int i = 0; i < Long.BYTES; i++) {
      bytes[size++] = (byte) (value >>> (Byte.SIZE * i));
    }
  }

  void bytes(int field, byte[] value) {
    tag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, value.length);
    varint(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  /** Begins a message within, and returns what {@link #close} needs. */
  int open(int field) {
    tag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, 0);
    size += LENGTH_BYTES;
    return size;
  }

  void close(int start) {
    for (int i = 0; i < LENGTH_BYTES; i++) {
      int more = i < LENGTH_BYTES - 1 ? 0x80 : 0;
      bytes[start - LENGTH_BYTES + i] = (byte) ((((size - start) >>> (7 * i)) & 0x7f) | more);
    }
  }

  ByteString finish() {
    return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
  }

  private void tag(int field, int wireType, int payloadBytes) {
    int needed = size + MOST_FIELD_OVERHEAD + payloadBytes;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + needed / 2);
    }
    varint(((long) field << 3) | wireType);
  }

  private void varint(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }
}
