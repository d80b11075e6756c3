package squall.api;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a sweep's "{index}" and "{column}" may stand: wherever else, they are refused. */
public final class Placeholders {
  /** After a dollar sign, braces are a shell's own. */
  private static final Pattern IN_SCRIPT = Pattern.compile("(?<!\\$)\\{([^{}]+)}");

  private static final Pattern IN_TEXT = Pattern.compile("\\{([^{}]+)}");

  private static final Pattern AFTER_DOLLAR = Pattern.compile("\\$\\{([^{}]+)}");

  private static final Pattern INDEX_IN_ANY_CASE = Pattern.compile("(?i)(?<![$%])\\{(index)}");

  private static final Pattern VARIABLE = Pattern.compile("\\$\\{?(\\w+)");

  private Placeholders() {}

  /**
   * Throws IllegalArgumentException, with a message for the user, if one would not be replaced, or
   * if a shell's variable would be taken for one.
   */
  public static void check(JobSpec job, List<String> columns) {
    for (String text : Iterables.concat(job.getCommandList(), job.getEnvMap().values())) {
      refuseShellVariable(text, columns);
      checkIndexIsInLowerCase(text, columns);
    }
    refuse("the job's name", job.getName(), columns);
    refuse("the queue's name", job.getQueue(), columns);
    refuse("the working folder", job.getCwd(), columns);
    refuse("the image", job.getImage(), columns);
    job.getInputsList().forEach(input -> refuse("an input's name", input.getName(), columns));
    refusePairs("a tag", job.getTagsMap(), columns);
    refusePairs("a required label", job.getRequireMap(), columns);
    Optional<String> inSetup = first(IN_SCRIPT, job.getSetupScript(), columns);
    if (inSetup.isPresent()) {
      throw new IllegalArgumentException(
          ("The setup script holds {%s}, but nothing is replaced in a script, and one setup serves"
                  + " many jobs. Do that step in the command, which has \"$%s\".")
              .formatted(inSetup.get(), variable(inSetup.get())));
    }
    checkSetupVariables(job, columns);
    refuseInScript("finally", job.getFinallyScript(), columns);
    refuseInScript("on-timeout", job.getOnTimeoutScript(), columns);
  }

  private static void refuseInScript(String kind, String script, List<String> columns) {
    Optional<String> name = first(IN_SCRIPT, script, columns);
    if (name.isPresent()) {
      throw new IllegalArgumentException(
          "The %s script holds {%s}, but nothing is replaced in a script. Write \"$%s\"."
              .formatted(kind, name.get(), variable(name.get())));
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

  /** The names of the variables whose values have one, in order. */
  public static List<String> perJobEnv(JobSpec job, List<String> columns) {
    Map<String, String> blanks = new HashMap<>();
    columns.forEach(column -> blanks.put(column, ""));
    UnaryOperator<String> fill = Columns.filler(0, blanks);
    return job.getEnvMap().keySet().stream()
        .filter(name -> !fill.apply(job.getEnvOrThrow(name)).equals(job.getEnvOrThrow(name)))
        .sorted()
        .toList();
  }

  /** Filling in stays as it is for the sweeps that are stored, and for their reruns. */
  private static void refuseShellVariable(String text, List<String> columns) {
    for (Matcher braces = AFTER_DOLLAR.matcher(text); braces.find(); ) {
      String name = braces.group(1);
      if (name.equals(Columns.INDEX) || columns.contains(name)) {
        throw new IllegalArgumentException(
            ("${%s} looks like a shell's variable, but its {%s} would be replaced by the job's"
                    + " value. For that value write \"$%s\", and give a variable of your own"
                    + " another name.")
                .formatted(name, name, variable(name)));
      }
    }
  }

  /** A column is replaced in any letter case, so users expect that of the index. */
  private static void checkIndexIsInLowerCase(String text, List<String> columns) {
    for (Matcher braces = INDEX_IN_ANY_CASE.matcher(text); braces.find(); ) {
      String name = braces.group(1);
      if (!name.equals(Columns.INDEX) && columns.stream().noneMatch(name::equalsIgnoreCase)) {
        throw new IllegalArgumentException(
            "{%s} is not replaced. Write {index}, or give a variable of your own another name."
                .formatted(name));
      }
    }
  }

  private static void checkSetupVariables(JobSpec job, List<String> columns) {
    Set<String> used =
        VARIABLE.matcher(job.getSetupScript()).results().map(use -> use.group(1)).collect(toSet());
    for (String name : perJobEnv(job, columns)) {
      if (used.contains(name)) {
        throw new IllegalArgumentException(
            ("The setup script uses $%s, which differs from job to job, but one setup serves many"
                    + " jobs. Do that step in the command, or submit a sweep for each value.")
                .formatted(name));
      }
    }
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
