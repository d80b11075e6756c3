package squall.api.json;

import com.google.protobuf.WireFormat;
import java.util.Arrays;

/**
 * Where each field's values lie in a serialized message, and in those around it. A <em>value</em>
 * is named by a number, which is good until its message is left.
 */
final class FieldIndex {
  static final int NONE = 0;

  // A message has two cells for each field, which name its first and last values. A value has
  // these.
  private static final int FROM = 0;
  private static final int TO = 1;
  private static final int NEXT = 2;
  private static final int HAS_LENGTH = 3;
  private static final int VALUE_CELLS = 4;

  private int[] cells = new int[512];
  private int used = 1;

  /** Indexes a message, and returns its name. */
  int enter(Schema schema, byte[] wire, int from, int to) {
    int message = take(2 * schema.fields.length);
    for (int at = from, groups = 0; at < to; ) {
      int tag = (int) varint(wire, at);
      int start = afterVarint(wire, at);
      int kind = WireFormat.getTagWireType(tag);
      boolean hasLength = kind == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      if (hasLength) {
        int length = (int) varint(wire, start);
        start = afterVarint(wire, start);
        at = start + length;
      } else if (kind == WireFormat.WIRETYPE_START_GROUP || kind == WireFormat.WIRETYPE_END_GROUP) {
        // The API has none, but a reply may repeat a field of the request that it does not know.
        groups += kind == WireFormat.WIRETYPE_START_GROUP ? 1 : -1;
        at = start;
      } else {
        at = after(kind, wire, start);
      }
      if (at < start || at > to) {
        throw new IllegalArgumentException("A field runs past the end of its message.");
      }
      int place = groups > 0 ? -1 : schema.placeOf(WireFormat.getTagFieldNumber(tag), kind);
      if (place >= 0) {
        add(message + 2 * place, start, at, hasLength);
      }
    }
    return message;
  }

  void leave(int message) {
    used = message;
  }

  int first(int message, int place) {
    return cells[message + 2 * place];
  }

  int last(int message, int place) {
    return cells[message + 2 * place + 1];
  }

  int next(int value) {
    return cells[value + NEXT];
  }

  /** 0 for {@link #NONE}, like {@link #to}, so that an absent value is an empty one. */
  int from(int value) {
    return value == NONE ? 0 : cells[value + FROM];
  }

  int to(int value) {
    return value == NONE ? 0 : cells[value + TO];
  }

  boolean hasLength(int value) {
    return cells[value + HAS_LENGTH] != 0;
  }

  static long varint(byte[] wire, int at) {
    long value = wire[at] & 0x7f;
    for (int i = 0; wire[at + i] < 0; i++) {
      value |= (wire[at + i + 1] & 0x7fL) << (7 * (i + 1));
    }
    return value;
  }

  /** Where a number of this wire type ends. */
  static int after(int kind, byte[] wire, int at) {
    return switch (kind) {
      case WireFormat.WIRETYPE_VARINT -> afterVarint(wire, at);
      case WireFormat.WIRETYPE_FIXED64 -> at + Long.BYTES;
      case WireFormat.WIRETYPE_FIXED32 -> at + Integer.BYTES;
      default -> throw new IllegalArgumentException("No field has the wire type " + kind + ".");
    };
  }

  private static int afterVarint(byte[] wire, int from) {
    int at = from;
    while (wire[at] < 0) {
      at++;
    }
    return at + 1;
  }

  private void add(int field, int from, int to, boolean hasLength) {
    int value = take(VALUE_CELLS);
    cells[value + FROM] = from;
    cells[value + TO] = to;
    cells[value + HAS_LENGTH] = hasLength ? 1 : 0;
    cells[cells[field] == NONE ? field : cells[field + 1] + NEXT] = value;
    cells[field + 1] = value;
  }

  private int take(int count) {
    if (used + count > cells.length) {
      cells = Arrays.copyOf(cells, 2 * (used + count));
    }
    Arrays.fill(cells, used, used + count, NONE);
    used += count;
    return used - count;
  }
}
