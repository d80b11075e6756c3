package squall.replication.consensus;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.LongSupplier;

/** The library's heartbeat settings are whole seconds, so its clock runs ten times too fast. */
final class LibraryClock extends Clock {
  static final int SPEED = 10;

  /** The library takes time zero for the last heartbeat before any has come. */
  private static final long ORIGIN_MS = 1_000_000;

  private final LongSupplier nowMs;

  LibraryClock(LongSupplier nowMs) {
    this.nowMs = nowMs;
  }

  @Override
  public long millis() {
    return ORIGIN_MS + nowMs.getAsLong() * SPEED;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    return this;
  }
}
