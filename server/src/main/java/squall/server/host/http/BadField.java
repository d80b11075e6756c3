package squall.server.host.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import java.util.Optional;

/** Protobuf's parser names a bad value but not its field. This finds it, by trying each alone. */
final class BadField {
  private static final ObjectMapper JSON = new ObjectMapper();

  private BadField() {}

  /** A path such as {@code jobs[1].slots}. It is empty for a field that the type does not have. */
  static Optional<String> in(Descriptor type, String json) {
    try {
      return in(type, JSON.readTree(json));
    } catch (JsonProcessingException _) {
      return Optional.empty();
    }
  }

  private static Optional<String> in(Descriptor type, JsonNode object) {
    for (var property : object.properties()) {
      String name = property.getKey();
      JsonNode value = property.getValue();
      if (!parses(type, JSON.createObjectNode().set(name, value))) {
        return type.getFields().stream()
            .filter(field -> field.getName().equals(name) || field.getJsonName().equals(name))
            .findAny()
            .map(field -> name + within(field, value));
      }
    }
    return Optional.empty();
  }

  private static String within(FieldDescriptor field, JsonNode value) {
    if (field.getType() != FieldDescriptor.Type.MESSAGE || field.isMapField()) {
      return "";
    }
    Descriptor type = field.getMessageType();
    for (int i = 0; field.isRepeated() && value.isArray() && i < value.size(); i++) {
      if (!parses(type, value.get(i))) {
        return "[" + i + "]" + within(type, value.get(i));
      }
    }
    return field.isRepeated() ? "" : within(type, value);
  }

  private static String within(Descriptor type, JsonNode object) {
    return in(type, object).map(path -> "." + path).orElse("");
  }

  private static boolean parses(Descriptor type, JsonNode json) {
    try {
      JsonFormat.parser().merge(json.toString(), DynamicMessage.newBuilder(type));
      return true;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }
}
