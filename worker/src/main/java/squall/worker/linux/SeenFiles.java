package squall.worker.linux;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens a file as a process sees it: among its mounts, and with its user's rights. The kernel
 * follows no link for us, so none can lead to what only the worker may read.
 */
public final class SeenFiles {
  private final Descriptor root;

  private SeenFiles(Descriptor root) {
    this.root = root;
  }

  /**
   * Opens a plain file in a folder. It waits for storage.
   *
   * @param account the process's, unless that is the worker's own
   * @param folder absolute. Links may lead to it, but its last part is none unless {@code
   *     mayBeLink}
   */
  public static FileChannel open(
      ProcessFolder process, @Nullable Account account, Path folder, boolean mayBeLink, Path file)
      throws IOException {
    try (Descriptor inProc = process.open()) {
      Supplier<FileChannel> open =
          () -> {
            try (Descriptor root = Descriptor.locate(inProc.path().resolve("root/."))) {
              return new SeenFiles(root).open(folder, mayBeLink, file);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          };
      return account == null ? open.get() : account.actFor(open);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private FileChannel open(Path folder, boolean mayBeLink, Path file) throws IOException {
    Path top =
        mayBeLink ? real(folder) : real(folder.resolveSibling("")).resolve(folder.getFileName());
    Path real = real(top.resolve(file));
    if (!real.startsWith(top)) {
      throw new IOException("it leads out of the job's folder");
    }
    try (Descriptor found = locate(real)) {
      // What /proc shows depends on who reads it.
      if (!Files.isRegularFile(found.path()) || Disk.isProc(found.path())) {
        throw new IOException("it is not a plain file");
      }
      return FileChannel.open(found.path());
    }
  }

  /** The same path with no link in it. */
  private Path real(Path path) throws IOException {
    Path top = root.path().resolve(".");
    String found = new ImageRoot(top, List.of()).onMachine(path).toString();
    return Path.of("/", found.substring(top.toString().length()));
  }

  /** It takes one name at a time, so it fails if any has become a link meanwhile. */
  private Descriptor locate(Path real) throws IOException {
    Descriptor reached = Descriptor.locate(root.path().resolve("."));
    for (Path name : real) {
      try (Descriptor above = reached) {
        reached = Descriptor.locate(above.path().resolve(name));
      }
    }
    return reached;
  }
}
