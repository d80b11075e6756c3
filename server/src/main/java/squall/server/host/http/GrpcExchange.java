package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.server.call.Refusal;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.MessageReader;
import squall.server.host.transport.Outgoing;

/** One call as gRPC. */
final class GrpcExchange extends HttpExchange {
  private static final int HEADER_BYTES = 5;
  private static final Metadata.Key<byte[]> DETAILS =
      Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER);
  private static final AsciiString STATUS = AsciiString.cached("grpc-status");
  private static final Http2Headers HEADERS =
      ReadOnlyHttp2Headers.serverHeaders(
          false,
          HttpResponseStatus.OK.codeAsText(),
          HttpHeaderNames.CONTENT_TYPE,
          AsciiString.cached("application/grpc"),
          AsciiString.cached("grpc-accept-encoding"),
          AsciiString.cached("identity"));
  private static final Http2Headers SUCCESS =
      ReadOnlyHttp2Headers.trailers(false, STATUS, AsciiString.cached("0"));
  private static final CompletableFuture<?> ENCODED = CompletableFuture.completedFuture(true);

  private final Http2Connection.Stream stream;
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

  GrpcExchange(Http2Connection.Stream stream, ApiMethod endpoint) {
    super(stream, endpoint);
    this.stream = stream;
  }

  @Override
  void readBody(ByteBuf bytes) {
    reader.read(bytes);
  }

  @Override
  void discard() {
    reader.skipRest();
  }

  @Override
  void bodyEnded() {
    call.halfClose();
  }

  @Override
  public void send(Message message, Runnable sent) {
    if (!begun) {
      begun = true;
      stream.begin(HEADERS);
    }
    Outgoing part = Outgoing.of(message);
    stream.push(stream.add(HEADER_BYTES + part.size(), body(part))).addListener(_ -> sent.run());
  }

  @Override
  public CompletableFuture<?> reply(Outgoing reply, Runnable sent) {
    String leaders = leadersToTell();
    stream.answer(
        HEADERS,
        HEADER_BYTES + reply.size(),
        body(reply),
        leaders.isEmpty()
            ? SUCCESS
            : new DefaultHttp2Headers(false).add(SUCCESS).add(LEADERS, leaders),
        sent);
    return ENCODED;
  }

  /** A refusal is trailers alone, which tells a stock client that it may repeat the call. */
  @Override
  public void end(Status status, Metadata trailers, Runnable sent) {
    discard();
    Http2Headers headers = new DefaultHttp2Headers(false);
    if (!begun) {
      headers.add(HEADERS);
    }
    headers.addInt(STATUS, status.getCode().value());
    if (status.getDescription() != null) {
      headers.add("grpc-message", escape(status.getDescription()));
    }
    String pushback = trailers.get(Refusal.PUSHBACK_MS);
    byte[] details = trailers.get(DETAILS);
    if (pushback != null && details != null) {
      headers.add(Refusal.PUSHBACK_MS.name(), pushback);
      headers.add(DETAILS.name(), Base64.getEncoder().withoutPadding().encodeToString(details));
    }
    stream.end(headers, sent);
  }

  private static Consumer<ByteBuf> body(Outgoing message) {
    return buffer -> message.appendTo(buffer.writeByte(0).writeInt(message.size()));
  }

  private static String escape(String message) {
    StringBuilder escaped = new StringBuilder();
    for (byte b : message.getBytes(UTF_8)) {
      if (b >= ' ' && b <= '~' && b != '%') {
        escaped.append((char) b);
      } else {
        escaped.append('%').append(HexFormat.of().withUpperCase().toHexDigits(b));
      }
    }
    return escaped.toString();
  }
}
