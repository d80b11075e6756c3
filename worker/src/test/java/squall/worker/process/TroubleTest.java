package squall.worker.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.api.Outcome.OUTCOME_LAUNCH_FAILED;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_TIMEOUT;
import static squall.api.Outcome.OUTCOME_UNSPECIFIED;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Cause;
import squall.api.File;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.worker.AttemptResult;
import squall.worker.Trouble;

/** What a runner puts down to the machine, and what to the job. */
class TroubleTest extends Bench {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm -r work/*",
        "rm -r work",
        "find work -type f -delete",
        "find work -name image -delete",
        "rm -r work/*/*/setup-*/*"
      })
  void whatACleanerRemovedIsMadeAgain(String cleaner) throws Exception {
    Lease.Builder lease = script("cat $SQUALL_SETUP_DIR/a/b/image").setSetupKey("k");
    lease.getSpecBuilder().setSetupScript("mkdir -p a/b; printf v1 > a/b/image");
    run(lease);
    outside(cleaner);

    AttemptResult ending = run(lease);
    assertThat(ending.output()).isEqualTo("v1");
    assertThat(ending.trouble()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJobWhoseFolderIsRemovedUnderItProvesNothing(int exitCode) throws Exception {
    Job job =
        start(script("echo ready; until [ -e $DIR/go ]; do sleep 0.02; done; exit " + exitCode))
            .saying("ready");
    outside("rm -r work/*; touch go");
    assertThat(job.end().trouble()).isNotNull().asString().contains("folder was removed");
  }

  @Test
  void aPassProvesNothingIfPartOfItsSetupFolderWentWhileItRan() throws Exception {
    Lease.Builder lease = script("echo ready; until [ -e $DIR/go ]; do sleep 0.02; done");
    lease.setSetupKey("k").getSpecBuilder().setSetupScript("mkdir tests; touch tests/a tests/b");
    Job job = start(lease).saying("ready");
    outside("rm work/*/*/setup-*/tests/a; touch go");
    assertThat(job.end().trouble()).isNotNull().asString().contains("setup folder");
  }

  @Test
  void aSetupIsNotWholeIfACleanerCameWhileItsScriptRan() throws Exception {
    Lease.Builder lease = script("true").setSetupKey("k");
    lease
        .getSpecBuilder()
        .setSetupScript("touch test $DIR/unpacked; until [ -e $DIR/go ]; do sleep 0.02; done");
    Job job = start(lease);
    outside("until [ -e unpacked ]; do sleep 0.02; done; find work -type f -delete; touch go");
    assertThat(job.end().outcome()).isEqualTo(Outcome.OUTCOME_SETUP_FAILED);
    assertThat(job.end().output()).contains("were removed while the setup script ran");
  }

  @Test
  void aPassProvesNothingIfACleanerCameWhileItRan() throws Exception {
    Job job =
        start(script("touch test; echo ready; until [ -e $DIR/go ]; do sleep 0.02; done"))
            .saying("ready");
    outside("find work -type f -delete; touch go");
    assertThat(job.end().trouble()).isNotNull().asString().contains("were removed");
  }

  @Test
  void aSaveThatFollowsTheLossOfShippedFilesIsDropped() throws Exception {
    shipped = squall.api.Files.newBuilder().addFiles(File.newBuilder().setPath("test")).build();
    Lease.Builder lease =
        script(
            "echo ready; until [ -e $DIR/go ]; do sleep 0.02; done; echo 5 > n; mv n"
                + " $SQUALL_CHECKPOINT; sleep 60");
    lease.getSpecBuilder().setFilesDigest("d");
    Job job = start(lease).saying("ready");
    outside("find work -type f -delete; touch go");
    assertThat(job.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
    assertThat(job.saves).isEmpty();
  }

  /** Left to run on, it would lose every save until its machine went. */
  @Test
  void aJobThatSavesAfterRemovingAFileOfASharedSetupIsHandedBackUntilItHasItsOwn()
      throws Exception {
    Lease.Builder lease =
        script(
            "rm $SQUALL_SETUP_DIR/log; echo 1 > n; mv n $SQUALL_CHECKPOINT; until [ -e $DIR/go ];"
                + " do sleep 0.02; done");
    lease.setSetupKey("k").getSpecBuilder().setSetupScript("touch log");
    for (int attempt = 1; attempt <= 3; attempt++) {
      Job job = start(lease);
      Trouble trouble = requireNonNull(job.end().trouble());
      assertThat(job.saves).isEmpty();
      lease.addAttemptsBuilder().setCause(trouble.cause());
    }
    Job alone = start(lease);
    eventually(() -> !alone.saves.isEmpty());
    outside("touch go");
    assertThat(alone.end().succeeded()).isTrue();
  }

  @Test
  void aCleanerThatTookNoneOfAJobsFilesCannotFailIt() throws Exception {
    assumeTrue(outside("unshare -Urm true"), "This system has no user namespaces.");
    Job job =
        start(script("echo ready; until [ -e $DIR/go ]; do sleep 0.02; done")).saying("ready");
    outside("find work -type f -delete; touch go");
    assertThat(job.end().trouble()).isNotNull().returns(false, Trouble::mayBeJobsDoing);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-type f -mtime +7", "-type f -atime +7", "-type l -mtime +7"})
  void noPassOrSaveCountsAfterACleanerThatGoesByAge(String choice) throws Exception {
    String unpack = "touch -d 2020-01-01 test; ln -s test link; touch -hd 2020-01-01 link; ";
    String suite = SAVE + unpack + "echo ready; until [ -e $DIR/go ]; do sleep 0.02; done; ";
    Job passing = start(script(suite + "[ ! -e link ]")).saying("ready");
    Job saving = start(script(suite + "save all-done; sleep 60")).saying("ready");
    outside("find work " + choice + " -delete; touch go");

    assertThat(passing.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
    assertThat(saving.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
    assertThat(saving.saves).isEmpty();
    assertThat(run(command("true")).trouble()).isNull();
  }

  @Test
  void aProgramWhoseInterpreterIsMissingIsNotReplacedByTheNextInThePath() throws Exception {
    outside(
        "mkdir new old; echo '#!/gone/python' > new/suite; echo true > old/suite; chmod +x"
            + " */suite");
    Lease.Builder lease = script("").clearCommand().addCommand("suite");
    lease.getSpecBuilder().putEnv("PATH", dir.resolve("new") + ":" + dir.resolve("old"));
    assertThat(run(lease).outcome()).isEqualTo(Outcome.OUTCOME_LAUNCH_FAILED);
  }

  @Test
  void aJobThatAlwaysRemovesPartOfItsSetupFolderFailsOnceItHasItsOwn() throws Exception {
    Lease.Builder lease = script("rm $SQUALL_SETUP_DIR/stamp; exit 1");
    lease.setSetupKey("k").getSpecBuilder().setSetupScript("touch stamp");
    for (int attempt = 1; attempt <= 3; attempt++) {
      lease.addAttemptsBuilder().setCause(Cause.CAUSE_SETUP_LOST);
    }
    assertThat(run(lease))
        .returns(null, AttemptResult::trouble)
        .returns(1, AttemptResult::exitCode);
  }

  @Test
  void theFirstJobToUseASetupIsInDoubtIfThatLosesAFile() throws Exception {
    Lease.Builder lease = script("echo ready; until [ -e $DIR/go ]; do sleep 0.02; done; exit 1");
    lease.setSetupKey("k").getSpecBuilder().setSetupScript("touch image");
    Job job = start(lease).saying("ready");
    outside("rm work/*/*/setup-*/image; touch go");
    assertThat(job.end().trouble()).isNotNull().returns(Cause.CAUSE_SETUP_LOST, Trouble::cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"exit 0", "exit 1", "cd $TMPDIR; save all-done; sleep 60"})
  void nothingCountsAfterOnlyTheJobsOwnFolderWasRemoved(String end) throws Exception {
    String waits = "echo ready; until [ -e $DIR/go ]; do sleep 0.02; done; ";
    Job job = start(script(SAVE + waits + end)).saying("ready");
    outside("rm -r work/*/*/j-*/work; touch go");
    assertThat(job.end().trouble()).isNotNull().asString().contains("folder was removed");
    assertThat(job.saves).isEmpty();
  }

  @Test
  void aJobThatRemovesItsOwnFolderMayPassInTheEndButNotAfterAFailure() throws Exception {
    Lease.Builder lease = script("rm -r $SQUALL_JOB_DIR");
    assertThat(run(lease).trouble()).isNotNull().returns(false, Trouble::voidsPass);
    lease.addAttemptsBuilder().setCause(Cause.CAUSE_FILES_LOST).setFailedInDoubt(true);
    assertThat(run(lease).trouble()).isNotNull().returns(true, Trouble::voidsPass);
  }

  @Test
  void aJobEndsBesideACleanerOfLogs() throws Exception {
    shipped = squall.api.Files.newBuilder().addFiles(File.newBuilder().setPath("old.log")).build();
    Lease.Builder lease = script("echo ready; until [ -e $DIR/go ]; do sleep 0.02; done");
    lease.getSpecBuilder().setFilesDigest("d");
    Job job = start(lease).saying("ready");

    outside("find work -name '*.log' -delete; touch go");

    assertThat(job.end()).returns(null, AttemptResult::trouble).matches(AttemptResult::succeeded);
  }

  @Test
  void aFailureIsInDoubtIfASetupFolderThatOtherJobsLeftWholeLosesAFile() throws Exception {
    Lease.Builder lease = script("echo ready; while [ -e $DIR/wait ]; do sleep 0.02; done; exit 1");
    lease.setSetupKey("k").getSpecBuilder().setSetupScript("touch image");
    run(lease);
    outside("touch wait");
    Job job = start(lease).saying("ready");
    outside("rm work/*/*/setup-*/image wait");
    assertThat(job.end().trouble()).isNotNull();
  }

  @Test
  void jobsMayAddToTheirSetupFolderAndReplaceItsFiles() throws Exception {
    Lease.Builder lease =
        script(
            "cd $SQUALL_SETUP_DIR; mkdir -p cache; touch cache/$$ new; mv new image; rm -f db-wal"
                + " db-shm build.lock");
    lease
        .setSetupKey("k")
        .getSpecBuilder()
        .setSetupScript("touch image db-wal db-shm build.lock; echo ran >> $DIR/runs");
    for (int i = 0; i < 3; i++) {
      assertThat(run(lease).trouble()).isNull();
    }
    assertThat(read("runs")).isEqualTo("ran\n");
  }

  @Test
  void aProgramThatWasCutShortMayBeTheJobsFault() throws Exception {
    byte[] whole = Files.readAllBytes(Path.of("/bin/sh"));
    int loader = new String(whole, ISO_8859_1).indexOf("/ld-");
    Path program = Files.write(dir.resolve("test"), Arrays.copyOf(whole, loader));
    outside("chmod +x test");

    AttemptResult ending = run(command(program.toString()));
    assertThat(ending.trouble()).matches(it -> it != null && it.mayBeJobsDoing());
    assertThat(ending.output()).contains("cannot run " + program, "Input/output error");
  }

  @Test
  void aFailureIsInDoubtIfACleanerTookFilesWhileItsJobRan() throws Exception {
    Job job =
        start(
                script(
                    "touch own; echo ready; while [ -e own ]; do sleep 0.02; done; sleep 0.2;"
                        + " false"))
            .saying("ready");
    new ProcessBuilder("find", "work", "-type", "f", "-delete")
        .directory(dir.toFile())
        .start()
        .waitFor();

    assertThat(job.end().trouble()).isNotNull().asString().contains("were removed");
    assertThat(run(command("false")).trouble()).isNull();
  }

  @Test
  void aFolderThatCannotBeMadeIsTheMachinesFault() throws Exception {
    outside("rm -r work; touch work");
    assertThat(run(command("true")).trouble()).matches(it -> it != null && !it.mayBeJobsDoing());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exit 1",
        "kill -9 $$",
        "touch a; rm -r $SQUALL_JOB_DIR/*; exit 1",
        "./absent",
        "exit 0"
      })
  void whatAJobDoesToItselfIsNoTrouble(String text) throws Exception {
    assertThat(run(script(text)).trouble()).isNull();
  }

  @Test
  void aCommandOrFilesThatNoMachineCouldTakeAreTheJobsFault() throws Exception {
    int digest = 0;
    for (List<String> paths :
        List.of(List.of("a", "a/b"), List.of("a", "./a"), List.of("é".repeat(128)))) {
      var files = squall.api.Files.newBuilder();
      paths.forEach(path -> files.addFiles(File.newBuilder().setPath(path)));
      shipped = files.build();
      assertOwnFault(command("true").setSpec(JobSpec.newBuilder().setFilesDigest("d" + ++digest)));
    }
    assertOwnFault(command("no-such-program"));
    assertOwnFault(command("/etc/passwd"));
    assertOwnFault(command("echo", "x".repeat(200_000)));
    assertOwnFault(command("true").setSpec(JobSpec.newBuilder().setCwd("/no/such")));
  }

  @Test
  void aVerdictIsToldWhileTheJobsDaemonsAreStillDying() throws Exception {
    Job job = start(script("trap '' TERM; sleep 600 & exit 3"));
    eventually(() -> job.decided != null);
    job.run.stop(OUTCOME_RELEASED);
    assertThat(job.decided).matches(it -> it != null && it.exitCode() == 3);
    assertThat(job.end().outcome()).isEqualTo(OUTCOME_UNSPECIFIED);
  }

  @Test
  void aTimeoutIsToldBeforeTheJobIsGone() throws Exception {
    Job job =
        start(
            script("trap 'echo stopping' TERM; while :; do sleep 0.02; done")
                .setSpec(JobSpec.newBuilder().setTimeoutMs(500)));
    job.saying("stopping");
    assertThat(job.decided).matches(it -> it != null && it.outcome() == OUTCOME_TIMEOUT);
  }

  @Test
  void aJobThatWasStoppedHasNoVerdict() throws Exception {
    Job job = start(script("trap 'exit 0' TERM; sleep 600 & echo ready; wait")).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    job.end();
    assertThat(job.decided).isNull();
  }

  @Test
  void aJobsDaemonsCountTowardsItsMemoryAndNoOneElses() throws Exception {
    JobSpec.Builder limit = JobSpec.newBuilder().setMemoryMib(20);
    String hog =
        "(sh -c 'x=$(head -c 40000000 /dev/zero | tr \"\\\\0\" x); sleep 60; :' &); sleep 60";
    Job neighbour =
        start(script("(sleep 60 &); until [ -e $DIR/go ]; do sleep 0.02; done").setSpec(limit));
    assertThat(run(script(hog).setSpec(limit)).output()).contains("over its limit");
    Files.createFile(dir.resolve("go"));
    assertThat(neighbour.end().succeeded()).isTrue();
  }

  private void assertOwnFault(Lease.Builder lease) throws Exception {
    AttemptResult ending = run(lease);
    assertThat(ending.outcome()).isEqualTo(OUTCOME_LAUNCH_FAILED);
    assertThat(ending.trouble()).isNull();
    assertThat(ending.output()).contains("cannot run");
  }
}
