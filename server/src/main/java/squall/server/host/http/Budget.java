package squall.server.host.http;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import squall.api.Limits;
import squall.server.call.Refusal;

/** Memory for requests and messages that have not been dealt with. Any thread may use it. */
final class Budget {
  /** Stands for a request's headers and bookkeeping, so that empty ones are bounded too. */
  static final int OVERHEAD_BYTES = 1 << 10;

  /** Large requests cannot take the last of the room, so small ones always pass them. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final int MEAN_WAIT_MS = 500;

  private final long largeLimit;
  private final long smallLimit;
  private final AtomicLong used = new AtomicLong();

  Budget(long bytes) {
    largeLimit = Math.max(bytes * 3 / 4, Limits.REQUEST_BYTES + (1 << 20));
    smallLimit = largeLimit * 4 / 3;
  }

  /** Takes more room for a request of this size in all, or throws a {@link Refusal}. */
  void charge(long more, long requestBytes) {
    if (used.addAndGet(more) > (requestBytes > SMALL_BYTES ? largeLimit : smallLimit)) {
      used.addAndGet(-more);
      throw Refusal.overloaded(
          "This server's memory for requests is full.", MEAN_WAIT_MS, ThreadLocalRandom.current());
    }
  }

  void refund(long bytes) {
    used.addAndGet(-bytes);
  }

  static Refusal tooLarge() {
    return Refusal.Kind.TOO_LARGE.because(
        "The request is over the limit of %d bytes. Send it in smaller parts."
            .formatted(Limits.REQUEST_BYTES));
  }
}
