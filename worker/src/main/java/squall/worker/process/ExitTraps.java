package squall.worker.process;

import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;

/**
 * A bash with a trap on EXIT catches every fatal signal, only to run that trap and die. The kernel
 * shows no difference from one that also traps the checkpoint signal, so its script must.
 */
final class ExitTraps {
  /** Traps may be set by what these read. */
  private static final Set<String> INCLUDES = Set.of("source", "eval", ".");

  /** A signal that is written out, and that no variable or command supplies. */
  private static final Pattern PLAIN_SIGNAL = Pattern.compile("['\"]?(\\w+)['\"]?");

  private static final Pattern REDIRECTION = Pattern.compile("\\d*[<>].*");

  private ExitTraps() {}

  /** Whether it catches signals that hardly any program wants. */
  static boolean mayHaveOne(int pid) {
    return Processes.hasHandler(pid, Signal.XCPU) && Processes.hasHandler(pid, Signal.ABRT);
  }

  /** Whether the signal would certainly do nothing but end it. Not for the event loop. */
  static boolean wouldOnlyDie(int pid, Signal signal) {
    return mayHaveOne(pid) && neverTraps(Processes.bashScript(pid), signal);
  }

  private static boolean neverTraps(String script, Signal signal) {
    List<List<String>> commands = ShellCommands.of(script).orElse(List.of());
    return commands.stream().anyMatch(words -> words.getFirst().equals("trap"))
        && commands.stream().noneMatch(words -> mayTrap(words, signal))
        && !Pattern.compile("(?i)\\b(SIG)?" + signal + "\\b").matcher(script).find();
  }

  private static boolean mayTrap(List<String> words, Signal signal) {
    if (!words.getFirst().equals("trap")) {
      return INCLUDES.contains(words.getFirst());
    }
    return words.stream()
        .filter(word -> !word.equals("--"))
        .takeWhile(word -> !REDIRECTION.matcher(word).matches())
        .skip(2)
        .anyMatch(word -> mayName(word, signal));
  }

  private static boolean mayName(String word, Signal signal) {
    Matcher plain = PLAIN_SIGNAL.matcher(word);
    return !plain.matches() || plain.group(1).matches("0*" + signal.number());
  }
}
