package squall.cli.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import squall.api.FileTrees;
import squall.cli.Terminal;
import squall.rig.part.Processes;

/** A new folder for one run. The servers' data in it never outlasts the run; its logs may. */
final class RunFolder implements AutoCloseable {
  private final Terminal terminal;
  private final Path path;
  private volatile boolean logsWanted = true;

  /** Makes it inside {@code parent}, or else among the temporary files. */
  RunFolder(Terminal terminal, @Nullable Path parent) throws IOException {
    this.terminal = terminal;
    Path inside = parent == null ? Path.of(System.getProperty("java.io.tmpdir")) : parent;
    path =
        Files.createTempDirectory(Files.createDirectories(inside), "squall-rig-").toAbsolutePath();
    Processes.afterEndingAll(this::clearIfInterrupted);
  }

  Path path() {
    return path;
  }

  void discardLogs() {
    logsWanted = false;
  }

  @Override
  public synchronized void close() throws IOException {
    FileTrees.delete(path.resolve("cluster"));
    FileTrees.delete(path.resolve("jobs"));
    try (var files = Files.list(path)) {
      logsWanted &= files.findAny().isPresent();
    }
    if (logsWanted) {
      terminal.note("The logs are in " + path);
    } else {
      FileTrees.delete(path);
    }
  }

  private synchronized void clearIfInterrupted() {
    try {
      if (Files.exists(path.resolve("cluster")) || Files.exists(path.resolve("accepted-ids"))) {
        FileTrees.delete(path);
      }
    } catch (IOException e) {
      terminal.warn("Could not remove " + path + ": " + e.getMessage());
    }
  }
}
