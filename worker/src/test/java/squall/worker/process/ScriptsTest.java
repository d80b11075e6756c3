package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_CANCELLED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_LAUNCH_FAILED;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_SETUP_FAILED;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.File;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.worker.AttemptResult;

class ScriptsTest extends Bench {
  @Test
  void shippedFilesAreFetchedOnceAndEachJobGetsItsOwnCopy() throws Exception {
    shipped =
        files(
            file("run.sh", "cat data/x; echo spoilt > data/x").setExecutable(true),
            file("data/x", "fresh"));
    Lease.Builder lease = command("./run.sh").setSpec(JobSpec.newBuilder().setFilesDigest("d1"));
    for (Job job : List.of(start(lease), start(lease))) {
      assertThat(job.end().output()).isEqualTo("fresh");
    }
    assertThat(run(lease).output()).isEqualTo("fresh");
    assertThat(fetches).as("one failed try and one good").hasValue(2);
  }

  @Test
  void aShippedFileCannotLeaveItsFolder() throws Exception {
    shipped = files(file("../../../escaped", "x"));
    assertThat(run(command("true").setSpec(JobSpec.newBuilder().setFilesDigest("d1"))).outcome())
        .isEqualTo(OUTCOME_LAUNCH_FAILED);
    assertThat(dir.resolve("work/escaped")).doesNotExist();
  }

  @Test
  void aSetupRunsOnceForAllTheJobsThatShareIt() throws Exception {
    Lease.Builder lease =
        withSetup(
            "cat $SQUALL_SETUP_DIR/image", "echo ran >> $DIR/runs; sleep 0.2; printf v1 > image");
    for (Job job : List.of(start(lease), start(lease), start(lease))) {
      assertThat(job.end().output()).isEqualTo("v1");
    }
    assertThat(run(lease).output()).isEqualTo("v1");
    assertThat(read("runs")).isEqualTo("ran\n");
  }

  @Test
  void aSetupGetsNoVariableThatDiffersFromJobToJob() throws Exception {
    Lease.Builder lease =
        withSetup("cat $SQUALL_SETUP_DIR/seen; printf $FW", "printf \"$LAB-$FW-\" > seen");
    lease.getSpecBuilder().putEnv("LAB", "lab").putEnv("FW", "4.2").addPerJobEnv("FW");
    assertThat(run(lease).output()).isEqualTo("lab--4.2");
  }

  /** Tar exits with 0 if an archive ends where a header should begin. */
  @Test
  void aSetupFailsIfAPipeGaveItHalfAnArchive() throws Exception {
    outside("touch first second; tar -cf suite.tar first second");
    String download = "(head -c 512 $DIR/suite.tar; exit 18)";
    AttemptResult ending = run(withSetup("true", download + " | tar -x"));
    assertThat(ending.outcome()).isEqualTo(OUTCOME_SETUP_FAILED);
    assertThat(ending.output()).contains("code 18");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp /absent .\ntouch made", "false; true", "x=$(false; true)"})
  void aSetupFailsIfAStepInItsMiddleDoes(String setup) throws Exception {
    assertThat(run(withSetup("true", setup)).outcome()).isEqualTo(OUTCOME_SETUP_FAILED);
    assertThat(run(withSetup("true", "false || true\n[ -e x ] && rm x\ntrue")).succeeded())
        .isTrue();
  }

  @Test
  void finallyIsToldOfASuiteThatSkippedEveryCase() throws Exception {
    JobSpec.Builder spec =
        JobSpec.newBuilder().setFinallyScript("echo $SQUALL_OUTCOME > $DIR/told");
    run(script("echo 1..1; echo 'ok # skip no drive'").setSpec(spec.addReports("tap:-")));
    assertThat(read("told")).isEqualTo("skipped\n");
  }

  @Test
  void aSetupWhosePipeEndsEarlyIsToldWhatToWrite() throws Exception {
    assertThat(run(withSetup("true", "yes | head -1")).output()).contains("|| true) | head");
    assertThat(run(withSetup("true", "(yes || true) | head -1")).succeeded()).isTrue();
  }

  @Test
  void aSetupsEchoIsThatOfTheMachinesShell() throws Exception {
    String echo = "echo -n 'a\\nb'";
    String job = echo + " | cmp - $SQUALL_SETUP_DIR/text";
    assertThat(run(withSetup(job, echo + " > text")).succeeded()).isTrue();
  }

  @Test
  void aSetupAcceptedByAnOlderReleaseStillRunsPastAFailingStep() throws Exception {
    Lease.Builder lease =
        withSetup("cat $SQUALL_SETUP_DIR/state", "rm stale.lock; echo ready > state");

    assertThat(run(lease.setLenientSetup(true)).output()).isEqualTo("ready\n");
    assertThat(run(lease.setLenientSetup(false)).outcome()).isEqualTo(OUTCOME_SETUP_FAILED);
  }

  @Test
  void aFailedSetupIsNoFailedJobAndIsNotCached() throws Exception {
    Lease.Builder lease =
        withSetup("echo job", "test -e $DIR/up || { echo server is down; exit 6; }");
    AttemptResult first = run(lease);
    assertThat(first.outcome()).isEqualTo(OUTCOME_SETUP_FAILED);
    assertThat(first.output()).contains("server is down", "code 6");

    Files.createFile(dir.resolve("up"));
    assertThat(run(lease).output()).isEqualTo("job\n");
  }

  @Test
  void aSetupThatNoJobAwaitsAnyMoreIsStoppedAndNeverUsed() throws Exception {
    Lease.Builder lease =
        withSetup(
            "cat $SQUALL_SETUP_DIR/image",
            "trap 'exit 0' TERM; [ -e $DIR/fast ] || { sleep 60 & echo fetching; wait; }; printf v1"
                + " > image");
    Job job = start(lease).saying("fetching");
    job.run.stop(OUTCOME_CANCELLED);
    job.end();

    Files.createFile(dir.resolve("fast"));
    assertThat(run(lease).output()).isEqualTo("v1");
  }

  @Test
  void aFullCacheDropsFoldersThatNoJobUses() throws Exception {
    String large = "head -c 600000 /dev/urandom > image # ";
    String where = "echo $SQUALL_SETUP_DIR; ";
    Job user = start(withSetup(where + "sleep 60", large + 1)).saying("setup-");
    Path unused = Path.of(run(withSetup(where, large + 2)).output().strip());
    run(withSetup(where, large + 3));

    eventually(() -> !Files.exists(unused));
    assertThat(Path.of(user.run.tail().strip(), "image")).exists();
  }

  @Test
  void finallySeesTheWholeOutputAndMayWriteTheResult() throws Exception {
    String upload =
        "cp $SQUALL_OUTPUT left $DIR; echo \"{\\\"was\\\": \\\"$SQUALL_OUTCOME\\\"}\" >"
            + " $SQUALL_RESULT";
    AttemptResult ending =
        run(
            script("seq 200000; touch left; exit 3")
                .setSpec(JobSpec.newBuilder().setFinallyScript(upload)));

    assertThat(read("output")).startsWith("1\n2\n").hasLineCount(200_000);
    assertThat(dir.resolve("left")).exists();
    assertThat(ending.exitCode()).isEqualTo(3);
    assertThat(ending.data().getFieldsOrThrow("was").getStringValue()).isEqualTo("failed");
  }

  @Test
  void finallyIsToldOfATimeoutACancelAndARelease() throws Exception {
    JobSpec.Builder spec =
        JobSpec.newBuilder().setFinallyScript("echo $SQUALL_OUTCOME >> $DIR/told");
    for (var reason : List.of(OUTCOME_CANCELLED, OUTCOME_RELEASED)) {
      Job job = start(script("echo ready; sleep 60").setSpec(spec)).saying("ready");
      job.run.stop(reason);
      job.end();
    }
    run(script("sleep 60").setSpec(spec.setTimeoutMs(50)));
    assertThat(read("told")).isEqualTo("cancelled\nreleased\ntimeout\n");
  }

  @Test
  void finallyIsToldOfASkip() throws Exception {
    JobSpec.Builder spec =
        JobSpec.newBuilder().setFinallyScript("echo $SQUALL_OUTCOME > $DIR/told");
    run(script("exit 77").setSpec(spec.addSkipOn(77)));
    assertThat(read("told")).isEqualTo("skipped\n");
  }

  @Test
  void butOfAFailureIfAnEarlierAttemptFailed() throws Exception {
    JobSpec.Builder spec =
        JobSpec.newBuilder().setFinallyScript("echo $SQUALL_OUTCOME > $DIR/told");
    Attempt.Builder failed = Attempt.newBuilder().setOutcome(OUTCOME_FAILED).setExitCode(1);
    run(script("exit 77").setSpec(spec.addSkipOn(77)).addAttempts(failed));
    assertThat(read("told")).isEqualTo("failed\n");
  }

  @Test
  void aFinallyThatHangsIsStoppedAndChangesNoVerdict() throws Exception {
    AttemptResult ending =
        run(script("echo fine").setSpec(JobSpec.newBuilder().setFinallyScript("sleep 60")));
    assertThat(ending.succeeded()).isTrue();
    assertThat(ending.output()).startsWith("fine\n").contains("finally script", "timed out");
  }

  private static Lease.Builder withSetup(String job, String setup) {
    return script(job).setSetupKey(setup).setSpec(JobSpec.newBuilder().setSetupScript(setup));
  }

  private static File.Builder file(String path, String text) {
    return File.newBuilder().setPath(path).setData(ByteString.copyFromUtf8(text));
  }

  private static squall.api.Files files(File.Builder... files) {
    return squall.api.Files.newBuilder()
        .addAllFiles(Stream.of(files).map(File.Builder::build).toList())
        .build();
  }
}
