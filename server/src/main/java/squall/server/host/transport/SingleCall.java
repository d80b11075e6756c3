package squall.server.host.transport;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal;

/** A call with one request and one reply. It waits for its turn before its request is parsed. */
final class SingleCall extends IncomingCall {
  /** A smaller reply fits in the room that its call already has. */
  private static final int SMALL_REPLY_BYTES = 2 << 10;

  private static final int SMALLEST_PAGE_BYTES = 64 << 10;

  private byte @Nullable [] request;
  private @Nullable Message reply;
  private ByteString encoded = ByteString.EMPTY;
  private boolean received;
  private boolean lateAtCheck;
  private boolean parsing;

  SingleCall(ApiMethod endpoint, ClientConnection connection, Exchange exchange) {
    super(endpoint, connection, exchange);
  }

  @Override
  void opened() {
    if (loop.guard.isBetterElsewhere(endpoint)) {
      fail(CallGuard.catchingUp());
    } else if (queue().isOverShare(connection)) {
      fail(callClass.tooMany.pick());
    } else if (!tryCharge(exchange.overheadBytes() + SMALL_REPLY_BYTES, 0)) {
      queue().refuse(this, Budget.FULL);
    }
  }

  @Override
  boolean reserveMessage(long more, long messageBytes) {
    if (received) {
      fail(Refusal.Kind.INVALID.because("This call takes only one request."));
    } else if (!tryCharge(more, messageBytes)) {
      queue().refuse(this, Budget.FULL);
    }
    return !ended;
  }

  @Override
  void refuseMessage(StatusRuntimeException why) {
    fail(why);
  }

  @Override
  public void receive(byte[] message) {
    if (!ended) {
      received = true;
      request = message;
      queue().add(this);
      loop.wake();
    }
  }

  @Override
  boolean isLarge() {
    return request != null && request.length >= Unpackers.LARGE_BYTES;
  }

  @Override
  public void halfClose() {
    if (!received) {
      fail(Refusal.Kind.INVALID.because("The call ended before its request was whole."));
    }
  }

  @Override
  Context rootContext() {
    return Context.ROOT.withValue(Caller.REPLY_BYTES, bytes -> encoded = bytes);
  }

  @Override
  void begin() {
    byte[] bytes = requireNonNull(request);
    request = null;
    if (callClass == CallClass.PAGE && !findRoomForPage()) {
      queue().refuse(this, UnsentReplies.FULL);
      answered();
      return;
    }
    parsing = true;
    Calls.whenDone(
        tokensAreKnown().thenCompose(known -> handOver(bytes, known)),
        service -> afterParsing(() -> attach(service)),
        failure -> afterParsing(() -> guarded(() -> fail(failure))));
  }

  private CompletableFuture<Boolean> tokensAreKnown() {
    return endpoint.needsFreshToken()
        ? loop.guard.tokens.catchUp(loop.thread)
        : CompletableFuture.completedFuture(true);
  }

  /** Completes on the event loop. An operator must be able to mend a cluster with no majority. */
  private CompletableFuture<Listener<Message>> handOver(byte[] bytes, boolean tokensAreKnown) {
    if (!tokensAreKnown && !endpoint.isVital()) {
      throw CallGuard.cutOff();
    }
    handedOver = true;
    if (bytes.length < Unpackers.LARGE_BYTES && callClass != CallClass.SCRIPTS) {
      return CompletableFuture.completedFuture(unpack(bytes));
    }
    long dueMs = queuedMs + callClass.longestWaitMs;
    return CompletableFuture.supplyAsync(
            () -> {
              if (queue().nowMs() > dueMs) {
                throw callClass.tooMany.pick();
              }
              return unpack(bytes);
            },
            loop.guard.unpackers.apply(callClass))
        .whenCompleteAsync((_, _) -> {}, this::later);
  }

  private Listener<Message> unpack(byte[] bytes) {
    if (isCancelled()) {
      throw Status.CANCELLED.asRuntimeException();
    }
    Message parsed = exchange.parse(endpoint, bytes);
    if (isRevoked()) {
      throw revoked();
    }
    return startService(parsed);
  }

  /** The more callers wait for pages or have yet to take theirs, the smaller each is. */
  private boolean findRoomForPage() {
    int rivals = queue().waiting() + loop.unsent.connectionsBehind();
    pageBytes = Math.max(SMALLEST_PAGE_BYTES, Limits.PAGE_BYTES / (1 + rivals));
    return loop.unsent.hasRoomForPage(connection, pageBytes);
  }

  private void afterParsing(Runnable step) {
    parsing = false;
    if (ended) {
      release();
    }
    step.run();
    if (ended) {
      answered();
    }
  }

  @Override
  void checkStuck() {
    if (lateAtCheck && !received) {
      fail(Refusal.Kind.UNAVAILABLE.because("The request did not arrive whole, in time."));
    }
    lateAtCheck = true;
  }

  /** A caller may leave while its request still waits to be parsed. */
  @Override
  void release() {
    request = null;
    if (!parsing) {
      super.release();
    }
    // A page is made whether or not its caller waits, and a parked pull may never be answered.
    if (callClass != CallClass.PAGE) {
      answered();
    }
  }

  @Override
  public void request(int count) {}

  @Override
  public void sendMessage(Message message) {
    reply = message;
  }

  @Override
  public void close(Status status, Metadata trailers) {
    Outgoing answer = reply == null ? null : new Outgoing(reply, encoded);
    reply = null;
    encoded = ByteString.EMPTY;
    later(
        () -> {
          if (ended || answer == null || !status.isOk()) {
            finish(status, trailers);
            answered();
          } else {
            send(answer);
          }
        });
  }

  private void send(Outgoing answer) {
    long replyBytes = (long) answer.size() * exchange.expansion();
    boolean large = replyBytes > SMALL_REPLY_BYTES;
    long bytes = replyBytes + exchange.overheadBytes();
    if (large
        && endpoint.isRead()
        && callClass != CallClass.ADMINISTRATION
        && !loop.unsent.hasRoomForRead(connection, bytes)) {
      queue().refuse(this, UnsentReplies.FULL);
      answered();
      return;
    }
    if (large) {
      refund(charged);
      loop.unsent.add(connection, bytes);
    }
    end(Status.Code.OK);
    Runnable sent =
        () -> {
          if (large) {
            loop.unsent.sent(connection, bytes);
          }
          release();
        };
    var _ = exchange.reply(answer, sent).whenComplete((_, _) -> answered());
  }

  private void answered() {
    queue().answered(this);
  }

  private CallQueue queue() {
    return loop.queueOf(callClass);
  }
}
