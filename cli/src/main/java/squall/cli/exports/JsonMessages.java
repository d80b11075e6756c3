package squall.cli.exports;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ListValue;
import com.google.protobuf.Message;
import com.google.protobuf.NullValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.cli.exports.JsonFields.Field;
import squall.cli.output.ProtoJson;

/**
 * Reads back what {@link ProtoJson} writes, and passes over fields that it does not know or want.
 * Protobuf's own parser cannot take its input from a stream of many messages.
 */
final class JsonMessages {
  static final String FAILED_AFTER = "failedAfter";

  private static final SerializedString NO_NAME = new SerializedString("");

  private final JsonParser json;
  private final JsonFields fields;

  private boolean metFailedAfter;

  JsonMessages(JsonParser json, JsonFields fields) {
    this.fields = fields;
    this.json = json;
  }

  /** Whether any result has had that field, even empty. */
  boolean metFailedAfter() {
    return metFailedAfter;
  }

  /** Reads the object that begins at the current token. */
  <B extends Message.Builder> B read(B message) throws IOException {
    expect(json.isExpectedStartObjectToken(), "an object");
    JsonFields.Type type = fields.of(message.getDescriptorForType());
    List<Field> inOrder = type.inOrder();
    // To compare a name with the one that is due is far cheaper than to look it up.
    for (int due = 0; ; ) {
      boolean isDue =
          json.nextFieldName(due < inOrder.size() ? inOrder.get(due).name() : NO_NAME)
              && due < inOrder.size();
      if (!json.hasToken(JsonToken.FIELD_NAME)) {
        return message;
      }
      Field field = isDue ? inOrder.get(due) : type.byName().get(json.currentName());
      due = field == null ? due : field.descriptor().getIndex() + 1;
      json.nextToken();
      readField(message, field);
    }
  }

  /** Reads the value at the current token into a field. */
  void readField(Message.Builder message, String name) throws IOException {
    readField(message, fields.of(message.getDescriptorForType()).byName().get(name));
  }

  private void readField(Message.Builder message, @Nullable Field field) throws IOException {
    if (field == null || !field.isWanted() || json.hasToken(JsonToken.VALUE_NULL)) {
      json.skipChildren();
    } else if (!field.descriptor().isRepeated()) {
      Object value = value(message, field);
      // Most values are blank, and setting a field by its descriptor is slow.
      if (!value.equals(field.blank())) {
        message.setField(field.descriptor(), value);
      }
    } else if (field.descriptor().isMapField()) {
      readMap(message, field.descriptor());
    } else {
      expect(json.isExpectedStartArrayToken(), "a list");
      metFailedAfter = metFailedAfter || field.name().getValue().equals(FAILED_AFTER);
      while (json.nextToken() != JsonToken.END_ARRAY) {
        message.addRepeatedField(field.descriptor(), value(message, field));
      }
    }
  }

  private void readMap(Message.Builder message, FieldDescriptor field) throws IOException {
    expect(json.isExpectedStartObjectToken(), "an object");
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      json.nextToken();
      Message.Builder entry = message.newBuilderForField(field);
      List<Field> parts = fields.of(field.getMessageType()).inOrder();
      entry.setField(parts.getFirst().descriptor(), key);
      entry.setField(parts.getLast().descriptor(), value(entry, parts.getLast()));
      message.addRepeatedField(field, entry.build());
    }
  }

  private Object value(Message.Builder parent, Field known) throws IOException {
    FieldDescriptor field = known.descriptor();
    return switch (field.getJavaType()) {
      case INT -> (int) json.getLongValue();
      case LONG -> json.getLongValue();
      case FLOAT -> json.getFloatValue();
      case DOUBLE -> json.getDoubleValue();
      case BOOLEAN -> json.getBooleanValue();
      case STRING -> text();
      case BYTE_STRING -> ByteString.copyFrom(json.getBinaryValue());
      case ENUM -> constant(known);
      case MESSAGE ->
          field.getMessageType().equals(Struct.getDescriptor())
              ? struct()
              : read(parent.newBuilderForField(field)).build();
    };
  }

  private Object constant(Field field) throws IOException {
    Object constant = field.constants().get(text());
    expect(constant != null, "a known " + field.name());
    return Objects.requireNonNull(constant);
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

  private void expect(boolean holds, String what) throws IOException {
    if (!holds) {
      throw new JsonParseException(json, "'" + json.currentName() + "' should be " + what);
    }
  }
}
