package squall.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import squall.client.ClusterFinder;
import squall.client.SquallException;
import squall.client.files.DamagedObjectException;
import squall.client.files.StoreUnavailableException;

/** Turns what a command threw into a message and an exit code. */
final class Errors {
  private Errors() {}

  static int report(Terminal terminal, Throwable thrown) {
    CliException error = explain(terminal, thrown);
    if (error.exitCode() != ExitCode.BROKEN_PIPE) {
      terminal.note("squall: " + error.getMessage());
    }
    return error.exitCode();
  }

  private static CliException explain(Terminal terminal, Throwable thrown) {
    Throwable cause = thrown.getCause();
    return switch (thrown) {
      case CliException e -> e;
      case ClusterFinder.NoClusterException e ->
          new CliException(ExitCode.UNAVAILABLE, String.valueOf(e.getMessage()));
      case SquallException e -> explain(e);
      case UncheckedIOException _, CompletionException _, ExecutionException _ when cause != null ->
          explain(terminal, cause);
      case StoreUnavailableException e ->
          new CliException(ExitCode.UNAVAILABLE, String.valueOf(e.getMessage()));
      case DamagedObjectException e -> new CliException(ExitCode.FAILED, e.getMessage() + ".");
      case NoSuchFileException e -> CliException.usage("%s does not exist.", e.getFile());
      case AccessDeniedException e -> CliException.usage("%s: permission denied.", e.getFile());
      case IOException e when "Broken pipe".equals(e.getMessage()) ->
          new CliException(ExitCode.BROKEN_PIPE, "");
      case IOException _, IllegalArgumentException _ ->
          CliException.usage("%s", thrown.getMessage());
      default -> {
        thrown.printStackTrace(terminal.err());
        yield new CliException(ExitCode.BUG, "This is a bug. Please report the lines above.");
      }
    };
  }

  private static CliException explain(SquallException e) {
    String message = String.valueOf(e.getMessage()).strip();
    return switch (e.code()) {
      case INVALID_ARGUMENT, NOT_FOUND, ALREADY_EXISTS, FAILED_PRECONDITION, OUT_OF_RANGE ->
          new CliException(ExitCode.USAGE, message);
      case UNAVAILABLE ->
          new CliException(
              ExitCode.UNAVAILABLE,
              message + "\nCheck the addresses, or start a local cluster with 'squall up'.");
      default -> new CliException(ExitCode.UNAVAILABLE, message);
    };
  }
}
