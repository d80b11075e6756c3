package squall.cli.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.Columns;
import squall.api.CountedThings;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.SetupScripts;
import squall.cli.output.Text;
import squall.worker.linux.Elf;

/**
 * The shell script that runs a job as a worker would. It expects the job's shipped files in
 * "files", and its checkpoint, if any, in "checkpoint.saved", both beside itself.
 */
final class DeskScript {
  /** An earlier run may have left a mount in a folder that is about to be deleted. */
  private static final String REFUSE_MOUNTS =
      """
      for folder in work setup checkpoint; do
        if sed 's/\\\\040/ /g' /proc/self/mountinfo 2>/dev/null |
          grep -qF -e " $(pwd -P)/$folder " -e " $(pwd -P)/$folder/"; then
          echo "Something is mounted in $desk/$folder. Unmount it first." >&2
          exit 2
        fi
      done\
      """;

  /** The exit codes of env for a program that it cannot start. */
  private static final List<Integer> CANNOT_START = List.of(126, 127);

  private static final Pattern INTERPRETER = Pattern.compile("#![ \\t]*([^ \\t\\n\\x00]+)");

  private DeskScript() {}

  static String of(Job job) {
    JobSpec spec = job.getSpec();
    StringJoiner script = new StringJoiner("\n", "", "\n");
    script.add("#!/bin/sh");
    script.add("# Runs " + Text.line(job.getId()) + " from the same start each time.");
    // A worker gives none of these, and the last two would override the job's LANG.
    script.add("set -e").add("unset SQUALL_TOKEN CDPATH LC_ALL LC_CTYPE");
    script.add("export LANG=\"${LANG:-C.UTF-8}\"");
    script.add("cd \"$(dirname \"$0\")\"").add("desk=$PWD");
    needs(spec).forEach((variable, advice) -> script.add(require(variable, advice)));
    script.add("export SQUALL_CHECKPOINT=\"$desk/checkpoint\" SQUALL_RESULT=\"$desk/result.json\"");
    script.add("export SQUALL_SAVER=\"$desk/saver\"");
    script.add("export SQUALL_JOB_DIR=\"$desk/work\" SQUALL_WORKER=\"$(uname -n)\"");
    script.add(REFUSE_MOUNTS);
    script.add("rm -rf work checkpoint result.json").add("cp -Rp files work");
    script.add("if [ -f checkpoint.saved ]; then cp checkpoint.saved checkpoint; fi");
    if (!spec.getSetupScript().isEmpty()) {
      script.add(setup(spec));
    }
    script.add("cd ./work" + (spec.getCwd().isEmpty() ? "" : "; cd " + Text.shell(spec.getCwd())));
    return script
        .add(": >\"$desk/prepared\"")
        .add("exec " + withVariables(variables(job), spec.getCommandList()) + " </dev/null")
        .toString();
  }

  /** The variables that a worker would provide, each with what to say if it is unset. */
  static Map<String, String> needs(JobSpec spec) {
    Map<String, String> needs = new TreeMap<>();
    spec.getSecretsList().forEach(name -> needs.put(name, "Set the secret " + name + " first."));
    for (String resource : spec.getUseMap().keySet()) {
      String variable = CountedThings.variable(resource);
      needs.put(variable, "Set " + variable + " to the devices that it may use.");
    }
    return needs;
  }

  /** Whether the first run in this folder ended with the job's exit code, and not the script's. */
  static boolean hasStarted(JobSpec spec, Path desk, int exitCode, String ownPath) {
    Path cwd = desk.resolve("work").resolve(spec.getCwd());
    String program = spec.getCommand(0);
    String folders = program.contains("/") ? "" : spec.getEnvOrDefault("PATH", ownPath);
    return Files.exists(desk.resolve("prepared"))
        && (!CANNOT_START.contains(exitCode)
            || Splitter.on(':')
                .splitToStream(folders)
                .anyMatch(folder -> canStart(cwd.resolve(folder).resolve(program), cwd)));
  }

  private static boolean canStart(Path program, Path cwd) {
    if (!isProgram(program)) {
      return false;
    }
    try (InputStream in = Files.newInputStream(program)) {
      Matcher interpreter = INTERPRETER.matcher(new String(in.readNBytes(256), UTF_8));
      return canLoad(interpreter.lookingAt() ? cwd.resolve(interpreter.group(1)) : program, cwd);
    } catch (IOException _) {
      return true; // A binary need not be readable.
    }
  }

  private static boolean canLoad(Path binary, Path cwd) {
    return isProgram(binary)
        && Elf.loader(binary).map(it -> isProgram(cwd.resolve(it))).orElse(true);
  }

  private static boolean isProgram(Path file) {
    return Files.isRegularFile(file) && Files.isExecutable(file);
  }

  private static String require(String variable, String otherwise) {
    return "printenv %s >/dev/null || { echo %s >&2; exit 2; }"
        .formatted(Text.shell(variable), Text.shell(otherwise));
  }

  private static String setup(JobSpec spec) {
    Map<String, String> shared = new TreeMap<>(spec.getEnvMap());
    spec.getPerJobEnvList().forEach(shared::remove);
    return """
    export SQUALL_SETUP_DIR="$desk/setup"
    if [ ! -f setup.done ]; then
      rm -rf setup
      cp -Rp files setup
      (cd ./setup && %s </dev/null)
      touch setup.done
    fi\
    """
        .formatted(withVariables(shared, SetupScripts.command(spec)));
  }

  private static Map<String, String> variables(Job job) {
    Map<String, String> variables = new TreeMap<>(job.getSpec().getEnvMap());
    variables.put("SQUALL_JOB_ID", job.getId());
    // No lease has epoch 0, so files named by job and epoch never replace a real attempt's.
    variables.put("SQUALL_EPOCH", "0");
    variables.put("SQUALL_ATTEMPT", "1");
    variables.put("SQUALL_SLOTS", Integer.toString(Math.max(1, job.getSpec().getSlots())));
    variables.put("SQUALL_MEMORY_MIB", Integer.toString(job.getSpec().getMemoryMib()));
    variables.put("SQUALL_TIMEOUT_MS", Long.toString(job.getSpec().getTimeoutMs()));
    if (job.hasIndex()) {
      variables.put("SQUALL_INDEX", Integer.toString(job.getIndex()));
    }
    job.getParamsMap().forEach((column, value) -> variables.put(Columns.variable(column), value));
    return variables;
  }

  /** Through env, as a shell can export only some names. */
  private static String withVariables(Map<String, String> variables, List<String> command) {
    List<String> lines = new ArrayList<>(List.of("env --"));
    variables.forEach((name, value) -> lines.add(Text.shell(name + "=" + value)));
    // env would take a program with "=" in its name for one more variable.
    String guard = command.getFirst().contains("=") ? "nice -n 0 " : "";
    lines.add(guard + Text.shell(command));
    return String.join(" \\\n  ", lines);
  }
}
