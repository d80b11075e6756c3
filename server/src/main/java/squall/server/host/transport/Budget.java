package squall.server.host.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import squall.api.Limits;
import squall.server.call.Refusal;
import squall.server.host.security.Tokens;

/**
 * Memory for open calls and their messages. A connection may take more only while it holds less
 * than a few times what is free, so the heaviest are refused first. A token, however many its
 * connections, must leave a part for the others. Any thread may use it.
 */
public final class Budget {
  /** Large requests cannot take the last quarter of the room, so small ones always pass them. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final int SHARE_OF_FREE = 4;
  private static final int TOKENS_SHARE_OF_FREE = 16;

  static final ReadyRefusals FULL = new ReadyRefusals("This server's memory for requests is full.");

  private final long limit;
  private final AtomicLong used = new AtomicLong();
  private final Map<Tokens.Pass, Account> accounts = new ConcurrentHashMap<>();

  Budget(long bytes) {
    limit = Math.max(bytes, (Limits.REQUEST_BYTES + (1 << 20)) * 4L / 3);
  }

  Account accountOf(Tokens.Pass pass) {
    return accounts.computeIfAbsent(pass, _ -> new Account());
  }

  /** Their calls can still give back what they hold. */
  void closeAccounts(Predicate<Tokens.Pass> which) {
    accounts.keySet().removeIf(which);
  }

  /** What one token holds. */
  final class Account {
    private final AtomicLong held = new AtomicLong();

    /** Takes more room for a request of this size in all, for a connection that holds some. */
    boolean tryCharge(long more, long requestBytes, long heldByConnection) {
      long free = limit - used.addAndGet(more);
      long heldByToken = held.getAndAdd(more);
      boolean fits = free >= (requestBytes > SMALL_BYTES ? limit / 4 : 0);
      if (fits
          && heldByConnection < SHARE_OF_FREE * (free + more)
          && heldByToken < TOKENS_SHARE_OF_FREE * (free + more)) {
        return true;
      }
      refund(more);
      return false;
    }

    void refund(long bytes) {
      held.addAndGet(-bytes);
      used.addAndGet(-bytes);
    }
  }

  public static Refusal tooLarge() {
    return Refusal.Kind.TOO_LARGE.because(
        "The request is over the limit of %d bytes. Send it in smaller parts."
            .formatted(Limits.REQUEST_BYTES));
  }
}
