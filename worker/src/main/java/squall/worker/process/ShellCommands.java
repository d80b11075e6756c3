package squall.worker.process;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts a shell script into its simple commands, without expanding anything. */
final class ShellCommands {
  private static final Pattern HERE_DOCUMENT =
      Pattern.compile("(?m)(?<!<)<<-?[ \\t]*['\"\\\\]?(\\w++)['\"]?(.*+)\\n(?s:.*?)^\\t*\\1$");

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)(?:[ \\t]|\\\\\\n)++|#[^\\n]*+|(?<end>[;&|()`\\n])"
              + "|(?<word>(?:\\$'(?:[^'\\\\]|\\\\.)*+'|'[^']*+'|\"(?:[^\"\\\\]|\\\\.)*+\""
              + "|\\\\[^\\n]|[^ \\t\\n;&|()`'\"\\\\])++)");

  /** Words after which a command may still begin. */
  private static final Pattern PREFIX =
      Pattern.compile("(?s)if|then|elif|else|while|until|do|!|time|builtin|command|\\w+\\+?=.*");

  private ShellCommands() {}

  /** Each as its words, quotes included. Empty if the script cannot be read so. */
  static Optional<List<List<String>>> of(String script) {
    String text = HERE_DOCUMENT.matcher(script).replaceAll("$2") + "\n";
    List<List<String>> commands = new ArrayList<>();
    List<String> words = new ArrayList<>();
    Matcher token = TOKEN.matcher(text);
    for (int at = 0; at < text.length(); at = token.end()) {
      if (!token.region(at, text.length()).lookingAt()) {
        return Optional.empty();
      }
      String word = token.group("word");
      if (token.group("end") != null || "{".equals(word)) {
        commands.add(List.copyOf(words));
        words.clear();
      } else if (word != null && !(words.isEmpty() && PREFIX.matcher(word).matches())) {
        words.add(word);
      }
    }
    commands.removeIf(List::isEmpty);
    return Optional.of(commands);
  }
}
