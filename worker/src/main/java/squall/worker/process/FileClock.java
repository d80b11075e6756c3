package squall.worker.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;

/**
 * The time to compare a folder's files with. It is read from a new file, since a share dates its
 * files by another machine's clock, and goes on steadily from there.
 */
final class FileClock {
  private final long readMs;
  private final long readAtNanos;

  /** For a moment it makes a file whose name begins with {@code name}. */
  FileClock(Path name) throws IOException {
    Path file = Files.write(Path.of(name + ".now"), new byte[0]);
    try {
      readMs = ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
      readAtNanos = System.nanoTime();
    } finally {
      Files.deleteIfExists(file);
    }
  }

  long nowMs() {
    return readMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - readAtNanos);
  }
}
