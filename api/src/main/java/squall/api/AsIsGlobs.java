package squall.api;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Chooses the files that are sent as they are, by their paths in the job's folder. A glob may hold
 * "*", "**", "?" and "{a,b}", and one that matches a folder takes all that is in it.
 */
public final class AsIsGlobs implements Predicate<String> {
  private static final Pattern PART = Pattern.compile("(?s)\\*\\*/|\\*\\*|\\{([^{}]*+)}|.");

  private final Pattern paths;

  public AsIsGlobs(Collection<String> globs) {
    String choices =
        globs.stream()
            .map(glob -> glob.replaceFirst("^(\\./)+", "").replaceFirst("/+$", ""))
            .map(glob -> Pattern.quote(glob) + "|" + regex(glob))
            .collect(joining("|"));
    paths = Pattern.compile(globs.isEmpty() ? "(?!)" : "(?s)(?:" + choices + ")(?:/.*)?");
  }

  @Override
  public boolean test(String path) {
    return paths.matcher(path).matches();
  }

  private static String regex(String glob) {
    StringBuilder regex = new StringBuilder();
    for (Matcher part = PART.matcher(glob); part.find(); ) {
      regex.append(
          switch (part.group()) {
            case "**/" -> "(?:.*/)?";
            case "**" -> ".*";
            case "*" -> "[^/]*";
            case "?" -> "[^/]";
            default -> part.group(1) == null ? Pattern.quote(part.group()) : choices(part.group(1));
          });
    }
    return regex.toString();
  }

  private static String choices(String list) {
    return Pattern.compile(",")
        .splitAsStream(list)
        .map(AsIsGlobs::regex)
        .collect(joining("|", "(?:", ")"));
  }
}
