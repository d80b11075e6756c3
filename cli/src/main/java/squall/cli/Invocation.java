package squall.cli;

import com.google.common.base.Utf8;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import squall.cli.output.Text;

/** What the user gave this process, where the launcher or Java has changed it on the way. */
final class Invocation {
  /** Where the launcher keeps a variable that it changes: after "=", or empty if it was unset. */
  private static final String KEPT_AS = "SQUALL_USERS_";

  private static final List<String> CHANGED =
      List.of("LC_ALL", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  private Invocation() {}

  static Map<String, String> environment() {
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.remove(Main.TOKEN_ARGUMENT);
    for (String name : CHANGED) {
      String kept = variables.remove(KEPT_AS + name);
      if (kept != null) {
        variables.compute(name, (_, _) -> kept.isEmpty() ? null : kept.substring(1));
      }
    }
    return Map.copyOf(variables);
  }

  static void restoreToken(String[] args) {
    String[] moved = System.getenv().getOrDefault(Main.TOKEN_ARGUMENT, "").split(":", 2);
    for (int i = 0; i < args.length && moved.length == 2; i++) {
      if (args[i].equals("***") && moved[0].equals(Integer.toString(i))) {
        args[i] = moved[1];
      }
    }
  }

  /** For the system, TZ=GMT+3 is three hours behind Greenwich. Java takes it to be ahead. */
  static void restoreTimeZone() {
    String zone = System.getenv().getOrDefault("TZ", "");
    if (zone.matches("GMT[-+][0-9]{1,2}(:[0-9]{2})?")) {
      String sign = zone.charAt(3) == '+' ? "-" : "+";
      TimeZone.setDefault(TimeZone.getTimeZone("GMT" + sign + zone.substring(4)));
    }
  }

  /** Refuses an argument of which Java has lost some bytes. */
  static void checkEncoding(String[] args) {
    for (String argument : args) {
      if (argument.indexOf(Text.UNDECODABLE) >= 0 && !isCommandLineUtf8()) {
        throw CliException.usage(
            "The argument '%s' is not UTF-8. Convert it with iconv.", Text.clip(argument, 60));
      }
    }
  }

  private static boolean isCommandLineUtf8() {
    try {
      return Utf8.isWellFormed(Files.readAllBytes(Path.of("/proc/self/cmdline")));
    } catch (IOException _) {
      return false;
    }
  }
}
