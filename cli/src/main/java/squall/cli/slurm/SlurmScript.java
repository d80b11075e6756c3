package squall.cli.slurm;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.File;
import squall.api.Files;
import squall.api.GivenFiles;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.NamedScripts;
import squall.api.OtherSchedulers;
import squall.api.ReportSource;
import squall.api.Script;
import squall.cli.CliException;
import squall.cli.output.Text;

/** A script for sbatch, and the job that runs it unchanged. */
public final class SlurmScript {
  private static final Pattern ONLY_ECHOES = Pattern.compile("\\s*+echo [^;&|`(]*+");
  private static final String OWN_FOLDER = ".slurm/";

  private final List<String> ignored;
  private final String name;
  private final ByteString data;
  private final Script script;
  private final Header header;
  private final Translation translation;

  /** Its --chdir counts. A typed --cwd stands for the folder of the submission too. */
  private final boolean changesFolder;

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
    this.ignored = ignored;
    if (!script.text().contains("#SBATCH")) {
      OtherSchedulers.checkDirectives(script, "");
    }
    header = new Header(data.toStringUtf8(), ignored);
    translation = new Translation(header, hasCwd, typedSlots);
    changesFolder = !hasCwd && header.values.containsKey(Directive.CHDIR);
    if (translation.tasks() > 1 && !SlurmCommands.runsOneTaskAtATime(script)) {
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
  public Files addTo(Files others, JobSpec job, Map<String, String> here) throws IOException {
    Files.Builder all = others.toBuilder().clearFiles();
    for (File file : others.getFilesList()) {
      if (!file.getPath().equals(name)) {
        all.addFiles(file.getData().equals(data) ? file.toBuilder().setAsIs(true).build() : file);
      } else if (!file.getData().equals(data)) {
        throw CliException.usage("The script and another file are both %s. Rename one.", name);
      }
    }
    for (String command : SlurmCommands.LACKED) {
      if (!ignored.contains(command)) {
        all.addFiles(shipped(OWN_FOLDER + "bin/" + command, resource("lacked.sh")));
      }
    }
    String submitter = SubmittersShell.lines(job, header.exportsAll() ? here : Map.of(), ignored);
    return all.addFiles(shipped(name, data))
        .addFiles(shipped(SubmittersShell.FILE, ByteString.copyFromUtf8(submitter)))
        .addFiles(shipped(OWN_FOLDER + "unknown", resource("lacked.sh")))
        .addFiles(shipped(OWN_FOLDER + "job.sh", resource("job.sh")))
        .addFiles(shipped(OWN_FOLDER + "bin/srun", resource("srun.sh")))
        .build();
  }

  /**
   * Has a job run the script, with its command as the arguments.
   *
   * @param others the files that are shipped beside it
   * @param indexes of its array, if it is one
   */
  public JobSpec wrap(JobSpec given, Files others, boolean isSweep, @Nullable String indexes)
      throws IOException {
    JobSpec job = given.getName().isEmpty() ? given.toBuilder().setName(name).build() : given;
    NamedScripts named = new NamedScripts(job, null, new GivenFiles(others, List.of()));
    named.follow(script);
    SlurmVariables variables = variables(job, named, others, Set.of());
    if (!ignored.contains("output")) {
      translation.writeFilesNamedIn(
          Stream.concat(Stream.of(script), named.all().stream())
              .flatMap(Script::statements)
              .filter(ONLY_ECHOES.asMatchPredicate().negate())
              .collect(Collectors.joining("\n")));
    }
    if (isSweep) {
      variables.setSweep(indexes);
    }
    String start = ". \"$SQUALL_JOB_DIR/.slurm/job.sh\"; ";
    if (changesFolder) {
      variables.setSubmitDir();
      start += variables.isRead("SLURM_SUBMIT_DIR") ? "need_submit_dir; " : "";
    }
    start += "run " + shown(job) + streamsAndArguments();
    return job.toBuilder()
        .clearEnv()
        .putAllEnv(variables.with(job))
        .clearCommand()
        .addAllCommand(List.of("sh", "-c", start, "sbatch", "./" + name))
        .addAllCommand(job.getCommandList())
        .build();
  }

  String streamsAndArguments() {
    return " " + translation.streams() + " \"$@\"";
  }

  /**
   * For the wrapped job, once its inputs have been found.
   *
   * @param others the files that are shipped beside it
   * @param here the submitter's variables
   */
  public void checkHelpers(
      JobSpec job,
      Files others,
      NamedScripts named,
      Iterable<NamedScripts.Row> rows,
      Map<String, String> here)
      throws IOException {
    Map<String, String> searched =
        SubmittersShell.searchPaths(job, header.exportsAll() ? here : Map.of());
    named.search(searched);
    named.follow(script);
    named.followRows(rows);
    variables(job, named, others, here.keySet())
        .check(job, standIns(), Maps.filterKeys(here, name -> !searched.containsKey(name)));
    SlurmCommands.refuseLacked(script, ignored);
    named.all().forEach(helper -> SlurmCommands.refuseLacked(helper, ignored));
  }

  private SlurmVariables variables(
      JobSpec job, NamedScripts named, Files others, Set<String> setHere) throws IOException {
    List<Script> shipped =
        others.getFilesList().stream().flatMap(file -> Script.of(file).stream()).toList();
    return new SlurmVariables(
        header, ReadVariables.in(script, named, shipped, setHere), job, translation.tasks());
  }

  private static String standIns() throws IOException {
    return resource("job.sh").concat(resource("srun.sh")).toStringUtf8();
  }

  /** How much of the files becomes the job's output. */
  private String shown(JobSpec job) {
    if (translation.writesFiles && job.getReportsList().contains(ReportSource.OUTPUT)) {
      throw CliException.usage(
          "%s has its output go to a file, and other jobs or the script itself may overwrite such a"
              + " file, so --report tap:- could miss a failed case. Have it write the report to a"
              + " file of its own, or add --sbatch-ignore output,error --keep-log always.",
          name);
    }
    if (translation.mayShareFiles && job.getSecretsCount() > 0) {
      throw CliException.usage(
          "%s has a secret, and another job with the same --output or --error would show what it"
              + " writes there unmasked. Put %%j or %%A in the file's name, or add --sbatch-ignore"
              + " output,error --keep-log always.",
          name);
    }
    return job.getSecretsCount() > 0 || job.getKeepLogValue() != 0 ? "all" : "end";
  }

  private static File shipped(String path, ByteString data) {
    return File.newBuilder().setPath(path).setData(data).setExecutable(true).setAsIs(true).build();
  }

  private static ByteString resource(String name) throws IOException {
    return ByteString.copyFrom(
        Resources.toByteArray(Resources.getResource(SlurmScript.class, name)));
  }
}
