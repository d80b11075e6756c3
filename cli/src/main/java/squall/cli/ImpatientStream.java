package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The log of a process that must keep running when nobody reads it. Another thread does the
 * writing. A caller waits for that, so that the last words before a halt need no flush; but once a
 * write is late, nobody waits until the reader has caught up, and what does not fit in a backlog is
 * dropped.
 */
final class ImpatientStream extends OutputStream {
  static final int BACKLOG_BYTES = 1 << 20;

  private final OutputStream target;
  private final Duration patience;
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-writer").daemon().factory());
  private long backlogBytes;
  private long droppedBytes;

  ImpatientStream(OutputStream target, Duration patience) {
    this.target = target;
    this.patience = patience;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** One thread at a time may call, as under a PrintStream. */
  @Override
  public void write(byte[] bytes, int from, int length) {
    boolean late;
    synchronized (this) {
      late = backlogBytes > 0;
      if (late && (droppedBytes > 0 || backlogBytes + length > BACKLOG_BYTES)) {
        droppedBytes += length;
        return;
      }
      backlogBytes += length;
    }
    byte[] own = Arrays.copyOfRange(bytes, from, from + length);
    CountDownLatch written = new CountDownLatch(1);
    writer.execute(
        () -> {
          deliver(own);
          written.countDown();
        });
    if (!late) {
      var _ = Uninterruptibles.awaitUninterruptibly(written, patience);
    }
  }

  private void deliver(byte[] bytes) {
    writeThrough(bytes);
    long dropped;
    synchronized (this) {
      backlogBytes -= bytes.length;
      dropped = backlogBytes == 0 ? droppedBytes : 0;
      droppedBytes -= dropped;
    }
    if (dropped > 0) {
      writeThrough(
          "squall: %d bytes of this log were dropped while it was not being read.\n"
              .formatted(dropped)
              .getBytes(UTF_8));
    }
  }

  private void writeThrough(byte[] bytes) {
    try {
      target.write(bytes);
    } catch (IOException _) {
      // A log that is closed or full is no reason to stop, and there is nowhere else to say so.
    }
  }
}
