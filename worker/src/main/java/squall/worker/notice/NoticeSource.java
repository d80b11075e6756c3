package squall.worker.notice;

import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Optional;

/** One cloud's way of saying that it is about to take the machine back. */
interface NoticeSource {
  /**
   * Asks once. Returns the time that is left, or nothing if all is clear.
   *
   * @throws IOException if the answer says neither
   */
  Optional<Duration> ask() throws IOException;

  /**
   * The time until a stated instant. It is capped, since this machine's clock may be wrong, and an
   * instant that is past or unreadable means now.
   */
  static Duration until(String instant, DateTimeFormatter format, Duration longest) {
    try {
      Duration left = Duration.between(Instant.now(), format.parse(instant, Instant::from));
      return Duration.ofSeconds(Math.clamp(left.toSeconds(), 0, longest.toSeconds()));
    } catch (DateTimeException _) {
      return Duration.ZERO;
    }
  }
}
