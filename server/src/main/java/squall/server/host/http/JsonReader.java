package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.host.http.JsonScalars.expected;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.common.base.Utf8;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.ListValue;
import com.google.protobuf.Message;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import squall.api.CompleteRequest;
import squall.api.ResultData;
import squall.server.call.Refusal;
import squall.server.call.UnparsedJobs;
import squall.server.host.transport.Parts;

/**
 * Reads a request in protobuf's JSON form, in one pass. Unlike protobuf's own parser it names the
 * field at fault, refuses unquoted words, repeated keys and text after the end, and changes no wide
 * integer or lone surrogate in silence.
 */
final class JsonReader {
  private static final int MAX_DEPTH = 100;

  private static final JsonFactory STRICT =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  /** A field goes by two names. */
  private static final Map<Descriptor, Map<String, FieldDescriptor>> FIELDS =
      new ConcurrentHashMap<>();

  private final JsonParser json;
  private final WireBuffer wire;
  private final boolean exactText;
  private int depth;
  private int values;

  private JsonReader(JsonParser json, int bytes, boolean exactText) {
    this.json = json;
    this.exactText = exactText;
    wire = new WireBuffer(bytes + bytes / 8);
  }

  /**
   * A blank body is an empty request. Throws a {@link Refusal} that names what is wrong.
   *
   * @param exactText whether to refuse text that UTF-8 cannot hold
   */
  static Message read(Message prototype, byte[] body, boolean exactText) {
    if (!Utf8.isWellFormed(body)) {
      throw INVALID.because("The body is not JSON in UTF-8.");
    }
    try (JsonParser json = STRICT.createParser(body)) {
      JsonReader reader = new JsonReader(json, body.length, exactText);
      reader.request(prototype.getDescriptorForType());
      return UnparsedJobs.parseRequest(prototype, reader.wire.finish());
    } catch (IOException e) {
      throw JsonRequests.invalid(
          "The body is not valid JSON",
          e instanceof JacksonException syntax ? syntax.getOriginalMessage() : e.getMessage());
    }
  }

  private void request(Descriptor type) throws IOException {
    if (json.nextToken() == null) {
      return;
    }
    if (!json.isExpectedStartObjectToken()) {
      throw INVALID.because("The body must be a JSON object, in braces.");
    }
    try {
      message(type);
    } catch (IllegalArgumentException e) {
      String path = Refusal.shorten(path(json.getParsingContext()).substring(1));
      throw JsonRequests.invalid("`" + path + "` is not valid", e.getMessage());
    }
    if (json.nextToken() != null) {
      throw INVALID.because("The body goes on after the end of its JSON object.");
    }
  }

  /** Such as {@code .jobs[1].slots}. */
  private static String path(JsonStreamContext at) {
    if (at.inRoot()) {
      return "";
    }
    String name = at.hasCurrentName() ? "." + at.getCurrentName() : "";
    boolean inElement = at.inArray() && at.hasCurrentIndex();
    return path(at.getParent()) + (inElement ? "[" + at.getCurrentIndex() + "]" : name);
  }

  private void message(Descriptor type) throws IOException {
    if (++depth > MAX_DEPTH) {
      throw new IllegalArgumentException("It is nested too deeply.");
    }
    if (type.equals(Value.getDescriptor())) {
      anyJson();
    } else if (type.equals(Struct.getDescriptor()) || type.equals(ListValue.getDescriptor())) {
      field(type.getFields().getFirst());
    } else {
      fields(type);
    }
    depth--;
  }

  private void fields(Descriptor type) throws IOException {
    require(JsonToken.START_OBJECT, "an object");
    Map<String, FieldDescriptor> known = FIELDS.computeIfAbsent(type, JsonReader::byName);
    BitSet given = new BitSet();
    boolean lacksVerdict = type.equals(CompleteRequest.getDescriptor());
    for (String name; (name = json.nextFieldName()) != null; ) {
      FieldDescriptor field = known.get(name);
      if (field == null) {
        throw new IllegalArgumentException("Cannot find field: " + name + " in " + type.getName());
      }
      if (next() != JsonToken.VALUE_NULL) {
        giveOnce(field, given);
        lacksVerdict = lacksVerdict && !isVerdict(field);
        field(field);
      }
    }
    if (lacksVerdict) {
      throw JsonRequests.invalid(
          "The result is not valid",
          "it does not say whether the job passed, so nothing was recorded. Give its `exitCode`,"
              + " even 0, or an `outcome` such as OUTCOME_TIMEOUT.");
    }
  }

  /** Once parsed, a missing exit code is a 0, and so a pass. */
  private boolean isVerdict(FieldDescriptor field) throws IOException {
    return field.getNumber() == CompleteRequest.EXIT_CODE_FIELD_NUMBER
        || (field.getNumber() == CompleteRequest.OUTCOME_FIELD_NUMBER
            && JsonScalars.constant(field.getEnumType(), json.getText()) != 0);
  }

  private static void giveOnce(FieldDescriptor field, BitSet given) {
    var choice = field.getRealContainingOneof();
    int place = (choice == null ? field : choice.getField(0)).getIndex();
    if (given.get(place)) {
      throw new IllegalArgumentException("It, or another in its place, has already been given.");
    }
    given.set(place);
  }

  private void field(FieldDescriptor field) throws IOException {
    if (field.isMapField()) {
      require(JsonToken.START_OBJECT, "an object");
      FieldDescriptor name = field.getMessageType().getFields().getFirst();
      FieldDescriptor value = field.getMessageType().getFields().getLast();
      for (String key; (key = json.nextFieldName()) != null; ) {
        int entry = wire.open(field.getNumber());
        if (name.getType() == FieldDescriptor.Type.STRING) {
          wire.bytes(1, utf8(key));
        } else {
          JsonScalars.write(name, key, wire);
        }
        next();
        value(value);
        wire.close(entry);
      }
    } else if (field.isRepeated()) {
      require(JsonToken.START_ARRAY, "an array");
      while (next() != JsonToken.END_ARRAY) {
        value(field);
      }
    } else {
      value(field);
    }
  }

  private void value(FieldDescriptor field) throws IOException {
    if (field.getType() == FieldDescriptor.Type.MESSAGE) {
      nested(field.getNumber(), field.getMessageType());
    } else if (json.hasToken(JsonToken.VALUE_NULL) || !json.currentToken().isScalarValue()) {
      throw expected("a single value", json.getText());
    } else if (field.getType() == FieldDescriptor.Type.STRING) {
      wire.bytes(field.getNumber(), utf8(json.getText()));
    } else {
      JsonScalars.write(field, json.getText(), wire);
    }
  }

  private void nested(int field, Descriptor type) throws IOException {
    int start = wire.open(field);
    message(type);
    wire.close(start);
  }

  private void anyJson() throws IOException {
    JsonToken token = json.currentToken();
    if (token == JsonToken.START_OBJECT) {
      nested(Value.STRUCT_VALUE_FIELD_NUMBER, Struct.getDescriptor());
    } else if (token == JsonToken.START_ARRAY) {
      nested(Value.LIST_VALUE_FIELD_NUMBER, ListValue.getDescriptor());
    } else if (token == JsonToken.VALUE_NULL) {
      wire.varint(Value.NULL_VALUE_FIELD_NUMBER, 0);
    } else if (token.isBoolean()) {
      wire.varint(Value.BOOL_VALUE_FIELD_NUMBER, token == JsonToken.VALUE_TRUE ? 1 : 0);
    } else if (token.isNumeric() && !isWideInteger()) {
      long bits = Double.doubleToRawLongBits(json.getDoubleValue());
      wire.fixed64(Value.NUMBER_VALUE_FIELD_NUMBER, bits);
    } else {
      wire.bytes(Value.STRING_VALUE_FIELD_NUMBER, utf8(json.getText()));
    }
  }

  private boolean isWideInteger() throws IOException {
    return json.isExpectedNumberIntToken() && ResultData.isKeptAsText(json.getBigIntegerValue());
  }

  private JsonToken next() throws IOException {
    JsonToken token = json.nextToken();
    values += token.isStructStart() ? Parts.MESSAGE_WEIGHT : token.isScalarValue() ? 1 : 0;
    if (values > Parts.MAX_VALUES) {
      throw Parts.tooMany();
    }
    return token;
  }

  private void require(JsonToken token, String what) throws IOException {
    if (!json.hasToken(token)) {
      throw expected(what, json.getText());
    }
  }

  /** A lone surrogate becomes a question mark. */
  private byte[] utf8(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (exactText && hasSurrogate(text) && !new String(bytes, UTF_8).equals(text)) {
      throw INVALID.because(
          "The text at %s has a lone surrogate, which UTF-8 cannot hold. Send only Unicode text."
              .formatted(Refusal.shorten(json.getParsingContext().pathAsPointer().toString())));
    }
    return bytes;
  }

  private static boolean hasSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return true;
      }
    }
    return false;
  }

  private static Map<String, FieldDescriptor> byName(Descriptor type) {
    Map<String, FieldDescriptor> fields = new HashMap<>();
    for (FieldDescriptor field : type.getFields()) {
      fields.put(field.getName(), field);
      fields.put(field.getJsonName(), field);
    }
    return fields;
  }
}
