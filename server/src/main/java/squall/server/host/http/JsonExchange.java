package squall.server.host.http;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.AsciiString;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import squall.api.Limits;
import squall.server.call.Calls;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.ClientConnection;

/** One call as JSON. */
final class JsonExchange extends HttpExchange {
  private static final int LARGE_BYTES = 64 << 10;
  private static final AsciiString SERVERS = AsciiString.cached("squall-servers");
  private static final AsciiString AVOID = AsciiString.cached("squall-avoid");
  private static final AsciiString POSITION = AsciiString.cached("squall-position");
  private static final byte[] EMPTY = new byte[0];

  /** Names and defaults make a page of small jobs about this many times its size as protobuf. */
  private static final int EXPANSION = 6;

  /** Encodes large replies, one at a time, so that they hold up no event loop. */
  private final Executor sideThread;

  private final CompletableFuture<HttpResponse> response = new CompletableFuture<>();

  /** Armeria would tell a second later, and in that second a parked pull could be granted jobs. */
  private final ChannelFutureListener onClose = _ -> call.cancel();

  private byte[] body = EMPTY;
  private int size;

  JsonExchange(ServiceRequestContext context, ApiMethod endpoint, Executor sideThread) {
    super(context, endpoint);
    this.sideThread = sideThread;
  }

  @Override
  HttpResponse response() {
    return HttpResponse.of(response);
  }

  @Override
  void recognised() {
    context.setAdditionalResponseHeader(SERVERS, ClientConnection.of(channel).serverUrls());
    if (ClientConnection.of(channel).shouldAvoid()) {
      context.setAdditionalResponseHeader(AVOID, "true");
      var _ = context.initiateConnectionShutdown(Duration.ZERO);
    }
  }

  @Override
  void opened() {
    String position = context.request().headers().get(POSITION);
    if (position != null) {
      ClientConnection.of(channel).hearPosition(position);
    }
    var _ = channel.closeFuture().addListener(onClose);
    long declared = Math.max(0, context.request().headers().contentLength());
    if (makeRoom(declared, declared)) {
      super.opened();
    }
  }

  @Override
  void read(ByteBuf bytes) {
    long needed = (long) size + bytes.readableBytes();
    if (needed <= body.length || makeRoom(needed, 2L * body.length)) {
      bytes.readBytes(body, size, bytes.readableBytes());
      size = (int) needed;
    }
  }

  private boolean makeRoom(long needed, long wished) {
    long capacity = Math.max(needed, Math.min(wished, Limits.REQUEST_BYTES));
    boolean reserved = call.reserve(capacity - body.length, capacity);
    if (reserved) {
      body = Arrays.copyOf(body, (int) capacity);
    }
    return reserved;
  }

  /** Lets go of the bytes, since a connection may hold on to its last call for long. */
  @Override
  public void onComplete() {
    byte[] whole = size >= body.length ? body : Arrays.copyOf(body, size);
    body = EMPTY;
    call.receive(whole);
  }

  @Override
  public int expansion() {
    return EXPANSION;
  }

  @Override
  public Message parse(ApiMethod endpoint, byte[] request) {
    return JsonRequests.parse(endpoint.prototype(), context, request);
  }

  @Override
  public void send(Message message, Runnable sent) {
    throw new UnsupportedOperationException("Streams have no form in JSON.");
  }

  @Override
  public CompletableFuture<?> reply(Message reply, Runnable sent) {
    return encode(reply)
        .exceptionally(failure -> JsonReplies.refusal(Calls.toStatus(Calls.cause(failure))))
        .thenAccept(encoded -> respond(encoded, sent));
  }

  @Override
  public void end(Status status, Metadata trailers, Runnable sent) {
    respond(JsonReplies.refusal(status, trailers), sent);
    // Or Armeria would keep the rest of the body until the caller has taken the refusal.
    listen();
  }

  @Override
  void discard() {
    body = EMPTY;
    var _ = channel.closeFuture().removeListener(onClose);
  }

  private void respond(HttpResponse encoded, Runnable sent) {
    discard();
    ClientConnection.of(channel)
        .nextPosition()
        .ifPresent(position -> context.setAdditionalResponseHeader(POSITION, position));
    response.complete(encoded);
    whenOver(sent);
  }

  /** Completes on the event loop. */
  private CompletableFuture<HttpResponse> encode(Message reply) {
    Supplier<HttpResponse> work = () -> JsonReplies.of(reply);
    return reply.getSerializedSize() < LARGE_BYTES
        ? CompletableFuture.supplyAsync(work, Runnable::run)
        : CompletableFuture.supplyAsync(work, sideThread).whenCompleteAsync((_, _) -> {}, loop);
  }
}
