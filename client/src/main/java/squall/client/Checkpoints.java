package squall.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * For use inside a job. Outside one, nothing is loaded and nothing saved. The first process to load
 * or save names itself in $SQUALL_SAVER, and so gets the checkpoint signal for as long as it lives.
 */
public final class Checkpoints {
  /** Fair, so that of two saves that wait the later lands last. */
  private static final Lock TURN = new ReentrantLock(true);

  private Checkpoints() {}

  /** What the job last saved, on this machine or on one that is gone. */
  public static Optional<byte[]> load() throws IOException {
    nameSaver();
    Optional<Path> file = file().filter(Files::exists);
    return file.isPresent() ? Optional.of(Files.readAllBytes(file.get())) : Optional.empty();
  }

  /** Saves it, whole or not at all. Threads that save at once take turns. */
  public static void save(byte[] state) throws IOException {
    nameSaver();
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

  private static void nameSaver() throws IOException {
    String file = System.getenv("SQUALL_SAVER");
    if (file != null) {
      nameSaver(Path.of(file));
    }
  }

  static void nameSaver(Path file) throws IOException {
    String named = Files.exists(file) ? Files.readString(file).strip() : "";
    if (!named.matches("\\d{1,9}") || ProcessHandle.of(Long.parseLong(named)).isEmpty()) {
      save((ProcessHandle.current().pid() + "\n").getBytes(US_ASCII), file);
    }
  }

  private static Optional<Path> file() {
    return Optional.ofNullable(System.getenv("SQUALL_CHECKPOINT")).map(Path::of);
  }
}
