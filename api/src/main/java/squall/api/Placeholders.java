package squall.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Where a sweep's "{index}" and "{column}" may stand: wherever else, they are refused. */
public final class Placeholders {
  /** After a dollar sign, braces are a shell's own. */
  private static final Pattern IN_SCRIPT = Pattern.compile("(?<!\\$)\\{([^{}]+)}");

  private static final Pattern IN_TEXT = Pattern.compile("\\{([^{}]+)}");

  private Placeholders() {}

  /** Throws IllegalArgumentException, with a message for the user, if one would not be replaced. */
  public static void check(JobSpec job, List<String> columns) {
    refuse("the job's name", job.getName(), columns);
    refuse("the queue's name", job.getQueue(), columns);
    refuse("the working folder", job.getCwd(), columns);
    refusePairs("a tag", job.getTagsMap(), columns);
    refusePairs("a required label", job.getRequireMap(), columns);
    Optional<String> inSetup = first(IN_SCRIPT, job.getSetupScript(), columns);
    if (inSetup.isPresent()) {
      throw new IllegalArgumentException(
          ("The setup script holds {%s}, but nothing is replaced in a script, and one setup serves"
                  + " many jobs. Do that step in the command, which has \"$%s\".")
              .formatted(inSetup.get(), variable(inSetup.get())));
    }
    Optional<String> inFinally = first(IN_SCRIPT, job.getFinallyScript(), columns);
    if (inFinally.isPresent()) {
      throw new IllegalArgumentException(
          "The finally script holds {%s}, but nothing is replaced in a script. Write \"$%s\"."
              .formatted(inFinally.get(), variable(inFinally.get())));
    }
  }

  /** The same for one text, which {@code what} describes. */
  public static void refuse(String what, String text, List<String> columns) {
    Optional<String> name = first(IN_TEXT, text, columns);
    if (name.isPresent()) {
      throw new IllegalArgumentException(
          ("{%s} is not replaced in %s. Use it in the"
                  + " command or a variable's value, or submit a sweep for each value.")
              .formatted(name.get(), what));
    }
  }

  /** Whether any value of its environment has one. */
  public static boolean inEnv(JobSpec job, List<String> columns) {
    return job.getEnvMap().values().stream()
        .anyMatch(value -> first(IN_TEXT, value, columns).isPresent());
  }

  private static void refusePairs(String what, Map<String, String> pairs, List<String> columns) {
    pairs.forEach((key, value) -> refuse(what, key + "=" + value, columns));
  }

  private static Optional<String> first(Pattern braces, String text, List<String> columns) {
    return braces
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .filter(
            name -> name.equals(Columns.INDEX) || columns.stream().anyMatch(name::equalsIgnoreCase))
        .findFirst();
  }

  private static String variable(String name) {
    return name.equals(Columns.INDEX) ? "SQUALL_INDEX" : Columns.variable(name);
  }
}
