package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.QueryParams;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.CompleteRequest;
import squall.api.Outcome;
import squall.server.call.Refusal;

/** Builds a request from a call's body or query, and its path. The Content-Type is ignored. */
final class JsonRequests {
  private static final int MAX_CAUSE_CHARS = 300;
  private static final Pattern NO_FIELDS = Pattern.compile("\\s*+(\\{\\s*+}\\s*+)?");
  private static final FieldDescriptor EXIT_CODE =
      CompleteRequest.getDescriptor().findFieldByNumber(CompleteRequest.EXIT_CODE_FIELD_NUMBER);

  private JsonRequests() {}

  /** Throws a {@link Refusal} that names what is wrong. */
  static Message parse(Message prototype, ServiceRequestContext call, byte[] body) {
    String encoding = call.request().headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    if (!encoding.equalsIgnoreCase("identity")) {
      throw invalid(
          "This server takes no compressed requests. Leave out Content-Encoding", encoding);
    }
    boolean isGet = call.method() == HttpMethod.GET;
    if (!isGet && !call.queryParams().isEmpty()) {
      throw invalid("A POST takes its fields in its body, as JSON. Move these there", call.query());
    }
    if (isGet && !NO_FIELDS.matcher(new String(body, UTF_8)).matches()) {
      throw Refusal.Kind.INVALID.because(
          "A GET takes its fields as query parameters. Move those of the body there.");
    }
    byte[] bytes = isGet ? fromQuery(prototype, call) : body;
    Message request = bytes.length == 0 ? prototype : read(prototype, bytes);
    if (call.pathParams().isEmpty()) {
      return request;
    }
    Message.Builder whole = request.toBuilder();
    call.pathParams().forEach((name, value) -> setFromPath(whole, name, value));
    return whole.build();
  }

  private static Message read(Message prototype, byte[] json) {
    // A job's result is worth more than a stray character in its output.
    var parsed = JsonReader.read(prototype, json, !(prototype instanceof CompleteRequest));
    // Protobuf's printers leave out a 0. A null is how a harness says that there was no exit.
    if (parsed.request() instanceof CompleteRequest result
        && result.getOutcome() == Outcome.OUTCOME_UNSPECIFIED
        && parsed.nulls().contains(EXIT_CODE)) {
      throw invalid(
          "`exitCode` is not valid",
          "null does not say whether the job passed, so nothing was recorded. Give its exit code,"
              + " or an `outcome` such as OUTCOME_TIMEOUT.");
    }
    return parsed.request();
  }

  private static void setFromPath(Message.Builder request, String name, String value) {
    FieldDescriptor field = request.getDescriptorForType().findFieldByName(name);
    if (request.hasField(field) && !request.getField(field).equals(value)) {
      throw invalid(
          "`" + name + "` differs from the one in the path", request.getField(field).toString());
    }
    request.setField(field, value);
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
        } else if (query.getAll(name).size() > 1) {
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
