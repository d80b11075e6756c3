package squall.worker.linux;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * The folder in /proc of a child of ours, for any thread.
 *
 * @param isOurs it must turn false before the child is collected, after which its ID may pass to a
 *     stranger
 */
public record ProcessFolder(int pid, BooleanSupplier isOurs) {
  /** What is opened stays that process's, whatever becomes of its ID. */
  Descriptor open() throws IOException {
    Descriptor folder = Descriptor.locate(Path.of("/proc/" + pid));
    if (!isOurs.getAsBoolean()) {
      folder.close();
      throw new IOException("the job's command has ended");
    }
    return folder;
  }
}
