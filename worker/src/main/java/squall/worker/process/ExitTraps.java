package squall.worker.process;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.worker.linux.BashTraps;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;

/**
 * A bash with a trap on EXIT catches every fatal signal, only to run that trap and die. The kernel
 * shows no difference from one that also traps the checkpoint signal, so its table of traps must,
 * or failing that its script. Any shell catches INT in the same way.
 */
final class ExitTraps {
  /** Traps may be set by what these read. */
  private static final Set<String> INCLUDES = Set.of("source", "eval", ".");

  /** A signal that is written out, and that no variable or command supplies. */
  private static final Pattern PLAIN_SIGNAL = Pattern.compile("['\"]?(\\w+)['\"]?");

  private static final Pattern REDIRECTION = Pattern.compile("\\d*[<>].*");

  private static final int MOST_ANSWERS = 16;

  /** When a machine leaves, all its jobs ask at once, and mostly about the same script. */
  private static final Map<Question, Boolean> ANSWERS = new ConcurrentHashMap<>();

  private record Question(String script, Signal signal, boolean catchesAll) {}

  private ExitTraps() {}

  /** Whether it may catch the signal without wanting it. */
  static boolean mayOnlySeemToHandle(int pid, Signal signal) {
    return signal == Signal.INT || catchesAll(pid);
  }

  /** Whether it catches signals that hardly any program wants. */
  private static boolean catchesAll(int pid) {
    return Processes.hasHandler(pid, Signal.XCPU) && Processes.hasHandler(pid, Signal.ABRT);
  }

  /** Whether the signal would certainly do nothing but end it. Not for the event loop. */
  static boolean wouldOnlyDie(int pid, Signal signal) {
    if (!mayOnlySeemToHandle(pid, signal)) {
      return false;
    }
    return BashTraps.hasTrap(pid, signal)
        .map(trapped -> !trapped)
        .orElseGet(() -> hasNoTrapInItsScript(pid, signal));
  }

  private static boolean hasNoTrapInItsScript(int pid, Signal signal) {
    if (ANSWERS.size() >= MOST_ANSWERS) {
      ANSWERS.clear();
    }
    String script = ShellLibraries.include(pid, Processes.shellScript(pid));
    return ANSWERS.computeIfAbsent(
        new Question(script, signal, catchesAll(pid)), ExitTraps::wouldOnlyDie);
  }

  private static boolean wouldOnlyDie(Question question) {
    String script = question.script();
    Signal signal = question.signal();
    List<List<String>> commands = ShellCommands.of(script).orElse(List.of());
    boolean explained =
        question.catchesAll()
            ? commands.stream().anyMatch(words -> words.getFirst().equals("trap"))
            : !commands.isEmpty();
    // "int" is too common a word to count outside a trap.
    String named = signal == Signal.INT ? "\\b(SIG)?INT\\b" : "(?i)\\b(SIG)?" + signal + "\\b";
    return explained
        && commands.stream().noneMatch(words -> mayTrap(words, signal))
        && !Pattern.compile(named).matcher(script).find();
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
    return !plain.matches()
        || plain.group(1).matches("(?i)(SIG)?" + signal + "|0*" + signal.number());
  }
}
