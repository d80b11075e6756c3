package squall.cli.slurm;

import static squall.cli.slurm.SlurmValues.count;
import static squall.cli.slurm.SlurmValues.match;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;

/** A script's directives as options of submit. What has none is added to the header's refusals. */
final class Translation {
  private static final Splitter COMMAS = Splitter.on(',');
  private static final String NO_FILE = "''";
  private static final Map<String, String> DEPENDENCIES =
      Map.of("afterok", "--after", "afterany", "--after-any", "aftercorr", "--after-each");

  /** Others are reckoned by these, so they come first. */
  private static final List<Directive> COUNTS =
      List.of(Directive.NTASKS_PER_NODE, Directive.NTASKS, Directive.CPUS_PER_TASK);

  final ListMultimap<String, String> options = LinkedListMultimap.create();

  /** Whether a stream of the script goes to a file. */
  boolean writesFiles;

  /** Whether another submission's jobs may write to such a file too. */
  boolean mayShareFiles;

  /** Whether the output's file is sure to be the job's own, and so is shown as it grows. */
  boolean isOutputLive;

  private final Header header;
  private final boolean sharesFolder;
  private final String slots;
  private final Map<String, String> needs = new HashMap<>();
  private long tasks = 1;
  private long cpusPerTask = 1;
  private String openMode = "truncate";
  private String output = NO_FILE;
  private @Nullable String error;

  /** {@code typedSlots} is the command line's --slots, or empty. */
  Translation(Header header, boolean hasCwd, String typedSlots) {
    this.header = header;
    sharesFolder = hasCwd || header.values.containsKey(Directive.CHDIR);
    COUNTS.forEach(this::add);
    slots = typedSlots.isEmpty() ? Long.toString(tasks * cpusPerTask) : typedSlots;
    header.values.keySet().stream().filter(it -> !COUNTS.contains(it)).forEach(this::add);
    options.put("--slots", slots);
  }

  long tasks() {
    return tasks;
  }

  /** The mode and the files for "run" in job.sh, as the shell's words. */
  String streams() {
    return String.join(" ", openMode, output, error == null ? output : error);
  }

  /** Any helper may read the file that Slurm writes where no directive names one. */
  void writeDefaultOutput(boolean isArray) {
    if (!header.values.containsKey(Directive.OUTPUT) && !header.ignores(Directive.OUTPUT)) {
      writesFiles = true;
      isOutputLive = true;
      output = SlurmValues.fileWord(isArray ? "slurm-%A_%a.out" : "slurm-%j.out");
    }
  }

  private void add(Directive directive) {
    String value = header.values.get(directive);
    try {
      if (value != null) {
        translate(directive, value);
      }
    } catch (IllegalArgumentException e) {
      header.refusals.add("--%s=%s: %s".formatted(directive.word(), value, e.getMessage()));
    }
  }

  private void translate(Directive directive, String value) {
    switch (directive) {
      case NTASKS_PER_NODE -> tasks = count(value);
      case NTASKS -> {
        if (header.values.containsKey(Directive.NTASKS_PER_NODE) && count(value) > tasks) {
          throw new IllegalArgumentException("with --ntasks-per-node, that is several machines");
        }
        tasks = count(value);
      }
      case CPUS_PER_TASK -> cpusPerTask = count(value);
      case NODES -> match("0*1(-\\d+)?", value, "a job runs on one machine");
      case MEM -> need("--memory", "", SlurmValues.mebibytes(value) + "M");
      case MEM_PER_CPU -> {
        match("\\d++", slots, "--slots must then be a number");
        need("--memory", "", SlurmValues.mebibytes(value) * count(slots) + "M");
      }
      case TIME -> options.put("--timeout", SlurmValues.seconds(value) + "s");
      case JOB_NAME -> options.put("--name", value);
      case COMMENT -> options.put("--tag", "comment=" + value);
      case ACCOUNT, PARTITION -> {
        options.put("--queue", value);
        options.put("--tag", directive.word() + "=" + value);
      }
      case NICE -> {
        int nice = Integer.parseInt(match("[-+]?\\d{1,9}", value, "it must be a number").group());
        options.put("--priority", Integer.toString(-nice));
      }
      case ARRAY -> addArray(value);
      case CHDIR -> options.put("--cwd", value);
      case CONSTRAINT -> Splitter.onPattern("[&,]").split(value).forEach(this::addFeature);
      case DEPENDENCY -> COMMAS.split(value).forEach(this::addDependency);
      case EXPORT -> SlurmValues.namedVariables(value).forEach(this::addVariable);
      case GRES -> COMMAS.split(value).forEach(resource -> addResource(resource, 1));
      case GPUS, GPUS_PER_NODE -> addResource("gpu:" + value, 1);
      case GPUS_PER_TASK -> addResource("gpu:" + value, tasks);
      case LICENSES ->
          options.put("--pool", match("([^:,|]+)(:1)?", value, "a job takes one licence").group(1));
      case OUTPUT -> {
        output = file(value);
        isOutputLive = isInFreshFolder(value);
      }
      case ERROR -> error = file(value);
      case OPEN_MODE ->
          openMode =
              match("append|truncate", value.toLowerCase(Locale.ROOT), "write append or truncate")
                  .group();
      case MAIL_TYPE -> match("none", value, "Squall sends no mail, but has --notify");
      case NO_REQUEUE -> options.put("--at-most-once", "true");
      case WAIT -> options.put("--wait", "true");
      case MAIL_USER, PARSABLE, QUIET, REQUEUE -> {}
    }
  }

  /** Adds what several directives may ask for, and must then agree on. */
  private void need(String option, String key, String value) {
    String before = needs.putIfAbsent(option + key, value);
    if (before != null && !before.equals(value)) {
      throw new IllegalArgumentException(
          "the script also asks for %s %s%s".formatted(option, key, before));
    }
    options.put(option, key + value);
  }

  private void addArray(String value) {
    MatchResult array = match("([-\\d,:]++)(?:%(\\d++))?", value, "write it as 1,5-9:2%4");
    options.put("--array", array.group(1));
    if (array.group(2) != null) {
      options.put("--max-running", array.group(2));
    }
  }

  private void addFeature(String feature) {
    match("[\\w.-]++", feature, "features can be joined only by &");
    need("--require", feature + "=", "true");
  }

  private void addDependency(String value) {
    MatchResult parts =
        match(
            "(afterok|afterany|aftercorr):([^?+]++)",
            value,
            "it must be afterok, afterany or aftercorr, with Squall's IDs");
    String option = DEPENDENCIES.getOrDefault(parts.group(1).toLowerCase(Locale.ROOT), "");
    for (String id : Splitter.on(':').split(parts.group(2))) {
      options.put(option, id.replace('_', ':'));
    }
    if (options.get("--after-each").size() > 1) {
      throw new IllegalArgumentException("aftercorr takes one sweep");
    }
  }

  private void addVariable(String variable) {
    int value = variable.indexOf('=') + 1;
    if (value == 0) {
      options.put("--env", variable);
    } else {
      need("--env", variable.substring(0, value), variable.substring(value));
    }
  }

  private void addResource(String value, long times) {
    MatchResult parts =
        match("(\\w++)(?::(?!\\d++$)([\\w.-]++))?(?::(\\d{1,4}))?", value, "write NAME[:TYPE][:N]");
    long count = times * (parts.group(3) == null ? 1 : Long.parseLong(parts.group(3)));
    if (count > 0 && !value.equalsIgnoreCase("none")) {
      need("--use", parts.group(1) + "=", Long.toString(count));
      if (parts.group(2) != null) {
        need("--require", parts.group(1) + "=", parts.group(2));
      }
    }
  }

  /** A file in a fresh folder goes with that folder, so the store keeps the output too. */
  private String file(String pattern) {
    if (pattern.matches("/dev/(null|stdout|stderr)")) {
      return pattern.endsWith("null") ? pattern : NO_FILE;
    }
    writesFiles = true;
    if (isInFreshFolder(pattern)) {
      options.put("--keep-log", "always");
      header.warnings.add(
          "with no --cwd, %s is not kept. 'squall logs --full' has it.".formatted(pattern));
    } else {
      mayShareFiles |= !pattern.replace("%%", "").matches(".*%\\d*[AjJ].*");
    }
    return SlurmValues.fileWord(pattern);
  }

  private boolean isInFreshFolder(String pattern) {
    return !sharesFolder && !pattern.startsWith("/");
  }
}
