package squall.worker.process;

import java.util.regex.Pattern;
import squall.worker.linux.Processes;
import squall.worker.linux.Signal;

/**
 * A bash with a trap on EXIT catches every fatal signal, only to run that trap and die. The kernel
 * shows no difference from one that also traps the checkpoint signal, so its script must.
 */
final class ExitTraps {
  private static final Pattern SETS_TRAP = Pattern.compile("(?m)\\btrap\\s");

  /** Traps may be set elsewhere, or for signals that a variable names. */
  private static final Pattern HIDES_TRAPS =
      Pattern.compile(
          "(?m)\\b(source|eval)\\s|(^|[;&|({]|\\b(then|else|do))[ \\t]*\\.[ \\t]"
              + "|\\btrap\\s+('[^']*+'|\"[^\"]*+\"|[^\\s'\"]++)[^;&|#\\n]*[$`\\\\]");

  private ExitTraps() {}

  /** Whether it catches signals that hardly any program wants. */
  static boolean mayHaveOne(int pid) {
    return Processes.hasHandler(pid, Signal.XCPU) && Processes.hasHandler(pid, Signal.ABRT);
  }

  /** Whether the signal would certainly do nothing but end it. Not for the event loop. */
  static boolean wouldOnlyDie(int pid, Signal signal) {
    return mayHaveOne(pid) && neverTraps(Processes.bashScript(pid), signal);
  }

  static boolean neverTraps(String script, Signal signal) {
    String named =
        "(?i)\\b(SIG)?%s\\b|\\btrap\\s.*\\s%d\\b|['\"]( +\\w+){0,16} +%2$d\\b"
            .formatted(signal, signal.number());
    return SETS_TRAP.matcher(script).find()
        && !HIDES_TRAPS.matcher(script).find()
        && !Pattern.compile(named).matcher(script).find();
  }
}
