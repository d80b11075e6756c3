package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogsTest {
  private final Logs.Ration ration = new Logs.Ration();

  @Test
  void aLibraryIsHeardOnlySoOftenAndSquallAlways() {
    assertThat(heard("io.netty", 0)).isEqualTo(Logs.Ration.LINES_A_MINUTE);
    assertThat(heard("squall.server", 0)).isEqualTo(100);
    assertThat(heard("io.netty", 59)).isZero();
    assertThat(heard("io.netty", 60)).isEqualTo(Logs.Ration.LINES_A_MINUTE);
  }

  private long heard(String logger, int second) {
    LogRecord event = new LogRecord(Level.WARNING, "A connection failed");
    event.setLoggerName(logger);
    event.setInstant(Instant.ofEpochSecond(second));
    return IntStream.range(0, 100).filter(_ -> ration.isLoggable(event)).count();
  }
}
