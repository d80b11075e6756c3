package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.ShuttingDownException;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpResponseException;
import com.linecorp.armeria.server.HttpStatusException;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.Counts;
import squall.api.json.JsonPrinter;
import squall.api.json.JsonPrinter.Numbers;
import squall.server.call.Refusal;

/** Replies and errors as JSON, Armeria's own errors included. */
final class JsonReplies implements ServerErrorHandler {
  private static final Logger LOG = LoggerFactory.getLogger(JsonReplies.class);

  /** Counts stay far below 2^53, so they are plain numbers. */
  static HttpResponse of(Message reply) {
    Numbers numbers = reply instanceof Counts ? Numbers.PLAIN : Numbers.STANDARD;
    var json = new JsonPrinter(numbers, 1024 + 2 * reply.getSerializedSize()).print(reply);
    return respond(ResponseHeaders.builder(HttpStatus.OK), json.append("\n").toByteArray())
        .toHttpResponse();
  }

  static HttpResponse refusal(StatusRuntimeException refusal) {
    return refusal(refusal.getStatus(), refusal.getTrailers());
  }

  static HttpResponse refusal(Status status, @Nullable Metadata trailers) {
    int httpStatus = number(trailers, Refusal.HTTP_STATUS).orElse(httpStatus(status.getCode()));
    ResponseHeadersBuilder headers = ResponseHeaders.builder(httpStatus);
    ObjectNode body = error(status.getCode().name(), String.valueOf(status.getDescription()));
    number(trailers, Refusal.PUSHBACK_MS)
        .ifPresent(
            waitMs -> {
              headers.addInt(HttpHeaderNames.RETRY_AFTER, Math.ceilDiv(waitMs, 1000));
              body.put("retryAfterMs", waitMs);
            });
    if (status.getCode() == Status.Code.UNAUTHENTICATED) {
      headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return respond(headers, body.toString()).toHttpResponse();
  }

  @Override
  public @Nullable HttpResponse onServiceException(ServiceRequestContext call, Throwable cause) {
    if (!isRoutine(cause)) {
      LOG.error("A call to {} failed", call.config().route().patternString(), cause);
    }
    return null;
  }

  @Override
  public AggregatedHttpResponse renderStatus(
      @Nullable ServiceRequestContext call,
      ServiceConfig config,
      @Nullable RequestHeaders headers,
      HttpStatus status,
      @Nullable String description,
      @Nullable Throwable cause) {
    return status(status, description);
  }

  static AggregatedHttpResponse status(HttpStatus status, @Nullable String description) {
    String message =
        switch (status.code()) {
          case 404 -> "There is no call at this path. Jobs are submitted with POST /v1/jobs.";
          case 405 -> "This path takes another HTTP method.";
          case 413 -> "There is no call with this path and method, so it takes no large body.";
          default -> description == null ? status.reasonPhrase() : description;
        };
    String code =
        switch (status.code()) {
          case 404, 405 -> Status.Code.UNIMPLEMENTED.name();
          default ->
              (status.isClientError() ? Status.Code.INVALID_ARGUMENT : Status.Code.UNAVAILABLE)
                  .name();
        };
    return respond(ResponseHeaders.builder(status), error(code, message).toString());
  }

  /** Clients hedge by cancelling, workers move by it, and machines vanish in the midst of calls. */
  private static boolean isRoutine(Throwable cause) {
    return Exceptions.isStreamCancelling(cause)
        || Exceptions.isExpected(cause)
        || cause instanceof HttpStatusException
        || cause instanceof HttpResponseException
        || cause instanceof ShuttingDownException;
  }

  private static ObjectNode error(String code, String message) {
    return JsonNodeFactory.instance.objectNode().put("code", code).put("message", message);
  }

  private static AggregatedHttpResponse respond(ResponseHeadersBuilder headers, String json) {
    return respond(headers, (json + "\n").getBytes(UTF_8));
  }

  private static AggregatedHttpResponse respond(ResponseHeadersBuilder headers, byte[] json) {
    headers.contentType(MediaType.JSON).add(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff");
    return AggregatedHttpResponse.of(headers.build(), HttpData.wrap(json));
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
