package squall.cli;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The squall command. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.exit(run(Terminal.system(), args));
  }

  /** Runs one command line, and returns its exit code. */
  public static int run(Terminal terminal, String... args) {
    try {
      int exitCode = dispatch(terminal, Arrays.asList(args));
      terminal.out().flush();
      return exitCode;
    } catch (IOException | RuntimeException e) {
      return Errors.report(terminal, e);
    }
  }

  private static int dispatch(Terminal terminal, List<String> args) {
    if (args.isEmpty()) {
      terminal.note(Overview.text());
      return ExitCode.USAGE;
    }
    List<String> rest = args.subList(1, args.size());
    switch (args.getFirst()) {
      case "help", "--help", "-h" -> {
        if (!rest.isEmpty()) {
          return dispatch(terminal, Stream.concat(rest.stream(), Stream.of("--help")).toList());
        }
        terminal.println(Overview.text());
        return ExitCode.OK;
      }
      case "version", "--version", "-V" -> {
        terminal.println("squall " + version());
        return ExitCode.OK;
      }
      default -> {
        return parserFor(terminal, args.getFirst()).execute(rest.toArray(String[]::new));
      }
    }
  }

  /** The version in the jar's manifest. */
  public static String version() {
    return Optional.ofNullable(Main.class.getPackage().getImplementationVersion()).orElse("dev");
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
