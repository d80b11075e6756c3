package squall.api.scripts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.JobSpec;
import squall.api.TextFault;

/** What scripts expect of other schedulers. Without it they test something else, and pass. */
public final class OtherSchedulers {
  private static final List<String> INDEX_VARIABLES =
      List.of(
          "SLURM_ARRAY_TASK_ID",
          "SLURM_PROCID",
          "PBS_ARRAYID",
          "PBS_ARRAY_INDEX",
          "SGE_TASK_ID",
          "LSB_JOBINDEX",
          "MOAB_JOBARRAYINDEX",
          "OAR_ARRAY_INDEX",
          "HQ_TASK_ID",
          "AWS_BATCH_JOB_ARRAY_INDEX",
          "AZ_BATCH_TASK_ID",
          "BATCH_TASK_INDEX", // Google Batch
          "CLOUD_RUN_TASK_INDEX",
          "JOB_COMPLETION_INDEX", // Kubernetes
          "NOMAD_ALLOC_INDEX");

  /** By these a script works out its share of the tests. They are the same for all jobs. */
  private static final List<String> RANGE_VARIABLES =
      List.of(
          "SLURM_ARRAY_TASK_COUNT",
          "SLURM_ARRAY_TASK_MIN",
          "SLURM_ARRAY_TASK_MAX",
          "SLURM_ARRAY_TASK_STEP",
          "SLURM_NTASKS",
          "SGE_TASK_FIRST",
          "SGE_TASK_LAST",
          "SGE_TASK_STEPSIZE",
          "LSB_JOBINDEX_END",
          "LSB_JOBINDEX_STEP",
          "AWS_BATCH_JOB_ARRAY_SIZE",
          "BATCH_TASK_COUNT",
          "CLOUD_RUN_TASK_COUNT");

  private static final Pattern DIRECTIVE =
      Pattern.compile(
          "#(?:SBATCH|PBS|BSUB|MSUB|COBALT|OAR|PJM|HQ|\\$| ?(?i:flux):)[ \\t]*+--?\\w.*");

  private static final Pattern ARRAY =
      Pattern.compile(
          "#(?:SBATCH\\s+(?:--array[=\\s]|-a)|PBS\\s+-[Jt]|\\$\\s+-t)\\s*+(\\S++)\\s*+");

  private static final Pattern VARIABLE =
      Pattern.compile(
          "(?<!\\w)(?:%s|%s)(?!\\w)"
              .formatted(String.join("|", INDEX_VARIABLES), String.join("|", RANGE_VARIABLES)));

  private static final String OWN = "SQUALL_INDEX|SQUALL_PARAM_\\w{1,64}+";

  /** As in VAR={index} and VAR=$((SQUALL_INDEX + 1)), but not in "echo VAR=$VAR". */
  private static final String SETTING =
      "(?<!\\w)VAR:?=(?![=\"']?\\$\\{?VAR(?!:?-)|=)[^;&|\\n]{0,60}?(?:OWN|(?<!\\$)\\{\\w++})";

  /** What joins two choices, as in ${A:-${B:-$C}} and get("A") or get("B"). */
  private static final String OR =
      "(?:(?:\\w{0,64}+:?-\"?\\$\\{?){1,9}|[\"'][)\\]]?(?: or | \\|\\| |, ?)[\\w.(\\[\"']{0,30}?)";

  private static final String FALLBACK = "VAR" + OR + "(?:OWN)|(?:OWN)" + OR + "VAR|unset VAR";

  private static final int QUOTED_CHARS = 80;
  private static final int MOST_DIRECTIVES = 100;

  private OtherSchedulers() {}

  /**
   * A quick test, for every job's arguments: false only if the text has none of those variables.
   */
  static boolean mayUseIndex(String text) {
    return text.indexOf('_') >= 0
        && (text.contains("INDEX")
            || text.contains("TASK")
            || text.contains("ARRAY")
            || text.contains("PROCID"));
  }

  /** Throws IllegalArgumentException for the first directive in a text. */
  public static void refuseDirectives(String where, String text) {
    List<TextFault> faults = directives(where, text);
    if (!faults.isEmpty()) {
      throw new IllegalArgumentException(where + " " + faults.get(0).problem());
    }
  }

  public static List<TextFault> directives(String where, String text) {
    List<TextFault> faults = new ArrayList<>();
    Matcher directive = DIRECTIVE.matcher(text);
    for (int at = text.indexOf('#');
        at >= 0 && faults.size() < MOST_DIRECTIVES;
        at = text.indexOf('#', at + 1)) {
      if ((at == 0 || text.charAt(at - 1) == '\n')
          && directive.region(at, text.length()).lookingAt()) {
        faults.add(faultOf(where, directive.group()));
      }
    }
    return faults;
  }

  private static TextFault faultOf(String where, String line) {
    String problem =
        "has the line '%s', which a plain submission would not obey. %s (docs/from-slurm.md)."
            .formatted(
                line.substring(0, Math.min(line.length(), QUOTED_CHARS)),
                line.startsWith("#SBATCH")
                    ? "Use 'squall submit --sbatch FILE'"
                    : "Give what such lines ask for as options, and remove them");
    Matcher array = ARRAY.matcher(line);
    return array.matches()
        ? new TextFault.UnlessArray(where, problem, array.group(1))
        : new TextFault.Certain(where, problem);
  }

  /** Each that the text names, for whatever purpose. */
  public static List<TextFault.UnlessSet> variables(String where, String text) {
    if (!mayUseIndex(text)) {
      return List.of();
    }
    return VARIABLE
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .distinct()
        .map(name -> new TextFault.UnlessSet(where, lackOf(name), name))
        .toList();
  }

  private static String lackOf(String variable) {
    return (RANGE_VARIABLES.contains(variable)
            ? "uses %s, which only another scheduler sets, so the jobs could leave work out."
                + " Set it: --env %1$s=NUMBER."
            : "uses %s, which only another scheduler sets, so every job would do the same work."
                + " Use SQUALL_INDEX, or set it: --env '%1$s={index}'.")
        .formatted(variable);
  }

  /** Whether a job has such a variable: among its own, or from its command. */
  public static Predicate<String> givenTo(
      JobSpec job, List<String> command, Predicate<String> isSet) {
    return variable ->
        isSet.test(variable)
            || job.getSecretsList().contains(variable)
            || command.stream().anyMatch(word -> word.matches(variable + "=\\w+"))
            || command.stream().anyMatch(finder(SETTING, variable));
  }

  /** Whether it sets the variable, or takes one of Squall's in its place on every line. */
  static boolean doesWithout(Script script, String variable) {
    return script.linesWith(variable).anyMatch(finder(SETTING, variable))
        || script.linesWith(variable).allMatch(finder(FALLBACK, variable));
  }

  private static Predicate<String> finder(String pattern, String variable) {
    return Pattern.compile(pattern.replace("OWN", OWN).replace("VAR", variable)).asPredicate();
  }
}
