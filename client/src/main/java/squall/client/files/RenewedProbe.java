package squall.client.files;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.client.SquallException;

/** A signed request that is signed anew now and then, since the store's keys change and expire. */
final class RenewedProbe implements BooleanSupplier {
  static final Duration LIFE = Duration.ofSeconds(30);

  private final Supplier<@Nullable BooleanSupplier> signAnew;
  private final LongSupplier clockNanos;
  private BooleanSupplier probe;
  private long askedNanos;

  RenewedProbe(
      BooleanSupplier first,
      Supplier<@Nullable BooleanSupplier> signAnew,
      LongSupplier clockNanos) {
    this.signAnew = signAnew;
    this.clockNanos = clockNanos;
    probe = first;
    askedNanos = clockNanos.getAsLong();
  }

  /** Null if there is no first, as for a store that is no S3. */
  static @Nullable BooleanSupplier of(
      @Nullable BooleanSupplier first, Supplier<@Nullable BooleanSupplier> signAnew) {
    return first == null ? null : new RenewedProbe(first, signAnew, System::nanoTime);
  }

  @Override
  public synchronized boolean getAsBoolean() {
    if (clockNanos.getAsLong() - askedNanos >= LIFE.toNanos()) {
      try {
        BooleanSupplier fresh = signAnew.get();
        probe = fresh == null ? probe : fresh;
      } catch (SquallException e) {
        // No server can sign one just now, and the last may still be good.
      }
      askedNanos = clockNanos.getAsLong();
    }
    return probe.getAsBoolean();
  }
}
