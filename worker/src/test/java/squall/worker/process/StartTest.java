package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Cause;
import squall.api.Lease;
import squall.api.Outcome;
import squall.worker.AttemptResult;

/** Where and how a job's command starts. */
class StartTest extends Bench {
  private static final String MAKES_FOLDER_AND_SAVES =
      "c=$SQUALL_CHECKPOINT; mkdir -p ${c%/*} && echo 7 > $c.new && mv $c.new $c && ";

  @ParameterizedTest
  @ValueSource(strings = {"exec setsid", "/bin/true; exec setsid", "exec setsid -w", "setsid"})
  void aProgramBehindSetsidGivesTheExitCode(String start) throws Exception {
    Path file = Files.writeString(dir.resolve("s"), start + " sh -c 'sleep 0.3; exit 3'");
    assertThat(run(command("sh", file.toString())))
        .returns(3, AttemptResult::exitCode)
        .returns("", AttemptResult::output);
  }

  @Test
  void aSetupBehindSetsidIsWaitedFor() throws Exception {
    AttemptResult ending = run(withSetup("exec setsid sh -c 'sleep 0.3; exit 3'", "true"));
    assertThat(ending.outcome()).isEqualTo(Outcome.OUTCOME_SETUP_FAILED);
  }

  @Test
  void aSignalToItsOwnGroupReachesNoOtherJob() throws Exception {
    Job other = start(script("echo ready; until [ -e $DIR/go ]; do sleep 0.02; done"));
    other.saying("ready");
    assertThat(run(script("kill -KILL 0")).exitCode()).isEqualTo(137);
    outside("touch go");
    assertThat(other.end().exitCode()).isZero();
  }

  @Test
  void eachJobAndSetupHasATemporaryFolderThatGoesWithIt() throws Exception {
    String use = "ls -A $TMPDIR; mktemp >> $DIR/made";
    assertThat(run(withSetup(use, use)).output()).isEmpty();
    assertThat(run(script(use)).output()).isEmpty();

    List<Path> folders = read("made").lines().map(it -> Path.of(it).resolveSibling("")).toList();
    assertThat(folders).hasSize(3).doesNotHaveDuplicates();
    eventually(() -> folders.stream().noneMatch(Files::exists));
  }

  /** Like a rename, and unlike mv, a link cannot cross from one mount to another. */
  @Test
  void itsTemporaryFolderSharesAMountWithItsCheckpoint() throws Exception {
    assertThat(run(script("ln $(mktemp) $SQUALL_CHECKPOINT.new")).exitCode()).isZero();
  }

  @Test
  void itsTemporaryFolderLeavesRoomForASocketsName() throws Exception {
    Path tmp = Path.of(run(script("printf $TMPDIR")).output());
    assertThat(dir.resolve("work").relativize(tmp).toString()).hasSizeLessThan(32);
  }

  @Test
  void aJobMayChooseAnotherTemporaryFolder() throws Exception {
    Lease.Builder lease = script("printf $TMPDIR");
    lease.getSpecBuilder().putEnv("TMPDIR", "/scratch");
    assertThat(run(lease).output()).isEqualTo("/scratch");
  }

  @ParameterizedTest
  @ValueSource(strings = {"echo 7 > $SQUALL_CHECKPOINT.new", "echo {} > $SQUALL_RESULT", "mktemp"})
  void aContainerWithOnlyTheJobsFolderCannotSeemToSave(String write) throws Exception {
    AttemptResult ending = runWithOnlyTheJobsFolder(write);
    assertThat(ending.succeeded()).isFalse();
    assertThat(ending.output()).contains("mount \"${SQUALL_JOB_DIR%/*}\"");
  }

  @Test
  void aJobMayCarryItsContainersSaveOutLate() throws Exception {
    assumeTrue(outside("unshare -Urm true"), "This system has no user namespaces.");
    String container =
        "mount -t tmpfs none ${PWD%/*} && "
            + MAKES_FOLDER_AND_SAVES
            + "sleep 3; cat $SQUALL_CHECKPOINT";
    String save = "unshare -Urm sh -c \"$0\" > new && mv new $SQUALL_CHECKPOINT; sleep 2";
    Job job = start(command("sh", "-c", save, container));

    assertThat(job.end().succeeded()).isTrue();
    assertThat(job.saves).hasSize(1);
  }

  @Test
  void aHandBackSaysThatTheOnlySavesLayInAContainer() throws Exception {
    assumeTrue(outside("unshare -Urm true"), "This system has no user namespaces.");
    String container = "mount -t tmpfs none ${PWD%/*} && " + MAKES_FOLDER_AND_SAVES;
    Job job = start(command("unshare", "-Urm", "sh", "-c", container + "sleep 99"));
    job.saying("lies in a container");

    job.run.stop(Outcome.OUTCOME_RELEASED);

    assertThat(job.end().cause()).isEqualTo(Cause.CAUSE_SAVED_IN_CONTAINER);
  }

  @ParameterizedTest
  @CsvSource({
    "1, true, false",
    "1, echo 1 > n; mv n $SQUALL_CHECKPOINT, true",
    "2, echo {\\\"a\\\":1} > $SQUALL_RESULT, true",
    "3, echo {\\\"a\\\":1} > $SQUALL_RESULT, false"
  })
  void afterThatAJobPassesOnlyIfSomethingComesOut(int losses, String script, boolean passes)
      throws Exception {
    Lease.Builder lease = script(script);
    for (int i = 0; i < losses; i++) {
      lease.addAttemptsBuilder().setCause(Cause.CAUSE_SAVED_IN_CONTAINER);
    }

    AttemptResult end = run(lease);

    assertThat(end.succeeded()).isEqualTo(passes);
    assertThat(passes || end.output().contains("Mount \"${SQUALL_JOB_DIR%/*}\"")).isTrue();
  }

  /**
   * The job's writes go to a file system that the worker never sees: see journal/job-folders.md.
   */
  @Test
  @Tag("known-issue")
  void noJobPassesWithoutTheResultDataThatItWroteInAContainer() throws Exception {
    AttemptResult ending =
        runWithOnlyTheJobsFolder(
            "mkdir -p ${SQUALL_RESULT%/*} && echo '{\"a\": 1}' > $SQUALL_RESULT");

    boolean isLost = ending.succeeded() && ending.data().getFieldsCount() == 0;
    assertThatThrownBy(() -> assertThat(isLost).isFalse()).isInstanceOf(AssertionError.class);
  }

  /** As a container does, it makes up the folders above the one that it is given. */
  private AttemptResult runWithOnlyTheJobsFolder(String script) throws Exception {
    assumeTrue(outside("unshare -Urm true"), "This system has no user namespaces.");
    String container = "mount -t tmpfs none ${PWD%/*} && mkdir $SQUALL_JOB_DIR && ";
    return run(command("unshare", "-Urm", "sh", "-c", container + script));
  }

  @Test
  void aResumedJobsFolderIsEmptyToo() throws Exception {
    Lease.Builder lease = script("ls -A; cat $SQUALL_CHECKPOINT");
    lease.getCheckpointBuilder().setSequence(1).setData(ByteString.copyFromUtf8("7"));
    assertThat(run(lease).output()).isEqualTo("7");
  }

  @Test
  void aMissingInterpreterIsNamed() throws Exception {
    assertThat(runFile("#! /no/python -u\n").output()).contains("interpreter, /no/python.");
  }

  @Test
  void soIsAWindowsLineEndAfterIt() throws Exception {
    assertThat(runFile("#!/bin/sh\r\ntrue\r\n").output()).contains("Windows line end");
  }

  private AttemptResult runFile(String text) throws Exception {
    Path file = Files.writeString(dir.resolve("program"), text);
    assertThat(file.toFile().setExecutable(true)).isTrue();
    return run(command(file.toString()));
  }

  private static Lease.Builder withSetup(String setup, String job) {
    Lease.Builder lease = script(job).setSetupKey(setup);
    lease.getSpecBuilder().setSetupScript(setup);
    return lease;
  }
}
