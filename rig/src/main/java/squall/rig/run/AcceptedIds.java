package squall.rig.run;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;

/** The ID of every accepted job, kept on disk until they are all read back. */
final class AcceptedIds implements AutoCloseable {
  private final Path file;
  private final BufferedWriter out;
  private final BufferedReader in;

  AcceptedIds(Path file) throws IOException {
    this.file = file;
    out = Files.newBufferedWriter(file);
    in = Files.newBufferedReader(file);
  }

  void add(List<String> ids) {
    try {
      for (String id : ids) {
        out.append(id).append('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** May be called once, after the last has been added. */
  Iterator<String> all() throws IOException {
    out.flush();
    return in.lines().iterator();
  }

  @Override
  public void close() throws IOException {
    try (in;
        out) {
      Files.delete(file);
    }
  }
}
