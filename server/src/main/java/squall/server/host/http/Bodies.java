package squall.server.host.http;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;
import squall.server.call.Refusal;

/**
 * Reads request bodies within a budget. Each is charged before it is read, until it is done with.
 */
final class Bodies {
  private final Budget budget;

  Bodies(Budget budget) {
    this.budget = budget;
  }

  /** Hands the whole body to the dialect, or fails with a {@link Refusal}. On the event loop. */
  CompletableFuture<HttpResponse> read(ServiceRequestContext call, Dialect dialect) {
    Body body = new Body(dialect.maxBodyBytes());
    body.makeRoom(Math.max(0, call.request().headers().contentLength()), 0);
    call.request().subscribe(body, call.eventLoop(), SubscriptionOption.WITH_POOLED_OBJECTS);
    CompletableFuture<HttpResponse> reply =
        body.whole.thenCompose(_ -> dialect.serve(call, body.take()));
    // A caller may leave while its body still waits to be parsed.
    var _ =
        CompletableFuture.allOf(reply, call.log().whenComplete())
            .whenComplete((_, _) -> body.refund());
    return reply;
  }

  /** One body on its way in. Its event loop owns it until it is whole or has failed. */
  private final class Body implements Subscriber<HttpObject> {
    final CompletableFuture<Boolean> whole = new CompletableFuture<>();
    private final int maxBytes;
    private byte[] bytes = new byte[0];
    private int size;
    private long charged;

    Body(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    /** Room for {@code needed} bytes, and for {@code wished} within the limit on one request. */
    void makeRoom(long needed, long wished) {
      if (needed > maxBytes) {
        throw Budget.tooLarge();
      }
      int capacity = Math.clamp(wished, (int) needed, maxBytes);
      long more = Budget.OVERHEAD_BYTES + capacity - charged;
      budget.charge(more, capacity);
      charged += more;
      bytes = Arrays.copyOf(bytes, capacity);
    }

    /** Lets go of the bytes, since a connection may hold on to its last call for long. */
    byte[] take() {
      byte[] taken = size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
      bytes = new byte[0];
      return taken;
    }

    void refund() {
      budget.refund(charged);
      charged = 0;
    }

    @Override
    public void onSubscribe(Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(HttpObject part) {
      if (part instanceof HttpData data) {
        try (data) {
          if (!whole.isDone()) {
            append(data);
          }
        } catch (Refusal refusal) {
          fail(refusal);
        }
      }
    }

    @Override
    public void onError(Throwable failure) {
      fail(Refusal.Kind.UNAVAILABLE.because("The request did not arrive whole, in time."));
    }

    @Override
    public void onComplete() {
      whole.complete(true);
    }

    private void append(HttpData data) {
      if (size + data.length() > bytes.length) {
        makeRoom((long) size + data.length(), 2L * bytes.length);
      }
      data.byteBuf().readBytes(bytes, size, data.length());
      size += data.length();
    }

    private void fail(Refusal refusal) {
      if (!whole.isDone()) {
        bytes = new byte[0];
        refund();
        whole.completeExceptionally(refusal);
      }
    }
  }
}
