package squall.cli.submit;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import squall.api.File;
import squall.api.FitReply;
import squall.api.JobSpec;
import squall.cli.rows.Mentions;

/** Warnings about a submission that is valid, but is unlikely to do what was meant. */
final class Advice {
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.whitespace().or(CharMatcher.anyOf("=;&|<()'\""))).omitEmptyStrings();
  private static final int WORDS_CHECKED = 200;

  private Advice() {}

  /** What can be told without a cluster. */
  static List<String> local(Plan plan, List<File> shipped) {
    JobSpec job = plan.job();
    Optional<String> timeouts =
        plan instanceof Plan.Table table ? LateEstimates.inColumn(table) : Optional.empty();
    return Stream.of(
            program(job, shipped).stream(),
            absentFiles(job, shipped),
            braces(plan),
            timeouts.stream())
        .flatMap(warnings -> warnings)
        .distinct()
        .toList();
  }

  static Optional<String> fit(FitReply fit) {
    if (fit.getFitting() > 0) {
      return Optional.empty();
    }
    return Optional.of(
        fit.getMachines() == 0
            ? "no worker is connected, so this waits for one. Start one with 'squall worker'."
            : "no connected machine fits, so this waits for one that does. " + fit.getLack() + ".");
  }

  private static Optional<String> program(JobSpec job, List<File> shipped) {
    String program = job.getCommand(0);
    for (File file : shipped) {
      if (file.getPath().equals(program) && !program.contains("/")) {
        return Optional.of("%s is looked for on PATH. Write ./%s.".formatted(program, program));
      }
      if (program.equals("./" + file.getPath()) && !file.getExecutable()) {
        return Optional.of("%s is not executable. Run chmod +x on it.".formatted(program));
      }
    }
    return Optional.empty();
  }

  private static Stream<String> absentFiles(JobSpec job, List<File> shipped) {
    if (!job.getCwd().isEmpty()) {
      return Stream.empty();
    }
    return job.getCommandList().stream()
        .flatMap(WORDS::splitToStream)
        .limit(WORDS_CHECKED)
        .flatMap(word -> localFile(word).stream())
        .filter(path -> shipped.stream().noneMatch(file -> file.getPath().equals(path)))
        .filter(
            path ->
                job.getInputsList().stream()
                    .noneMatch(it -> Path.of(path).startsWith(it.getName())))
        .filter(path -> !job.getOutputsList().contains(path))
        .map(
            path ->
                ("%s is here, but jobs start in a fresh folder. Ship it with --file %s, or use"
                        + " --cwd if the workers share this disk.")
                    .formatted(path, path));
  }

  private static Optional<String> localFile(String word) {
    try {
      Path path = Path.of(word).normalize();
      boolean local = !path.isAbsolute() && Files.isRegularFile(path);
      return local ? Optional.of(path.toString()) : Optional.empty();
    } catch (InvalidPathException e) {
      return Optional.empty();
    }
  }

  /** Braces are common in scripts, so only a sweep's likely slips are named. */
  private static Stream<String> braces(Plan plan) {
    List<String> names = Mentions.likelyColumns(plan.job()).toList();
    if (plan instanceof Plan.Single) {
      return names.stream()
          .filter("index"::equals)
          .map(_ -> "{index} is left as it is without --array, --each or --product.");
    }
    return names.stream()
        .filter(name -> !name.equals("index"))
        .filter(name -> plan.columns().stream().noneMatch(name::equalsIgnoreCase))
        .map(
            name ->
                plan.columns().isEmpty()
                    ? "{%s} is left as it is: an array has only {index}.".formatted(name)
                    : "{%s} is left as it is: the columns are %s."
                        .formatted(name, String.join(", ", plan.columns())));
  }
}
