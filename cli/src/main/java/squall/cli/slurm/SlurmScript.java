package squall.cli.slurm;

import com.google.common.collect.ListMultimap;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.File;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.ReportSource;
import squall.api.TextFiles;
import squall.api.scripts.OtherSchedulers;
import squall.api.scripts.Script;
import squall.cli.CliException;
import squall.cli.output.Text;
import squall.cli.slurm.SubmittersVariables.Choice;

/** A script for sbatch, and the job that runs it unchanged. */
public final class SlurmScript {
  private static final Pattern ONLY_ECHOES = Pattern.compile("\\s*+echo [^;&|`(]*+");
  private static final String OWN_FOLDER = ".slurm/";

  /** The command states the choice of variables, so that a key's digest covers it. */
  private static final String CHOICE_MARK = "_export=";

  private static final String IGNORED_MARK = "; _ignored=";

  private final List<String> ignored;
  private final Path file;
  private final String name;
  private final ByteString data;
  private final Script script;
  private final Header header;
  private final Translation translation;
  private final Choice choice;
  private final String export;

  /** The items of its own --export line, also if that is outweighed. */
  private final List<String> ownVariables;

  /** Its --chdir counts. A typed --cwd stands for the folder of the submission too. */
  private final boolean changesFolder;

  /** {@code export} outweighs its directive of that name, unless it is empty. */
  SlurmScript(Path file, List<String> ignored, String export, boolean hasCwd, String typedSlots)
      throws IOException {
    this.file = file;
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
      OtherSchedulers.refuseDirectives(name, script.text());
    }
    header = new Header(data.toStringUtf8(), ignored);
    choice =
        Choice.of(export.isEmpty() ? header.values.getOrDefault(Directive.EXPORT, "") : export);
    this.export = export;
    Header whole = new Header(data.toStringUtf8(), List.of());
    ownVariables = SlurmValues.namedVariables(whole.values.getOrDefault(Directive.EXPORT, ""));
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

  public Path file() {
    return file;
  }

  ListMultimap<String, String> options() {
    return translation.options;
  }

  /** {@code here} are the submitter's variables. */
  public List<String> warnings(JobSpec job, Map<String, String> here) {
    List<String> all = new ArrayList<>(header.warnings);
    all.addAll(new SubmittersVariables(choice, job, here).warnings());
    for (String item : ownVariables) {
      String variable = item.split("=", 2)[0];
      if (!job.containsEnv(variable) && (choice != Choice.ALL || item.contains("="))) {
        all.add(
            "The job does not get %s from the #SBATCH --export line of %s. Add it to --export if it should."
                .formatted(item, name));
      }
    }
    return all;
  }

  /** That option outweighs SBATCH_EXPORT and the script's line, so it must repeat their names. */
  private String exportOption(String which) {
    Stream<String> named =
        Stream.concat(SlurmValues.namedVariables(export).stream(), ownVariables.stream());
    return "--export="
        + Text.shell(Stream.concat(Stream.of(which), named).collect(Collectors.joining(",")));
  }

  /** Adds the script, and what stands in for Slurm on the worker. */
  public Files addTo(Files others, JobSpec job, Map<String, String> here) throws IOException {
    Files.Builder all = others.toBuilder().clearFiles();
    for (File other : others.getFilesList()) {
      if (!other.getPath().equals(name)) {
        all.addFiles(
            other.getData().equals(data) ? other.toBuilder().setAsIs(true).build() : other);
      } else if (!other.getData().equals(data)) {
        throw CliException.usage("The script and another file are both %s. Rename one.", name);
      }
    }
    for (String command : SlurmCommands.LACKED) {
      if (!ignored.contains(command)) {
        all.addFiles(shipped(OWN_FOLDER + "bin/" + command, resource("lacked.sh")));
      }
    }
    String lines = new SubmittersVariables(choice, job, here).lines(ignored);
    File submitter = shipped(SubmittersVariables.FILE, ByteString.copyFromUtf8(lines));
    return all.addFiles(shipped(name, data))
        .addFiles(submitter.toBuilder().setInherited(true))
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
  public JobSpec wrap(JobSpec given, Files others, boolean isSweep, @Nullable String indexes) {
    JobSpec job = given.getName().isEmpty() ? given.toBuilder().setName(name).build() : given;
    SlurmVariables variables = new SlurmVariables(header, job, translation.tasks());
    String code =
        withScriptsAmong(others)
            .flatMap(Script::statements)
            .filter(ONLY_ECHOES.asMatchPredicate().negate())
            .collect(Collectors.joining("\n"));
    translation.writeDefaultOutput(indexes != null);
    if (isSweep) {
      variables.setSweep(indexes);
    }
    String start = CHOICE_MARK + choice + statedIgnored();
    start += "_limit_s=%d; ".formatted(job.getTimeoutMs() / 1_000);
    start += translation.isOutputLive ? "_live=1; " : "_live=; ";
    start += ". \"$SQUALL_JOB_DIR/.slurm/job.sh\"; ";
    if (changesFolder) {
      variables.setSubmitDir();
      start += code.contains("SLURM_SUBMIT_DIR") ? "need_submit_dir; " : "";
    }
    boolean showsAll = job.getSecretsCount() > 0 || job.getKeepLogValue() != 0;
    start += "run " + (showsAll ? "all" : "end") + streamsAndArguments();
    return job.toBuilder()
        .clearEnv()
        .putAllEnv(variables.with(job))
        .clearCommand()
        .addAllCommand(List.of("sh", "-c", start, "sbatch", "./" + name))
        .addAllCommand(job.getCommandList())
        .build();
  }

  /**
   * Whether this submission agrees with the choices in an earlier one's shell text. That of 0.5.0
   * states none, and that of some later builds not what it ignores. A repeat that makes no choice
   * of variables agrees with any.
   */
  boolean agreesWith(String start) {
    return !start.startsWith(CHOICE_MARK)
        || (start.endsWith(streamsAndArguments())
            && (!start.contains(IGNORED_MARK) || start.contains(statedIgnored()))
            && (choice == Choice.UNMADE || start.startsWith(CHOICE_MARK + choice + ";")));
  }

  /** Not "export", which --export adds, and whose effect the choice of variables states. */
  private String statedIgnored() {
    Stream<String> names = ignored.stream().filter(it -> !it.equals("export")).distinct().sorted();
    return IGNORED_MARK + Text.shell(names.collect(Collectors.joining(","))) + "; ";
  }

  private String streamsAndArguments() {
    return " " + translation.streams() + " \"$@\"";
  }

  /**
   * Refuses the wrapped job if it would not run as under Slurm. Only the script's own text is
   * searched for Slurm's commands: a helper's call meets a stand-in, which ends the job.
   *
   * @param others the files that are shipped beside it
   * @param here the submitter's variables
   */
  public void check(JobSpec job, Files others, Map<String, String> here) throws IOException {
    checkOutputFiles(job);
    SlurmCommands.refuseLacked(script, ignored);
    for (Script text : withScriptsAmong(others).filter(it -> !isAsIs(it, others)).toList()) {
      SlurmVariables.check(text, header, job, standIns());
    }
    if (choice != Choice.ALL
        && Choice.of(header.values.getOrDefault(Directive.EXPORT, "")) == Choice.ALL) {
      throw CliException.usage(
          "%s asks for all your variables, but SBATCH_EXPORT does not allow that. Without them it"
              + " may test a default build. Add %s or %s to this command.",
          name, exportOption("ALL"), exportOption("NONE"));
    }
    new SubmittersVariables(choice, job, here).check();
  }

  /** The script, and each text file that is shipped beside it. */
  private Stream<Script> withScriptsAmong(Files others) {
    Stream<Script> texts =
        others.getFilesList().stream()
            .flatMap(
                other ->
                    TextFiles.text(other.getData()).stream()
                        .map(text -> new Script(other.getPath(), text, false)));
    return Stream.concat(Stream.of(script), texts);
  }

  private boolean isAsIs(Script text, Files others) {
    return !text.equals(script)
        && others.getFilesList().stream()
            .anyMatch(it -> it.getAsIs() && it.getPath().equals(text.name()));
  }

  private static String standIns() throws IOException {
    return "SLURM_SUBMIT_HOST " + resource("job.sh").concat(resource("srun.sh")).toStringUtf8();
  }

  private void checkOutputFiles(JobSpec job) {
    if (translation.writesFiles && job.getReportsList().contains(ReportSource.OUTPUT)) {
      throw CliException.usage(
          "As under Slurm, the output of %s goes to a file. Other jobs or the script itself may"
              + " overwrite that, so --report tap:- could miss a failed case. Have it write the"
              + " report to a file of its own, or add --sbatch-ignore output,error.",
          name);
    }
    if (translation.mayShareFiles && job.getSecretsCount() > 0) {
      throw CliException.usage(
          "%s has a secret, and another job with the same --output or --error would show what it"
              + " writes there unmasked. Put %%j or %%A in the file's name, or add --sbatch-ignore"
              + " output,error --keep-log always.",
          name);
    }
  }

  private static File shipped(String path, ByteString data) {
    return File.newBuilder().setPath(path).setData(data).setExecutable(true).setAsIs(true).build();
  }

  private static ByteString resource(String name) throws IOException {
    return ByteString.copyFrom(
        Resources.toByteArray(Resources.getResource(SlurmScript.class, name)));
  }
}
