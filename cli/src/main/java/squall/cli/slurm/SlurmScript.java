package squall.cli.slurm;

import com.google.common.collect.ListMultimap;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.File;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Script;
import squall.cli.CliException;
import squall.cli.output.Text;
import squall.core.model.IndexRanges;

/** A script for sbatch, and the job that runs it unchanged. */
public final class SlurmScript {
  private static final List<String> OF_ARRAYS = List.of("ID", "COUNT", "MIN", "MAX", "STEP");

  private final String name;
  private final ByteString data;
  private final Script script;
  private final Header header;
  private final Translation translation;

  SlurmScript(Path file, List<String> ignored, boolean hasCwd, String typedSlots)
      throws IOException {
    name = String.valueOf(file.getFileName());
    try (InputStream in = java.nio.file.Files.newInputStream(file)) {
      data = ByteString.copyFrom(in.readNBytes(Limits.FILES_BYTES + 1));
    }
    if (data.size() > Limits.FILES_BYTES) {
      throw CliException.usage("%s is over %s.", name, Text.bytes(Limits.FILES_BYTES));
    }
    script = Script.ofProgram(shipped(name, data));
    header = new Header(data.toStringUtf8(), ignored);
    translation = new Translation(header, hasCwd, typedSlots);
    if (translation.tasks() > 1 && script.mentions("srun")) {
      header.refusals.add("--ntasks=%d: srun runs one task here".formatted(translation.tasks()));
    }
    if (!header.refusals.isEmpty()) {
      throw CliException.usage(
          "%s has directives that cannot be honoured:\n  %s\nMend them, or name those that do not"
              + " matter in --sbatch-ignore.",
          name, String.join("\n  ", header.refusals));
    }
  }

  ListMultimap<String, String> options() {
    return translation.options;
  }

  public List<String> warnings() {
    return header.warnings;
  }

  /** Adds the script, and what stands in for Slurm on the worker. */
  public Files addTo(Files others) throws IOException {
    Files.Builder all = others.toBuilder().clearFiles();
    for (File file : others.getFilesList()) {
      if (!file.getPath().equals(name)) {
        all.addFiles(file.getData().equals(data) ? file.toBuilder().setAsIs(true).build() : file);
      } else if (!file.getData().equals(data)) {
        throw CliException.usage("The script and another file are both %s. Rename one.", name);
      }
    }
    return all.addFiles(shipped(name, data))
        .addFiles(shipped(".slurm/job.sh", resource("job.sh")))
        .addFiles(shipped(".slurm/bin/srun", resource("srun.sh")))
        .build();
  }

  /**
   * Has a job run the script, with its command as the arguments.
   *
   * @param indexes of its array, if it is one
   */
  public JobSpec wrap(JobSpec job, boolean isSweep, @Nullable String indexes) {
    String jobName = job.getName().isEmpty() ? name : job.getName();
    Map<String, String> env = new TreeMap<>();
    env.put("SLURM_JOB_NAME", jobName);
    env.put("SLURM_NTASKS", Long.toString(translation.tasks()));
    env.put("SLURM_NPROCS", Long.toString(translation.tasks()));
    env.put("SLURM_PROCID", "0");
    if (job.getMemoryMib() > 0) {
      env.put("SLURM_MEM_PER_NODE", Integer.toString(job.getMemoryMib()));
    }
    if (isSweep) {
      env.put("SLURM_ARRAY_TASK_ID", "{index}");
    }
    if (indexes != null) {
      addRange(indexes, env);
    }
    env.putAll(job.getEnvMap());
    OF_ARRAYS.forEach(ending -> requireIfUsed("SLURM_ARRAY_TASK_" + ending, env));
    String start = ". \"$SQUALL_JOB_DIR/.slurm/job.sh\"; run " + translation.streams() + " \"$@\"";
    return job.toBuilder()
        .setName(jobName)
        .clearEnv()
        .putAllEnv(env)
        .clearCommand()
        .addAllCommand(List.of("sh", "-c", start, "sbatch", "./" + name))
        .addAllCommand(job.getCommandList())
        .build();
  }

  private static File shipped(String path, ByteString data) {
    return File.newBuilder().setPath(path).setData(data).setExecutable(true).setAsIs(true).build();
  }

  private static ByteString resource(String name) throws IOException {
    return ByteString.copyFrom(
        Resources.toByteArray(Resources.getResource(SlurmScript.class, name)));
  }

  private static void addRange(String indexes, Map<String, String> env) {
    RoaringBitmap all = IndexRanges.parse(indexes);
    env.put("SLURM_ARRAY_TASK_COUNT", Long.toString(all.getLongCardinality()));
    env.put("SLURM_ARRAY_TASK_MIN", Integer.toString(all.first()));
    env.put("SLURM_ARRAY_TASK_MAX", Integer.toString(all.last()));
    boolean steps = indexes.matches("\\d++-\\d++:\\d++");
    env.put("SLURM_ARRAY_TASK_STEP", steps ? indexes.substring(indexes.indexOf(':') + 1) : "1");
  }

  /** A script that gives the variable a default, or tests for it, expects to do without. */
  private void requireIfUsed(String variable, Map<String, String> env) {
    Pattern optional = Pattern.compile("\\{V:?[-=+]|-[znv] \"?\\$?\\{?V".replace("V", variable));
    if (!env.containsKey(variable)
        && script.mentions(variable)
        && !optional.matcher(script.text()).find()) {
      throw CliException.usage("%s uses %s, so it needs --array.", name, variable);
    }
  }
}
