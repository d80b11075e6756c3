package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;

class SbatchTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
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
    assertThat(submit("run ${SLURM_ARRAY_TASK_ID:-1}").exitCode()).isZero();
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
    return cluster.desk().run(ObjectArrays.concat(start, more, String.class));
  }
}
