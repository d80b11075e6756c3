package squall.cli.slurm;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.JobSpec;
import squall.cli.output.Text;

/**
 * What chooses a script's programs under Slurm, though it reads no variable: the submitter's search
 * paths, and exported functions such as "module". Without them it would test a default build, and
 * pass.
 */
final class SubmittersShell {
  static final String FILE = ".slurm/submitter.sh";

  private static final Pattern FUNCTION = Pattern.compile("^BASH_FUNC_([\\w-]++)");

  private static final Pattern SEARCH_PATH =
      Pattern.compile(
          "(?:PYTHON|LD_LIBRARY_|LIBRARY_|C|PKG_CONFIG_|CLASS|NODE_)?PATH|PERL5LIB|R_LIBS");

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
    StringBuilder lines =
        new StringBuilder("export SQUALL_SBATCH_FUNCTIONS=" + Text.shell(functions));
    searchPaths(job, passed)
        .forEach(
            (name, value) ->
                lines.append(
                    "\nexport %s=%s\"${%1$s:+:$%1$s}\"".formatted(name, Text.shell(value))));
    return lines + "\n";
  }

  /** Those that come before the worker's own. */
  static Map<String, String> searchPaths(JobSpec job, Map<String, String> passed) {
    return new TreeMap<>(
        Maps.filterKeys(
            passed,
            name ->
                SEARCH_PATH.matcher(name).matches()
                    && !job.containsEnv(name)
                    && job.getImage().isEmpty()));
  }
}
