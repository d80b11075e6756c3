package squall.cli.slurm;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.JobSpec;
import squall.cli.output.Text;

/**
 * What chooses a script's programs under Slurm, though it reads no variable: the submitter's PATH,
 * and exported functions such as "module". Without them it would test a default build, and pass.
 */
final class SubmittersShell {
  private static final Pattern FUNCTION = Pattern.compile("^BASH_FUNC_([\\w-]++)");

  private SubmittersShell() {}

  /**
   * Lines for job.sh.
   *
   * @param passed the variables that Slurm would pass on
   */
  static String lines(JobSpec job, Map<String, String> passed, List<String> ignored) {
    Stream<String> exported =
        passed.keySet().stream()
            .flatMap(name -> FUNCTION.matcher(name).results())
            .map(match -> match.group(1));
    String functions =
        Stream.concat(Stream.of("module", "ml"), exported)
            .filter(name -> !ignored.contains(name))
            .sorted()
            .distinct()
            .collect(joining(" "));
    boolean hasOwn = job.containsEnv("PATH") || !job.getImage().isEmpty();
    return "export SQUALL_SBATCH_FUNCTIONS=%s\n_path=%s\n"
        .formatted(
            Text.shell(functions), Text.shell(hasOwn ? "" : passed.getOrDefault("PATH", "")));
  }
}
