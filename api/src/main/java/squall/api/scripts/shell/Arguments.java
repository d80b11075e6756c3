package squall.api.scripts.shell;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The words of one command, as its program gets them, and what they run. */
public record Arguments(List<String> words) {
  public static final String SHELL = "(?:a|ba|da|k|z|c|tc)?sh";

  private static final Pattern SHELL_NAME = Pattern.compile(SHELL);

  /** Each runs the command that follows its own options. */
  private static final Set<String> WRAPPERS =
      Set.of(
          "exec", "command", "builtin", "env", "time", "nice", "ionice", "nohup", "timeout",
          "setsid", "stdbuf", "sudo", "srun", "xargs");

  private static final Pattern FOR_WRAPPER = Pattern.compile("(?s)-.*|[\\d.]++[smhd]?|\\w++=.*");
  private static final Pattern SHELLS_OPTION = Pattern.compile("[-+][-\\w]*+");
  private static final Pattern TAKES_VALUE = Pattern.compile("[-+]\\w*[oO]|--rcfile|--init-file");

  /** The place of the program, as in "env A=b timeout -k 1 9m ./a". With none, past the end. */
  public int program() {
    int i = 0;
    while (WRAPPERS.contains(name(i)) && !asksForPath(i)) {
      do {
        i++;
      } while (FOR_WRAPPER.matcher(get(i)).matches());
    }
    return i;
  }

  private boolean asksForPath(int i) {
    return get(i).equals("command") && (get(i + 1).equals("-v") || get(i + 1).equals("-V"));
  }

  /** Empty past the end. */
  public String get(int i) {
    return i < words.size() ? words.get(i) : "";
  }

  /** That word, without its folder. */
  public String name(int i) {
    return get(i).substring(get(i).lastIndexOf('/') + 1);
  }

  /** Its place, or -1. Any program may start it, as in "docker run IMAGE sh". */
  public int firstShell() {
    for (int i = 0; i < words.size(); i++) {
      if (get(i).endsWith("sh") && isShell(name(i))) {
        return i;
      }
    }
    return -1;
  }

  static boolean isShell(String name) {
    return SHELL_NAME.matcher(name).matches();
  }

  /** As in "bash -c -e -o pipefail SCRIPT". */
  int pastShellsOptions(int first) {
    int i = first;
    while (SHELLS_OPTION.matcher(get(i)).matches()) {
      i += TAKES_VALUE.matcher(get(i)).matches() ? 2 : 1;
    }
    return i;
  }

  public String joinedFrom(int first) {
    return String.join(" ", words.subList(Math.min(first, words.size()), words.size()));
  }
}
