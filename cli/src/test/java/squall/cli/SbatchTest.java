package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.File;
import squall.api.JobSpec;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;

class SbatchTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Map<String, String> here = new HashMap<>(Map.of("SBATCH_EXPORT", "NONE"));
  private final Path script;

  SbatchTest(@TempDir Path folder) throws IOException {
    script = folder.resolve("job.sbatch");
  }

  @Test
  void directivesBecomeOptionsAndTheCommandLineOutweighsThem() throws IOException {
    String lines =
        """
        #SBATCH -J "night # 1" -c4 --ntasks-per-node 2  # as 'many
        ##SBATCH --nodes=9
        #SBATCH --array=0-9:3%2 --mem-per-cpu=1gb --no-requeue

        #SBATCH --gres=gpu:a100:2 --part=long -t 5 --export=A=1,B=2
        true
        #SBATCH --time=9
        """;
    Desk.Run run = submit(lines, "--queue", "ours", "--env", "B=3", "--", "--seed", "7");

    assertThat(run.err()).contains("--time=9' is indented or follows a command");
    SubmitSweepRequest sweep = cluster.received(SubmitSweepRequest.class).getLast();
    assertThat(sweep.getIndexes()).isEqualTo("0-9:3");
    assertThat(sweep.getOptions().getMaxRunning()).isEqualTo(2);
    JobSpec job = sweep.getJob();
    assertThat(job.getName()).isEqualTo("night # 1");
    assertThat(job.getQueue()).isEqualTo("ours");
    assertThat(job.getSlots()).isEqualTo(8);
    assertThat(job.getMemoryMib()).isEqualTo(8_192);
    assertThat(job.getTimeoutMs()).isEqualTo(300_000);
    assertThat(job.getAtMostOnce()).isTrue();
    assertThat(job.getUseMap()).isEqualTo(Map.of("gpu", 2));
    assertThat(job.getRequireMap()).isEqualTo(Map.of("gpu", "a100"));
    assertThat(job.getEnvMap())
        .containsAllEntriesOf(Map.of("A", "1", "B", "3", "SLURM_ARRAY_TASK_COUNT", "4"));
    assertThat(job.getCommandList()).endsWith("./job.sbatch", "--seed", "7");
  }

  @ParameterizedTest
  @CsvSource({"2,120", "2:3,123", "1:2:3,3723", "1-2,93600", "1-0:2,86520", "0-0:0:9,9", "0,0"})
  void timesAreReadAsSlurmReadsThem(String time, long seconds) throws IOException {
    submit("#SBATCH --time=" + time);

    JobSpec job = cluster.received(SubmitRequest.class).getLast().getJobs(0);
    assertThat(job.getTimeoutMs()).isEqualTo(1_000 * seconds);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nodes=2",
        "exclusive",
        "mail-type=END",
        "mem=0",
        "time=1h",
        "constraint=a|b",
        "dependency=singleton",
        "licenses=a:2",
        "array=a,b",
        "cpus-per-task=$2",
        "output=/%z",
        "ntasks=2"
      })
  void whatCannotBeHonouredIsRefusedByNameUnlessItIsIgnored(String directive) throws IOException {
    String lines = "#SBATCH --" + directive + "\nsrun true";
    String name = directive.replaceFirst("=.*", "");

    Desk.Run run = submit(lines);
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(run.err()).contains("--" + name);
    assertThat(submit(lines, "--sbatch-ignore", name).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--mem=1G --mem-per-cpu=4G",
        "--gres=gpu:1 --gpus=4",
        "--gres=gpu:a100:1,gpu:v100:1",
        "--constraint=gpu --gres=gpu:a100:1",
        "--export=A=1,A=2",
        "--ntasks=8 --ntasks-per-node=4"
      })
  void directivesThatCannotBothBeHonouredAreRefused(String directives) throws IOException {
    assertThat(submit("#SBATCH " + directives).err()).contains("cannot be honoured");
  }

  @Test
  void memoryForEachCoreFollowsTheCommandLineAndALaterRequeueCounts() throws IOException {
    String lines = "#SBATCH --mem-per-cpu=1G --no-requeue --requeue\n#PBS -t 1-5";

    assertThat(submit(lines, "--slots=4").err()).contains("'#PBS -t 1-5' is skipped");
    JobSpec job = cluster.received(SubmitRequest.class).getLast().getJobs(0);
    assertThat(job.getMemoryMib()).isEqualTo(4_096);
    assertThat(job.getAtMostOnce()).isFalse();
  }

  @Test
  void aScriptThatWouldNotRunAsWrittenIsRefused() throws IOException {
    assertThat(submit("set -e\r\nfalse\r\n").err()).contains("carriage returns");
    assertThat(submit("run $SLURM_ARRAY_TASK_ID").err()).contains("needs --array");
    assertThat(submit("seed=$((SLURM_ARRAY_JOB_ID % 1000))").err()).contains("no number");
    assertThat(submit("#SBATCH -o /logs/%03a\nrun $SLURM_JOB_ID $((1 + 2))").exitCode()).isZero();
    assertThat(submit("run ${SLURM_ARRAY_TASK_ID:-1}").exitCode()).isZero();
  }

  @Test
  void eachDirectiveSetsItsVariable() throws IOException {
    submit("#SBATCH --ntasks-per-node=2 -G a100:3 --mem-per-cpu=1G -p long -D /x --export=D=a\\#b");

    assertThat(cluster.received(SubmitRequest.class).getLast().getJobs(0).getEnvMap())
        .containsAllEntriesOf(
            Map.of(
                "SLURM_NTASKS_PER_NODE", "2",
                "SLURM_TASKS_PER_NODE", "2",
                "SLURM_GPUS", "a100:3",
                "SLURM_GPUS_ON_NODE", "3",
                "SLURM_MEM_PER_CPU", "1024",
                "SLURM_JOB_PARTITION", "long",
                "SLURM_SUBMIT_DIR", Path.of("").toAbsolutePath().toString(),
                "D", "a#b"));
  }

  @Test
  void aScriptThatNeedsAnotherOfSlurmsVariablesIsRefused() throws IOException {
    String loop = "#SBATCH --ntasks-per-core=2\nfor ((i = 0; i < SLURM_NTASKS_PER_CORE; i++))";
    String ignore = "--sbatch-ignore=ntasks-per-core,gres";

    assertThat(submit(loop, ignore).exitCode()).isZero();
    assertThat(cluster.received(SubmitRequest.class).getLast().getJobs(0).getEnvMap())
        .containsEntry("SLURM_NTASKS_PER_CORE", "2");
    assertThat(submit("ssh $SLURM_STEP_NODELIST").err()).contains("--env SLURM_STEP_NODELIST=");
    assertThat(submit("ssh $SLURM_STEP_NODELIST", "--env=SLURM_STEP_NODELIST=a").exitCode())
        .isZero();
    assertThat(submit("export SLURM_CPU_BIND=cores # no SLURM_HINT").exitCode()).isZero();
    assertThat(submit("#SBATCH --gres=gpu\nseq $SLURM_GPUS_ON_NODE", ignore).exitCode())
        .isNotZero();
    assertThat(submit("echo $SLURM_JOB_ID $SLURM_JOB_PARTITION $SLURM_GPUS").exitCode()).isZero();
  }

  @Test
  void aVariableThatOnlyACompiledProgramReadsIsNotDropped() throws IOException {
    here.remove("SBATCH_EXPORT");
    here.put("GTEST_FILTER", "Candidate.*");

    Desk.Run run = submit("/opt/tests/unit");
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(run.err()).contains("export SBATCH_EXPORT=ALL", "GTEST_FILTER");
    assertThat(cluster.received(SubmitRequest.class)).isEmpty();

    here.put("SBATCH_EXPORT", "ALL");
    assertThat(submit("/opt/tests/unit").err()).contains("can read them");
    assertThat(inherited()).contains("export GTEST_FILTER='Candidate.*'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
               |      | ALL     | true  | ''
               |      | NONE    | false | ''
               |      | FW      | false | new
               |      | ALL,FW=x| true  | x
               | ALL  | NONE    | true  | ''
          NONE | NONE | ALL     | false | ''
               | ALL  | FW=x    | true  | x
               | FW=y | FW=x    | false | y
          NONE | ALL  | FW=x    | false | ''
          ALL  | NONE |         | true  | ''
          FW   |      |         | false | new
          """)
  void theCommandOutweighsTheVariableAndThatTheDirective(
      @Nullable String typed,
      @Nullable String variable,
      @Nullable String directive,
      boolean passesAll,
      String named)
      throws IOException {
    here.putAll(Map.of("FW", "new", "BOARD", "b2"));
    here.compute("SBATCH_EXPORT", (_, _) -> variable);
    String lines = directive == null ? "" : "#SBATCH --export=" + directive;

    assertThat(submit(lines, typed == null ? "--name=n" : "--export=" + typed).exitCode()).isZero();
    assertThat(inherited().contains("export BOARD=b2")).isEqualTo(passesAll);
    assertThat(inherited().contains("export FW=")).isEqualTo(passesAll && named.isEmpty());
    assertThat(cluster.received(SubmitRequest.class).getLast().getJobs(0).getEnvOrDefault("FW", ""))
        .isEqualTo(named);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SQUALL_X", "HOME", "TMPDIR", "CUDA_VISIBLE_DEVICES", "SLURM_JOB_ID", "LICENCE"})
  void allPassesOnNeitherSquallsOwnNorTheMachinesNorASecret(String name) throws IOException {
    here.putAll(Map.of("SBATCH_EXPORT", "ALL", name, "/of-this-desk"));

    assertThat(submit("true", "--secret=LICENCE").exitCode()).isZero();
    assertThat(inherited())
        .contains("SBATCH_EXPORT")
        .doesNotContain("of-this-desk", "SQUALL_TOKEN");
  }

  private String inherited() {
    return cluster.received(SubmitRequest.class).getLast().getFiles().getFilesList().stream()
        .filter(File::getInherited)
        .findAny()
        .orElseThrow()
        .getData()
        .toStringUtf8();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-o /logs/%j.out", "-e /logs/all.err"})
  void aReportOnTheOutputIsRefusedIfThatGoesToAFile(String directive) throws IOException {
    String lines = "#SBATCH " + directive;

    assertThat(submit(lines, "--report=tap:-").err()).contains("tap:- could miss");
    assertThat(submit(lines, "--report=tap:r.tap").exitCode()).isZero();
    assertThat(submit(lines, "--report=tap:-", "--sbatch-ignore=output,error").exitCode()).isZero();
  }

  @Test
  void theScriptMayAlsoLieInAnInputButAnotherOneThereIsRefused() throws IOException {
    String input = "--input=src=" + script.getParent();
    String lines = "#SBATCH -a 1-2\nrun $SLURM_ARRAY_TASK_ID";
    Files.writeString(script.resolveSibling("helper"), "run $SLURM_ARRAY_TASK_ID");
    assertThat(submit(lines, input, "--dry-run").exitCode()).isZero();

    Files.writeString(script.resolveSibling("other.job"), "#SBATCH -c 2");
    assertThat(submit(lines, input, "--dry-run").err()).contains("src/other.job has");
    assertThat(submit(lines, input, "--dry-run", "--input-as-is=**.job").exitCode()).isZero();
  }

  @Test
  void aScriptThatNeedsMoreOfASchedulerIsRefused() throws IOException {
    String loop = "for host in $(scontrol show hostnames); do run; done";

    assertThat(submit(loop).err()).contains("--sbatch-ignore scontrol");
    assertThat(submit(loop, "--sbatch-ignore=scontrol").exitCode()).isZero();
    assertThat(submit("scontrol show job $SLURM_JOB_ID; echo use sbatch x").exitCode()).isZero();
    assertThat(submit("#$ -t 1-4\nrun $SGE_TASK_ID").err()).contains("'#$ -t 1-4'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if sbatch next.sh; then echo sent; fi",
        "X=1 sbatch next.sh",
        "case $1 in a) ! /usr/bin/sbatch next.sh;; esac",
        "ls *.job | xargs -n 1 sbatch",
        "id=$(sbatch <next.sh)",
        "trap 'scontrol requeue 1' USR1",
        "sbatch \"$0\""
      })
  void aScriptThatSubmitsAnotherInAConditionIsRefused(String lines) throws IOException {
    Desk.Run run = submit(lines);

    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains("--sbatch-ignore s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp src/*.sh \"$TMPDIR\"; tar cf all.tar src/*.sh",
        "for f in src/*.sh; do cp \"$f\" kept/; done",
        "cat <<END\nUsage:\n  sbatch job.sbatch, or src/all.sh\nEND",
        "echo \"usage:\n  sbatch job.sbatch\" >&2",
        "[ -n \"$SLURM_JOB_ID\" ] || exec sbatch \"$0\"",
        "cd src && ./build.sh"
      })
  void aSoundScriptIsAccepted(String lines) throws IOException {
    Path source = Files.createDirectory(script.resolveSibling("src"));
    Files.writeString(source.resolve("all.sh"), "sbatch job.sbatch");
    Files.writeString(source.resolve("build.sh"), "true");

    for (String option : List.of("--input=src=" + source, "--file=" + source)) {
      Desk.Run run = submit(lines, option, "--dry-run");
      assertThat(run.exitCode()).as(run.err()).isZero();
    }
  }

  @Test
  void aReportOnTheOutputIsRefusedBesideSlurmsDefaultFileToo() throws IOException {
    assertThat(submit("true", "--report=tap:-").err()).contains("--sbatch-ignore output");
    assertThat(submit("true", "--report=tap:-", "--sbatch-ignore=output").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"NONE", "A=1"})
  void aLastingChoiceDoesNotDropWhatTheScriptAsksFor(String lasting) throws IOException {
    here.put("SBATCH_EXPORT", lasting);

    assertThat(submit("#SBATCH --export=ALL").err()).contains("SBATCH_EXPORT", "--export=ALL");
    assertThat(cluster.received(SubmitRequest.class)).isEmpty();
  }

  @Test
  void theAdviceThenKeepsEveryNamedVariableAndAnyOtherChoiceIsWarnedOf() throws IOException {
    here.put("SBATCH_EXPORT", "A=1");
    String script = "#SBATCH --export=ALL,FW=new";

    assertThat(submit(script).err())
        .contains("--export=ALL,A=1,FW=new", "--export=NONE,A=1,FW=new");
    assertThat(submit(script, "--export=NONE,A=1,FW=new").err()).doesNotContain("FW");
    assertThat(cluster.received(SubmitRequest.class).getLast().getJobs(0).getEnvMap())
        .containsEntry("FW", "new");
    assertThat(submit(script, "--export=ALL").err()).contains("does not get FW=new");
  }

  @Test
  void aChosenVariableThatIsNotSetIsBlamedOnTheChoice() throws IOException {
    assertThat(submit("true", "--export=FW").err()).contains("--export names FW");
    assertThat(submit("#SBATCH --export=FW").err()).contains("#SBATCH --export names FW");
    assertThat(submit("#SBATCH --export=FW", "--env=FW=1").exitCode()).isZero();
    here.put("SBATCH_EXPORT", "FW");
    assertThat(submit("true").err()).contains("SBATCH_EXPORT names FW");
  }

  @Test
  void aSecretGoesToNoFileThatAnotherSubmissionWouldShow() throws IOException {
    assertThat(submit("#SBATCH -o /logs/%x.out", "--secret=KEY").err()).contains("%j");
    assertThat(submit("#SBATCH -o /logs/%x-%j.out", "--secret=KEY").exitCode()).isZero();
  }

  @Test
  void aPlainSubmissionOfSuchAScriptPointsToTheOption() throws IOException {
    Files.writeString(script, "#!/bin/sh\n#SBATCH -c 2\n");

    Desk.Run run = cluster.desk().run("submit", "--file=" + script, "sh", "job.sbatch");
    assertThat(run.err()).contains("--sbatch FILE");
  }

  private Desk.Run submit(String lines, String... more) throws IOException {
    Files.writeString(script, "#!/bin/sh\n" + lines);
    String[] start = {"submit", "--sbatch=" + script};
    here.putAll(cluster.desk().environment());
    return new Desk(here).run(ObjectArrays.concat(start, more, String.class));
  }
}
