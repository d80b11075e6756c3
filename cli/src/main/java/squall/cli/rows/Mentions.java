package squall.cli.rows;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.Columns;
import squall.api.Files;
import squall.api.Input;
import squall.api.JobSpec;

/**
 * The columns that a job asks for, as "{column}" or as a variable. They tell a table's header from
 * a title or a first job, which the file alone cannot.
 */
public final class Mentions {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]+)}");

  /** Braces are common in scripts, so only these are taken for a column that may be missing. */
  private static final Pattern LIKELY_COLUMN = Pattern.compile("(?<![$%])\\{([\\p{L}_][\\w -]*)}");

  private static final Pattern VARIABLE = Pattern.compile("SQUALL_PARAM_[\\p{L}\\p{N}_]+");

  private static final Pattern QUOTED = Pattern.compile("'[^']*+'|\"[^\"]*+\"");

  /** Their arguments are scripts, with braces of their own. */
  private static final Pattern INTERPRETER = Pattern.compile("(.*/)?([gmn]?awk|[jy]q)");

  /** As the variables that would hold them. */
  private final Set<String> mentioned = new TreeSet<>();

  private final List<String> likely;

  public Mentions(JobSpec job, Files shipped) {
    Stream<String> scripts =
        Stream.concat(
            Stream.of(job.getFinallyScript(), job.getOnTimeoutScript()),
            shipped.getFilesList().stream().map(file -> file.getData().toStringUtf8()));
    List<String> variables =
        Stream.concat(templates(job), scripts)
            .flatMap(text -> VARIABLE.matcher(text).results().map(MatchResult::group))
            .toList();
    mentioned.addAll(variables);
    inBraces(PLACEHOLDER, job).map(Columns::variable).forEach(mentioned::add);
    mentioned.add(Columns.variable(job.getTimeoutColumn()));
    Stream<String> braces =
        bareNames(job)
            .filter(name -> !name.equalsIgnoreCase("index"))
            .map(name -> "{" + name + "}");
    likely = Stream.concat(braces, variables.stream()).distinct().toList();
  }

  /** Adds columns that other options name. */
  public Mentions and(List<String> columns) {
    columns.stream().map(Columns::variable).forEach(mentioned::add);
    return this;
  }

  /** The names in braces in a job's command and variables that are probably meant as columns. */
  public static Stream<String> likelyColumns(JobSpec job) {
    return inBraces(LIKELY_COLUMN, job);
  }

  boolean includeAny(List<String> names) {
    return names.stream()
        .anyMatch(name -> !name.isBlank() && mentioned.contains(Columns.variable(name.strip())));
  }

  /** Those that can hardly be anything but columns, as the job spells them. */
  List<String> likely() {
    return likely;
  }

  /** Leaves out the braces that may be another language's, as in awk '{print}'. */
  private static Stream<String> bareNames(JobSpec job) {
    return INTERPRETER.matcher(job.getCommand(0)).matches()
        ? Stream.empty()
        : job.getCommandList().stream()
            .flatMap(text -> LIKELY_COLUMN.matcher(QUOTED.matcher(text).replaceAll(" ")).results())
            .map(braces -> braces.group(1));
  }

  private static Stream<String> inBraces(Pattern pattern, JobSpec job) {
    return templates(job).flatMap(text -> pattern.matcher(text).results()).map(it -> it.group(1));
  }

  private static Stream<String> templates(JobSpec job) {
    return Streams.concat(
        job.getCommandList().stream(),
        job.getEnvMap().values().stream(),
        job.getInputsList().stream().map(Input::getPath));
  }
}
