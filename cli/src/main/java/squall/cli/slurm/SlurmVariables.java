package squall.cli.slurm;

import com.google.common.base.Splitter;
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
import squall.api.scripts.Script;
import squall.cli.CliException;
import squall.core.model.IndexRanges;

/**
 * The variables that Slurm would set from a submission. job.sh sets the rest on the worker. With
 * one of them missing, a script could run no test, and pass.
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
                  + " SLURM_EXPORT_ENV=export SLURM_JOB_QOS=qos SLURM_JOB_RESERVATION=reservation"
                  + " SLURM_NTASKS_PER_CORE=ntasks-per-core SLURM_NTASKS_PER_GPU=ntasks-per-gpu"
                  + " SLURM_NTASKS_PER_SOCKET=ntasks-per-socket SLURM_CPUS_PER_GPU=cpus-per-gpu"
                  + " SLURM_THREADS_PER_CORE=threads-per-core SLURM_MEM_PER_GPU=mem-per-gpu"
                  + " SLURM_GPUS_PER_SOCKET=gpus-per-socket SLURM_DISTRIBUTION=distribution"
                  + " SLURM_GPU_BIND=gpu-bind SLURM_GPU_FREQ=gpu-freq SLURM_PROFILE=profile");

  /** Unset under Slurm too unless the job has such a thing, or no more than a label. */
  private static final Pattern MAY_BE_UNSET = Pattern.compile("SLURM_(MEM_PER_NODE|CONF|STEP_?ID)");

  private static final Pattern SLURMS =
      Pattern.compile("(?<!\\w)SLURMD?_[A-Z\\d_]*[A-Z\\d](?!\\w)");

  /** The text sets V, gives it a default, or tests whether it is set. */
  private static final String DOES_WITHOUT =
      "(?<!\\w)V=(?![\"']?\\$\\{?V)|\\{V:?[-=+]|-[znv] \"?\\$?\\{?V\\b|unset [\\w ]*V\\b"
          + "|(?:get|getenv)\\([\"']V[\"']|V[\"'] (not )?in ";

  private final Map<String, String> env = new TreeMap<>();

  SlurmVariables(Header header, JobSpec job, long tasks) {
    env.put("SLURM_JOB_NAME", job.getName());
    env.put("SLURM_PROCID", "0");
    List.of("SLURM_NTASKS", "SLURM_NPROCS", "SLURM_TASKS_PER_NODE")
        .forEach(name -> env.put(name, Long.toString(tasks)));
    OF_DIRECTIVES.forEach((name, word) -> header.written(word).ifPresent(it -> env.put(name, it)));
    List.of("SLURM_MEM_PER_CPU", "SLURM_MEM_PER_GPU")
        .forEach(name -> env.computeIfPresent(name, (_, size) -> inMebibytes(size)));
    if (job.getMemoryMib() > 0) {
      env.put("SLURM_MEM_PER_NODE", Integer.toString(job.getMemoryMib()));
    }
    if (job.containsUse("gpu")) {
      String gpus = Integer.toString(job.getUseOrThrow("gpu"));
      env.put("SLURM_GPUS_ON_NODE", gpus);
      List.of("SLURM_GPUS", "SLURM_GPUS_PER_NODE")
          .forEach(name -> env.computeIfPresent(name, (_, it) -> it.replaceFirst("\\d+$", gpus)));
    }
  }

  /** A directive that is passed over may have a value that Squall cannot read. */
  private static String inMebibytes(String size) {
    try {
      return Long.toString(SlurmValues.mebibytes(size));
    } catch (IllegalArgumentException _) {
      return size;
    }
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
   * Refuses a script that names one of Slurm's variables which the job will lack.
   *
   * @param job with these variables
   * @param standIns the scripts that set more of them on the worker
   */
  static void check(Script script, Header header, JobSpec job, String standIns) {
    Set<String> setOnWorker = Set.copyOf(namedIn(standIns));
    String code = script.code().collect(Collectors.joining("\n"));
    for (String name : namedIn(code)) {
      if (job.containsEnv(name)
          || job.getSecretsList().contains(name)
          || Pattern.compile(DOES_WITHOUT.replace("V", name)).matcher(code).find()) {
        continue;
      }
      if (name.startsWith("SLURM_ARRAY_TASK_")) {
        throw CliException.usage("%s uses %s, so it needs --array.", script.name(), name);
      }
      if (!setOnWorker.contains(name) && !isUnsetUnderSlurm(name, header)) {
        throw CliException.usage(
            "%s uses %s, which Squall does not set. Give it a value with --env %2$s=VALUE.",
            script.name(), name);
      }
    }
  }

  private static List<String> namedIn(String text) {
    return SLURMS.matcher(text).results().map(MatchResult::group).distinct().toList();
  }

  private static boolean isUnsetUnderSlurm(String name, Header header) {
    return name.equals("SLURM_GPUS_ON_NODE")
        ? header.passedOver.keySet().stream().noneMatch(word -> word.matches("gres|gpus.*"))
        : OF_DIRECTIVES.containsKey(name) || MAY_BE_UNSET.matcher(name).matches();
  }
}
