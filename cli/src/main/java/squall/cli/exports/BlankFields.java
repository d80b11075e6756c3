package squall.cli.exports;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Struct;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Job;

/**
 * Cuts the empty fields out of a block's jobs before it is parsed. They are three quarters of its
 * text, and one comparison passes over a whole run of them. It cuts only what means the same as no
 * field, and leaves a line as it is from the first byte that it does not expect. So the parser
 * still judges all the rest, and each line keeps its number.
 */
final class BlankFields {
  private static final byte[] JOB_LINE = ascii("{\"job\":{\"id\":");
  private static final int JOB_BEGINS = "{\"job\":".length();
  private static final Shape JOB = new Shape(Job.getDescriptor());

  /** How a message is printed. */
  private static final class Shape {
    final byte[][] labels;
    final @Nullable Shape[] inner;

    /** All its fields when they are empty, each with a comma, and where each begins. */
    final byte[] blanks;

    final int[] starts;

    Shape(Descriptor type) {
      List<FieldDescriptor> fields = type.getFields();
      labels = new byte[fields.size()][];
      inner = new Shape[fields.size()];
      starts = new int[fields.size() + 1];
      StringBuilder text = new StringBuilder();
      for (FieldDescriptor field : fields) {
        String label = '"' + field.getJsonName() + "\":";
        labels[field.getIndex()] = ascii(label);
        inner[field.getIndex()] = hasFixedFields(field) ? new Shape(field.getMessageType()) : null;
        // Even an empty `failedAfter` says something: that the export's release knew of it.
        if (!field.hasPresence() && !field.getJsonName().equals(JsonMessages.FAILED_AFTER)) {
          text.append(label).append(blank(field)).append(',');
        }
        starts[field.getIndex() + 1] = text.length();
      }
      blanks = ascii(text.toString());
    }

    private static boolean hasFixedFields(FieldDescriptor field) {
      return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && !field.isMapField()
          && !field.getMessageType().equals(Struct.getDescriptor());
    }

    private static String blank(FieldDescriptor field) {
      if (field.isRepeated()) {
        return field.isMapField() ? "{}" : "[]";
      }
      return switch (field.getJavaType()) {
        case INT, LONG, FLOAT, DOUBLE -> "0";
        case BOOLEAN -> "false";
        case STRING, BYTE_STRING -> "\"\"";
        case ENUM -> '"' + field.getEnumType().getValues().getFirst().getName() + '"';
        case MESSAGE -> "null";
      };
    }
  }

  private final byte[] text;
  private int at;

  /** What lies before {@code keptTo} has been moved to the first {@code size} bytes, or cut. */
  private int keptTo;

  private int size;

  private BlankFields(byte[] text) {
    this.text = text;
  }

  /** Shortens a block of whole lines where it lies, and gives its new length. */
  static int cutFrom(byte[] block) {
    BlankFields all = new BlankFields(block);
    while (all.at < block.length) {
      all.line();
    }
    all.cut(0);
    return all.size;
  }

  private void line() {
    if (startsWith(JOB_LINE)) {
      at += JOB_BEGINS;
      var _ = object(JOB);
    }
    while (at < text.length && text[at++] != '\n') {}
  }

  /** This and the next two say whether they came to the end of the value. */
  private boolean object(Shape shape) {
    if (!take('{')) {
      return false;
    }
    for (int due = 0; ; due++) {
      due = cutBlanks(shape, due);
      while (due < shape.labels.length && !startsWith(shape.labels[due])) {
        due++;
      }
      if (due == shape.labels.length) {
        return take('}');
      }
      at += shape.labels[due].length;
      Shape inner = shape.inner[due];
      if (!(inner == null ? anyValue() : objects(inner))) {
        return false;
      }
      if (!take(',')) {
        return take('}');
      }
    }
  }

  /** One, or a list of them. */
  private boolean objects(Shape shape) {
    if (!take('[')) {
      return object(shape);
    }
    while (!take(']')) {
      if (!object(shape)) {
        return false;
      }
      var _ = take(',');
    }
    return true;
  }

  private boolean anyValue() {
    for (int depth = 0; at < text.length && text[at] != '\n'; at++) {
      byte next = text[at];
      if (depth == 0 && (next == ',' || next == '}' || next == ']')) {
        return true;
      }
      if (next == '"' && !passString()) {
        return false;
      }
      depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
    }
    return false;
  }

  /** From its opening quote to its closing one. */
  private boolean passString() {
    int end = at + 1;
    while (end < text.length && text[end] != '"' && text[end] != '\n') {
      end += text[end] == '\\' ? 2 : 1;
    }
    at = Math.min(end, text.length);
    return at < text.length && text[at] == '"';
  }

  /** Gives the first field that may still come. */
  private int cutBlanks(Shape shape, int due) {
    int from = shape.starts[due];
    int same = Arrays.mismatch(text, at, text.length, shape.blanks, from, shape.blanks.length);
    int next = due;
    for (int field = due;
        field < shape.labels.length && shape.starts[field + 1] - from <= same;
        field++) {
      next = shape.starts[field + 1] > shape.starts[field] ? field + 1 : next;
    }
    int length = shape.starts[next] - from;
    if (length == 0 || at + length == text.length || text[at + length] != '"') {
      return due;
    }
    cut(length);
    return next;
  }

  private void cut(int length) {
    System.arraycopy(text, keptTo, text, size, at - keptTo);
    size += at - keptTo;
    at += length;
    keptTo = at;
  }

  private boolean take(char expected) {
    boolean isNext = at < text.length && text[at] == expected;
    at += isNext ? 1 : 0;
    return isNext;
  }

  private boolean startsWith(byte[] prefix) {
    return Arrays.equals(
        text, at, Math.min(text.length, at + prefix.length), prefix, 0, prefix.length);
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
