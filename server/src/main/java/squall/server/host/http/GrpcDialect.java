package squall.server.host.http;

import com.google.protobuf.Descriptors.Descriptor;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import com.linecorp.armeria.common.grpc.protocol.StatusMessageEscaper;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.server.call.Refusal;

/** One method's calls as gRPC, which Armeria's own service decodes. */
record GrpcDialect(HttpService service, Descriptor requestType) implements Dialect {
  static final int FRAME_BYTES = 5;
  private static final Metadata.Key<byte[]> DETAILS =
      Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER);

  @Override
  public int maxBodyBytes() {
    return Limits.REQUEST_BYTES + FRAME_BYTES;
  }

  @Override
  public CompletableFuture<HttpResponse> serve(ServiceRequestContext call, byte[] body) {
    Parts.check(requestType, body, FRAME_BYTES);
    return serve(call, HttpRequest.of(call.request().headers(), HttpData.wrap(body)));
  }

  CompletableFuture<HttpResponse> serve(ServiceRequestContext call, HttpRequest request) {
    try (var _ = call.push()) {
      return CompletableFuture.completedFuture(service.serve(call, request));
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * A call whose connection broke has been cancelled. Armeria would take a write to a vanished
   * machine for the service's own failure, and log it. Null leaves any other cause to Armeria.
   */
  static @Nullable Status statusOfLostCaller(Throwable cause) {
    return Exceptions.isExpected(cause) ? Status.CANCELLED.withCause(cause) : null;
  }

  /** As trailers alone, which tells a stock client that it may repeat the call. */
  @Override
  public HttpResponse refuse(ServiceRequestContext call, StatusRuntimeException refusal) {
    String message = String.valueOf(refusal.getStatus().getDescription());
    ResponseHeadersBuilder headers =
        ResponseHeaders.builder(HttpStatus.OK)
            .add("content-type", "application/grpc")
            .addInt(GrpcHeaderNames.GRPC_STATUS, refusal.getStatus().getCode().value())
            .add(GrpcHeaderNames.GRPC_MESSAGE, StatusMessageEscaper.escape(message))
            .endOfStream(true);
    Metadata trailers = refusal.getTrailers();
    String pushback = trailers == null ? null : trailers.get(Refusal.PUSHBACK_MS);
    byte[] details = trailers == null ? null : trailers.get(DETAILS);
    if (pushback != null && details != null) {
      headers.add(Refusal.PUSHBACK_MS.name(), pushback);
      headers.add(DETAILS.name(), Base64.getEncoder().withoutPadding().encodeToString(details));
    }
    return HttpResponse.of(headers.build());
  }
}
