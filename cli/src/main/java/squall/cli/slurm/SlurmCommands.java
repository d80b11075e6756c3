package squall.cli.slurm;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.api.scripts.Script;
import squall.api.scripts.shell.Arguments;
import squall.api.scripts.shell.Command;
import squall.api.scripts.shell.ShellCode;
import squall.api.scripts.shell.Word;
import squall.cli.CliException;

/**
 * Finds a script's calls of Slurm's own commands, so that it is refused at once. A call that its
 * text does not show meets a stand-in on the worker, which ends the job.
 */
final class SlurmCommands {
  static final List<String> LACKED = List.of("sbatch", "salloc", "scontrol");

  private static final Pattern ONE_TASK = Pattern.compile("\\s(-n ?|--ntasks[= ])1\\b");

  private static final Pattern ID = Pattern.compile("\\bSLURM_ARRAY_JOB_ID\\b");

  /** What only describes the job or the command. lacked.sh has the same rule. */
  private static final Pattern HARMLESS =
      Pattern.compile("scontrol( -\\S++)*+ show (?!host).*|\\w++ (-V|--version|-h|--help)");

  private SlurmCommands() {}

  static boolean runsOneTaskAtATime(Script script) {
    Stream<String> calls =
        script.isShell()
            ? commands(script).map(Command::arguments).flatMap(SlurmCommands::callsOfSrun)
            : script.linesWith("srun");
    return calls.allMatch(ONE_TASK.asPredicate());
  }

  private static Stream<String> callsOfSrun(Arguments arguments) {
    return IntStream.range(0, arguments.program())
        .filter(i -> arguments.name(i).equals("srun"))
        .mapToObj(arguments::joinedFrom);
  }

  static void refuseLacked(Script script, List<String> ignored) {
    for (Command command : commands(script).toList()) {
      Arguments arguments = command.arguments();
      String name = arguments.name(arguments.program());
      if (LACKED.contains(name)
          && !ignored.contains(name)
          && !HARMLESS.matcher(name + " " + arguments.joinedFrom(arguments.program() + 1)).matches()
          && !maySubmitItself(command)) {
        throw CliException.usage(
            "%s runs %s, which Squall's jobs lack, so it could pass without its work. Remove"
                + " that, or if it does not matter add --sbatch-ignore %2$s.",
            script.name(), name);
      }
      if (!ignored.contains("SLURM_ARRAY_JOB_ID") && reckonsWithId(command)) {
        throw CliException.usage(
            "%s reckons with SLURM_ARRAY_JOB_ID, which is no number here, so every array would get"
                + " the same sum. Use SLURM_JOB_ID, or add --sbatch-ignore SLURM_ARRAY_JOB_ID.",
            script.name());
      }
    }
  }

  private static boolean reckonsWithId(Command command) {
    Stream<Word> inWords =
        command
            .allWords()
            .flatMap(Word::allParts)
            .flatMap(
                part ->
                    part instanceof Word.Expansion it && it.source().startsWith("$((")
                        ? Stream.of(new Word(it.inside()))
                        : Stream.empty());
    boolean isSum = command.arguments().get(0).matches("let|\\(\\(");
    return Stream.concat(inWords, isSum ? command.words().stream() : Stream.empty())
        .map(sum -> sum.text(it -> it.source().contains("#") ? " " : " " + it.variable() + " "))
        .anyMatch(ID.asPredicate());
  }

  /** Many scripts do so only when they are started outside a job. */
  private static boolean maySubmitItself(Command command) {
    Arguments arguments = command.arguments();
    return command.block().isOptional()
        && arguments.get(arguments.program()).equals("sbatch")
        && arguments.words().stream().anyMatch(word -> word.matches("\\$\\{(0|BASH_SOURCE)}"));
  }

  private static Stream<Command> commands(Script script) {
    return script.isShell()
        ? ShellCode.withInner(ShellCode.read(script.text()).commands()).stream()
        : Stream.empty();
  }
}
