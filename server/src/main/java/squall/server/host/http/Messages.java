package squall.server.host.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static squall.server.host.http.GrpcDialect.FRAME_BYTES;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.MessageLite;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpRequestWriter;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;
import squall.api.Limits;
import squall.server.call.Refusal;

/**
 * Reads one stream's messages within a budget. Each is charged from its first bytes until the
 * service asks for the next and the caller has taken its answers. A stream that finds no room is
 * ended, as merely not reading it would leave megabytes in each connection's buffers. The stream's
 * event loop owns it.
 */
final class Messages implements Subscriber<HttpObject> {
  /** A stream that keeps one message charged from one of these checks to the next is ended. */
  private static final long STUCK_MS = 30_000;

  /** Lets what came before a refused message be answered. It may be a renewal. */
  private static final long LAST_ANSWERS_MS = 250;

  /** Smaller answers are bounded by the charges for what they answer, and by the worker's slots. */
  private static final int LARGE_ANSWER_BYTES = 16 << 10;

  private final ServiceRequestContext call;
  private final Channel connection;
  private final Unsent unsent;
  private final EventLoop loop;
  private final Budget budget;
  private final Descriptor type;
  private final HttpRequestWriter whole;

  /** Oldest first. The last may be for a message that is still arriving. */
  private final ArrayDeque<Integer> charges = new ArrayDeque<>(2);

  private final ByteBuffer header = ByteBuffer.allocate(FRAME_BYTES);
  private ByteBuffer filling = header;
  private BooleanSupplier answersTaken = () -> true;
  private long asked;
  private long refunded;
  private long oldestAtCheck = -1;
  private boolean owesLargeAnswers;
  private boolean ended;

  Messages(ServiceRequestContext call, Budget budget, Unsent unsent, Descriptor type) {
    this.unsent = unsent;
    connection = requireNonNull(call.log().partial().channel());
    this.call = call;
    this.budget = budget;
    this.type = type;
    loop = call.eventLoop().withoutContext();
    whole = HttpRequest.streaming(call.request().headers());
  }

  /** Starts reading, and returns the request that the service is to read in its place. */
  HttpRequest open() {
    call.request().subscribe(this, loop, SubscriptionOption.WITH_POOLED_OBJECTS);
    Future<?> checks =
        loop.scheduleWithFixedDelay(this::checkStuck, STUCK_MS, STUCK_MS, MILLISECONDS);
    var _ =
        call.log()
            .whenComplete()
            .thenRunAsync(
                () -> {
                  checks.cancel(false);
                  stopReading();
                  whole.abort();
                  charges.forEach(budget::refund);
                  charges.clear();
                  forgetAnswers();
                },
                loop);
    return whole;
  }

  /** Starts the service's side, and learns from it when a message is done with. */
  <Q, R> ServerCall.Listener<Q> start(
      ServerCall<Q, R> served, Metadata headers, ServerCallHandler<Q, R> service) {
    answersTaken = served::isReady;
    ServerCall<Q, R> watched =
        new SimpleForwardingServerCall<>(served) {
          @Override
          public void request(int count) {
            if (loop.inEventLoop()) {
              asked += count;
              settle();
              super.request(count);
            } else {
              loop.execute(() -> request(count));
            }
          }

          @Override
          public void sendMessage(R answer) {
            // Here it is weighed off the service's loop, and in order with onReady.
            if (loop.inEventLoop()) {
              weigh(((MessageLite) answer).getSerializedSize());
              super.sendMessage(answer);
            } else {
              loop.execute(() -> sendMessage(answer));
            }
          }
        };
    return new SimpleForwardingServerCallListener<>(service.startCall(watched, headers)) {
      @Override
      public void onReady() {
        forgetAnswers();
        settle();
        super.onReady();
      }
    };
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(HttpObject part) {
    if (part instanceof HttpData data) {
      try (data) {
        read(data.byteBuf());
      } catch (Refusal refusal) {
        refuse(refusal);
      }
    }
  }

  @Override
  public void onError(Throwable failure) {
    whole.abort(failure);
  }

  @Override
  public void onComplete() {
    if (!ended) {
      whole.close();
    }
  }

  private void read(ByteBuf bytes) {
    while (!ended && bytes.isReadable()) {
      int count = Math.min(filling.remaining(), bytes.readableBytes());
      bytes.readBytes(filling.array(), filling.position(), count);
      filling.position(filling.position() + count);
      if (!header.hasRemaining()) {
        beginMessage(Integer.toUnsignedLong(header.getInt(1)));
      }
      if (!filling.hasRemaining()) {
        byte[] frame = filling.array();
        filling = header;
        Parts.check(type, frame, FRAME_BYTES);
        var _ = whole.tryWrite(HttpData.wrap(frame));
      }
    }
  }

  private void beginMessage(long length) {
    if (length > Limits.REQUEST_BYTES) {
      throw Budget.tooLarge();
    }
    int charge = Budget.OVERHEAD_BYTES + (int) length;
    budget.charge(charge, length);
    charges.addLast(charge);
    filling = ByteBuffer.allocate(FRAME_BYTES + (int) length).put(header.array());
    header.clear();
  }

  /** The service asks for one message at a time, so it is done with all but the last asked for. */
  private void settle() {
    while (refunded < asked - 1 && !charges.isEmpty() && answersTaken.getAsBoolean()) {
      budget.refund(charges.removeFirst());
      refunded++;
    }
  }

  private void weigh(int answerBytes) {
    if (answerBytes > LARGE_ANSWER_BYTES && !call.log().isComplete()) {
      owesLargeAnswers = true;
      unsent.add(connection, answerBytes);
    }
  }

  private void forgetAnswers() {
    if (owesLargeAnswers) {
      owesLargeAnswers = false;
      unsent.clear(connection);
    }
  }

  private void checkStuck() {
    if (oldestAtCheck == refunded) {
      refuse(Refusal.Kind.UNAVAILABLE.because("A message or its answer was too long on its way."));
    }
    oldestAtCheck = charges.isEmpty() ? -1 : refunded;
  }

  private void refuse(Refusal refusal) {
    stopReading();
    var _ = loop.schedule(() -> call.cancel(refusal.toStatus()), LAST_ANSWERS_MS, MILLISECONDS);
  }

  private void stopReading() {
    ended = true;
    filling = header;
  }
}
