package squall.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ListValue;
import com.google.protobuf.MapEntry;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Messages as JSON, under the names of the HTTP API. Two things are kinder to scripts than
 * protobuf's own printer: zero values are present, and 64-bit numbers are numbers.
 */
public final class ProtoJson {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .rootValueSeparator((String) null)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .build();

  /** Doubles up to this size that are whole are exact as longs. */
  private static final double EXACT = 0x1p53;

  /** What would be too slow to ask a descriptor again for each of millions of jobs. */
  private record Field(
      FieldDescriptor descriptor,
      SerializedString name,
      boolean optional,
      @Nullable FieldDescriptor mapValues) {
    static List<Field> allOf(Descriptor message) {
      return message.getFields().stream().map(Field::of).toList();
    }

    static Field of(FieldDescriptor field) {
      FieldDescriptor values =
          field.isMapField() ? field.getMessageType().findFieldByName("value") : null;
      return new Field(
          field, new SerializedString(field.getJsonName()), field.hasPresence(), values);
    }
  }

  private static final Map<Descriptor, List<Field>> FIELDS = new ConcurrentHashMap<>();

  private ProtoJson() {}

  /** A generator that puts nothing between values, and leaves {@code out} open. */
  public static JsonGenerator generator(OutputStream out) throws IOException {
    return FACTORY.createGenerator(out);
  }

  /** Something that writes JSON. */
  @FunctionalInterface
  public interface Content {
    void writeTo(JsonGenerator json) throws IOException;
  }

  public static String toString(Message message) {
    return toString(json -> write(json, message));
  }

  public static String toString(Content content) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = generator(bytes)) {
      content.writeTo(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toString(UTF_8);
  }

  public static void write(JsonGenerator json, Message message) throws IOException {
    switch (message) {
      case Value value -> writeJsonValue(json, value);
      case ListValue list -> writeList(json, list.getValuesList());
      case Struct struct -> {
        json.writeStartObject();
        for (var entry : struct.getFieldsMap().entrySet()) {
          json.writeFieldName(entry.getKey());
          writeJsonValue(json, entry.getValue());
        }
        json.writeEndObject();
      }
      default -> {
        json.writeStartObject();
        writeFields(json, message);
        json.writeEndObject();
      }
    }
  }

  /** Writes the fields alone, for a caller that adds some of its own. */
  public static void writeFields(JsonGenerator json, Message message) throws IOException {
    for (Field field : FIELDS.computeIfAbsent(message.getDescriptorForType(), Field::allOf)) {
      if (field.optional() && !message.hasField(field.descriptor())) {
        continue;
      }
      json.writeFieldName(field.name());
      Object value = message.getField(field.descriptor());
      if (field.mapValues() != null) {
        writeMap(json, field.mapValues(), (List<?>) value);
      } else {
        writeValue(json, field.descriptor(), value);
      }
    }
  }

  private static void writeMap(JsonGenerator json, FieldDescriptor values, List<?> entries)
      throws IOException {
    json.writeStartObject();
    for (Object element : entries) {
      MapEntry<?, ?> entry = (MapEntry<?, ?>) element;
      json.writeFieldName(entry.getKey().toString());
      writeValue(json, values, entry.getValue());
    }
    json.writeEndObject();
  }

  private static void writeList(JsonGenerator json, List<Value> values) throws IOException {
    json.writeStartArray();
    for (Value value : values) {
      writeJsonValue(json, value);
    }
    json.writeEndArray();
  }

  private static void writeValue(JsonGenerator json, FieldDescriptor field, Object value)
      throws IOException {
    switch (value) {
      case String text -> json.writeString(text);
      case Integer number when field.getType() == FieldDescriptor.Type.UINT32 ->
          json.writeNumber(Integer.toUnsignedLong(number));
      case Integer number -> json.writeNumber(number);
      case Long number -> json.writeNumber(number);
      case Double number -> writeDouble(json, number);
      case Boolean truth -> json.writeBoolean(truth);
      case EnumValueDescriptor constant -> json.writeString(constant.getName());
      case ByteString bytes -> json.writeBinary(bytes.toByteArray());
      case Message message -> write(json, message);
      case List<?> elements -> {
        json.writeStartArray();
        for (Object element : elements) {
          writeValue(json, field, element);
        }
        json.writeEndArray();
      }
      default -> throw new IllegalStateException(field.getFullName() + " has no form in JSON.");
    }
  }

  private static void writeJsonValue(JsonGenerator json, Value value) throws IOException {
    switch (value.getKindCase()) {
      case NULL_VALUE, KIND_NOT_SET -> json.writeNull();
      case NUMBER_VALUE -> writeDouble(json, value.getNumberValue());
      case STRING_VALUE -> json.writeString(value.getStringValue());
      case BOOL_VALUE -> json.writeBoolean(value.getBoolValue());
      case STRUCT_VALUE -> write(json, value.getStructValue());
      case LIST_VALUE -> write(json, value.getListValue());
    }
  }

  private static void writeDouble(JsonGenerator json, double number) throws IOException {
    if (number == Math.rint(number) && Math.abs(number) <= EXACT) {
      json.writeNumber((long) number);
    } else {
      json.writeNumber(number);
    }
  }
}
