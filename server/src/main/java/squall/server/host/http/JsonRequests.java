package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.QueryParams;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import org.jspecify.annotations.Nullable;
import squall.server.call.Refusal;

/** Builds a request from a call's body or query, and its path. The Content-Type is ignored. */
final class JsonRequests {
  private static final int MAX_CAUSE_CHARS = 300;
  private static final JsonFactory STRICT =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(100).build())
          .build();

  private JsonRequests() {}

  /** Throws a {@link Refusal} that names what is wrong. */
  static Message parse(Message prototype, ServiceRequestContext call, byte[] body) {
    Message.Builder request = prototype.newBuilderForType();
    byte[] json = call.method() == HttpMethod.GET ? fromQuery(prototype, call) : body;
    try {
      if (json.length > 0 && holdsObject(json)) {
        JsonFormat.parser()
            .merge(new InputStreamReader(new ByteArrayInputStream(json), UTF_8), request);
      }
    } catch (JacksonException e) {
      throw invalid("The body is not valid JSON", e.getOriginalMessage());
    } catch (IOException e) {
      String type = prototype.getDescriptorForType().getName();
      throw invalid("This is not a valid " + type, e.getMessage());
    }
    call.pathParams()
        .forEach(
            (name, value) ->
                request.setField(request.getDescriptorForType().findFieldByName(name), value));
    return request.build();
  }

  private static byte[] fromQuery(Message prototype, ServiceRequestContext call) {
    QueryParams query = call.queryParams();
    if (query.isEmpty()) {
      return new byte[0];
    }
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    query.forEach((String name, String value) -> json.put(name, value));
    for (FieldDescriptor field : prototype.getDescriptorForType().getFields()) {
      for (String name : new String[] {field.getName(), field.getJsonName()}) {
        if (field.isRepeated() && query.contains(name)) {
          query.getAll(name).forEach(json.putArray(name)::add);
        }
      }
    }
    return json.toString().getBytes(UTF_8);
  }

  /**
   * False if the text is blank, and throws if it is anything but one object. Protobuf's parser
   * would pass unquoted words, repeated keys and text after the end.
   */
  private static boolean holdsObject(byte[] json) throws IOException {
    if (!Utf8.isWellFormed(json)) {
      throw Refusal.Kind.INVALID.because("The body is not JSON in UTF-8.");
    }
    try (JsonParser parser = STRICT.createParser(json)) {
      if (parser.nextToken() == null) {
        return false;
      }
      if (!parser.isExpectedStartObjectToken()) {
        throw Refusal.Kind.INVALID.because("The body must be a JSON object, in braces.");
      }
      int values = 0;
      while (!parser.getParsingContext().inRoot()) {
        JsonToken token = parser.nextToken();
        values += token.isStructStart() ? Parts.MESSAGE_WEIGHT : token.isScalarValue() ? 1 : 0;
        if (values > Parts.MAX_VALUES) {
          throw Parts.tooMany();
        }
      }
      if (parser.nextToken() != null) {
        throw Refusal.Kind.INVALID.because("The body goes on after the end of its JSON object.");
      }
      return true;
    }
  }

  private static Refusal invalid(String what, @Nullable String cause) {
    return Refusal.Kind.INVALID.because(
        what + ": " + Ascii.truncate(String.valueOf(cause), MAX_CAUSE_CHARS, "..."));
  }
}
