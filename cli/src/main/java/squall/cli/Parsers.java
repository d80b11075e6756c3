package squall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.lang.reflect.Constructor;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;
import squall.api.Durations;

/** Gives every command the same habits: --help, durations with units, and plain errors. */
final class Parsers {
  private static final int HELP_WIDTH = 100;

  private Parsers() {}

  static CommandLine of(Terminal terminal, Class<?> command) {
    CommandLine parser = new CommandLine(command, factory(terminal));
    addHelp(parser);
    return parser
        .registerConverter(Duration.class, Parsers::duration)
        .registerConverter(Path.class, Parsers::path)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_WIDTH)
        .setUsageHelpLongOptionsMaxWidth(26)
        .setColorScheme(Help.defaultColorScheme(terminal.colorful() ? Help.Ansi.ON : Help.Ansi.OFF))
        .setOut(new PrintWriter(terminal.out(), true, UTF_8))
        .setErr(new PrintWriter(terminal.err(), true, UTF_8))
        .setExecutionStrategy(Parsers::execute)
        .setParameterExceptionHandler((e, _) -> reportUsage(terminal, e))
        .setExecutionExceptionHandler((e, _, _) -> Errors.report(terminal, e));
  }

  /** The parser of all commands at once, which only completion and the manual need. */
  static CommandLine ofAll(Terminal terminal) {
    CommandLine root = new CommandLine(CommandLine.Model.CommandSpec.create().name("squall"));
    for (Commands.Entry entry : Commands.all()) {
      entry.load().ifPresent(type -> root.addSubcommand(entry.name(), of(terminal, type)));
    }
    return root;
  }

  /** In "fleet --servers X brake on", the brake would otherwise go to some other cluster. */
  private static int execute(ParseResult parsed) {
    for (ParseResult outer = parsed; outer.hasSubcommand(); outer = outer.subcommand()) {
      for (OptionSpec option : outer.matchedOptions()) {
        if (!option.usageHelp() && option.scopeType() != CommandLine.ScopeType.INHERIT) {
          var inner = outer.subcommand().commandSpec();
          throw new ParameterException(
              inner.commandLine(),
              "Put " + option.longestName() + " after '" + inner.name() + "'.");
        }
      }
    }
    Libraries.awaitMessages();
    return new CommandLine.RunLast().execute(parsed);
  }

  private static void addHelp(CommandLine parser) {
    var spec = parser.getCommandSpec();
    if (spec.findOption("--help") == null) {
      spec.addOption(
          OptionSpec.builder("-h", "--help").usageHelp(true).description("Show this.").build());
    }
    spec.usageMessage().abbreviateSynopsis(true).sortOptions(false).optionListHeading("%n");
    if (spec.usageMessage().footer().length > 0 && spec.usageMessage().footerHeading().isEmpty()) {
      spec.usageMessage().footerHeading("%nExamples:%n");
    }
    parser.getSubcommands().values().forEach(Parsers::addHelp);
  }

  private static CommandLine.IFactory factory(Terminal terminal) {
    return new CommandLine.IFactory() {
      @Override
      public <K> K create(Class<K> type) throws Exception {
        for (Constructor<?> constructor : type.getDeclaredConstructors()) {
          if (constructor.getParameterCount() == 1
              && constructor.getParameterTypes()[0] == Terminal.class) {
            constructor.setAccessible(true);
            return type.cast(constructor.newInstance(terminal));
          }
        }
        return CommandLine.defaultFactory().create(type);
      }
    };
  }

  private static Duration duration(String text) {
    try {
      return Durations.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  /** Java takes an empty path for the current folder. */
  private static Path path(String text) {
    if (text.isEmpty()) {
      throw new TypeConversionException("The path is empty. Is a shell variable unset?");
    }
    return Path.of(text);
  }

  private static int reportUsage(Terminal terminal, ParameterException e) {
    terminal.note("squall: " + e.getMessage());
    if (e instanceof UnmatchedArgumentException unmatched
        && !unmatched.getSuggestions().isEmpty()) {
      terminal.note("Did you mean " + String.join(" or ", unmatched.getSuggestions()) + "?");
    }
    terminal.note("See '" + e.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE;
  }
}
