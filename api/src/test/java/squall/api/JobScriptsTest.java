package squall.api;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobScriptsTest {
  private static final String CRLF = "false\r\ntrue\r\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#SBATCH --array=0-2",
        "#SBATCH --array=1-3%2",
        "#SBATCH --array=1-3 --export=FW=4.3",
        "#SBATCH -t 1-3",
        "#PBS -l walltime=1:00:00",
        "#$ -t 1-10",
        "#$-t 1-10",
        "#BSUB -J \"a[1-3]\"",
        "# flux: -N1"
      })
  void aDirectiveIsRefusedByName(String line) {
    String script = "#!/bin/sh\n" + line + "\ntrue\n";
    assertThat(refusal(job("./job"), file("job", script))).contains("job has", line);
    assertThat(refusal(job("bash", "-ec", script))).contains(line);
    assertThat(refusal(job("./job"), file("job", script).setAsIs(true))).isEmpty();
    assertThat(refusal(job("cat", "notes.md"), file("notes.md", line))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"#SBATCH --array=1-3", "#PBS -J 1-3", "#$ -t 1-3", "##SBATCH -c 4", "#$Id: a $"})
  void aDirectiveThatIsMetOrIsNoneIsAccepted(String line) {
    assertThat(refusal(job("sh", "job.sh"), file("job.sh", line + "\n"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SLURM_ARRAY_TASK_ID",
        "SLURM_PROCID",
        "PBS_ARRAYID",
        "PBS_ARRAY_INDEX",
        "SGE_TASK_ID",
        "LSB_JOBINDEX",
        "AWS_BATCH_JOB_ARRAY_INDEX",
        "JOB_COMPLETION_INDEX",
        "BATCH_TASK_INDEX"
      })
  void anotherSchedulersIndexIsRefusedUnlessTheJobHasIt(String name) {
    String python = "i = os.environ.get('" + name + "', 0)";
    File.Builder file = file("t.py", python);
    assertThat(refusal(job("python3", "t.py"), file)).contains("t.py uses " + name);
    assertThat(refusal(job("python3", "-c", python))).contains("The command uses " + name);
    assertThat(refusal(job("python3", "t.py").putEnv(name, "{index}"), file)).isEmpty();
    assertThat(refusal(job("env", name + "={index}", "python3", "t.py"), file)).isEmpty();
    assertThat(refusal(job("env", name + "=7", "python3", "t.py"), file)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run ${SGE_TASK_ID:-1}",
        "if [ -n \"$SGE_TASK_ID\" ]; then run; fi; echo $SQUALL_INDEX",
        "if [ -n \"$SGE_TASK_ID\" ]; then i=$SGE_TASK_ID; else i=1; log=$SQUALL_INDEX; fi",
        "if [ -n \"$SGE_TASK_ID\" ]; then i=$SGE_TASK_ID; else i=$1; fi",
        "if [ -n \"$SGE_TASK_ID\" ]; then i=$SGE_TASK_ID; else i=$SQUALL_INDEX; fi\n"
            + "run $SGE_TASK_ID",
        "if [ \"$SGE_TASK_ID\" != 1 ]; then i=$SGE_TASK_ID; else i=$SQUALL_INDEX; fi",
        "i=$SQUALL_INDEX\ni=$SGE_TASK_ID",
        ": ${SGE_TASK_ID:=1}",
        "run ${1:-$SGE_TASK_ID}",
        "SGE_TASK_ID=$1\nrun $SGE_TASK_ID",
        "log=${SGE_TASK_ID:-$SQUALL_INDEX}\nrun $SGE_TASK_ID",
        "i = getenv('SGE_TASK_ID', 0)\nprint(f'SGE_TASK_ID={i}')",
        "echo SGE_TASK_ID=$SGE_TASK_ID in $SQUALL_INDEX",
        "echo SGE_TASK_ID=$SGE_TASK_ID",
        "[ -n \"$SGE_TASK_ID\" ] || SGE_TASK_ID=1",
        "run $SGE_TASK_ID >out.$SQUALL_INDEX",
        "# SGE_TASK_ID=$SQUALL_INDEX\nrun $SGE_TASK_ID",
        "run ${#all[@]} \"case #$SGE_TASK_ID\""
      })
  void aDefaultOrALookAlikeSetsNoIndex(String script) {
    assertThat(refusal(job("./a.sh"), file("a.sh", script))).contains("SGE_TASK_ID");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "export SGE_TASK_ID=\"$SQUALL_INDEX\"\nrun $SGE_TASK_ID",
        "SGE_TASK_ID=$((SQUALL_INDEX + 1))\nrun $SGE_TASK_ID",
        "SGE_TASK_ID=$1\nrun $SGE_TASK_ID",
        "run ${1:-$SGE_TASK_ID}",
        "SGE_TASK_ID=$(expr ${SQUALL_INDEX} - 1)\nrun $SGE_TASK_ID",
        "SGE_TASK_ID=${SGE_TASK_ID:-$SQUALL_INDEX}\nrun $SGE_TASK_ID",
        "run ${SGE_TASK_ID:-${PBS_ARRAYID:-$SQUALL_INDEX}}",
        "i = os.getenv('SQUALL_INDEX') or os.getenv('SGE_TASK_ID')",
        "i = os.environ.get('SGE_TASK_ID', sys.argv[1])",
        "unset SGE_TASK_ID",
        "if [ -n \"$SGE_TASK_ID\" ]; then i=$SGE_TASK_ID; else i=$1; fi",
        "if [[ -v SQUALL_INDEX ]]; then run $SQUALL_INDEX; else run \"${SGE_TASK_ID}\"; fi",
        """
        if [ -n "${SGE_TASK_ID:-}" ]; then
          i=$((SGE_TASK_ID - 1))
        elif [ "$PBS_ARRAYID" ]; then
          i=$PBS_ARRAYID
        else
          i=$SQUALL_INDEX
        fi
        """,
        """
        if "SGE_TASK_ID" in os.environ:
            i = int(os.environ["SGE_TASK_ID"]) - 1
        elif os.getenv("PBS_ARRAYID") is not None:
            i = int(os.getenv("PBS_ARRAYID"))
        else:
            i = int(os.environ["SQUALL_INDEX"])
        """,
        "run ${SGE_TASK_ID:-$SQUALL_INDEX}",
        "run ${SQUALL_INDEX:-${SGE_TASK_ID}}",
        "os.environ['SGE_TASK_ID'] = os.environ['SQUALL_INDEX']",
        "run $SQUALL_INDEX # was SGE_TASK_ID",
        "run $SQUALL_INDEX # it's not SGE_TASK_ID",
        "run $MY_SGE_TASK_ID"
      })
  void aScriptMaySetTheIndexItself(String script) {
    assertThat(refusal(job("./a.sh", "{index}"), file("a.sh", script))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SLURM_ARRAY_TASK_COUNT",
        "SLURM_NTASKS",
        "SGE_TASK_LAST",
        "LSB_JOBINDEX_END",
        "AWS_BATCH_JOB_ARRAY_SIZE"
      })
  void anotherSchedulersCountIsRefusedUnlessTheJobHasIt(String name) {
    JobSpec.Builder job = job("sh", "-c", "run --shard {index}/${" + name + ":-1}");
    assertThat(refusal(job)).contains("--env " + name + "=NUMBER");
    assertThat(refusal(job.putEnv(name, "3"))).isEmpty();
  }

  @Test
  void windowsLineEndsAreRefusedWhereverAShellOrLinuxWouldReadThem() {
    assertThat(
            List.of(
                refusal(job("make"), file("lib/a.sh", CRLF)),
                refusal(job("make"), file("a", "#!/usr/bin/env bash\n" + CRLF)),
                refusal(job("make"), file("a", "#!/bin/sh\rfalse\r")),
                refusal(job("./a"), file("a", CRLF)),
                refusal(job("timeout", "-k", "1", "9m", "./a"), file("a", CRLF)),
                refusal(job("sh", "-c", "bash +x < a"), file("a", CRLF)),
                refusal(job("sh", "-c", ". \"$(dirname \"$0\")/fw.env\""), file("fw.env", CRLF)),
                refusal(job("sh", "-c", ". $HERE/fw.env"), file("fw.env", CRLF)),
                refusal(job("timeout", "9", "bash", "-eo", "pipefail", "a"), file("a", CRLF)),
                refusal(job("sh", "-c", "cd . && A=b ./a"), file("a", CRLF)),
                refusal(job("./a.sh"), file("a.sh", ". ./fw.conf"), file("fw.conf", CRLF)),
                refusal(job("sh", "-c", "until ! ./a; do :; done"), file("a", CRLF)),
                refusal(job("./a.py"), file("a.py", "#!/usr/bin/python3\r\n")),
                refusal(job("sh", "-c", CRLF)),
                refusal(job("true").setSetupScript(CRLF))))
        .allSatisfy(refusal -> assertThat(refusal).contains("CRLF"));
  }

  @Test
  void aSpoiltSetShowsAScriptHoweverItIsRun() {
    String spoilt = "set -e\r\n" + CRLF;
    JobSpec.Builder loop = job("sh", "-c", "for t in *; do bash $t || exit; done");
    assertThat(refusal(loop, file("boot", "# licence\r\n".repeat(99) + spoilt))).contains("CRLF");
    assertThat(refusal(loop, file("boot", "\ufeffset -e\n"))).contains("byte-order mark");
    assertThat(
            List.of(
                refusal(loop, file("boot", "set -e\nfalse\n")),
                refusal(loop, file("use.md", spoilt)),
                refusal(loop, file("make.py", spoilt)),
                refusal(loop, file("all.tar", "boot\0\n" + spoilt)),
                refusal(loop, file("ci.yml", "run: |\r\n  set -e\r\n")),
                refusal(loop, file("run.bat", "set A=1\r\n"))))
        .containsOnly("");
  }

  @Test
  @Tag("known-issue")
  void aScriptFromWindowsThatLooksLikeDataIsRefusedToo() {
    String refusal = refusal(job("sh", "-c", "cat a | bash"), file("a", "! grep FAIL log\r\n"));

    assertThatThrownBy(() -> assertThat(refusal).as("the refusal").contains("CRLF"))
        .hasMessageContaining("the refusal");
  }

  @Test
  void aByteOrderMarkIsRefused() {
    File.Builder wide = file("a.sh", "").setData(ByteString.copyFrom("false\n", UTF_16));
    assertThat(refusal(job("make"), wide)).contains("byte-order mark");
    assertThat(refusal(job("make"), file("a", "\ufeff#!/bin/sh -e\n"))).contains("byte-order mark");
  }

  @Test
  void dataAndOtherLanguagesKeepTheirLineEnds() {
    File.Builder data = file("cases.csv", "\ufeffa,b\r\n");
    assertThat(
            List.of(
                refusal(job("./a.sh", "cases.csv"), file("a.sh", "grep . ./cases.csv"), data),
                refusal(job("sh", "-c", "wc $0", "cases.csv"), data),
                refusal(
                    job("./a.sh"), file("a.sh", "wc \\\n  ./cases.csv\nall=(./cases.csv)"), data),
                refusal(job("python3", "a.py"), file("a.py", "\ufeff#!/usr/bin/python3\r\n")),
                refusal(job("./a"), file("a", "\177ELF\0\r\n")),
                refusal(job("sh", "-c", "printf 'a\r\nb'")),
                refusal(
                    job("sh", "-c", "all=(\n./cases.csv\n)"), data.clone().setExecutable(false)),
                refusal(job("./a"), file("a", "#!/bin/sh\nunpack $0\nexit\n\0\r\n")),
                refusal(job("sh", "-c", "echo 'see (./cases.csv)'"), data),
                refusal(job("printf", "GET /\r\n"))))
        .containsOnly("");
  }

  /** Empty if the job is accepted, as an array of 1-3. */
  private static String refusal(JobSpec.Builder job, File.Builder... shipped) {
    Files.Builder files = Files.newBuilder();
    List.of(shipped).forEach(files::addFiles);
    try {
      new JobScripts(files.build(), "1-3").check(job.build());
      return "";
    } catch (IllegalArgumentException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static JobSpec.Builder job(String... command) {
    return JobSpec.newBuilder().addAllCommand(List.of(command));
  }

  private static File.Builder file(String path, String text) {
    return File.newBuilder()
        .setPath(path)
        .setExecutable(true)
        .setData(ByteString.copyFromUtf8(text));
  }
}
