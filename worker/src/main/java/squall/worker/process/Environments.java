package squall.worker.process;

import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import squall.api.Columns;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.worker.linux.SpawnRequest;
import squall.worker.process.folders.JobFolder;
import squall.worker.process.images.Image;

/** The variables that jobs and their scripts see. docs/jobs.md lists them. */
public final class Environments {
  public static final String JOB_DIR = "SQUALL_JOB_DIR";

  private static final List<String> INHERITED =
      List.of("PATH", "HOME", "USER", "LOGNAME", "LANG", "TZ");

  private Environments() {}

  /** What jobs inherit from a worker's environment: a few variables, and any that it passes on. */
  public static Map<String, String> inherited(Map<String, String> own, Collection<String> passed) {
    Map<String, String> variables = new HashMap<>();
    variables.put("PATH", SpawnRequest.DEFAULT_PATH);
    variables.put("LANG", "C.UTF-8");
    own.forEach(
        (name, value) -> {
          if (INHERITED.contains(name) || passed.contains(name)) {
            variables.put(name, value);
          }
        });
    return variables;
  }

  /** The secrets that a job asked for and the worker holds. */
  static Map<String, String> secrets(RunnerSettings settings, JobSpec spec) {
    Map<String, String> secrets = new HashMap<>(settings.secrets());
    secrets.keySet().retainAll(spec.getSecretsList());
    return secrets;
  }

  /** What a setup script sees: a temporary folder, and what a submission's jobs have in common. */
  public static Map<String, String> shared(
      RunnerSettings settings, JobSpec spec, Path tmp, @Nullable Image image) {
    Map<String, String> variables = new TreeMap<>(settings.environment());
    variables.putIfAbsent("TMPDIR", tmp.toString());
    variables.putAll(settings.user().variables());
    if (image != null) {
      variables.put("PATH", SpawnRequest.DEFAULT_PATH);
      variables.putAll(image.variables());
      variables.put("TMPDIR", tmp.toString());
      variables.put("HOME", tmp.toString());
    }
    variables.putAll(spec.getEnvMap());
    spec.getPerJobEnvList().forEach(variables::remove);
    variables.putAll(secrets(settings, spec));
    variables.put("SQUALL_WORKER", settings.worker());
    return variables;
  }

  static Map<String, String> forJob(
      RunnerSettings settings, Lease lease, JobFolder folder, @Nullable Image image) {
    Map<String, String> variables = shared(settings, lease.getSpec(), folder.tmp(), image);
    variables.putAll(lease.getSpec().getEnvMap());
    variables.put("SQUALL_JOB_ID", lease.getJobId());
    variables.put("SQUALL_EPOCH", String.valueOf(lease.getEpoch()));
    variables.put("SQUALL_ATTEMPT", String.valueOf(lease.getAttempt()));
    variables.put("SQUALL_SLOTS", String.valueOf(Math.max(1, lease.getSpec().getSlots())));
    variables.put("SQUALL_MEMORY_MIB", String.valueOf(lease.getSpec().getMemoryMib()));
    variables.put("SQUALL_TIMEOUT_MS", String.valueOf(lease.getSpec().getTimeoutMs()));
    variables.put(JOB_DIR, folder.work().toString());
    variables.put("SQUALL_CHECKPOINT", folder.checkpoint().toString());
    variables.put("SQUALL_SAVER", folder.saver().toString());
    variables.put("SQUALL_RESULT", folder.result().toString());
    if (lease.hasIndex()) {
      variables.put("SQUALL_INDEX", Integer.toUnsignedString(lease.getIndex()));
    }
    lease.getParamsMap().forEach((column, value) -> variables.put(Columns.variable(column), value));
    return variables;
  }
}
