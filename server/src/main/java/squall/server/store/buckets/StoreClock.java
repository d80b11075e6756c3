package squall.server.store.buckets;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeParseException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/**
 * The time at an S3 service, from the {@code Date} header of its latest answer. The service judges
 * a signed address by its own clock, so that is the one to date it by. The header has whole
 * seconds, so this clock is never ahead. Any thread may call.
 */
final class StoreClock implements InstantSource, ExecutionInterceptor {
  /** The machine may have been suspended since, which its count of nanoseconds leaves out. */
  private static final Duration FRESH = Duration.ofMinutes(1);

  private record Reading(Instant time, long atNanos) {}

  /** This machine's own time stands in until the service has answered. */
  private volatile Reading last = new Reading(Instant.now(), System.nanoTime());

  private volatile long askAtNanos = System.nanoTime();

  @Override
  public Instant instant() {
    Reading reading = last;
    return reading.time().plusNanos(System.nanoTime() - reading.atNanos());
  }

  /** Makes a request unless one has ended lately. It need not succeed to show the time. */
  void refreshBy(Runnable request) {
    if (System.nanoTime() - askAtNanos >= 0) {
      request.run();
      askAtNanos = System.nanoTime() + FRESH.toNanos();
    }
  }

  @Override
  public void afterTransmission(Context.AfterTransmission call, ExecutionAttributes attributes) {
    call.httpResponse().firstMatchingHeader("Date").ifPresent(this::read);
  }

  private void read(String date) {
    try {
      last = new Reading(RFC_1123_DATE_TIME.parse(date, Instant::from), System.nanoTime());
      askAtNanos = System.nanoTime() + FRESH.toNanos();
    } catch (DateTimeParseException _) {
      // Something other than the store has answered.
    }
  }
}
