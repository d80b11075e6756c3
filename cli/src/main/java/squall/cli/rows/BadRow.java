package squall.cli.rows;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;
import squall.cli.CliException;

/** Something wrong at one line of a file of rows. */
final class BadRow extends RuntimeException {
  private final long line;

  @FormatMethod
  BadRow(long line, String format, @Nullable Object... values) {
    super(String.format(format, values));
    this.line = line;
  }

  /** As the user is told of it. */
  CliException in(String file) {
    return CliException.usage("%s, line %d: %s\nNothing was submitted.", file, line, getMessage());
  }
}
