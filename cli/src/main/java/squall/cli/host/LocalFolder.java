package squall.cli.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.cli.Terminal;

/** The --dir of `up` and `down`. */
final class LocalFolder {
  private final Terminal terminal;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The cluster's folder. Default: ~/.squall/local.")
  private @Nullable Path given;

  LocalFolder(Terminal terminal) {
    this.terminal = terminal;
  }

  Path path() {
    return given != null ? given : terminal.localClusterDir();
  }

  boolean isDefault() {
    return given == null;
  }

  /** Waits for any other `up` or `down` in the folder. Closing the channel lets go. */
  FileChannel lock() throws IOException {
    FileChannel file = FileChannel.open(path().resolve(".lock"), CREATE, WRITE);
    file.lock();
    return file;
  }
}
