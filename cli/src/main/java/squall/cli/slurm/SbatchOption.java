package squall.cli.slurm;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;
import squall.cli.CliException;

/** The options of submit that take a Slurm script. */
public final class SbatchOption {
  @Option(
      names = "--sbatch",
      paramLabel = "FILE",
      order = 5,
      description =
          "Ship and run this Slurm script, with COMMAND as its arguments. Its #SBATCH lines become"
              + " options, unless those are given here.")
  private @Nullable Path file;

  @Option(
      names = "--sbatch-ignore",
      paramLabel = "NAME",
      split = ",",
      order = 6,
      description = "Directives of that script to pass over, such as mail-type,qos.")
  private List<String> ignored = new ArrayList<>();

  @Option(
      names = "--export",
      paramLabel = "LIST",
      order = 7,
      description =
          "Which of your variables that script gets: ALL, NONE, or NAME,NAME=VALUE. Default:"
              + " SBATCH_EXPORT, or else its own #SBATCH --export. One of them must say.")
  private @Nullable String export;

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec submit;

  /** Reads the script, if there is one, and sets the command's other options from it. */
  public Optional<SlurmScript> read(Map<String, String> here) throws IOException {
    if (file == null || submit == null) {
      if (export != null) {
        throw CliException.usage("--export needs --sbatch. Give other jobs variables with --env.");
      }
      return Optional.empty();
    }
    if ("".equals(export)) {
      throw CliException.usage("--export is empty. Is a shell variable unset?");
    }
    // As in Slurm, either outweighs the directive. A lasting SBATCH_EXPORT drops none of its names.
    String chosen = export != null ? export : here.getOrDefault("SBATCH_EXPORT", "");
    CommandLine parser = submit.commandLine();
    ParseResult typed = parser.getParseResult();
    SlurmScript script =
        new SlurmScript(
            file,
            export == null
                ? ignored
                : Stream.concat(ignored.stream(), Stream.of("export")).toList(),
            chosen,
            typed.hasMatchedOption("--cwd"),
            typed.matchedOptionValue("--slots", ""));
    Set<String> given = new HashSet<>();
    for (OptionSpec option : typed.matchedOptions()) {
      option.stringValues().forEach(value -> given.add(setting(option, value)));
    }
    List<String> arguments = new ArrayList<>();
    ListMultimap<String, String> options = LinkedListMultimap.create();
    options.putAll("--env", SlurmValues.namedVariables(chosen));
    options.putAll(script.options());
    for (var option : options.entries()) {
      if (given.add(setting(submit.findOption(option.getKey()), option.getValue()))) {
        if (option.getKey().equals("--env")) {
          requireSet(option.getValue(), chosen, here);
        }
        arguments.add(option.getKey() + "=" + option.getValue());
      }
    }
    arguments.addAll(typed.originalArgs());
    parser.parseArgs(arguments.toArray(String[]::new));
    return Optional.of(script);
  }

  /** {@code variable} is an item of {@code chosen}, or else of the script's directive. */
  private void requireSet(String variable, String chosen, Map<String, String> here) {
    if (variable.contains("=") || here.containsKey(variable)) {
      return;
    }
    String giver = export == null ? "SBATCH_EXPORT" : "--export";
    throw CliException.usage(
        "%s names %s, which is not set here. Export it, or write %2$s=VALUE there.",
        SlurmValues.namedVariables(chosen).contains(variable) ? giver : "#SBATCH --export",
        variable);
  }

  /** What a value sets: its option, or one name of an option such as --env. */
  private static String setting(OptionSpec option, String value) {
    return option.longestName() + (option.isMultiValue() ? " " + value.split("=", 2)[0] : "");
  }
}
