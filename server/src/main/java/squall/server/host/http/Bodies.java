package squall.server.host.http;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import squall.api.Limits;
import squall.server.call.Calls;
import squall.server.call.Refusal;

/** Reads request bodies within a budget. Each is charged as it arrives, until it is answered. */
final class Bodies {
  /** Stands for a call's headers and bookkeeping, so that empty bodies are bounded too. */
  private static final int BYTES_PER_CALL = 1 << 10;

  /** Large bodies cannot take the last of the room, so small calls always pass them. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final int GRPC_FRAME_BYTES = 5;
  private static final int MEAN_WAIT_MS = 500;

  private final long largeLimit;
  private final long smallLimit;
  private final AtomicLong used = new AtomicLong();

  Bodies(long bytes) {
    largeLimit = Math.max(bytes * 3 / 4, Limits.REQUEST_BYTES + SMALL_BYTES);
    smallLimit = largeLimit * 4 / 3;
  }

  /** Fails with a {@link Refusal}. Call it on the call's event loop. */
  CompletableFuture<byte[]> read(ServiceRequestContext call, HttpRequest request) {
    checkSize(request.headers().contentLength());
    Charge charge = new Charge();
    var _ = call.log().whenComplete().thenRun(charge::refund);
    charge.add(BYTES_PER_CALL);
    return request
        .peekData(charge::addPart)
        .aggregate(call.eventLoop())
        .handle(
            (whole, failure) -> {
              if (failure == null) {
                return whole.content().array();
              }
              charge.refund();
              throw Calls.cause(failure) instanceof Refusal refusal
                  ? refusal
                  : Refusal.Kind.UNAVAILABLE.because("The request did not arrive whole, in time.");
            });
  }

  private static void checkSize(long bytes) {
    if (bytes > Limits.REQUEST_BYTES + GRPC_FRAME_BYTES) {
      throw Refusal.Kind.TOO_LARGE.because(
          "The request is over the limit of %d bytes. Send it in smaller parts."
              .formatted(Limits.REQUEST_BYTES));
    }
  }

  /** One call's share. Its event loop owns it. */
  private final class Charge {
    private long bytes;

    void addPart(HttpData part) {
      checkSize(bytes - BYTES_PER_CALL + part.length());
      add(part.length());
    }

    void add(int more) {
      bytes += more;
      if (used.addAndGet(more) > (bytes > SMALL_BYTES ? largeLimit : smallLimit)) {
        refund();
        throw Refusal.overloaded(
            "This server's memory for requests is full.",
            MEAN_WAIT_MS,
            ThreadLocalRandom.current());
      }
    }

    void refund() {
      used.addAndGet(-bytes);
      bytes = 0;
    }
  }
}
