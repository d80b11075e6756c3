package squall.cli.exports;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ListValue;
import com.google.protobuf.Message;
import com.google.protobuf.NullValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import squall.cli.output.ProtoJson;

/**
 * Reads back what {@link ProtoJson} writes, and passes over fields that it does not know or want.
 * Protobuf's own parser cannot take its input from a stream of many messages.
 */
final class JsonMessages {
  private final JsonParser json;
  private final Predicate<FieldDescriptor> wanted;
  private final Map<Descriptor, Map<String, FieldDescriptor>> fields = new HashMap<>();

  private boolean metFailedAfter;

  JsonMessages(JsonParser json, Predicate<FieldDescriptor> wanted) {
    this.wanted = wanted;
    this.json = json;
  }

  /** Whether any result has had that field, even empty. */
  boolean metFailedAfter() {
    return metFailedAfter;
  }

  /** Reads the object that begins at the current token. */
  <B extends Message.Builder> B read(B message) throws IOException {
    expect(json.isExpectedStartObjectToken(), "an object");
    Map<String, FieldDescriptor> known = fieldsOf(message);
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      json.nextToken();
      readField(message, known, name);
    }
    return message;
  }

  /** Reads the value at the current token into a field. */
  void readField(Message.Builder message, String name) throws IOException {
    readField(message, fieldsOf(message), name);
  }

  private void readField(Message.Builder message, Map<String, FieldDescriptor> known, String name)
      throws IOException {
    FieldDescriptor field = known.get(name);
    if (field == null || json.hasToken(JsonToken.VALUE_NULL)) {
      json.skipChildren();
    } else if (field.isMapField()) {
      readMap(message, field);
    } else if (field.isRepeated()) {
      expect(json.isExpectedStartArrayToken(), "a list");
      metFailedAfter |= name.equals("failedAfter");
      while (json.nextToken() != JsonToken.END_ARRAY) {
        message.addRepeatedField(field, value(message, field));
      }
    } else {
      Object value = value(message, field);
      // Most values are the default, and setting a field by its descriptor is slow.
      if (field.hasPresence() || !value.equals(field.getDefaultValue())) {
        message.setField(field, value);
      }
    }
  }

  private void readMap(Message.Builder message, FieldDescriptor field) throws IOException {
    expect(json.isExpectedStartObjectToken(), "an object");
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      json.nextToken();
      Message.Builder entry = message.newBuilderForField(field);
      FieldDescriptor values = field.getMessageType().findFieldByNumber(2);
      entry.setField(field.getMessageType().findFieldByNumber(1), key);
      message.addRepeatedField(field, entry.setField(values, value(entry, values)).build());
    }
  }

  private Object value(Message.Builder parent, FieldDescriptor field) throws IOException {
    return switch (field.getJavaType()) {
      case INT -> (int) json.getLongValue();
      case LONG -> json.getLongValue();
      case FLOAT -> json.getFloatValue();
      case DOUBLE -> json.getDoubleValue();
      case BOOLEAN -> json.getBooleanValue();
      case STRING -> text();
      case BYTE_STRING -> ByteString.copyFrom(json.getBinaryValue());
      case ENUM -> constant(field);
      case MESSAGE ->
          field.getMessageType().equals(Struct.getDescriptor())
              ? struct()
              : read(parent.newBuilderForField(field)).build();
    };
  }

  private Object constant(FieldDescriptor field) throws IOException {
    Object constant = field.getEnumType().findValueByName(text());
    expect(constant != null, "a known " + field.getJsonName());
    return constant;
  }

  private String text() throws IOException {
    expect(json.hasToken(JsonToken.VALUE_STRING), "text");
    return json.getText();
  }

  private Struct struct() throws IOException {
    expect(json.isExpectedStartObjectToken(), "an object");
    Struct.Builder struct = Struct.newBuilder();
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      json.nextToken();
      struct.putFields(key, anyValue());
    }
    return struct.build();
  }

  private Value anyValue() throws IOException {
    Value.Builder value = Value.newBuilder();
    switch (json.currentToken()) {
      case START_OBJECT -> value.setStructValue(struct());
      case START_ARRAY -> {
        ListValue.Builder list = value.getListValueBuilder();
        while (json.nextToken() != JsonToken.END_ARRAY) {
          list.addValues(anyValue());
        }
      }
      case VALUE_STRING -> value.setStringValue(json.getText());
      case VALUE_TRUE, VALUE_FALSE -> value.setBoolValue(json.getBooleanValue());
      case VALUE_NULL -> value.setNullValue(NullValue.NULL_VALUE);
      default -> value.setNumberValue(json.getDoubleValue());
    }
    return value.build();
  }

  private Map<String, FieldDescriptor> fieldsOf(Message.Builder message) {
    return fields.computeIfAbsent(
        message.getDescriptorForType(),
        type ->
            type.getFields().stream()
                .filter(wanted)
                .collect(toMap(FieldDescriptor::getJsonName, f -> f)));
  }

  private void expect(boolean holds, String what) throws IOException {
    if (!holds) {
      throw new JsonParseException(json, "'" + json.currentName() + "' should be " + what);
    }
  }
}
