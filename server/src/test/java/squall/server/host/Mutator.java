package squall.server.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ListValue;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Changes any field of any message to an awkward value. It goes by the descriptors alone. */
final class Mutator {
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          3L,
          64L,
          1_025L,
          65_536L,
          1_000_000L,
          -1L,
          -2L,
          (1L << 31) - 1,
          1L << 31,
          1L << 40,
          1L << 60,
          3L << 60,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<Double> REALS =
      List.of(0.5, -0.0, Double.MAX_VALUE, Double.MIN_VALUE, Double.NaN, Double.NEGATIVE_INFINITY);
  private static final List<String> TEXTS =
      List.of(
          "",
          " ",
          "\0",
          "a\0b",
          "\r\n\u001b[",
          "%s%n%",
          "((a+)+$[\\",
          "'\"<&",
          "İß😀\uffff",
          "\ud800",
          "../a",
          "/",
          "a=b",
          "a",
          "A",
          "limit",
          "default",
          "state",
          "name",
          "index",
          "failed",
          "queued,".repeat(3_000) + "held",
          "{a}",
          "{index}{limit}",
          "{{}",
          "{a}".repeat(2_000),
          "0s",
          "1.5h",
          "36500d",
          "999999999d",
          "999999999d".repeat(110),
          "0",
          "2147483647",
          "0-2147483647",
          "2147480000-2147483647:3",
          "1-5,3-70:2",
          "x".repeat(256),
          "é".repeat(200),
          "y".repeat(60_000));
  private static final List<String> JSON_VALUES =
      List.of(
          "1e999",
          "-1e999",
          "1e400000000",
          "1e-400000000",
          "9".repeat(400),
          "-1",
          "0.5",
          "null",
          "[]",
          "{}",
          "\"NaN\"",
          "\"1e400000000\"",
          "\"\\ud800\"",
          "[".repeat(60) + "]".repeat(60));
  private static final Pattern JSON_VALUE =
      Pattern.compile("(?<=\":)(\"\\w{0,40}\"|-?\\d[\\d.]*+)");

  private final Random random;

  /** IDs, cursors and other texts that the server has given out. */
  private final List<String> heard = new ArrayList<>();

  Mutator(Random random) {
    this.random = random;
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Notes the short texts of a reply, for use in later requests. */
  void hear(Message reply) {
    reply
        .getAllFields()
        .forEach((field, value) -> hear(field.isRepeated() ? any((List<?>) value) : value));
  }

  private void hear(Object value) {
    if (value instanceof Message message) {
      hear(message);
    } else if (value instanceof String text && text.length() < 60) {
      heard.add(text);
    }
  }

  /** One change, at any depth. A field that holds a message is the likeliest to be chosen. */
  Message mutate(Message message) {
    if (message instanceof Struct) {
      return data();
    }
    Message.Builder changed = message.toBuilder();
    List<FieldDescriptor> fields = new ArrayList<>(message.getDescriptorForType().getFields());
    if (fields.isEmpty() || random.nextInt(8) == 0) {
      return changed.setUnknownFields(unknown(any(List.of(1, 96, 97, 98, 99)))).build();
    }
    message.getAllFields().keySet().stream()
        .filter(set -> set.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
        .forEach(set -> fields.addAll(List.of(set, set, set)));
    FieldDescriptor field = any(fields);
    if (!field.isRepeated()) {
      return changed.setField(field, value(field, message.getField(field))).build();
    }
    List<Object> values = new ArrayList<>((List<?>) message.getField(field));
    if (values.isEmpty() || random.nextInt(4) == 0) {
      boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      values.add(value(field, nested ? mutate(changed.newBuilderForField(field).build()) : ""));
    } else {
      int place = random.nextInt(values.size());
      values.set(place, value(field, values.get(place)));
    }
    return changed.setField(field, values).build();
  }

  /** One change that only JSON can express. */
  String mutate(String json) {
    List<MatchResult> values = JSON_VALUE.matcher(json).results().toList();
    if (values.isEmpty()) {
      return json;
    }
    MatchResult value = any(values);
    return json.substring(0, value.start()) + any(JSON_VALUES) + json.substring(value.end());
  }

  private Object value(FieldDescriptor field, Object before) {
    return switch (field.getJavaType()) {
      case INT -> any(NUMBERS).intValue();
      case LONG -> any(NUMBERS);
      case FLOAT -> any(REALS).floatValue();
      case DOUBLE -> any(REALS);
      case BOOLEAN -> random.nextBoolean();
      case STRING -> text();
      case BYTE_STRING -> ByteString.copyFrom(new byte[any(List.of(0, 1, 20_000))]);
      case ENUM -> constant(field.getEnumType());
      case MESSAGE -> mutate((Message) before);
    };
  }

  private String text() {
    if (heard.isEmpty() || random.nextInt(4) > 0) {
      return any(TEXTS);
    }
    String text = any(heard);
    String number = Long.toString(any(NUMBERS), Character.MAX_RADIX);
    return random.nextBoolean() ? text : text.replaceFirst("\\w+$", number);
  }

  private Object constant(EnumDescriptor type) {
    return random.nextInt(4) > 0
        ? any(type.getValues())
        : type.findValueByNumberCreatingIfUnknown(any(List.of(-1, 99)));
  }

  /** A result's data, often close to the depth at which protobuf's parsers give up. */
  private Struct data() {
    Value leaf =
        any(List.of(
                Value.newBuilder().setNumberValue(any(REALS)),
                Value.newBuilder().setStringValue(any(TEXTS)),
                Value.newBuilder().setNullValueValue(7),
                Value.newBuilder(),
                Value.newBuilder().setUnknownFields(unknown(95))))
            .build();
    for (int messages = random.nextBoolean() ? 0 : random.nextInt(90, 97); messages > 0; ) {
      boolean object = random.nextBoolean();
      leaf =
          object
              ? Value.newBuilder().setStructValue(holding(leaf)).build()
              : Value.newBuilder().setListValue(ListValue.newBuilder().addValues(leaf)).build();
      messages -= object ? 3 : 2;
    }
    return holding(leaf);
  }

  private static Struct holding(Value value) {
    return Struct.newBuilder().putFields("a", value).build();
  }

  /** Unknown fields can nest too, as groups. */
  private static UnknownFieldSet unknown(int depth) {
    UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
    field = depth == 0 ? field.addVarint(1) : field.addGroup(unknown(depth - 1));
    return UnknownFieldSet.newBuilder().addField(999, field.build()).build();
  }
}
