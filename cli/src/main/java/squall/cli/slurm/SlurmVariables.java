package squall.cli.slurm;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobSpec;
import squall.cli.CliException;
import squall.cli.slurm.ReadVariables.Read;
import squall.core.model.IndexRanges;

/**
 * A script's environment. Each variable that it reads is as under Slurm, or the script is refused:
 * with one missing it would run no test, or its default build, and pass.
 */
final class SlurmVariables {
  /** Slurm sets these only with their directive, and to its value. */
  private static final Map<String, String> OF_DIRECTIVES =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "SLURM_NTASKS_PER_NODE=ntasks-per-node SLURM_GPUS=gpus"
                  + " SLURM_GPUS_PER_NODE=gpus-per-node SLURM_GPUS_PER_TASK=gpus-per-task"
                  + " SLURM_MEM_PER_CPU=mem-per-cpu SLURM_JOB_PARTITION=partition"
                  + " SLURM_JOB_ACCOUNT=account SLURM_JOB_DEPENDENCY=dependency"
                  + " SLURM_JOB_LICENSES=licenses SLURM_JOB_CONSTRAINTS=constraint"
                  + " SLURM_EXPORT_ENV=export");

  /** Unset under Slurm too unless the job has such a thing, or no more than a label. */
  private static final Pattern MAY_BE_UNSET =
      Pattern.compile("SLURM_(MEM_PER_NODE|JOB_(QOS|RESERVATION)|CONF|TOPOLOGY_\\w+|STEP_?ID)");

  /** The worker or the shell sets these, or they tell only of a terminal. */
  private static final Pattern OF_EVERY_JOB =
      Pattern.compile(
          "PATH|HOME|USER|LOGNAME|LANG|LC_\\w+|TZ|TMPDIR|(OLD)?PWD|SHELL|SHLVL|HOSTNAME|E?UID|IFS|_"
              + "|BASH\\w*|PS\\d|TERM|COLUMNS|LINES|CUDA_VISIBLE_DEVICES|SQUALL_\\w+");

  private static final Pattern SLURMS = Pattern.compile("SLURMD?_\\w+");

  private final Header header;
  private final List<Read> reads;
  private final Map<String, String> env = new TreeMap<>();

  SlurmVariables(Header header, List<Read> reads, JobSpec job, long tasks) throws IOException {
    this.header = header;
    this.reads = reads;
    env.put("SLURM_JOB_NAME", job.getName());
    env.put("SLURM_PROCID", "0");
    List.of("SLURM_NTASKS", "SLURM_NPROCS", "SLURM_TASKS_PER_NODE")
        .forEach(name -> env.put(name, Long.toString(tasks)));
    OF_DIRECTIVES.forEach(
        (name, word) ->
            Directive.named(word).map(header.values::get).ifPresent(value -> env.put(name, value)));
    env.computeIfPresent("SLURM_MEM_PER_CPU", (_, size) -> "" + SlurmValues.mebibytes(size));
    if (job.getMemoryMib() > 0) {
      env.put("SLURM_MEM_PER_NODE", Integer.toString(job.getMemoryMib()));
    }
    if (job.containsUse("gpu")) {
      String gpus = Integer.toString(job.getUseOrThrow("gpu"));
      env.put("SLURM_GPUS_ON_NODE", gpus);
      List.of("SLURM_GPUS", "SLURM_GPUS_PER_NODE")
          .forEach(name -> env.computeIfPresent(name, (_, it) -> it.replaceFirst("\\d+$", gpus)));
    }
    // Only on demand, as a repeat from another host would otherwise differ.
    if (isRead("SLURM_SUBMIT_HOST") && !job.containsEnv("SLURM_SUBMIT_HOST")) {
      env.put("SLURM_SUBMIT_HOST", InetAddress.getLocalHost().getHostName());
    }
  }

  boolean isRead(String name) {
    return reads.stream().anyMatch(read -> read.name().equals(name));
  }

  /** Otherwise that is the folder in which the job starts. */
  void setSubmitDir() {
    env.put("SLURM_SUBMIT_DIR", Path.of("").toAbsolutePath().toString());
  }

  /** {@code indexes} are those of its array, if the sweep is one. */
  void setSweep(@Nullable String indexes) {
    env.put("SLURM_ARRAY_TASK_ID", "{index}");
    if (indexes != null) {
      RoaringBitmap all = IndexRanges.parse(indexes);
      env.put("SLURM_ARRAY_TASK_COUNT", Long.toString(all.getLongCardinality()));
      env.put("SLURM_ARRAY_TASK_MIN", Integer.toString(all.first()));
      env.put("SLURM_ARRAY_TASK_MAX", Integer.toString(all.last()));
      boolean steps = indexes.matches("\\d++-\\d++:\\d++");
      env.put("SLURM_ARRAY_TASK_STEP", steps ? indexes.substring(indexes.indexOf(':') + 1) : "1");
    }
  }

  /** These with the job's own. */
  Map<String, String> with(JobSpec job) {
    env.putAll(job.getEnvMap());
    return env;
  }

  /**
   * Refuses the job if it reads a variable that it would not get.
   *
   * @param standIns the scripts that set more of Slurm's variables on the worker
   * @param here the submitter's variables
   */
  void check(JobSpec job, String standIns, Map<String, String> here) {
    env.putAll(job.getEnvMap());
    Set<String> setOnWorker =
        SLURMS.matcher(standIns).results().map(MatchResult::group).collect(Collectors.toSet());
    for (Read read : reads) {
      String name = read.name();
      if (env.containsKey(name) || job.getSecretsList().contains(name)) {
        continue;
      }
      if (!SLURMS.matcher(name).matches()) {
        checkIsNotDropped(read, here);
      } else if (!read.hasDefault()) {
        checkMayBeUnset(read, setOnWorker);
      }
    }
  }

  private void checkIsNotDropped(Read read, Map<String, String> here) {
    if (header.exportsAll()
        && here.containsKey(read.name())
        && !OF_EVERY_JOB.matcher(read.name()).matches()) {
      throw CliException.usage(
          "%s reads %s, which is set here. Slurm would pass it on, but Squall stores a job's"
              + " variables, and so passes only those that are named. Add --env %2$s or --secret"
              + " %2$s, or leave it out with 'env -u %2$s squall ...'.",
          read.script(), read.name());
    }
  }

  private void checkMayBeUnset(Read read, Set<String> setOnWorker) {
    String name = read.name();
    if (name.startsWith("SLURM_ARRAY_TASK_")) {
      throw CliException.usage("%s uses %s, so it needs --array.", read.script(), name);
    }
    String directive = OF_DIRECTIVES.get(name);
    boolean mayBeUnset =
        name.equals("SLURM_GPUS_ON_NODE")
            ? header.passedOver.stream().noneMatch(word -> word.matches("gres|gpus.*"))
            : directive != null
                ? !header.passedOver.contains(directive)
                : setOnWorker.contains(name) || MAY_BE_UNSET.matcher(name).matches();
    if (!mayBeUnset) {
      throw CliException.usage(
          "%s uses %s, which Squall does not set. Give it a value with --env %2$s=VALUE.",
          read.script(), name);
    }
  }
}
