package squall.api.scripts;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.AsIsGlobs;
import squall.api.File;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.TextFiles;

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
    assertThat(refusal(job("sh", "-c", "cat notes | sh"), file("notes", line))).contains(line);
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
        "i=$SQUALL_INDEX\ni=$SGE_TASK_ID",
        ": ${SGE_TASK_ID:=1}",
        "log=${SGE_TASK_ID:-$SQUALL_INDEX}\nrun $SGE_TASK_ID",
        "echo SGE_TASK_ID=$SGE_TASK_ID in $SQUALL_INDEX",
        "[ -n \"$SGE_TASK_ID\" ] || SGE_TASK_ID=1",
        "run $SGE_TASK_ID >out.$SQUALL_INDEX"
      })
  void aDefaultOrALookAlikeSetsNoIndex(String script) {
    assertThat(refusal(job("./a"), file("a", script))).contains("a uses SGE_TASK_ID");
    assertThat(refusal(job("sh", "-c", script))).contains("The command uses SGE_TASK_ID");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "export SGE_TASK_ID=\"$SQUALL_INDEX\"\nrun $SGE_TASK_ID",
        "SGE_TASK_ID=$((SQUALL_INDEX + 1))\nrun $SGE_TASK_ID",
        "run ${SGE_TASK_ID:-${PBS_ARRAYID:-$SQUALL_INDEX}}",
        "unset SGE_TASK_ID",
        "run $SQUALL_INDEX # was SGE_TASK_ID"
      })
  void textForSeveralSchedulersMayBeACommandOrAFileThatIsSentAsItIs(String script) {
    assertThat(refusal(job("sh", "-c", script))).isEmpty();
    assertThat(refusal(job("true").setFinallyScript(script))).isEmpty();
    assertThat(refusal(job("./a"), file("a", script))).contains("SGE_TASK_ID", "--file-as-is");
    assertThat(refusal(job("./a"), file("a", script).setAsIs(true))).isEmpty();
  }

  @Test
  void aCommandMaySetTheIndexForItsFilesAndALongerNameIsAnother() {
    File.Builder reader = file("a", "run $SGE_TASK_ID");
    assertThat(refusal(job("sh", "-c", "SGE_TASK_ID={index} ./a"), reader)).isEmpty();
    assertThat(refusal(job("./a"), file("a", "run $MY_SGE_TASK_ID $SGE_TASK_IDS"))).isEmpty();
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
  void windowsLineEndsAreRefusedInAnyTextWhateverMayRunIt() {
    assertThat(
            List.of(
                refusal(job("make"), file("lib/a.sh", CRLF)),
                refusal(job("make"), file("a", "#!/bin/sh\rfalse\r")),
                refusal(job("make"), file("a", "#!/bin/sh\r\nunpack $0\r\n\0\1")),
                refusal(job("make"), file("fw.env", "# licence\n".repeat(50_000) + "FW=1\r\n")),
                refusal(job("python3", "a.py"), file("a.py", "print()\r\n")),
                refusal(job("sh", "-c", CRLF)),
                refusal(job("true").setSetupScript(CRLF))))
        .allSatisfy(refusal -> assertThat(refusal).contains("CRLF"));
  }

  @Test
  void aScriptFromWindowsThatLooksLikeDataIsRefusedToo() {
    JobSpec.Builder job = job("sh", "-c", "cat a | bash");
    File.Builder script = file("a", "! grep FAIL log\r\n");

    assertThat(refusal(job, script, file("b.csv", "1\r\n")))
        .contains("a has", "CRLF", "--file-as-is", "include b.csv");
    assertThat(refusal(job, script.setAsIs(true))).isEmpty();
  }

  @Test
  void aByteOrderMarkIsRefused() {
    File.Builder wide = file("a.sh", "").setData(ByteString.copyFrom("false\n", UTF_16));
    assertThat(refusal(job("make"), wide)).contains("byte-order mark");
    assertThat(refusal(job("make"), file("a", "\ufeff#!/bin/sh -e\n"))).contains("byte-order mark");
  }

  @Test
  void binaryDataAndStringsInACommandKeepTheirLineEnds() {
    assertThat(
            List.of(
                refusal(job("./a"), file("a", "\177ELF\0\r\n")),
                refusal(job("./a"), file("a.png", "\u0089PNG\r\n\032\n\0")),
                refusal(job("./a"), file("log", "10%\r20%\r30%\n")),
                refusal(job("./a"), file("a", "#!/bin/sh\nunpack $0\nexit\n\0\r\n")),
                refusal(job("sh", "-c", "printf 'a\r\nb'")),
                refusal(job("printf", "GET /\r\n"))))
        .containsOnly("");
  }

  @Test
  void randomVectorsAreNotTakenForText() {
    Random random = new Random(1);
    TextFiles texts = new TextFiles();
    for (int i = 0; i < 20_000; i++) {
      byte[] vector = new byte[64 << random.nextInt(5)];
      random.nextBytes(vector);
      texts.add("v" + i, ByteString.copyFrom(vector));
    }
    assertThat(texts.haveFaults()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          src | src/a/b.csv | true
          ./src/ | src/a/b.csv | true
          src | src2/b.csv | false
          src/*.csv | src/a/b.csv | false
          src/**.csv | src/a/b.csv | true
          src/**/*.csv | src/b.csv | true
          **/b.{tsv,csv} | src/a/b.csv | true
          src/? | src/a/b.csv | true
          src/**.csv | src/b.csv.sh | false
          a{1}+ | a{1}+ | true
          """)
  void aGlobExcusesOnlyWhatItMatches(String glob, String path, boolean isExcused) {
    assertThat(new AsIsGlobs(List.of(glob)).test(path)).isEqualTo(isExcused);
    assertThat(new AsIsGlobs(List.of()).test(path)).isFalse();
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
