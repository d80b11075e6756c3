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
import squall.worker.process.Recipients.Use;

/**
 * A bash with a trap on EXIT catches every fatal signal, only to run that trap and die. The kernel
 * shows no difference from one that also traps the checkpoint signal, so its table of traps must,
 * or failing that its script. Any shell catches INT in the same way, and so does a subshell with
 * any signal that its parent trapped after EXIT.
 */
final class ExitTraps {
  /** Traps may be set by what these read. */
  private static final Set<String> INCLUDES = Set.of("source", "eval", ".");

  /** A signal that is written out, and that no variable or command supplies. */
  private static final Pattern PLAIN_SIGNAL = Pattern.compile("['\"]?(\\w+)['\"]?");

  private static final Pattern REDIRECTION = Pattern.compile("\\d*[<>].*");

  private static final int MOST_ANSWERS = 16;

  /** When a machine leaves, all its jobs ask at once, and mostly about the same script. */
  private static final Map<Question, Use> ANSWERS = new ConcurrentHashMap<>();

  private record Question(String script, Signal signal, boolean catchesAll) {}

  private ExitTraps() {}

  /** Whether it may catch the signal without wanting it. */
  static boolean mayOnlySeemToHandle(int pid, Signal signal) {
    return catchesUnasked(pid, signal) || Processes.isBash(pid);
  }

  static boolean catchesUnasked(int pid, Signal signal) {
    return signal == Signal.INT || catchesAll(pid);
  }

  /** Whether it catches signals that hardly any program wants. */
  private static boolean catchesAll(int pid) {
    return Processes.hasHandler(pid, Signal.XCPU) && Processes.hasHandler(pid, Signal.ABRT);
  }

  /** What a process that catches the signal does with it. Not for the event loop. */
  static Use useBy(int pid, Signal signal) {
    if (!mayOnlySeemToHandle(pid, signal)) {
      return Use.HANDLES;
    }
    return BashTraps.hasTrap(pid, signal)
        .map(trapped -> trapped ? Use.HANDLES : Use.DIES)
        .orElseGet(() -> useWithoutItsTable(pid, signal));
  }

  private static Use useWithoutItsTable(int pid, Signal signal) {
    if (!Processes.isShell(pid)) {
      return Use.HANDLES;
    }
    Use use = catchesUnasked(pid, signal) ? useByItsScript(pid, signal) : Use.HANDLES;
    // The trap is probably its parent's, and a subshell does not inherit one.
    return use == Use.HANDLES && Processes.original(pid).isPresent() ? Use.UNKNOWN : use;
  }

  private static Use useByItsScript(int pid, Signal signal) {
    if (ANSWERS.size() >= MOST_ANSWERS) {
      ANSWERS.clear();
    }
    String script = ShellLibraries.include(pid, Processes.shellScript(pid));
    return ANSWERS.computeIfAbsent(
        new Question(script, signal, catchesAll(pid)), ExitTraps::answer);
  }

  private static Use answer(Question question) {
    String script = question.script();
    Signal signal = question.signal();
    List<List<String>> commands = ShellCommands.of(script).orElse(List.of());
    // "int" is too common a word to count outside a trap.
    String named = signal == Signal.INT ? "\\b(SIG)?INT\\b" : "(?i)\\b(SIG)?" + signal + "\\b";
    if (Pattern.compile(named).matcher(script).find()) {
      return Use.HANDLES;
    }
    boolean explained =
        question.catchesAll()
            ? commands.stream().anyMatch(words -> words.getFirst().equals("trap"))
            : !commands.isEmpty();
    return explained && commands.stream().noneMatch(words -> mayTrap(words, signal))
        ? Use.DIES
        : Use.UNKNOWN;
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
