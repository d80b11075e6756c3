package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.server.call.Caller;
import squall.server.call.Refusal;

/**
 * A worker's stream. Each message is charged from its first bytes until the service asks for the
 * next. A stream that finds no room is ended, as merely not reading it would leave megabytes in
 * each connection's buffers.
 */
final class StreamCall extends IncomingCall {
  /** Stands for a message's bookkeeping, so that empty ones are bounded too. */
  private static final long OVERHEAD_BYTES = 512;

  /** Lets what came before a refused message be answered. It may be a renewal. */
  private static final long LAST_ANSWERS_MS = 250;

  /** With this much unsent, the service is asked to make no more that can wait. */
  private static final long BACKED_UP_BYTES = 1 << 20;

  private final ArrayDeque<byte[]> unread = new ArrayDeque<>(1);
  private @Nullable Listener<Message> service;
  private @Nullable Consumer<byte[]> reader;
  private long demand;

  /** The charge for messages that the service has been given. */
  private long deliveredBytes;

  private final AtomicLong unsentBytes = new AtomicLong();

  private boolean refusing;
  private boolean halfClosed;
  private boolean delivering;
  private boolean stuckAtCheck;

  StreamCall(ApiMethod endpoint, ClientConnection connection, Exchange exchange) {
    super(endpoint, connection, exchange);
  }

  @Override
  void opened() {
    loop.guard.checkRoomForStream();
    begin();
  }

  @Override
  void begin() {
    service = startService(null);
    attach(service);
    loop.guard.openStreams.incrementAndGet();
    connection.streams++;
  }

  @Override
  Context rootContext() {
    return Context.ROOT.withValue(Caller.STREAM_BYTES, wanted -> reader = wanted);
  }

  @Override
  boolean reserveMessage(long more, long messageBytes) {
    if (!refusing && !tryCharge(OVERHEAD_BYTES + more, messageBytes)) {
      refuseMessage(Budget.FULL.pick());
    }
    return !refusing;
  }

  @Override
  void refuseMessage(StatusRuntimeException why) {
    if (!refusing) {
      refusing = true;
      var _ = loop.thread.schedule(() -> fail(why), LAST_ANSWERS_MS, MILLISECONDS);
    }
  }

  @Override
  public void receive(byte[] message) {
    if (!ended) {
      unread.add(message);
      guarded(this::deliver);
    }
  }

  @Override
  public void halfClose() {
    halfClosed = !refusing;
    guarded(this::deliver);
  }

  private void deliver() {
    Listener<Message> listener = service;
    if (listener == null || delivering) {
      return;
    }
    delivering = true;
    while (demand > 0 && !unread.isEmpty()) {
      byte[] message = unread.remove();
      demand--;
      deliveredBytes += OVERHEAD_BYTES + message.length;
      if (reader == null) {
        listener.onMessage(endpoint.parse(message));
      } else {
        Parts.check(endpoint.prototype().getDescriptorForType(), message);
        reader.accept(message);
      }
    }
    delivering = false;
    if (halfClosed && unread.isEmpty()) {
      halfClosed = false;
      listener.onHalfClose();
    }
  }

  @Override
  void checkStuck() {
    if (stuckAtCheck && charged > 0) {
      fail(Refusal.Kind.UNAVAILABLE.because("A message was too long on its way."));
    }
    stuckAtCheck = charged > 0;
  }

  @Override
  void release() {
    if (service != null) {
      service = null;
      loop.guard.openStreams.decrementAndGet();
      connection.streams--;
    }
    unread.clear();
    super.release();
  }

  @Override
  public void request(int count) {
    if (!loop.thread.inEventLoop()) {
      later(() -> request(count));
    } else if (!ended) {
      refund(deliveredBytes);
      deliveredBytes = 0;
      stuckAtCheck = false;
      demand += count;
      guarded(this::deliver);
    }
  }

  @Override
  public void sendMessage(Message message) {
    later(() -> guarded(() -> send(message)));
  }

  private void send(Message message) {
    long bytes = OVERHEAD_BYTES + message.getSerializedSize();
    loop.unsent.add(connection, bytes);
    loop.backlog.add(bytes);
    unsentBytes.addAndGet(bytes);
    exchange.send(message, () -> sent(bytes));
  }

  private void sent(long bytes) {
    loop.unsent.sent(connection, bytes);
    loop.backlog.sent(bytes);
    if (unsentBytes.getAndAdd(-bytes) >= BACKED_UP_BYTES) {
      tellIfReady();
    }
  }

  @Override
  void tellIfReady() {
    if (isReady() && !ended && service != null) {
      service.onReady();
    }
  }

  @Override
  public boolean isReady() {
    return unsentBytes.get() < BACKED_UP_BYTES && !loop.backlog.isFull();
  }

  @Override
  public void close(Status status, Metadata trailers) {
    later(() -> finish(status, trailers));
  }
}
