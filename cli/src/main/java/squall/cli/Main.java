package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import squall.api.Release;

/** The squall command. */
public final class Main {
  /** Where the launcher moves the value of --token, after its position and a colon. */
  public static final String TOKEN_ARGUMENT = "SQUALL_TOKEN_ARGUMENT";

  private static final Duration LOG_PATIENCE = Duration.ofMillis(500);

  private Main() {}

  public static void main(String[] args) {
    // Before any other thread, whose first look at the zone would put Java's reading back.
    Invocation.restoreTimeZone();
    String command = args.length == 0 ? "" : args[0];
    switch (command) {
      case "", "server" -> {}
      case "worker" -> Libraries.prepareForWorker();
      default -> Libraries.prepare();
    }
    Invocation.restoreToken(args);
    System.exit(run(Terminal.system(standardError(command)), args));
  }

  private static PrintStream standardError(String command) {
    OutputStream file = new FileOutputStream(FileDescriptor.err);
    if (!command.equals("server") && !command.equals("worker")) {
      return new PrintStream(file, true, UTF_8);
    }
    System.setErr(new PrintStream(new ImpatientStream(file, LOG_PATIENCE), true, UTF_8));
    return System.err;
  }

  /** Runs one command line, and returns its exit code. */
  public static int run(Terminal terminal, String... args) {
    try {
      Invocation.checkEncoding(args);
      int exitCode = dispatch(terminal, Arrays.asList(args));
      return flush(terminal, exitCode);
    } catch (IOException | RuntimeException e) {
      return Errors.report(terminal, e);
    }
  }

  /** What could not be printed is still in the buffer, and must not hide that a change was made. */
  private static int flush(Terminal terminal, int exitCode) throws IOException {
    try {
      terminal.out().flush();
    } catch (IOException e) {
      if (exitCode != ExitCode.UNAVAILABLE) {
        throw e;
      }
    }
    return exitCode;
  }

  private static int dispatch(Terminal terminal, List<String> args) {
    if (args.isEmpty()) {
      terminal.note(Overview.text());
      return ExitCode.USAGE;
    }
    List<String> rest = args.subList(1, args.size());
    return switch (args.getFirst()) {
      case "help", "--help", "-h" ->
          rest.isEmpty()
              ? print(terminal, Overview.text())
              : dispatch(terminal, Stream.concat(rest.stream(), Stream.of("--help")).toList());
      case "version", "--version", "-V" -> print(terminal, "squall " + Release.VERSION);
      default -> parserFor(terminal, args.getFirst()).execute(rest.toArray(String[]::new));
    };
  }

  private static int print(Terminal terminal, String text) {
    terminal.println(text);
    return ExitCode.OK;
  }

  private static CommandLine parserFor(Terminal terminal, String name) {
    Commands.Entry entry =
        Commands.named(name).orElseThrow(() -> CliException.usage("%s", Overview.unknown(name)));
    Class<?> type =
        entry
            .load()
            .orElseThrow(
                () -> CliException.usage("This build has no '%s'. Use the full archive.", name));
    return Parsers.of(terminal, type).setCommandName("squall " + name);
  }
}
