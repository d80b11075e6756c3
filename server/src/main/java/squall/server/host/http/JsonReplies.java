package squall.server.host.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.util.JsonFormat;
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
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.Counts;
import squall.api.GetJobsReply;
import squall.api.Job;
import squall.server.call.Refusal;

/** Replies and errors as JSON, Armeria's own errors included. */
final class JsonReplies implements ServerErrorHandler {
  private static final Logger LOG = LoggerFactory.getLogger(JsonReplies.class);
  private static final Pattern QUOTED_NUMBER = Pattern.compile("\"(\\d+)\"");
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer().alwaysPrintFieldsWithNoPresence().omittingInsignificantWhitespace();

  static HttpResponse of(Message reply) {
    try {
      return respond(ResponseHeaders.builder(HttpStatus.OK), print(reply)).toHttpResponse();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A reply has no form in JSON.", e);
    }
  }

  /** Counts stay far below 2^53, so they are plain numbers, like a sweep's. */
  private static String print(Message reply) throws InvalidProtocolBufferException {
    if (reply instanceof GetJobsReply jobs && jobs.getJobsCount() == 0) {
      return printInTurn(jobs.getUnknownFields().getField(GetJobsReply.JOBS_FIELD_NUMBER));
    }
    String json = PRINTER.print(whole(reply));
    return reply instanceof Counts ? QUOTED_NUMBER.matcher(json).replaceAll("$1") : json;
  }

  /** Parsed all together, the jobs of the largest reply could take a GiB. */
  private static String printInTurn(UnknownFieldSet.Field jobs)
      throws InvalidProtocolBufferException {
    StringJoiner json = new StringJoiner(",", "{\"jobs\":[", "]}");
    for (ByteString job : jobs.getLengthDelimitedList()) {
      json.add(PRINTER.print(Job.parseFrom(job)));
    }
    return json.toString();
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
    headers.contentType(MediaType.JSON).add(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff");
    return AggregatedHttpResponse.of(headers.build(), HttpData.ofUtf8(json + "\n"));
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

  /** A service may leave part of its reply as bytes, which only JSON needs to have parsed. */
  private static Message whole(Message reply) throws InvalidProtocolBufferException {
    return reply.getUnknownFields().asMap().isEmpty()
        ? reply
        : reply.getParserForType().parseFrom(reply.toByteString());
  }
}
