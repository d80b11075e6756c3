package squall.cli.rows;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Something wrong at one line of a file of rows. */
final class BadRow extends RuntimeException {
  private final long line;

  @FormatMethod
  BadRow(long line, String format, @Nullable Object... values) {
    super(String.format(format, values));
    this.line = line;
  }

  long line() {
    return line;
  }
}
