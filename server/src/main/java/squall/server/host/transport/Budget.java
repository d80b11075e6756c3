package squall.server.host.transport;

import java.util.concurrent.atomic.AtomicLong;
import squall.api.Limits;
import squall.server.call.Refusal;

/**
 * Memory for open calls and their messages. A connection may take more only while it holds less
 * than a few times what is free, so the heaviest are refused first. Any thread may use it.
 */
public final class Budget {
  /** Large requests cannot take the last quarter of the room, so small ones always pass them. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final int SHARE_OF_FREE = 4;

  static final ReadyRefusals FULL = new ReadyRefusals("This server's memory for requests is full.");

  private final long limit;
  private final AtomicLong used = new AtomicLong();

  Budget(long bytes) {
    limit = Math.max(bytes, (Limits.REQUEST_BYTES + (1 << 20)) * 4L / 3);
  }

  /** Takes more room for a request of this size in all, for a connection that holds some. */
  boolean tryCharge(long more, long requestBytes, long heldByConnection) {
    long free = limit - used.addAndGet(more);
    boolean fits = free >= (requestBytes > SMALL_BYTES ? limit / 4 : 0);
    if (fits && heldByConnection < SHARE_OF_FREE * (free + more)) {
      return true;
    }
    refund(more);
    return false;
  }

  void refund(long bytes) {
    used.addAndGet(-bytes);
  }

  public static Refusal tooLarge() {
    return Refusal.Kind.TOO_LARGE.because(
        "The request is over the limit of %d bytes. Send it in smaller parts."
            .formatted(Limits.REQUEST_BYTES));
  }
}
