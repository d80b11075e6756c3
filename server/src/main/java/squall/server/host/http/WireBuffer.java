package squall.server.host.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.Arrays;

/** A message in protobuf's wire format, written from front to back. */
final class WireBuffer {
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

  void fixed32(int field, int value) {
    tag(field, WireFormat.WIRETYPE_FIXED32, 0);
    for (int i = 0; i < Integer.BYTES; i++) {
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
    return ++size;
  }

  /** Its length takes no more bytes than it needs, or a lone job would have to be rewritten. */
  void close(int start) {
    int length = size - start;
    int shift = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
    if (shift > 0) {
      makeRoom(shift);
      System.arraycopy(bytes, start, bytes, start + shift, length);
    }
    size = start - 1;
    varint(length);
    size += length;
  }

  ByteString finish() {
    return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
  }

  private void tag(int field, int wireType, int payloadBytes) {
    makeRoom(MOST_FIELD_OVERHEAD + payloadBytes);
    varint(((long) field << 3) | wireType);
  }

  private void makeRoom(int more) {
    int needed = size + more;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + needed / 2);
    }
  }

  private void varint(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }
}
