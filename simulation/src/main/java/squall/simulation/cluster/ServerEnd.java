package squall.simulation.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Message;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.function.Consumer;
import squall.core.model.Codecs;

/** What a service answers one call through. A process that has ended reaches nobody by it. */
final class ServerEnd<T> extends ServerCallStreamObserver<T> {
  private final ServerProcess process;
  private final Consumer<T> onMessage;
  private final Consumer<StatusRuntimeException> onEnd;
  private Runnable onCancel = () -> {};
  private boolean closed;
  private boolean cancelled;

  ServerEnd(ServerProcess process, Consumer<T> onMessage, Consumer<StatusRuntimeException> onEnd) {
    this.process = process;
    this.onMessage = onMessage;
    this.onEnd = onEnd;
  }

  /** The caller has gone. */
  void cancel() {
    process.withFront(
        _ -> {
          if (!closed && !cancelled) {
            cancelled = true;
            onCancel.run();
          }
        });
  }

  void end(StatusRuntimeException how) {
    closed = true;
    process.closed(this);
    onEnd.accept(how);
  }

  @Override
  public void onNext(T message) {
    if (isHeard()) {
      onMessage.accept(asReceived(message));
    }
  }

  /** A service may leave part of its reply as bytes. */
  @SuppressWarnings("unchecked") // A message's own parser gives its own type.
  private static <T> T asReceived(T reply) {
    return reply instanceof Message sent && !sent.getUnknownFields().asMap().isEmpty()
        ? (T) Codecs.parse(sent.getParserForType(), sent.toByteString())
        : reply;
  }

  @Override
  public void onError(Throwable failure) {
    if (isHeard()) {
      end(Status.fromThrowable(failure).asRuntimeException(Status.trailersFromThrowable(failure)));
    }
  }

  @Override
  public void onCompleted() {
    onError(Status.OK.asRuntimeException());
  }

  private boolean isHeard() {
    boolean heard = process.isAlive() && !cancelled;
    checkState(!heard || !closed, "the call is already closed");
    return heard;
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public void setOnCancelHandler(Runnable handler) {
    onCancel = handler;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  // The simulated transport has no flow control and no compression.

  @Override
  public void setOnReadyHandler(Runnable handler) {}

  @Override
  public void request(int count) {}

  @Override
  public void disableAutoRequest() {}

  @Override
  public void disableAutoInboundFlowControl() {}

  @Override
  public void setMessageCompression(boolean enable) {}

  @Override
  public void setCompression(String compression) {}
}
