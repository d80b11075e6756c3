package squall.cli.slurm;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.JobSpec;
import squall.cli.CliException;
import squall.cli.output.Text;

/**
 * What a script inherits from the shell that submits it. With all of its variables the job stores
 * the user's keys, and with none it may test a default build, so the user has to choose. See
 * journal/chosen-variables.md. The Python client's _variables.py has the same rules.
 */
final class SubmittersVariables {
  static final String FILE = ".slurm/submitter.sh";

  enum Choice {
    ALL,
    ONLY_NAMED,
    UNMADE;

    /** From a value of Slurm's --export, which is empty if none is given. */
    static Choice of(String export) {
      return export.isEmpty() ? UNMADE : export.matches("(?is)(.*,)?ALL(,.*)?") ? ALL : ONLY_NAMED;
    }
  }

  private static final Pattern FUNCTION = Pattern.compile("^BASH_FUNC_([\\w-]++)");
  private static final Pattern SHELL_NAME = Pattern.compile("[A-Za-z_]\\w*+");

  /** These describe a machine, a process or a job, so the worker's own must stand. */
  private static final Pattern NEVER_PASSED =
      Pattern.compile(
          "SQUALL_.*|SLURMD?_.*|BASH_FUNC_.*|HOME|USER|LOGNAME|HOSTNAME|TMPDIR|TMP|TEMP"
              + "|XDG_RUNTIME_DIR|\\w*VISIBLE_DEVICES|GPU_DEVICE_ORDINAL|ZE_AFFINITY_MASK"
              + "|(OLD)?PWD|SHLVL|_|IFS|OPTIND|SHELLOPTS|BASHOPTS|BASH_VERSINFO|E?UID|PPID");

  /** The worker's own folders follow the submitter's. */
  private static final Pattern SEARCH_PATH =
      Pattern.compile(
          "(?:PYTHON|LD_LIBRARY_|LIBRARY_|C|PKG_CONFIG_|CLASS|NODE_)?PATH|PERL5LIB|R_LIBS");

  private static final int NAMES_SHOWN = 200;

  private final Choice choice;
  private final JobSpec job;
  private final Map<String, String> here;

  /** Those that ALL stands for. */
  private final SortedMap<String, String> all = new TreeMap<>();

  SubmittersVariables(Choice choice, JobSpec job, Map<String, String> here) {
    this.choice = choice;
    this.job = job;
    this.here = here;
    here.forEach(
        (name, value) -> {
          if (!NEVER_PASSED.matcher(name).matches()
              && !job.containsEnv(name)
              && !job.getSecretsList().contains(name)
              && (job.getImage().isEmpty() || !SEARCH_PATH.matcher(name).matches())) {
            all.put(name, value);
          }
        });
  }

  /** Refuses unless the user has chosen, and all that was chosen can be passed on. */
  void check() {
    if (choice == Choice.UNMADE) {
      throw CliException.usage(
          """
          Choose which of your variables the script gets. Type one of these lines, and submit again:
            export SBATCH_EXPORT=ALL     # all, as in Slurm. They are stored with the job, keys too
            export SBATCH_EXPORT=NONE    # only those that --env or --secret names
          Or add --export=ALL, --export=NONE or --export=NAME,NAME to this command or to an #SBATCH line.
          ALL would pass on: %s\
          """,
          all.keySet().stream().limit(NAMES_SHOWN).collect(joining(" ")));
    }
    passed()
        .forEach(
            (name, value) -> {
              if (value.indexOf(Text.UNDECODABLE) >= 0) {
                throw CliException.usage(
                    "The value of %s is not UTF-8. Convert it with iconv, or unset it.", name);
              }
            });
  }

  List<String> warnings() {
    if (choice != Choice.ALL) {
      return List.of();
    }
    String stored =
        "%s stored with the job. Whoever may submit to the queue '%s' can read them."
            .formatted(
                passed().size() + " of your variables are",
                job.getQueue().isEmpty() ? "default" : job.getQueue());
    String odd =
        all.keySet().stream().filter(SHELL_NAME.asMatchPredicate().negate()).collect(joining(" "));
    return odd.isEmpty()
        ? List.of(stored)
        : List.of(stored, "these are not passed on, as a shell cannot set such names: " + odd);
  }

  /** Lines for job.sh. A call of one of the functions that they list ends the job. */
  String lines(List<String> ignored) throws IOException {
    Stream<String> exported =
        here.keySet().stream()
            .filter(_ -> choice == Choice.ALL)
            .flatMap(name -> FUNCTION.matcher(name).results())
            .map(match -> match.group(1));
    String functions =
        Stream.concat(Stream.of("module", "ml"), exported)
            .filter(name -> !ignored.contains(name))
            .sorted()
            .distinct()
            .collect(joining(" "));
    StringBuilder lines =
        new StringBuilder("export SQUALL_SBATCH_FUNCTIONS=" + Text.shell(functions) + "\n");
    if (!job.containsEnv("SLURM_SUBMIT_HOST")) {
      lines.append("export SLURM_SUBMIT_HOST=" + Text.shell(hostName()) + "\n");
    }
    passed()
        .forEach(
            (name, value) ->
                lines.append(
                    (SEARCH_PATH.matcher(name).matches()
                            ? "export %s=%s\"${%1$s:+:$%1$s}\"\n"
                            : "export %s=%s\n")
                        .formatted(name, Text.shell(value))));
    return lines.toString();
  }

  private SortedMap<String, String> passed() {
    SortedMap<String, String> passed = new TreeMap<>(choice == Choice.ALL ? all : Map.of());
    passed.keySet().removeIf(SHELL_NAME.asMatchPredicate().negate());
    return passed;
  }

  /** Java's own way asks a name server, which may be slow or not know this host. */
  private static String hostName() throws IOException {
    Path linux = Path.of("/proc/sys/kernel/hostname");
    return Files.isReadable(linux)
        ? Files.readAllLines(linux).getFirst()
        : InetAddress.getLocalHost().getHostName();
  }
}
