package squall.core.state.usage;

import com.google.common.math.LongMath;

/**
 * What some running attempts have run up, each at its own rate, with no walk over them. The sums
 * may wrap around: their difference is then still right, or too low if it is itself too large.
 */
final class Accrual {
  private long rate;

  /** Over the attempts: the rate times the start, on the lease clock. */
  private long started;

  /** What they have been charged so far. */
  private long advance;

  private long correction;

  Accrual(long advance) {
    this.advance = advance;
  }

  long rate() {
    return rate;
  }

  long advance() {
    return advance;
  }

  /** A negative rate counts an attempt out. */
  void count(long ownRate, long startedMs) {
    rate += ownRate;
    started += ownRate * startedMs;
  }

  /** Returns what is left to charge for an attempt that ends, after the advance. */
  long end(long ownRate, long ranMs, boolean isLast) {
    long whole = LongMath.saturatedMultiply(ownRate, ranMs);
    long paid = isLast ? advance : Math.min(whole, advance);
    advance -= paid;
    return whole - paid;
  }

  /** As if every attempt had been running until then. */
  long soFar(long untilMs) {
    return Math.max(0, rate * untilMs - started);
  }

  /** For the next {@link #advanceTo} only: an attempt had run for so much longer than that. */
  void correct(long ownRate, long ms) {
    correction += ownRate * ms;
  }

  /** Returns what is to be charged. */
  long advanceTo(long untilMs) {
    long more = Math.max(0, Math.max(0, rate * untilMs - started + correction) - advance);
    advance += more;
    correction = 0;
    return more;
  }
}
