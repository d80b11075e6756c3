package squall.rig.trace;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Dates the single events that a report only counts, such as a lost lease or a slow call.
 * rig/README.md lists its lines.
 */
public final class Trace {
  // Off by default, since a large run writes tens of megabytes. Turn it on to explain a missed
  // gate. See journal/nine-servers.md.
  private static final @Nullable String FILE = System.getProperty("squall.rig.trace");

  /** A call that takes this long is noted. */
  public static final long SLOW_MS = 1_000;

  private static final PrintWriter LINES = open();

  private Trace() {}

  /** Adds a line, with tabs between its fields. Any thread may call. */
  public static void note(long atMs, String what, @Nullable Object... details) {
    if (FILE != null) {
      StringJoiner line = new StringJoiner("\t").add(Long.toString(atMs)).add(what);
      for (Object detail : details) {
        line.add(String.valueOf(detail).replace('\n', ' '));
      }
      LINES.println(line);
    }
  }

  private static PrintWriter open() {
    if (FILE == null) {
      return new PrintWriter(Writer.nullWriter());
    }
    try {
      PrintWriter lines = new PrintWriter(Files.newBufferedWriter(Path.of(FILE)));
      Runtime.getRuntime().addShutdownHook(new Thread(lines::flush));
      return lines;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
