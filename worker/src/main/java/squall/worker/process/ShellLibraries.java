package squall.worker.process;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.worker.linux.Processes;

/** Puts the files that a shell's script sources in the place of the lines that do so. */
final class ShellLibraries {
  private static final int MOST_FILES = 16;

  /** A line of its own with a path that is written out, or that starts at the script's folder. */
  private static final Pattern SOURCE =
      Pattern.compile(
          "(?m)^[ \\t]*+(?:source|\\.)[ \\t]++\"?(?<beside>\\$\\(dirname \"?\\$0\"?\\)\"?(?=/))?"
              + "(?<path>[\\w./-]++)\"?(?:[ \\t]++(?:#.*+)?)?$");

  private static final Pattern CHANGES_FOLDER = Pattern.compile("\\b(cd|pushd)\\b");

  private ShellLibraries() {}

  /** Leaves such a line there if its file is in doubt. Not for the event loop. */
  static String include(int pid, String script) {
    String text = script;
    boolean anyRelative = false;
    for (int files = 0; files < MOST_FILES; files++) {
      Matcher line = SOURCE.matcher(text);
      if (!line.find()) {
        break;
      }
      Optional<String> folder =
          line.group("beside") == null ? Optional.of("") : Processes.scriptFolder(pid);
      Optional<String> path = folder.map(it -> it + line.group("path"));
      Optional<String> library = path.flatMap(it -> Processes.shellLibrary(pid, it));
      if (library.isEmpty()) {
        break;
      }
      anyRelative |= !path.orElseThrow().startsWith("/");
      text = text.substring(0, line.start()) + library.get() + text.substring(line.end());
    }
    return anyRelative && CHANGES_FOLDER.matcher(text).find() ? script : text;
  }
}
