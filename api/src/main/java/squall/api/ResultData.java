package squall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ListValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.math.BigInteger;
import java.util.Map;
import java.util.stream.Collectors;

/** What a result's data can hold, so that every client can read it, as protobuf and as JSON. */
public final class ResultData {
  /** Up to 2^53, a double holds every integer. */
  private static final BigInteger WIDEST = BigInteger.ONE.shiftLeft(53);

  // Protobuf's parsers take 100 nested messages, of which a reply needs a few around the data.
  private static final int MESSAGES_IN_OBJECT = 3;
  private static final int MESSAGES_IN_LIST = 2;
  private static final int MAX_MESSAGES = 98;

  /** The most that data within the limit takes as protobuf. */
  public static final int STORED_BYTES = 6 * Limits.RESULT_DATA_BYTES;

  private ResultData() {}

  /** The numbers in a result's data are doubles, so an integer too wide for one is kept as text. */
  public static boolean isKeptAsText(BigInteger number) {
    return number.abs().compareTo(WIDEST) > 0;
  }

  /**
   * The size that counts against the limit: no more than that of any JSON text for it, nor than its
   * size as protobuf, in which a one-digit number takes 11 bytes.
   */
  public static int size(Struct data) {
    int bytes = 0;
    for (Map.Entry<String, Value> field : data.getFieldsMap().entrySet()) {
      bytes += field.getKey().getBytes(UTF_8).length + "\"\":".length() + size(field.getValue());
    }
    return bytes;
  }

  /** Each value has at least one character, and a comma or a bracket after it. */
  private static int size(Value value) {
    int inside =
        switch (value.getKindCase()) {
          case STRUCT_VALUE -> size(value.getStructValue());
          case LIST_VALUE ->
              value.getListValue().getValuesList().stream().mapToInt(ResultData::size).sum();
          case STRING_VALUE -> Math.max(0, value.getStringValueBytes().size() - 1);
          case NULL_VALUE, NUMBER_VALUE, BOOL_VALUE, KIND_NOT_SET -> 0;
        };
    return 2 + inside;
  }

  /** False if it is nested too deep, or has a number that JSON lacks. */
  public static boolean isReadable(Struct data) {
    return isReadable(Value.newBuilder().setStructValue(data).build(), MAX_MESSAGES);
  }

  /** The same data, with JSON text in place of each part that could not be read. */
  public static Struct readable(Struct data) {
    return isReadable(data) ? data : readable(data, MAX_MESSAGES - MESSAGES_IN_OBJECT);
  }

  private static boolean isReadable(Value value, int room) {
    int left = room - messages(value);
    Iterable<Value> parts =
        value.hasStructValue()
            ? value.getStructValue().getFieldsMap().values()
            : value.getListValue().getValuesList();
    for (Value part : parts) {
      if (!isReadable(part, left)) {
        return false;
      }
    }
    return left >= 0 && Double.isFinite(value.getNumberValue());
  }

  private static Struct readable(Struct object, int room) {
    Struct.Builder copy = Struct.newBuilder();
    object.getFieldsMap().forEach((name, value) -> copy.putFields(name, readable(value, room)));
    return copy.build();
  }

  private static Value readable(Value value, int room) {
    int left = room - messages(value);
    Value.Builder copy = value.toBuilder();
    if (left < 0 || !Double.isFinite(value.getNumberValue())) {
      copy.setStringValue(text(value));
    } else if (value.hasStructValue()) {
      copy.setStructValue(readable(value.getStructValue(), left));
    } else if (value.hasListValue()) {
      ListValue.Builder list = ListValue.newBuilder();
      value.getListValue().getValuesList().forEach(part -> list.addValues(readable(part, left)));
      copy.setListValue(list);
    }
    return copy.build();
  }

  private static int messages(Value value) {
    return value.hasStructValue()
        ? MESSAGES_IN_OBJECT
        : value.hasListValue() ? MESSAGES_IN_LIST : 0;
  }

  /** Protobuf's own printer would throw on a number that is not finite. */
  private static String text(Value value) {
    return switch (value.getKindCase()) {
      case NULL_VALUE, KIND_NOT_SET -> "null";
      case NUMBER_VALUE -> Double.toString(value.getNumberValue());
      case BOOL_VALUE -> Boolean.toString(value.getBoolValue());
      case STRING_VALUE -> quote(value.getStringValue());
      case LIST_VALUE ->
          value.getListValue().getValuesList().stream()
              .map(ResultData::text)
              .collect(Collectors.joining(",", "[", "]"));
      case STRUCT_VALUE ->
          value.getStructValue().getFieldsMap().entrySet().stream()
              .map(field -> quote(field.getKey()) + ":" + text(field.getValue()))
              .collect(Collectors.joining(",", "{", "}"));
    };
  }

  private static String quote(String text) {
    return text.codePoints()
        .mapToObj(
            c -> c < ' ' || c == '"' || c == '\\' ? "\\u%04x".formatted(c) : Character.toString(c))
        .collect(Collectors.joining("", "\"", "\""));
  }
}
