package squall.server.lease;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.Credit;
import squall.api.Limits;
import squall.platform.Loop;

/**
 * Grants workers the credit that they send checkpoints against. Light saves get it at once, and
 * heavy ones at the server's setting. Saves are running work, so they are held back only while the
 * partitions are overwhelmed, which callers alone cannot make them. Lesser queueing only keeps the
 * saves that waited from returning all at once. The front's loop owns it.
 */
final class Credits {
  /** A message's worth of saves, and the one that takes it past that. */
  static final int LARGEST_BYTES = (256 << 10) + Limits.CHECKPOINT_BYTES;

  /** However small, a save costs about as much as this many bytes. */
  private static final int SMALLEST_BYTES = 256;

  static final Credit AMPLE = Credit.newBuilder().setBytes(LARGEST_BYTES).build();

  /** The rate goes no further ahead of use than this, so that a fleet's return is gradual. */
  private static final int HEADROOM = 4;

  private static final long IDLE_RATE = 16 << 20;

  /** One stall can touch two reviews. Pacing for it would cost more messages than it saved. */
  private static final int SLOW_REVIEWS = 3;

  /** Queueing leaves light saves this much more than they use, so that a backlog always shrinks. */
  private static final double ASSURED_GROWTH = 1.25;

  /** And it leaves heavy ones this part of their setting. */
  private static final double ASSURED_HEAVY_SHARE = 0.5;

  private static final int TICK_MS = 50;
  private static final int REVIEW_MS = 1_000;

  /** A worker's stream. */
  interface Asker {
    void grant(Credit credit);

    boolean isClosed();
  }

  private final Loop loop;
  private final long heavyBytesPerSecond;
  private final BooleanSupplier isOverwhelmed;

  /** Saves that have waited come as soon as they are granted, so this slows them at once. */
  private final BooleanSupplier isQueueing;

  private final CreditQueue light = new CreditQueue(IDLE_RATE);
  private final CreditQueue heavy;
  private long overwhelmedMs = Long.MIN_VALUE;
  private int slowReviews;
  private long lightBytesPerSecond;
  private long tickedMs;
  private long reviewedMs;

  Credits(
      Loop loop,
      long heavyBytesPerSecond,
      BooleanSupplier isOverwhelmed,
      BooleanSupplier isQueueing) {
    this.isQueueing = isQueueing;
    this.loop = loop;
    this.heavyBytesPerSecond = heavyBytesPerSecond;
    this.isOverwhelmed = isOverwhelmed;
    heavy = new CreditQueue(heavyBytesPerSecond);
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
    boolean overwhelmed = isOverwhelmed.getAsBoolean();
    overwhelmedMs = overwhelmed ? now : overwhelmedMs;
    if (now - reviewedMs >= REVIEW_MS) {
      slowReviews = overwhelmedMs > reviewedMs ? slowReviews + 1 : 0;
      lightBytesPerSecond =
          (3 * lightBytesPerSecond + light.review() * 1000 / (now - reviewedMs)) / 4;
      light.boundWait();
      var _ = heavy.review();
      reviewedMs = now;
    }
    long elapsedMs = Math.min(REVIEW_MS, now - tickedMs);
    tickedMs = now;
    boolean lasting = overwhelmed && slowReviews >= SLOW_REVIEWS;
    light.adjust(
        lasting
            || returnsTooFast(
                light, Math.max(IDLE_RATE, (long) (ASSURED_GROWTH * lightBytesPerSecond))),
        Math.max(IDLE_RATE, HEADROOM * lightBytesPerSecond) / (lasting ? 2 : 1));
    heavy.adjust(
        lasting || returnsTooFast(heavy, (long) (ASSURED_HEAVY_SHARE * heavyBytesPerSecond)),
        heavyBytesPerSecond);
    light.earn(elapsedMs);
    heavy.earn(elapsedMs);
    loop.schedule(TICK_MS, this::tick);
  }

  private boolean returnsTooFast(CreditQueue saves, long assuredRate) {
    return saves.hasWaiting()
        && (isOverwhelmed.getAsBoolean()
            || (saves.rate() > assuredRate && isQueueing.getAsBoolean()));
  }
}
