package squall.cli;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Ends a command with an exit code, and a message that names the cause and the next step. */
public final class CliException extends RuntimeException {
  private final int exitCode;

  public CliException(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  /** Bad usage or input. */
  @FormatMethod
  public static CliException usage(String format, @Nullable Object... values) {
    return new CliException(ExitCode.USAGE, String.format(format, values));
  }

  public int exitCode() {
    return exitCode;
  }
}
