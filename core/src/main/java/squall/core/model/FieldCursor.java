package squall.core.model;

import com.google.protobuf.WireFormat;

/**
 * Walks over the fields of a serialized message without making objects. The bytes must be our own.
 */
public final class FieldCursor {
  private final byte[] bytes;
  private int number;
  private int start;
  private int body;
  private int end;

  /** It is on the field that starts there, if any does. */
  public FieldCursor(byte[] bytes, int from) {
    this.bytes = bytes;
    end = from;
    next();
  }

  /** Past the last field, this is above every number. */
  public int number() {
    return number;
  }

  public boolean isDone() {
    return start == bytes.length;
  }

  /** Where the field's tag is. */
  public int start() {
    return start;
  }

  /** Where its value is, after any length. */
  public int body() {
    return body;
  }

  public int end() {
    return end;
  }

  public void next() {
    start = end;
    if (isDone()) {
      number = Integer.MAX_VALUE;
      return;
    }
    int tag = (int) varint();
    number = WireFormat.getTagFieldNumber(tag);
    body = end;
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_FIXED32 -> end += Integer.BYTES;
      case WireFormat.WIRETYPE_FIXED64 -> end += Long.BYTES;
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> {
        int length = (int) varint();
        body = end;
        end += length;
      }
      default -> varint();
    }
  }

  /** Goes on to the first field with another number, and returns where that starts. */
  public int skipAll(int field) {
    while (number == field) {
      next();
    }
    return start;
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[end++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
