package squall.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.cli.FakeCluster.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import squall.api.JobSpec;
import squall.cli.testing.Launcher;

/** A job at the desk gets what a worker would give it, and the same verdict. */
@Timeout(120)
class ReproduceTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Path dir;
  private int jobs;

  ReproduceTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
  }

  private static JobSpec.Builder script(String text) {
    return JobSpec.newBuilder().addAllCommand(List.of("sh", "-c", text));
  }

  /** In the line of bash, REPRODUCE stands for the command. */
  private Launcher.Result reproduce(JobSpec.Builder spec, String line) throws Exception {
    String sweep = "s" + ++jobs;
    cluster.addSweep(sweep, "", job(1, JOB_STATE_FAILED).setSpec(spec));
    String command = "\"$0\" reproduce %s:1 --dir %s".formatted(sweep, sweep);
    return Launcher.inShell(
        cluster.desk().environment(), "cd " + dir + "; " + line.replace("REPRODUCE", command));
  }

  @Test
  void theJobGetsNoTokenLocaleOrInput() throws Exception {
    String seen = reproduce(script("env; cat"), "echo typed-in | REPRODUCE --token hunter2").ok();

    assertThat(seen).contains("SQUALL_JOB_ID").doesNotContain("hunter2", "LC_ALL", "typed-in");
  }

  @Test
  void itGetsTheUsersOptionsForJava() throws Exception {
    assertThat(reproduce(script("env"), "export JAVA_TOOL_OPTIONS=-Da=b; REPRODUCE").ok())
        .contains("\nJAVA_TOOL_OPTIONS=-Da=b\n");
  }

  @Test
  void noFolderOfTheUsersCdpathIsTouched() throws Exception {
    Path projects = dir.resolve("projects");
    Path setup = Files.createDirectories(projects.resolve("setup"));
    Path work = Files.createDirectories(projects.resolve("s1/work"));
    JobSpec.Builder spec = script("true").setSetupScript("touch made");

    reproduce(spec, "export CDPATH=" + projects + "; REPRODUCE && s1/run.sh").ok();

    assertThat(setup).isEmptyDirectory();
    assertThat(work).exists();
  }

  @Test
  void aSkipIsNoFailureUnlessItIsTheSetups() throws Exception {
    JobSpec.Builder spec = script("exit 77").addSkipOn(77);

    assertThat(reproduce(spec, "REPRODUCE").exitCode()).isZero();
    assertThat(reproduce(spec.setSetupScript("exit 77"), "REPRODUCE").exitCode()).isOne();
  }

  @Test
  void theSetupGetsNoRowsValues() throws Exception {
    JobSpec.Builder spec =
        script("echo job $FW").setSetupScript("echo setup $FW $ALL").putEnv("ALL", "x");

    assertThat(reproduce(spec.putEnv("FW", "4.1").addPerJobEnv("FW"), "REPRODUCE").ok())
        .isEqualTo("setup x\njob 4.1");
  }

  @Test
  void theSetupStartsThoughTheJobsPathHasNoShell() throws Exception {
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .addAllCommand(List.of("/bin/sh", "-c", "echo job"))
            .setSetupScript("echo setup $PATH")
            .putEnv("PATH", "/nowhere");

    assertThat(reproduce(spec, "REPRODUCE").ok()).isEqualTo("setup /nowhere\njob");
  }

  @Test
  void aMissingSecretIsNoVerdict() throws Exception {
    JobSpec.Builder spec = script("true").addSecrets("SIGNING_KEY");

    assertThat(reproduce(spec, "REPRODUCE").exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(reproduce(spec, "SIGNING_KEY=k REPRODUCE").exitCode()).isZero();
  }

  @Test
  void aJobThatCannotStartIsNotSkipped() throws Exception {
    Path plain = Files.writeString(dir.resolve("plain"), "true");
    Path orphan = Files.writeString(dir.resolve("orphan"), "#!/no/such/shell\n");
    assertThat(orphan.toFile().setExecutable(true)).isTrue();
    List<Integer> codes = List.of(1, 2, 126, 127);

    for (String program : List.of("no-such-program", plain.toString(), orphan.toString())) {
      JobSpec.Builder spec = JobSpec.newBuilder().addCommand(program).addAllSkipOn(codes);
      assertThat(reproduce(spec, "REPRODUCE").exitCode()).as(program).isOne();
    }
    JobSpec.Builder starts = script("exit 127").addAllSkipOn(codes);
    assertThat(reproduce(starts, "REPRODUCE").exitCode()).isZero();
    assertThat(reproduce(starts.setCwd("/no/such/share"), "REPRODUCE").exitCode()).isOne();
  }

  @Test
  void norIsOneWhoseLoaderIsMissing() throws Exception {
    String binary = Files.readString(Path.of("/bin/true"), ISO_8859_1);
    Path orphan =
        Files.writeString(dir.resolve("orphan"), binary.replace("/ld-", "/no-"), ISO_8859_1);
    Path script = Files.writeString(dir.resolve("script"), "#!" + orphan + "\n");

    for (Path program : List.of(orphan, script)) {
      assertThat(program.toFile().setExecutable(true)).isTrue();
      JobSpec.Builder spec = JobSpec.newBuilder().addCommand(program.toString()).addSkipOn(127);
      Launcher.Result result = reproduce(spec, "REPRODUCE");
      assertThat(result.err()).contains("Here: exit code 127.");
      assertThat(result.exitCode()).isOne();
    }
  }
}
