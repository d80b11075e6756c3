package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ImpatientStreamTest {
  private final CountDownLatch reading = new CountDownLatch(1);
  private final ByteArrayOutputStream read = new ByteArrayOutputStream();
  private final OutputStream pipe =
      new OutputStream() {
        @Override
        public void write(int value) {
          Uninterruptibles.awaitUninterruptibly(reading);
          read.write(value);
        }

        @Override
        public void write(byte[] bytes, int from, int length) {
          Uninterruptibles.awaitUninterruptibly(reading);
          read.write(bytes, from, length);
        }
      };

  @Test
  void aLineHasReachedAPromptReaderWhenItsWriteReturns() throws IOException {
    reading.countDown();
    OutputStream log = new ImpatientStream(pipe, Duration.ofMinutes(1));

    log.write("first\n".getBytes(UTF_8));
    log.write("last\n".getBytes(UTF_8));

    assertThat(read.toString(UTF_8)).isEqualTo("first\nlast\n");
  }

  @Test
  void aStalledReaderHoldsNobodyUpAndIsToldWhatItMissed() throws IOException {
    OutputStream log = new ImpatientStream(pipe, Duration.ofMillis(1));
    String line = "x".repeat(1023) + "\n";
    int kept = ImpatientStream.BACKLOG_BYTES / line.length();

    for (int i = 0; i < kept + 3; i++) {
      log.write(line.getBytes(UTF_8));
    }
    reading.countDown();

    await().atMost(Duration.ofMinutes(1)).until(() -> read.toString(UTF_8).contains("dropped"));
    assertThat(read.toString(UTF_8)).startsWith(line.repeat(kept) + "squall: 3072 bytes");
  }
}
