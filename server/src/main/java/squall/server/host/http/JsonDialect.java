package squall.server.host.http;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.server.call.Refusal;

/**
 * One method's calls as JSON, handed to the very handler that serves gRPC.
 *
 * @param sideThread converts large messages, one at a time, so that they hold up no event loop and
 *     only one is ever spread out in memory
 */
record JsonDialect<Q, R>(
    ServerMethodDefinition<Q, R> method, Message prototype, Executor sideThread)
    implements Dialect {
  private static final int LARGE_BYTES = 64 << 10;

  @Override
  public int maxBodyBytes() {
    return Limits.REQUEST_BYTES;
  }

  @Override
  public CompletableFuture<HttpResponse> serve(ServiceRequestContext call, byte[] body) {
    // From here on the service's own timeouts apply, which lets a long poll wait.
    call.clearRequestTimeout();
    Executor home = body.length < LARGE_BYTES ? Runnable::run : call.eventLoop();
    return CompletableFuture.supplyAsync(
            () -> JsonRequests.parse(prototype, call, body), threadFor(body.length))
        .thenComposeAsync(request -> invoke(call, request), home)
        .thenCompose(
            reply ->
                CompletableFuture.supplyAsync(
                    () -> JsonReplies.of(reply),
                    reply.getSerializedSize() < LARGE_BYTES ? call.eventLoop() : sideThread));
  }

  @Override
  public HttpResponse refuse(ServiceRequestContext call, StatusRuntimeException refusal) {
    return JsonReplies.refusal(call, refusal);
  }

  private Executor threadFor(int bytes) {
    return bytes < LARGE_BYTES ? Runnable::run : sideThread;
  }

  @SuppressWarnings("unchecked") // The request was built from this method's own prototype.
  private CompletableFuture<Message> invoke(ServiceRequestContext context, Message request) {
    Call call = new Call();
    try (var _ = context.push()) {
      ServerCall.Listener<Q> listener =
          method.getServerCallHandler().startCall(call, new Metadata());
      listener.onMessage((Q) request);
      listener.onHalfClose();
      var _ = Connections.whenOver(context).thenRun(() -> call.finish(listener));
    }
    return call.reply;
  }

  /** Takes the handler's answer, on any thread. */
  private final class Call extends ServerCall<Q, R> {
    final CompletableFuture<Message> reply = new CompletableFuture<>();
    private @Nullable Message message;
    private volatile boolean left;

    /** A caller that has left must not be granted jobs, so the service is told. */
    void finish(Listener<Q> listener) {
      left = !reply.isDone();
      if (left) {
        reply.completeExceptionally(Refusal.Kind.UNAVAILABLE.because("The caller has left."));
        listener.onCancel();
      } else {
        listener.onComplete();
      }
    }

    @Override
    public void sendMessage(R sent) {
      message = (Message) sent;
    }

    @Override
    public void close(Status status, Metadata trailers) {
      if (status.isOk() && message != null) {
        reply.complete(message);
      } else {
        reply.completeExceptionally(status.asRuntimeException(trailers));
      }
    }

    @Override
    public boolean isCancelled() {
      return left;
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
      return method.getMethodDescriptor();
    }

    @Override
    public void request(int messages) {}

    @Override
    public void sendHeaders(Metadata headers) {}
  }
}
