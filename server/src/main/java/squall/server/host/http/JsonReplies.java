package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import squall.api.Counts;
import squall.api.json.JsonPrinter;
import squall.api.json.JsonPrinter.Numbers;
import squall.server.call.Refusal;
import squall.server.host.transport.Outgoing;

/** Replies and errors as JSON. */
final class JsonReplies {
  private static final AsciiString JSON = AsciiString.cached("application/json");

  private JsonReplies() {}

  /** Counts stay far below 2^53, so they are plain numbers. */
  static Response of(Outgoing reply) {
    Numbers numbers = reply.message() instanceof Counts ? Numbers.PLAIN : Numbers.STANDARD;
    var json =
        new JsonPrinter(numbers, 1024 + 2 * reply.size())
            .print(reply.message().getDescriptorForType(), reply.toByteArray());
    return Response.of(200, JSON, json.append("\n").toByteArray());
  }

  static Response refusal(StatusRuntimeException refusal) {
    return refusal(refusal.getStatus(), refusal.getTrailers());
  }

  static Response refusal(Status status, @Nullable Metadata trailers) {
    int httpStatus = number(trailers, Refusal.HTTP_STATUS).orElse(httpStatus(status.getCode()));
    ObjectNode body = error(status.getCode().name(), String.valueOf(status.getDescription()));
    Optional<Integer> hint = number(trailers, Refusal.PUSHBACK_MS);
    hint.ifPresent(waitMs -> body.put("retryAfterMs", waitMs));
    Response response = respond(httpStatus, body);
    hint.ifPresent(
        waitMs ->
            response.headers().addInt(HttpHeaderNames.RETRY_AFTER, Math.ceilDiv(waitMs, 1000)));
    if (status.getCode() == Status.Code.UNAUTHENTICATED) {
      response.headers().add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }

  /** For a request that is no call. */
  static Response status(int status) {
    String message =
        switch (status) {
          case 404 -> "There is no call at this path. Jobs are submitted with POST /v1/jobs.";
          case 405 -> "This path takes another HTTP method.";
          case 413 -> "There is no call with this path and method, so it takes no large body.";
          case 505 -> "gRPC needs HTTP/2.";
          default -> HttpResponseStatus.valueOf(status).reasonPhrase();
        };
    String code =
        switch (status) {
          case 404, 405, 505 -> Status.Code.UNIMPLEMENTED.name();
          default -> (status < 500 ? Status.Code.INVALID_ARGUMENT : Status.Code.UNAVAILABLE).name();
        };
    return respond(status, error(code, message));
  }

  private static ObjectNode error(String code, String message) {
    return JsonNodeFactory.instance.objectNode().put("code", code).put("message", message);
  }

  private static Response respond(int status, ObjectNode json) {
    return Response.of(status, JSON, (json + "\n").getBytes(UTF_8));
  }

  private static Optional<Integer> number(@Nullable Metadata trailers, Metadata.Key<String> key) {
    return Optional.ofNullable(trailers).map(given -> given.get(key)).map(Ints::tryParse);
  }

  /** For statuses that did not begin as a {@link Refusal}. */
  private static int httpStatus(Status.Code code) {
    return switch (code) {
      case INVALID_ARGUMENT -> 400;
      case UNIMPLEMENTED -> 501;
      case UNAVAILABLE, CANCELLED -> 503;
      case DEADLINE_EXCEEDED -> 504;
      default -> 500;
    };
  }
}
