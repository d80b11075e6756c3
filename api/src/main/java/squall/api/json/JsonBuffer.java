package squall.api.json;

import java.util.Arrays;

/** JSON in UTF-8, as it is being written. */
final class JsonBuffer {
  /** By byte: what stands for it in a string, or null if it stands for itself. */
  private static final String[] ESCAPES = new String[256];

  static {
    for (int control = 0; control < ' '; control++) {
      ESCAPES[control] = "\\u%04X".formatted(control);
    }
    String escaped = "\"\\\n\r\t\b\f";
    for (int i = 0; i < escaped.length(); i++) {
      ESCAPES[escaped.charAt(i)] = "\\" + "\"\\nrtbf".charAt(i);
    }
  }

  private byte[] bytes;
  private int size;

  JsonBuffer(byte[] room) {
    bytes = room;
  }

  byte[] array() {
    return bytes;
  }

  int size() {
    return size;
  }

  void add(char ascii) {
    reserve(1);
    bytes[size++] = (byte) ascii;
  }

  void add(String ascii) {
    reserve(ascii.length());
    for (int i = 0; i < ascii.length(); i++) {
      bytes[size++] = (byte) ascii.charAt(i);
    }
  }

  void add(byte[] more) {
    add(more, 0, more.length);
  }

  void add(long number) {
    if (number >= 0 && number < 10) {
      add((char) ('0' + number));
    } else {
      add(Long.toString(number));
    }
  }

  void addQuoted(byte[] utf8, int from, int to) {
    add('"');
    int plainFrom = from;
    for (int i = from; i < to; i++) {
      String escape = ESCAPES[utf8[i] & 0xff];
      if (escape != null) {
        add(utf8, plainFrom, i);
        add(escape);
        plainFrom = i + 1;
      }
    }
    add(utf8, plainFrom, to);
    add('"');
  }

  /** Ends an object or an array, each of whose members is followed by a comma. */
  void close(char bracket) {
    size -= bytes[size - 1] == ',' ? 1 : 0;
    add(bracket);
  }

  void add(byte[] more, int from, int to) {
    reserve(to - from);
    System.arraycopy(more, from, bytes, size, to - from);
    size += to - from;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, size + size / 2));
    }
  }
}
