package squall.server.host.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.CompleteRequest;
import squall.server.call.Refusal;

/** Builds a request from a call's body or query, and its path. The Content-Type is ignored. */
final class JsonRequests {
  private static final int MAX_CAUSE_CHARS = 300;
  private static final Pattern NO_FIELDS = Pattern.compile("\\s*+(\\{\\s*+}\\s*+)?");

  /**
   * What a request says outside its body, still escaped.
   *
   * @param field the one that {@code segment} of its path gives, or empty
   */
  record Head(boolean get, String field, String segment, String query, @Nullable String encoding) {}

  private JsonRequests() {}

  /** Throws a {@link Refusal} that names what is wrong. */
  static Message parse(Message prototype, Head head, byte[] body) {
    String encoding = head.encoding;
    if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
      throw invalid(
          "This server takes no compressed requests. Leave out Content-Encoding", encoding);
    }
    boolean isGet = head.get;
    Map<String, List<String>> query = unescape("?" + head.query, QueryStringDecoder::parameters);
    if (!isGet && !query.isEmpty()) {
      throw invalid("A POST takes its fields in its body, as JSON. Move these there", head.query);
    }
    if (isGet && !NO_FIELDS.matcher(new String(body, UTF_8)).matches()) {
      throw Refusal.Kind.INVALID.because(
          "A GET takes its fields as query parameters. Move those of the body there.");
    }
    byte[] bytes = isGet ? fromQuery(prototype, query) : body;
    Message request = bytes.length == 0 ? prototype : read(prototype, bytes);
    if (head.field.isEmpty()) {
      return request;
    }
    Message.Builder whole = request.toBuilder();
    setFromPath(whole, head.field, unescape(head.segment, QueryStringDecoder::path));
    return whole.build();
  }

  private static <T> T unescape(String text, Function<QueryStringDecoder, T> part) {
    try {
      String sent = new String(text.getBytes(ISO_8859_1), UTF_8);
      return part.apply(QueryStringDecoder.builder().semicolonIsNormalChar(true).build(sent));
    } catch (IllegalArgumentException e) {
      throw invalid("The URL is not valid", e.getMessage());
    }
  }

  private static Message read(Message prototype, byte[] json) {
    // A job's result is worth more than a stray character in its output.
    return JsonReader.read(prototype, json, !(prototype instanceof CompleteRequest));
  }

  private static void setFromPath(Message.Builder request, String name, String value) {
    FieldDescriptor field = request.getDescriptorForType().findFieldByName(name);
    if (request.hasField(field) && !request.getField(field).equals(value)) {
      throw invalid(
          "`" + name + "` differs from the one in the path", request.getField(field).toString());
    }
    request.setField(field, value);
  }

  private static byte[] fromQuery(Message prototype, Map<String, List<String>> query) {
    if (query.isEmpty()) {
      return new byte[0];
    }
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    query.forEach((name, values) -> json.put(name, values.getLast()));
    for (FieldDescriptor field : prototype.getDescriptorForType().getFields()) {
      for (String name : new String[] {field.getName(), field.getJsonName()}) {
        List<String> values = query.getOrDefault(name, List.of());
        if (field.isRepeated() && !values.isEmpty()) {
          values.forEach(json.putArray(name)::add);
        } else if (values.size() > 1) {
          throw invalid("A parameter that takes one value is given more than once", name);
        }
      }
    }
    return json.toString().getBytes(UTF_8);
  }

  static Refusal invalid(String what, @Nullable String cause) {
    return Refusal.Kind.INVALID.because(
        what + ": " + Ascii.truncate(String.valueOf(cause), MAX_CAUSE_CHARS, "..."));
  }
}
