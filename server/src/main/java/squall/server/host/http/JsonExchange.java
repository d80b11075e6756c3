package squall.server.host.http;

import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import squall.api.Limits;
import squall.server.call.Calls;
import squall.server.host.security.Tokens;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.ClientConnection;
import squall.server.host.transport.Outgoing;

/** One call as JSON. */
final class JsonExchange extends HttpExchange {
  private static final int LARGE_BYTES = 64 << 10;
  private static final AsciiString SERVERS = AsciiString.cached("squall-servers");
  private static final AsciiString AVOID = AsciiString.cached("squall-avoid");
  private static final AsciiString POSITION = AsciiString.cached("squall-position");

  /** Proxies allow 4 KiB for all the headers of a reply. */
  private static final int POSITION_PARTS = 3;

  private static final byte[] EMPTY = new byte[0];

  /** Names and defaults make a page of small jobs about this many times its size as protobuf. */
  private static final int EXPANSION = 6;

  /** Encodes large replies, one at a time, so that they hold up no event loop. */
  private final Executor sideThread;

  private final JsonRequests.Head head;
  private boolean recognised;
  private byte[] body = EMPTY;
  private int size;

  JsonExchange(Request request, JsonRequests.Head head, ApiMethod endpoint, Executor sideThread) {
    super(request, endpoint);
    this.head = head;
    this.sideThread = sideThread;
  }

  @Override
  boolean open(Tokens.Pass pass) {
    recognised = true;
    if (!super.open(pass)) {
      return false;
    }
    String position = request.header(POSITION);
    if (position != null) {
      request.connection.hearPosition(position);
    }
    long declared = request.declaredBytes();
    return makeRoom(declared, declared);
  }

  @Override
  void readBody(ByteBuf bytes) {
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
  void bodyEnded() {
    byte[] whole = size >= body.length ? body : Arrays.copyOf(body, size);
    body = EMPTY;
    call.receive(whole);
  }

  @Override
  public int expansion() {
    return EXPANSION;
  }

  @Override
  public Message parse(ApiMethod endpoint, byte[] json) {
    return JsonRequests.parse(endpoint.prototype(), head, json);
  }

  @Override
  public void send(Message message, Runnable sent) {
    throw new UnsupportedOperationException("Streams have no form in JSON.");
  }

  @Override
  public CompletableFuture<?> reply(Outgoing reply, Runnable sent) {
    return encode(reply)
        .exceptionally(failure -> JsonReplies.refusal(Calls.toStatus(Calls.cause(failure))))
        .thenAccept(encoded -> respond(encoded, sent));
  }

  @Override
  public void end(Status status, Metadata trailers, Runnable sent) {
    respond(JsonReplies.refusal(status, trailers), sent);
  }

  @Override
  void discard() {
    body = EMPTY;
  }

  private void respond(Response response, Runnable sent) {
    discard();
    ClientConnection connection = request.connection;
    connection
        .nextPosition(POSITION_PARTS)
        .ifPresent(position -> response.headers().add(POSITION, position));
    if (recognised) {
      response.headers().add(SERVERS, connection.serverUrls());
    }
    String leaders = recognised ? leadersToTell() : "";
    if (!leaders.isEmpty()) {
      response.headers().add(LEADERS, leaders);
    }
    if (recognised && connection.shouldAvoid()) {
      response.headers().add(AVOID, "true");
      request.makeLast();
    }
    request.respond(response, sent);
  }

  /** Completes on the event loop. */
  private CompletableFuture<Response> encode(Outgoing reply) {
    Supplier<Response> work = () -> JsonReplies.of(reply);
    return reply.size() < LARGE_BYTES
        ? CompletableFuture.supplyAsync(work, Runnable::run)
        : CompletableFuture.supplyAsync(work, sideThread)
            .whenCompleteAsync((_, _) -> {}, request.connection.thread());
  }
}
