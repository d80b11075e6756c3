package squall.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** For use inside a job. Outside one, nothing is loaded and nothing saved. */
public final class Checkpoints {
  /** Fair, so that of two saves that wait the later lands last. */
  private static final Lock TURN = new ReentrantLock(true);

  private Checkpoints() {}

  /** What the job last saved, on this machine or on one that is gone. */
  public static Optional<byte[]> load() throws IOException {
    Optional<Path> file = file().filter(Files::exists);
    return file.isPresent() ? Optional.of(Files.readAllBytes(file.get())) : Optional.empty();
  }

  /** Saves up to 1 MiB, whole or not at all. Threads that save at once take turns. */
  public static void save(byte[] state) throws IOException {
    Optional<Path> file = file();
    if (file.isPresent()) {
      save(state, file.get());
    }
  }

  /** The draft's name is its own, since the job's other processes may save too. */
  static void save(byte[] state, Path file) throws IOException {
    TURN.lock();
    try {
      Path draft = Path.of(file + "." + UUID.randomUUID() + ".draft");
      try {
        Files.write(draft, state, StandardOpenOption.CREATE_NEW);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    } finally {
      TURN.unlock();
    }
  }

  private static Optional<Path> file() {
    return Optional.ofNullable(System.getenv("SQUALL_CHECKPOINT")).map(Path::of);
  }
}
