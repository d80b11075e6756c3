package squall.server.lease;

import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import squall.api.Credit;
import squall.api.Limits;
import squall.platform.Loop;

/**
 * Grants workers the credit that they send checkpoints against. Its one level, in bytes a second,
 * halves while entries are slow and otherwise grows. Light saves may take all of that, and heavy
 * ones as much again, up to the server's setting. The front's loop owns it.
 */
final class Credits {
  /** A message's worth of saves, and the one that takes it past that. */
  static final int LARGEST_BYTES = (256 << 10) + Limits.CHECKPOINT_BYTES;

  /** However small, a save costs about as much as this many bytes. */
  private static final int SMALLEST_BYTES = 256;

  private static final Credit AMPLE = Credit.newBuilder().setBytes(LARGEST_BYTES).build();
  private static final long LEAST_LEVEL = 256 << 10;

  /** However long an overload lasts, the level serves the light saves that wait in this time. */
  private static final int LONGEST_WAIT_S = 300;

  /** The level goes no further ahead of use than this, so that a fleet's return is gradual. */
  private static final int HEADROOM = 4;

  private static final long IDLE_LEVEL = 16 << 20;

  /**
   * A spell that begins with less than this in use, as a cold start does, is not the saves' doing.
   */
  private static final long HARMLESS_USE = 2 << 20;

  /** One stall can touch two reviews. Pacing for it would cost more messages than it saved. */
  private static final int SLOW_REVIEWS = 3;

  private static final int TICK_MS = 50;
  private static final int REVIEW_MS = 1_000;

  /** A worker's stream. */
  interface Asker {
    void grant(Credit credit);

    boolean isClosed();
  }

  private final Loop loop;
  private final long heavyBytesPerSecond;
  private final LongPredicate wasBehindWithin;

  /** Saves that have waited come as soon as they are granted, so this slows them at once. */
  private final BooleanSupplier isQueueing;

  private final CreditQueue light = new CreditQueue();
  private final CreditQueue heavy = new CreditQueue();
  private long level = IDLE_LEVEL;

  /** Past this the level creeps, or the saves that waited would bring on the next slow spell. */
  private long safeLevel = Long.MAX_VALUE;

  private int slowReviews;
  private long usedBytesPerSecond;
  private long tickedMs;
  private long reviewedMs;

  Credits(
      Loop loop,
      long heavyBytesPerSecond,
      LongPredicate wasBehindWithin,
      BooleanSupplier isQueueing) {
    this.isQueueing = isQueueing;
    this.loop = loop;
    this.heavyBytesPerSecond = heavyBytesPerSecond;
    this.wasBehindWithin = wasBehindWithin;
    reviewedMs = loop.nowMs();
    tickedMs = reviewedMs - REVIEW_MS;
    loop.execute(this::tick);
  }

  /**
   * Returns the credit if it can be had now. Otherwise the asker is given it later. While there is
   * some to spare, light saves get all that a message can take, and pay with their next request.
   */
  @Nullable Credit ask(Asker asker, Credit wanted) {
    int bytes = Math.clamp(wanted.getBytes(), SMALLEST_BYTES, LARGEST_BYTES);
    Credit credit = Credit.newBuilder().setQueue(wanted.getQueue()).setBytes(bytes).build();
    if (wanted.getQueue().isEmpty()) {
      return light.take(asker, credit) ? AMPLE : null;
    }
    return heavy.take(asker, credit) ? credit : null;
  }

  private void tick() {
    long now = loop.nowMs();
    if (now - reviewedMs >= REVIEW_MS) {
      review(now - reviewedMs);
      reviewedMs = now;
    }
    long elapsedMs = Math.min(REVIEW_MS, now - tickedMs);
    tickedMs = now;
    boolean catchingUpTooFast = light.hasWaiting() && isQueueing.getAsBoolean();
    light.earn(catchingUpTooFast ? Math.max(leastLevel(), level / 8) : level, elapsedMs);
    heavy.earn(Math.min(level, heavyBytesPerSecond), elapsedMs);
    loop.schedule(TICK_MS, this::tick);
  }

  private long leastLevel() {
    return Math.max(LEAST_LEVEL, light.waitingBytes() / LONGEST_WAIT_S);
  }

  private void review(long elapsedMs) {
    long lately = (light.review() + heavy.review()) * 1000 / elapsedMs;
    usedBytesPerSecond = (3 * usedBytesPerSecond + lately) / 4;
    slowReviews = wasBehindWithin.test(elapsedMs) ? slowReviews + 1 : 0;
    boolean behind = slowReviews >= SLOW_REVIEWS;
    if (slowReviews == SLOW_REVIEWS && usedBytesPerSecond >= HARMLESS_USE) {
      safeLevel = Math.max(IDLE_LEVEL, usedBytesPerSecond * 5 / 4);
    }
    long raised = Math.max(level * 21 / 20, Math.min(level * 3 / 2, safeLevel));
    level =
        behind
            ? Math.max(leastLevel(), Math.min(level, usedBytesPerSecond) / 2)
            : Math.min(raised, Math.max(IDLE_LEVEL, HEADROOM * usedBytesPerSecond));
  }
}
