package squall.worker.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Retries;
import squall.worker.linux.ImageRoot;
import squall.worker.linux.ProcessFolder;
import squall.worker.linux.SpawnRequest;
import squall.worker.linux.Spawner.CannotRun;
import squall.worker.process.folders.JobFolder;
import squall.worker.process.images.Image;
import squall.worker.process.inputs.JobInputs;
import squall.worker.process.outputs.Output;
import squall.worker.process.outputs.Secrets;

/** Where one attempt's command and finally script run, and what they see there. */
public final class JobSite {
  public final RunnerContext context;
  public final Lease lease;
  public final JobSpec spec;
  public final JobFolder folder;
  public final Output output;
  public final JobInputs inputs;

  public final List<Path> visible;
  private final Map<String, String> variables;
  private final @Nullable Image image;
  private volatile boolean pastWorkersFiles;

  JobSite(
      RunnerContext context,
      Lease lease,
      Output output,
      JobInputs inputs,
      @Nullable Path setupFolder,
      @Nullable Image image) {
    this.image = image;
    this.context = context;
    this.lease = lease;
    this.output = output;
    this.inputs = inputs;
    spec = lease.getSpec();
    folder = new JobFolder(context.workspace().newPath("j"));
    visible = setupFolder == null ? List.of(folder.root()) : List.of(folder.root(), setupFolder);
    variables = Environments.forJob(context.settings(), lease, folder, image);
    if (setupFolder != null) {
      variables.put("SQUALL_SETUP_DIR", setupFolder.toString());
    }
  }

  /** Waits for storage, so it is not for the event loop. */
  SpawnRequest command(List<String> arguments, Map<String, String> moreVariables)
      throws IOException {
    return request(
        arguments,
        moreVariables,
        image == null ? null : image.withTemporariesIn(ImageRoot.makeTemporaries(folder.root())));
  }

  /** Likewise. Its image's /tmp is a new one, since the job may have left links in its own. */
  SpawnRequest finallyScript(Map<String, String> moreVariables) throws IOException {
    return request(List.of("/bin/sh", "-c", spec.getFinallyScript()), moreVariables, image);
  }

  /** Likewise, for a process that is to share the confinement of the job's running command. */
  public SpawnRequest beside(
      ProcessFolder command, List<String> arguments, Map<String, String> moreVariables)
      throws IOException {
    return request(arguments, moreVariables, image).beside(command);
  }

  /** Where its command runs. */
  public Path workingFolder() {
    return folder.work().resolve(spec.getCwd());
  }

  /** A mask for one more stream of its bytes. */
  public Secrets newSecrets() {
    return new Secrets(Environments.secrets(context.settings(), spec).values());
  }

  private SpawnRequest request(
      List<String> arguments, Map<String, String> moreVariables, @Nullable Image seen)
      throws IOException {
    Map<String, String> all = new TreeMap<>(variables);
    all.putAll(moreVariables);
    Path cwd = workingFolder();
    SpawnRequest command =
        context
            .confinement()
            .apply(new SpawnRequest(arguments, all, cwd), visible, inputs.mounts(folder), seen);
    pastWorkersFiles = true;
    if (!spec.getCwd().isEmpty() && !command.onMachine(cwd).toFile().isDirectory()) {
      String where = image == null ? "the machine " + context.settings().worker() : "its image";
      throw new CannotRun(where + " has no folder " + spec.getCwd());
    }
    return command;
  }

  /** Adds advice to a job's complaint that it cannot find its folders. It decides nothing. */
  void explainMissingMount() {
    String said = output.tail();
    if (said.contains(folder.root().toString()) && said.lines().anyMatch(this::missesAFolder)) {
      output.note(
          "SQUALL_CHECKPOINT, SQUALL_RESULT and TMPDIR lie beside the job's folder. If it uses a"
              + " container, mount \"${SQUALL_JOB_DIR%/*}\" there.");
    }
  }

  /** A job may well look for a checkpoint before it has one. */
  private boolean missesAFolder(String line) {
    return (line.contains("No such file") || line.contains("nonexistent"))
        && Stream.of(folder.checkpoint() + ".", folder.result().toString(), folder.tmp() + "/tmp.X")
            .anyMatch(line::contains);
  }

  /** Whether a start has come as far as the paths that the job chose. */
  boolean isPastWorkersFiles() {
    return pastWorkersFiles;
  }

  /** After a failed attempt, a code of `skip_on` is one more failure. */
  boolean isSkip(int exitCode) {
    return spec.getSkipOnList().contains(exitCode)
        && lease.getAttemptsList().stream().noneMatch(it -> Retries.isFailure(it, spec))
        && lease.getOwed().getCasesList().stream().noneMatch(it -> it.getRun().isEmpty());
  }
}
