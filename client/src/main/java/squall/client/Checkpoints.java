package squall.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;

/** For use inside a job. Outside one, nothing is loaded and nothing saved. */
public final class Checkpoints {
  private Checkpoints() {}

  /** What the job last saved, on this machine or on one that is gone. */
  public static Optional<byte[]> load() throws IOException {
    Optional<Path> file = file().filter(Files::exists);
    return file.isPresent() ? Optional.of(Files.readAllBytes(file.get())) : Optional.empty();
  }

  /** Saves up to 1 MiB, whole or not at all. */
  public static void save(byte[] state) throws IOException {
    Optional<Path> file = file();
    if (file.isPresent()) {
      Path draft = Files.write(Path.of(file.get() + ".draft"), state);
      Files.move(draft, file.get(), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static Optional<Path> file() {
    return Optional.ofNullable(System.getenv("SQUALL_CHECKPOINT")).map(Path::of);
  }
}
