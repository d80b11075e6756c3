package squall.server.host.transport;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.host.security.Tokens;

/**
 * One call between a protocol and a service. It is charged to its class's budget from its first
 * byte until its last has left. Its connection's event loop owns it, but the service may use the
 * methods of {@link ServerCall} from any thread.
 */
public abstract sealed class IncomingCall extends ServerCall<Message, Message>
    permits SingleCall, StreamCall {
  final ApiMethod endpoint;
  final ClientConnection connection;
  final Exchange exchange;
  final CallLoop loop;
  CallClass callClass = CallClass.READ;
  int placeInLoop = OpenCalls.NOWHERE;
  long queuedMs;
  long begunMs;
  boolean inWindow;
  boolean heavy;
  long charged;
  int pageBytes = Limits.PAGE_BYTES;

  /** The protocol has been given its last words, or the client has left. */
  boolean ended;

  /** Its service has it, or may get it at any moment. */
  boolean handedOver;

  private final long startNanos = System.nanoTime();
  private Tokens.@Nullable Pass pass;
  private Budget.@Nullable Account account;
  private @Nullable Listener<Message> service;
  private volatile boolean cancelled;

  IncomingCall(ApiMethod endpoint, ClientConnection connection, Exchange exchange) {
    this.endpoint = endpoint;
    this.connection = connection;
    this.exchange = exchange;
    this.loop = connection.loop;
  }

  public static IncomingCall of(
      ApiMethod endpoint, ClientConnection connection, Exchange exchange) {
    return endpoint.isStream()
        ? new StreamCall(endpoint, connection, exchange)
        : new SingleCall(endpoint, connection, exchange);
  }

  /** Lets the call in or ends it, and says whether its request should be read. */
  public final boolean open(Tokens.Pass recognised) {
    guarded(
        () -> {
          loop.guard.check(connection, endpoint.access, recognised);
          pass = recognised;
          callClass = endpoint.classFor(recognised.token().getRole());
          account = loop.guard.budgetOf(callClass).accountOf(recognised);
          connection.carries(callClass);
          loop.open.add(this);
          loop.guard.openCalls.increment();
          opened();
        });
    return !ended;
  }

  /** Takes more room for a message of this size in all, or ends the call and returns false. */
  public final boolean reserve(long more, long messageBytes) {
    if (ended) {
      return false;
    }
    if (messageBytes > Limits.REQUEST_BYTES) {
      refuseMessage(Budget.tooLarge().toStatus());
      return false;
    }
    return reserveMessage(more, messageBytes);
  }

  /** A whole message, for which there is room. */
  public abstract void receive(byte[] message);

  /** The client will send no more. */
  public abstract void halfClose();

  /** The client has left. */
  public final void cancel() {
    if (end(Status.Code.CANCELLED)) {
      tellCancelled();
      release();
    }
  }

  /** Ends the call with an error that did not come from its service. */
  public final void fail(Throwable failure) {
    StatusRuntimeException error = Calls.toStatus(failure);
    boolean wasOpen = !ended;
    finish(error.getStatus(), requireNonNullElseGet(error.getTrailers(), Metadata::new));
    if (wasOpen) {
      tellCancelled();
    }
  }

  abstract void opened();

  abstract boolean reserveMessage(long more, long messageBytes);

  abstract void refuseMessage(StatusRuntimeException why);

  /** Its turn has come. */
  abstract void begin();

  /** Whether a request that waits to begin may hold many jobs. */
  boolean isLarge() {
    return false;
  }

  /** Called now and then. Ends a call whose message has made no progress since the last time. */
  abstract void checkStuck();

  /** Tells a stream's service if it may send more. */
  void tellIfReady() {}

  Context rootContext() {
    return Context.ROOT;
  }

  /** Whether anyone still waits for the answer. */
  final boolean isWanted() {
    if (!connection.channel.isActive()) {
      cancel();
    }
    return !ended;
  }

  /** A change that has begun is left to end, since this refusal says that nothing was saved. */
  final void checkToken() {
    boolean maySave = handedOver && endpoint.saves();
    if (!maySave && isRevoked()) {
      fail(revoked());
    }
  }

  /** Any thread may ask. */
  final boolean isRevoked() {
    return loop.guard.tokens.isRevoked(requireNonNull(pass));
  }

  final Refusal revoked() {
    return Tokens.revoked(requireNonNull(pass));
  }

  final boolean tryCharge(long more, long messageBytes) {
    long held = connection.charged[callClass.budget] - charged;
    if (!requireNonNull(account).tryCharge(more, messageBytes, held)) {
      return false;
    }
    charged += more;
    connection.charged[callClass.budget] += more;
    return true;
  }

  final void refund(long bytes) {
    charged -= bytes;
    connection.charged[callClass.budget] -= bytes;
    if (account != null) {
      account.refund(bytes);
    }
  }

  /** Frees what the call holds, once nothing of it is left in memory. */
  void release() {
    refund(charged);
    if (loop.open.remove(this)) {
      loop.guard.openCalls.decrement();
    }
  }

  /**
   * Starts the service's side, on any thread. Whatever it does for a single call, it does as the
   * caller.
   */
  final Listener<Message> startService(@Nullable Message onlyRequest) {
    Context caller =
        rootContext()
            .withValues(
                Caller.TOKEN,
                requireNonNull(pass).token(),
                Caller.PAGE_BYTES,
                pageBytes,
                Tokens.CALLER,
                pass,
                Caller.LOOP,
                loop.thread.inEventLoop() ? loop.lent : null);
    Context before = caller.attach();
    try {
      Listener<Message> started = endpoint.start(this);
      if (onlyRequest != null) {
        started.onMessage(onlyRequest);
        started.onHalfClose();
      }
      return started;
    } finally {
      caller.detach(before);
    }
  }

  /** From now on the service hears if its caller leaves, as it may have already. */
  final void attach(Listener<Message> started) {
    service = started;
    if (cancelled) {
      started.onCancel();
    }
  }

  /** Marks the call as ended, and says whether it was still open. */
  final boolean end(Status.Code code) {
    if (ended) {
      return false;
    }
    ended = true;
    endpoint.record(code, System.nanoTime() - startNanos);
    return true;
  }

  /** Ends the call with a status alone. */
  final void finish(Status status, Metadata trailers) {
    if (end(status.getCode())) {
      exchange.end(status, trailers, this::release);
    }
  }

  /** Whatever goes wrong in the step fails this call and no other. */
  final void guarded(Runnable step) {
    try {
      if (!ended) {
        step.run();
      }
    } catch (RuntimeException | StackOverflowError e) {
      fail(e);
    }
  }

  /** Runs a task on the event loop, unless the server has stopped. */
  final void later(Runnable task) {
    if (!loop.thread.isShuttingDown()) {
      loop.thread.execute(task);
    }
  }

  private void tellCancelled() {
    cancelled = true;
    if (service != null) {
      service.onCancel();
    }
  }

  @Override
  public final boolean isCancelled() {
    return cancelled;
  }

  @Override
  public final MethodDescriptor<Message, Message> getMethodDescriptor() {
    return endpoint.method();
  }

  @Override
  public final void sendHeaders(Metadata headers) {}
}
