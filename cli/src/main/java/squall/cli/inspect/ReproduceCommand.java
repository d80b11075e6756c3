package squall.cli.inspect;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.Checkpoint;
import squall.api.File;
import squall.api.FileTimes;
import squall.api.FolderTimes;
import squall.api.Input;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.cli.CliException;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.Text;
import squall.cli.output.TransferLine;
import squall.cli.select.Selectors;
import squall.client.SquallClient;

@Command(
    description = {
      "Run a job on this machine, with its parameters, environment, inputs and checkpoint.",
      "It leaves a folder with a run.sh that does the same again, and exits with 1 if the job"
          + " fails here. The setup script runs; the --finally script and the limits do not apply."
    },
    footer = {"  squall reproduce $sweep:17", "  squall reproduce $sweep:17 --dir bug --prepare"})
final class ReproduceCommand extends ClientCommand {
  @Parameters(paramLabel = "JOB", description = "A job's ID.")
  private String id = "";

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A new or empty folder to use. Default: a temporary one.")
  private @Nullable Path dir;

  @Option(names = "--prepare", description = "Only fill the folder, and print the script's path.")
  private boolean prepareOnly;

  @Option(names = "--fresh", description = "Start from the beginning, not from its checkpoint.")
  private boolean fresh;

  ReproduceCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException, InterruptedException {
    Job job = client.call(JobsGrpc.getGetJobMethod(), Selectors.job(id));
    JobSpec spec = job.getSpec();
    if (spec.getEnvHidden()) {
      throw CliException.usage(
          "Your token may not read this job's variables, and without them it would be another"
              + " test. Use one that may submit to the queue %s.",
          spec.getQueue());
    }
    if (!prepareOnly && !spec.getImage().isEmpty()) {
      throw CliException.usage(
          "This job runs in the image %s. Use --prepare, and run that script in the image.",
          spec.getImage());
    }
    if (!prepareOnly) {
      checkNeeds(spec);
    }
    Path desk = emptyFolder();
    layFiles(client, job, Files.createDirectory(desk.resolve("files")));
    layInputs(client, job, desk.resolve("files"));
    if (job.hasCheckpoint() && !fresh) {
      layCheckpoint(client, desk);
    }
    Path script = Files.writeString(desk.resolve("run.sh"), DeskScript.of(job));
    makeExecutable(script);
    if (prepareOnly) {
      terminal.println(script.toString());
      return ExitCode.OK;
    }
    terminal.note("Running " + script + ": " + Text.shell(spec.getCommandList()));
    ProcessBuilder shell = new ProcessBuilder("sh", script.toString()).inheritIO();
    // The launcher's own variables, such as the value of --token, are not the job's.
    shell.environment().keySet().retainAll(terminal.environment().keySet());
    terminal.environment().forEach(shell.environment()::putIfAbsent);
    DeskReports reports = new DeskReports(job, desk.toRealPath(), terminal);
    int exitCode = reports.run(shell);
    boolean skipped =
        spec.getSkipOnList().contains(exitCode)
            && DeskScript.hasStarted(
                spec, desk, exitCode, terminal.variable("PATH").orElse("/bin:/usr/bin"));
    terminal.note(
        "Here: exit code %d%s. On the cluster: %s."
            .formatted(exitCode, skipped ? " (skipped)" : "", JobText.state(job)));
    return reports.pass(exitCode) && (exitCode == 0 || skipped) ? ExitCode.OK : ExitCode.FAILED;
  }

  /** The script checks them too, but its exit code could be the job's. */
  private void checkNeeds(JobSpec spec) {
    DeskScript.needs(spec)
        .forEach(
            (variable, advice) -> {
              if (!terminal.environment().containsKey(variable)) {
                throw CliException.usage("%s", advice);
              }
            });
  }

  private Path emptyFolder() throws IOException {
    if (dir == null) {
      Path parent = Path.of(terminal.variable("TMPDIR").orElse("/tmp")).toAbsolutePath();
      return Files.createTempDirectory(parent, "squall-reproduce-");
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(dir))) {
      if (entries.findAny().isPresent()) {
        throw CliException.usage("%s is not empty. Name a new folder.", dir);
      }
    }
    return dir.toAbsolutePath().normalize();
  }

  private void layFiles(SquallClient client, Job job, Path folder) throws IOException {
    if (job.getSpec().getFilesDigest().isEmpty()) {
      return;
    }
    var shipped = client.call(JobsGrpc.getGetFilesMethod(), Selectors.wholeFiles(id));
    for (String empty : shipped.getFoldersList()) {
      Files.createDirectories(inside(folder, empty));
    }
    for (File file : shipped.getFilesList()) {
      Path path = inside(folder, file.getPath());
      Files.createDirectories(path.resolveSibling(""));
      FileTimes.restore(Files.write(path, file.getData().toByteArray()), file.getWrittenNs());
      if (file.getExecutable()) {
        makeExecutable(path);
      }
    }
    for (var time : FolderTimes.of(shipped).entrySet()) {
      FileTimes.restore(inside(folder, time.getKey()), time.getValue());
    }
  }

  private void layInputs(SquallClient client, Job job, Path folder) throws IOException {
    try (TransferLine line = new TransferLine(terminal, client, "fetched")) {
      for (Input input : job.getSpec().getInputsList()) {
        String digest = line.files().downloadInput(job, input, folder);
        if (!job.getResult().getInputDigestsOrDefault(input.getName(), digest).equals(digest)) {
          terminal.warn(
              "the input %s is not the one that the job had: %s has been rerun since."
                  .formatted(input.getName(), input.getJob()));
        }
      }
    }
  }

  private static Path inside(Path folder, String shipped) {
    Path path = folder.resolve(shipped).normalize();
    if (!path.startsWith(folder)) {
      throw CliException.usage("The job's file '%s' lies outside its folder.", shipped);
    }
    return path;
  }

  private void layCheckpoint(SquallClient client, Path desk) throws IOException {
    Checkpoint checkpoint = client.call(JobsGrpc.getGetCheckpointMethod(), Selectors.job(id));
    if (checkpoint.getSequence() > 0) { // The job may have ended since it was read.
      Path saved = desk.resolve("checkpoint.saved");
      if (checkpoint.hasObject()) {
        try (TransferLine line = new TransferLine(terminal, client, "fetched")) {
          line.files().download(checkpoint.getObject(), saved);
        }
      } else {
        Files.write(saved, checkpoint.getData().toByteArray());
      }
      terminal.note("Starting from checkpoint " + checkpoint.getSequence() + "; see --fresh.");
    }
  }

  private static void makeExecutable(Path file) throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
  }
}
