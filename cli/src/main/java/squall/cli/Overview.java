package squall.cli;

import com.google.common.base.Strings;
import java.util.Comparator;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** What `squall --help` prints. */
final class Overview {
  private Overview() {}

  static String text() {
    StringBuilder text = new StringBuilder();
    text.append("Squall runs batch jobs on fleets that never hold still.\n\n");
    text.append("Usage: squall COMMAND [OPTIONS]\n");
    for (Commands.Group group : Commands.GROUPS) {
      String lines = group.entries().stream().map(Overview::line).collect(Collectors.joining());
      if (!lines.isEmpty()) {
        text.append('\n').append(group.title()).append(":\n").append(lines);
      }
    }
    return text.append(
            """

            A first campaign:
              squall up
              squall submit --array 1-100 --wait -- echo test {index}

            'squall COMMAND --help' gives a command's options, with examples.\
            """)
        .toString();
  }

  private static String line(Commands.Entry entry) {
    return entry
        .load()
        .map(type -> "  %-12s%s\n".formatted(entry.name(), summary(type)))
        .orElse("");
  }

  /** The first line of a command's description. */
  static String summary(Class<?> type) {
    Command command = type.getAnnotation(Command.class);
    String[] lines = command.header().length > 0 ? command.header() : command.description();
    return lines.length == 0 ? "" : lines[0];
  }

  static String unknown(String name) {
    if (name.startsWith("-")) {
      return "The command comes first, then its options: squall COMMAND [OPTIONS].";
    }
    String guess =
        Commands.all().stream()
            .map(Commands.Entry::name)
            .filter(known -> likeness(known, name) >= 3)
            .max(Comparator.comparingInt(known -> likeness(known, name)))
            .map(known -> " Did you mean '" + known + "'?")
            .orElse("");
    return "There is no command '%s'.%s 'squall --help' lists them all.".formatted(name, guess);
  }

  private static int likeness(String a, String b) {
    return Strings.commonPrefix(a, b).length() + Strings.commonSuffix(a, b).length();
  }
}
