package squall.worker.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.api.Live;
import squall.api.OpenFileRequest;
import squall.api.Outcome;
import squall.api.Piece;
import squall.worker.AttemptResult;
import squall.worker.linux.Self;
import squall.worker.process.confinement.JobUser;
import squall.worker.visits.Guest;

/** Looking into a running job, and ending one that hangs. */
final class GuestsTest extends Bench {
  private static final String HANG = "echo up; exec sleep 600";

  private record Seen(String output, String errors, int exitCode) {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commandHasTheJobsFolderVariablesAndNamespaces(boolean confined) throws Exception {
    confine(confined);
    Job job = start(script("echo mine > note; " + HANG)).saying("up");

    Seen seen =
        exec(
            job,
            """
            cat note /proc/$SQUALL_PID/comm; echo $SQUALL_JOB_ID; echo trouble >&2
            for ns in mnt user; do [ /proc/$$/ns/$ns -ef /proc/$SQUALL_PID/ns/$ns ] || exit 1; done
            exit 7\
            """);

    assertThat(seen.output.replace("sh\n", "sleep\n")).isEqualTo("mine\nsleep\ns1:7\n");
    assertThat(seen.errors).isEqualTo("trouble\n");
    assertThat(seen.exitCode).isEqualTo(7);
    assertThat(job.run.tail()).isEqualTo("up\n");
  }

  @Test
  void neitherSeesAnotherJobNorHasMoreRightsThanTheJobsUser() throws Exception {
    assumeTrue(Self.userId() == 0);
    assertThat(outside("chmod 755 . && echo key > roots && chmod 600 roots")).isTrue();
    runJobsAs(JobUser.named("nobody"));
    Job other = start(script("echo theirs > note; pwd; " + HANG)).saying("up");
    String theirs = other.run.tail().lines().findFirst().orElseThrow() + "/note";
    Lease.Builder atTop = script(HANG);
    atTop.getSpecBuilder().setCwd("/");
    Job job = start(atTop).saying("up");

    assertThat(exec(job, "id -un; cat " + theirs + " $DIR/roots").output).isEqualTo("nobody\n");
    assertThatThrownBy(() -> open(job, theirs)).hasMessageContaining("No such file");
    assertThatThrownBy(() -> open(job, dir + "/roots")).hasMessageContaining("Permission denied");
    assertThatThrownBy(() -> open(job, "proc/cpuinfo")).hasMessageContaining("not a plain file");
    assertThat(all(open(job, "etc/passwd")).output).contains("root:");
  }

  @Test
  void inputArrivesWholeAndSecretsAreMaskedInBothOutputs() throws Exception {
    Job job = start(withSecret(HANG)).saying("up");
    Guest guest = begin(job, "sleep 0.2; wc -c; echo $LICENCE; printf %s $LICENCE >&2");

    for (int i = 0; i < 10; i++) {
      guest.write(ByteString.copyFrom(new byte[30_000])).get(30, SECONDS);
    }
    guest.endInput();

    assertThat(all(guest)).isEqualTo(new Seen("300000\n***\n", "***", 0));
  }

  @Test
  void commandThatNobodyReadsWaitsAndDelaysNoStop() throws Exception {
    Job job = start(script(HANG)).saying("up");
    Guest flood = begin(job, "trap '' TERM; echo $$ > $DIR/pid; exec yes");
    var _ = flood.read().get(30, SECONDS);

    job.run.stop(Outcome.OUTCOME_RELEASED);
    var _ = job.end();

    assertThat(Path.of("/proc/" + read("pid").strip())).doesNotExist();
    Seen rest = all(flood);
    assertThat(rest.output.length()).isLessThanOrEqualTo(1 << 20);
    assertThat(rest.errors).contains("the job's attempt is ending");
  }

  @Test
  void commandThatEndsTheJobStillGivesItsOwnExitCode() throws Exception {
    Job job = start(script("echo up; until [ -e go ]; do sleep 0.01; done")).saying("up");

    assertThat(exec(job, "touch go; sleep 0.1; echo done")).isEqualTo(new Seen("done\n", "", 0));
    assertThat(job.end().succeeded()).isTrue();
  }

  @Test
  void missingProgramExitsAsInAShell() throws Exception {
    Job job = start(script(HANG)).saying("up");

    Seen seen = all(job.run.exec(List.of("no-such-tool")).get(30, SECONDS));

    assertThat(seen.exitCode).isEqualTo(127);
    assertThat(seen.errors).contains("cannot run no-such-tool");
  }

  @Test
  void commandsMemoryIsNotTheJobs() throws Exception {
    Lease.Builder lease = script("echo up; until [ -e go ]; do sleep 0.05; done");
    lease.getSpecBuilder().setMemoryMib(40);
    Job job = start(lease).saying("up");

    Seen seen = exec(job, "x=$(head -c 80000000 /dev/zero | tr '\\0' x); sleep 1; touch go");

    assertThat(seen.exitCode).isZero();
    assertThat(job.end().succeeded()).isTrue();
  }

  @Test
  void fileIsReadThroughLinksOnlyInsideTheFolder() throws Exception {
    Files.writeString(dir.resolve("outside"), "no");
    Job job =
        start(
                script(
                    """
                    mkdir sub; echo yes > sub/log; ln -s sub/log near; ln -s $PWD/sub far; mkfifo pipe
                    ln -s $DIR/outside out; ln -s $DIR above; ln -s loop loop
                    """
                        + HANG))
            .saying("up");

    for (String path : List.of("sub/log", "near", "far/log", "sub/../near")) {
      assertThat(all(open(job, path)).output).as(path).isEqualTo("yes\n");
    }
    for (String path : List.of("out", "above/outside", "../squall/saver", dir + "/outside")) {
      assertThatThrownBy(() -> open(job, path)).as(path).hasMessageContaining("leads out");
    }
    for (String path : List.of("pipe", "sub", "loop", "none")) {
      assertThatThrownBy(() -> open(job, path)).as(path).hasMessageContaining("Cannot read");
    }
  }

  @Test
  void followerGetsTheLastLinesThoughTheFolderIsGone() throws Exception {
    Job job =
        start(
                script(
                    "echo a > log; echo up; until [ -e $DIR/go ]; do sleep .01; done; echo b"
                        + " >>log"))
            .saying("up");
    Guest follower = open(job, OpenFileRequest.newBuilder().setPath("log").setFollow(true));
    assertThat(follower.read().get(30, SECONDS).getOutput().toStringUtf8()).isEqualTo("a\n");

    Files.createFile(dir.resolve("go"));
    var _ = job.end();

    assertThat(all(follower)).isEqualTo(new Seen("b\n", "", 0));
  }

  @Test
  void noCutOfAFileShowsAPartOfASecret() throws Exception {
    Job job =
        start(withSecret("{ head -c 32765 /dev/zero; echo \"$LICENCE.\"; } > log; " + HANG))
            .saying("up");

    assertThat(all(open(job, "log")).output).isEqualTo("\0".repeat(32_765) + "***.\n");
    for (int last = 3; last <= SECRET.length() + 2; last++) {
      Guest end = open(job, OpenFileRequest.newBuilder().setPath("log").setLastBytes(last));
      assertThat(all(end).output).isEqualTo("***.\n");
    }
  }

  @Test
  void figuresCountEndedChildrenAndSilenceEndsAtAPrintOrASave() throws Exception {
    Job job =
        start(
                script(
                    """
                    sh -c 'ulimit -t 1; while :; do :; done' 2> /dev/null
                    x=$(head -c 20000000 /dev/zero | tr '\\0' x); echo up
                    until [ -e $DIR/go ]; do sleep 0.05; done
                    echo 1 > new; mv new $SQUALL_CHECKPOINT; sleep 600\
                    """))
            .saying("up");

    Live live = job.run.live().get(30, SECONDS);
    assertThat(live.getCpuSeconds()).isGreaterThan(0.9);
    assertThat(live.getMemoryBytes()).isGreaterThan(20_000_000);
    eventually(() -> job.run.silentMs().get() > 1_500);
    Files.createFile(dir.resolve("go"));
    eventually(() -> job.run.silentMs().get() < 1_500);
  }

  @Test
  void onTimeoutScriptSeesTheLivingJobAndCannotMakeItPass() throws Exception {
    Lease.Builder lease = withSecret("until [ -e go ]; do sleep 0.05; done; echo bowed out");
    lease
        .getSpecBuilder()
        .setTimeoutMs(300)
        .setOnTimeoutScript("kill -0 $SQUALL_PID && echo $LICENCE; touch go; sleep 1.5; echo end");

    AttemptResult end = run(lease);

    assertThat(end.outcome()).isEqualTo(Outcome.OUTCOME_TIMEOUT);
    assertThat(end.exitCode()).isNotZero();
    assertThat(end.output()).contains("***\n", "bowed out", "end\n", "timed out after");
  }

  @Test
  void scriptThatHangsIsCutShortWhenTheMachineMustGo() throws Exception {
    Lease.Builder lease = script(HANG);
    lease.getSpecBuilder().setSilenceMs(60_000).setOnTimeoutScript("echo dumping; sleep 600");
    Job job = start(lease).saying("up");

    job.run.fail(Outcome.OUTCOME_TIMEOUT, "silent");
    job.saying("dumping").run.hurry();

    assertThat(job.end().outcome()).isEqualTo(Outcome.OUTCOME_TIMEOUT);
    assertThat(job.end().output()).contains("cut short", "squall: silent");
  }

  @Test
  void jobThatAUserFailsEndsSoHoweverItExitsAndRunsItsFinallyScript() throws Exception {
    Lease.Builder lease = script("trap 'exit 0' TERM; echo up; sleep 600 & wait");
    lease
        .getSpecBuilder()
        .setOnTimeoutScript("echo dumping")
        .setFinallyScript("echo $SQUALL_OUTCOME > $DIR/told");
    Job job = start(lease).saying("up");

    job.run.fail(Outcome.OUTCOME_ABORTED, "hung");

    assertThat(job.end().outcome()).isEqualTo(Outcome.OUTCOME_ABORTED);
    assertThat(job.end().output()).doesNotContain("dumping").endsWith("squall: hung\n");
    assertThat(read("told")).isEqualTo("aborted\n");
  }

  @Test
  void jobWhoseSetupHangsCanBeFailedToo() throws Exception {
    Lease.Builder lease = script("true").setSetupKey("k");
    lease.getSpecBuilder().setSetupScript("echo building; sleep 600");
    Job job = start(lease).saying("building");
    assertThat(job.run.silentMs().get(30, SECONDS)).isZero();

    job.run.fail(Outcome.OUTCOME_ABORTED, "hung");

    assertThat(job.end().outcome()).isEqualTo(Outcome.OUTCOME_ABORTED);
    assertThat(job.end().output()).isEqualTo("building\nsquall: hung\n");
  }

  private static Lease.Builder withSecret(String text) {
    Lease.Builder lease = script(text);
    lease.getSpecBuilder().addSecrets("LICENCE");
    return lease;
  }

  private static Guest begin(Job job, String script) throws Exception {
    return job.run.exec(List.of("sh", "-c", script)).get(30, SECONDS);
  }

  private static Seen exec(Job job, String script) throws Exception {
    return all(begin(job, script));
  }

  private static Guest open(Job job, String path) throws Exception {
    return open(job, OpenFileRequest.newBuilder().setPath(path));
  }

  private static Guest open(Job job, OpenFileRequest.Builder request) throws Exception {
    return job.run.openFile(request.build()).get(30, SECONDS);
  }

  private static Seen all(Guest guest) throws Exception {
    ByteString output = ByteString.EMPTY;
    ByteString errors = ByteString.EMPTY;
    Piece piece;
    do {
      piece = guest.read().get(30, SECONDS);
      output = output.concat(piece.getOutput());
      errors = errors.concat(piece.getErrors());
    } while (!piece.hasExitCode());
    guest.close();
    return new Seen(output.toStringUtf8(), errors.toStringUtf8(), piece.getExitCode());
  }
}
