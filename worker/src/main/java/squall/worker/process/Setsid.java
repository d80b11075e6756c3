package squall.worker.process;

import java.util.List;
import java.util.regex.Pattern;
import squall.worker.linux.Processes;

/**
 * A command leads its process group. If it is {@code setsid}, or turns into that, it therefore
 * forks, and exits with 0 at once unless it was told to wait.
 */
final class Setsid {
  static final String ADVICE =
      "setsid exited without waiting for its program, so this is no pass. Use setsid -w, or leave"
          + " it out: a job has a session of its own.";

  private static final String PROGRAM = "[\\w./]|[\"'][^-]";

  /** The rest of a shell's command that runs in the background, and so is not the job's own. */
  private static final String BACKGROUND = "(?:[<>]&|&>|'[^']*'|\"[^\"]*\"|[^;&|#\\n'\"])*+&(?!&)";

  private static final Pattern PLAIN =
      Pattern.compile("\\bsetsid ++(?=" + PROGRAM + ")(?!" + BACKGROUND + ")");
  private static final Pattern WITH_OPTIONS = Pattern.compile("\\bsetsid ++(?!" + PROGRAM + ")");

  private Setsid() {}

  /**
   * Asked of a command that has ended, before it is collected. The children of a shell that it was
   * before count as its own, and then only the command's words can tell.
   */
  static boolean didNotWait(int pid, List<String> command) {
    if (!Processes.name(pid).equals("setsid")) {
      return false;
    }
    String words = String.join(" ", command);
    return Processes.hasWaitedForNone(pid)
        || (PLAIN.matcher(words).find() && !WITH_OPTIONS.matcher(words).find());
  }
}
