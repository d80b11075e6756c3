package squall.api;

import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What scripts expect of other schedulers. Without it they test something else, and pass. */
final class OtherSchedulers {
  private static final List<String> INDEX_VARIABLES =
      List.of(
          "SLURM_ARRAY_TASK_ID",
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

  private static final Pattern DIRECTIVE =
      Pattern.compile("#(?:SBATCH|PBS|BSUB|MSUB|COBALT|OAR|PJM|HQ|\\$| ?(?i:flux):)[ \\t]++-.*");

  private static final Pattern ARRAY =
      Pattern.compile(
          "#(?:SBATCH\\s+(?:--array[=\\s]|-a)|PBS\\s+-[Jt]|\\$\\s+-t)\\s*+(\\S++)\\s*+");

  private static final int QUOTED_CHARS = 80;

  private OtherSchedulers() {}

  /** A quick test, for every job's arguments: false only if the text has no index variable. */
  static boolean mayUseIndex(String text) {
    return text.indexOf('_') >= 0
        && (text.contains("INDEX") || text.contains("TASK_ID") || text.contains("ARRAYID"));
  }

  /** Refuses every directive but one that asks for just these indexes. */
  static void checkDirectives(Script script, String indexes) {
    String text = script.text();
    Matcher directive = DIRECTIVE.matcher(text);
    for (int at = text.indexOf('#'); at >= 0; at = text.indexOf('#', at + 1)) {
      if ((at == 0 || text.charAt(at - 1) == '\n')
          && directive.region(at, text.length()).lookingAt()) {
        String line = directive.group();
        Matcher array = ARRAY.matcher(line);
        if (!array.matches() || !array.group(1).equals(indexes)) {
          throw new IllegalArgumentException(
              ("%s has the line '%s', and Squall obeys no other scheduler's directives. Give what"
                      + " they ask for as options (docs/from-slurm.md), and remove them.")
                  .formatted(
                      script.name(), line.substring(0, Math.min(line.length(), QUOTED_CHARS))));
        }
      }
    }
  }

  /** A script reads a variable which none of the job's scripts provides. */
  record Need(String script, String variable) {
    IllegalArgumentException refusal() {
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
    return INDEX_VARIABLES.stream()
        .filter(variable -> scripts.stream().noneMatch(script -> provides(script, variable)))
        .flatMap(
            variable ->
                scripts.stream()
                    .filter(script -> script.mentions(variable))
                    .limit(1)
                    .map(script -> new Need(script.name(), variable)))
        .toList();
  }

  /**
   * It sets the variable from an argument or one of Squall's, or has one fall back on the other. A
   * constant default does not count, since every job would get that.
   */
  static boolean provides(Script script, String variable) {
    if (!script.text().contains(variable)) {
      return false;
    }
    String own = "(?:SQUALL_INDEX|SQUALL_PARAM_\\w++|[1-9])";
    Pattern provision =
        Pattern.compile(
            String.join(
                    "|",
                    "VAR(?::?[-=])[\"']?(?:\\{\\w|\\$(?:\\{|\\(\\( ?\\$?)?OWN)",
                    "\\$\\{OWN:?-\"?\\$\\{?VAR",
                    "VAR[\"']] ?= ?[\\w.]++[(\\[][\"']OWN")
                .replace("OWN", own)
                .replace("VAR", variable));
    return script.linesWith(variable).anyMatch(provision.asPredicate());
  }
}
