package squall.server.host.http;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpHeadersBuilder;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import com.linecorp.armeria.common.grpc.protocol.StatusMessageEscaper;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import squall.server.call.Refusal;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.MessageReader;

/** One call as gRPC. */
final class GrpcExchange extends HttpExchange {
  private static final int HEADER_BYTES = 5;
  private static final Metadata.Key<byte[]> DETAILS =
      Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER);
  private static final ResponseHeaders HEADERS =
      ResponseHeaders.builder(HttpStatus.OK)
          .add("content-type", "application/grpc")
          .add(GrpcHeaderNames.GRPC_ACCEPT_ENCODING, "identity")
          .build();
  private static final HttpHeaders SUCCESS = HttpHeaders.of(GrpcHeaderNames.GRPC_STATUS, "0");
  private static final CompletableFuture<?> ENCODED = CompletableFuture.completedFuture(true);

  private final HttpResponseWriter response = HttpResponse.streaming();
  private boolean begun;

  private final MessageReader reader =
      new MessageReader(HEADER_BYTES, 1) {
        @Override
        protected boolean accepts(ByteBuffer header, long length) {
          if (header.get(0) != 0) {
            call.fail(
                Status.UNIMPLEMENTED
                    .withDescription("This server takes no compressed requests.")
                    .asRuntimeException());
          }
          return call.reserve(length, length);
        }

        @Override
        protected void onMessage(ByteBuffer header, byte[] payload) {
          call.receive(payload);
        }
      };

  GrpcExchange(ServiceRequestContext context, ApiMethod endpoint) {
    super(context, endpoint);
  }

  @Override
  HttpResponse response() {
    return response;
  }

  @Override
  void read(ByteBuf bytes) {
    reader.read(bytes);
  }

  @Override
  void discard() {
    reader.skipRest();
  }

  @Override
  public void onComplete() {
    call.halfClose();
  }

  @Override
  public void send(Message message, Runnable sent) {
    write(message);
    var _ = response.whenConsumed().whenCompleteAsync((_, _) -> sent.run(), loop);
  }

  @Override
  public CompletableFuture<?> reply(Message reply, Runnable sent) {
    write(reply);
    finish(SUCCESS, sent);
    return ENCODED;
  }

  /** A refusal is trailers alone, which tells a stock client that it may repeat the call. */
  @Override
  public void end(Status status, Metadata trailers, Runnable sent) {
    discard();
    listen();
    HttpHeadersBuilder headers = begun ? HttpHeaders.builder() : HEADERS.toBuilder();
    headers.addInt(GrpcHeaderNames.GRPC_STATUS, status.getCode().value()).endOfStream(true);
    if (status.getDescription() != null) {
      headers.add(
          GrpcHeaderNames.GRPC_MESSAGE, StatusMessageEscaper.escape(status.getDescription()));
    }
    String pushback = trailers.get(Refusal.PUSHBACK_MS);
    byte[] details = trailers.get(DETAILS);
    if (pushback != null && details != null) {
      headers.add(Refusal.PUSHBACK_MS.name(), pushback);
      headers.add(DETAILS.name(), Base64.getEncoder().withoutPadding().encodeToString(details));
    }
    finish(headers.build(), sent);
  }

  private void write(Message message) {
    int length = message.getSerializedSize();
    byte[] frame = ByteBuffer.allocate(HEADER_BYTES + length).putInt(1, length).array();
    try {
      message.writeTo(CodedOutputStream.newInstance(frame, HEADER_BYTES, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!begun) {
      begun = response.tryWrite(HEADERS);
    }
    var _ = response.tryWrite(HttpData.wrap(frame));
  }

  private void finish(HttpHeaders trailers, Runnable sent) {
    var _ = response.tryWrite(trailers);
    response.close();
    whenOver(sent);
  }
}
