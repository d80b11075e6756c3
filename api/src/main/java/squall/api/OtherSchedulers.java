package squall.api;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

  private static final String OWN = "SQUALL_INDEX|SQUALL_PARAM_\\w{1,64}+";
  private static final String OWN_OR_ARGUMENT = OWN + "|(?<=\\$\\{?)[1-9]|argv";
  private static final String OWN_OR_PLACEHOLDER = OWN + "|(?<!\\$)\\{\\w++}";

  /** As in VAR=$((OWN + 1)) and environ["VAR"] = ..., but not in "echo VAR=$VAR". */
  private static final String SETTING =
      "(?:VAR(?::?=|[\"']] ?= ?)|setenv VAR |setdefault\\([\"']VAR)"
          + "(?![=\"']?\\$\\{?VAR(?!:?-)|=)[^;&|]{0,60}?(?:OWN)";

  /** What joins two choices, as in ${A:-${B:-$C}} and get("A") or get("B"). */
  private static final String OR =
      "(?:(?:\\w{0,64}+:?-\"?\\$\\{?){1,9}|[\"'][)\\]]?(?: or | \\|\\| |, ?)[\\w.(\\[\"']{0,30}?)";

  private static final String FALLBACK = "VAR" + OR + "(?:OWN)|(?:OWN)" + OR + "VAR|unset VAR";

  private static final int QUOTED_CHARS = 80;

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

  /** Refuses every directive but one that asks for just these indexes. */
  public static void checkDirectives(Script script, String indexes) {
    String text = script.text();
    Matcher directive = DIRECTIVE.matcher(text);
    for (int at = text.indexOf('#'); at >= 0; at = text.indexOf('#', at + 1)) {
      if ((at == 0 || text.charAt(at - 1) == '\n')
          && directive.region(at, text.length()).lookingAt()) {
        String line = directive.group();
        Matcher array = ARRAY.matcher(line);
        if (!array.matches() || !array.group(1).equals(indexes)) {
          throw new IllegalArgumentException(
              "%s has the line '%s', which a plain submission would not obey. %s (docs/from-slurm.md)."
                  .formatted(
                      script.name(),
                      line.substring(0, Math.min(line.length(), QUOTED_CHARS)),
                      line.startsWith("#SBATCH")
                          ? "Use 'squall submit --sbatch FILE'"
                          : "Give what such lines ask for as options, and remove them"));
        }
      }
    }
  }

  /**
   * A script reads a variable which none of the job's scripts sets.
   *
   * @param orArgument an argument of the script would do instead
   */
  record Need(String script, String variable, boolean orArgument) {
    IllegalArgumentException refusal() {
      if (RANGE_VARIABLES.contains(variable)) {
        return new IllegalArgumentException(
            ("%s uses %s, which only another scheduler sets, so the jobs could leave work out."
                    + " Set it: --env %2$s=NUMBER.")
                .formatted(script, variable));
      }
      return new IllegalArgumentException(
          ("%s uses %s, which only another scheduler sets, so every job would do the same work."
                  + " Use SQUALL_INDEX, or set it: --env '%2$s={index}'.")
              .formatted(script, variable));
    }
  }

  static List<Need> needs(Collection<Script> scripts) {
    if (scripts.isEmpty() || scripts.stream().noneMatch(script -> mayUseIndex(script.text()))) {
      return List.of();
    }
    List<Need> needs = new ArrayList<>();
    for (String variable : Iterables.concat(INDEX_VARIABLES, RANGE_VARIABLES)) {
      List<Script> users = scripts.stream().filter(script -> script.mentions(variable)).toList();
      if (users.isEmpty() || users.stream().anyMatch(script -> sets(script, variable, OWN))) {
        continue;
      }
      List<Script> setters =
          users.stream().filter(script -> sets(script, variable, OWN_OR_ARGUMENT)).toList();
      setters.forEach(script -> needs.add(new Need(script.name(), variable, true)));
      for (Script script : users) {
        if (setters.isEmpty() && reads(script, variable, OWN)) {
          needs.add(new Need(script.name(), variable, !reads(script, variable, OWN_OR_ARGUMENT)));
        }
      }
    }
    return needs;
  }

  /** Placeholders are filled only in a job's own command. */
  static boolean isSetByCommand(Script command, String variable) {
    return sets(command, variable, OWN_OR_PLACEHOLDER);
  }

  /** A constant does not count, since every job would get that. */
  private static boolean sets(Script script, String variable, String own) {
    return script.linesWith(variable).anyMatch(finder(SETTING, variable, own));
  }

  /** A fallback serves only its own line. */
  private static boolean reads(Script script, String variable, String own) {
    return !script.linesWith(variable).allMatch(finder(FALLBACK, variable, own))
        && !ScriptBranches.avoid(script, variable, own);
  }

  private static Predicate<String> finder(String pattern, String variable, String own) {
    return Pattern.compile(pattern.replace("OWN", own).replace("VAR", variable)).asPredicate();
  }
}
