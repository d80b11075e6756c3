package squall.client;

import java.util.ArrayDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a client's repeats from multiplying an overload. Once a server has refused a call, each
 * repeat must be earned, by calls that succeed or by a slow trickle. First attempts never wait.
 * Used only on the client's thread.
 */
final class RetryBudget {
  private static final long OVERLOAD_LASTS_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Thousands of clients may trickle at once, and each refusal costs a server. */
  private static final long TRICKLE_MS = 500;

  private static final double MOST_SAVED = 20;
  private static final double EARNED_BY_FIRST_ATTEMPT = 0.1;

  /** More than it cost, so that waiting calls leave ever faster once the servers have room. */
  private static final double EARNED_BY_REPEAT = 1.25;

  private final ScheduledExecutorService thread;
  private final ArrayDeque<Call<?, ?>> waiting = new ArrayDeque<>();
  private long refusedNanos = System.nanoTime() - OVERLOAD_LASTS_NANOS;
  private double saved = MOST_SAVED;
  private boolean trickleDue;

  RetryBudget(ScheduledExecutorService thread) {
    this.thread = thread;
  }

  void refused() {
    refusedNanos = System.nanoTime();
  }

  void succeeded(boolean repeated) {
    earn(repeated ? EARNED_BY_REPEAT : EARNED_BY_FIRST_ATTEMPT);
  }

  /** Has the call try again, now or when that has been earned. */
  void repeat(Call<?, ?> call) {
    waiting.add(call);
    earn(0);
  }

  private void earn(double amount) {
    saved = Math.min(MOST_SAVED, saved + amount);
    boolean overloaded = System.nanoTime() - refusedNanos < OVERLOAD_LASTS_NANOS;
    while (!waiting.isEmpty()
        && (saved >= 1 || !overloaded || !waiting.getFirst().awaitsRepeat())) {
      Call<?, ?> next = waiting.remove();
      if (next.awaitsRepeat()) {
        saved -= overloaded ? 1 : 0;
        next.attempt();
      }
    }
    if (!waiting.isEmpty() && !trickleDue) {
      trickleDue = true;
      var unused = thread.schedule(this::trickle, TRICKLE_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void trickle() {
    trickleDue = false;
    earn(1);
  }
}
