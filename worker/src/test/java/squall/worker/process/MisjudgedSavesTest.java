package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;

/** Saves that the kernel's events do not tell apart from others of the opposite worth. */
class MisjudgedSavesTest extends Bench {
  private static final String AWAIT = "await() { until [ -e $DIR/$1 ]; do sleep 0.02; done; }; ";

  /** A limit on size stands in for a quota. */
  private static final String FAILED_WRITE =
      "(trap '' XFSZ; ulimit -f 1; head -c 9000 /dev/zero > $SQUALL_CHECKPOINT)";

  private static final String KILLED_WRITER =
      "sh -c 'exec > $SQUALL_CHECKPOINT; printf half; kill -9 $$'; chmod a+r $SQUALL_CHECKPOINT;"
          + " exit 1";

  @Test
  void aWriteInPlaceThatFailsOnADiskWithRoomIsDropped() throws Exception {
    Job job =
        afterAGoodSave(FAILED_WRITE + "; await next; printf next > $SQUALL_CHECKPOINT; await end");
    eventually(() -> job.saves.size() > 1 || job.run.tail().contains("a checkpoint was dropped"));
    Files.createFile(dir.resolve("next"));
    eventually(() -> job.saves.size() > 1);
    assertThat(job.saves).containsExactly("whole", "next");
  }

  @Test
  void aFailedWriteIsDroppedThoughItsNewsComesTogetherWithIt() throws Throwable {
    Job job =
        afterAGoodSave(
            "echo ready; await held; echo saving; " + FAILED_WRITE + "; touch $DIR/cut; await end");
    job.saying("ready");
    withRunnerHeld(
        () -> {
          Files.createFile(dir.resolve("held"));
          eventually(() -> Files.exists(dir.resolve("cut")));
        });
    eventually(() -> job.saves.size() > 1 || job.run.tail().contains("a checkpoint was dropped"));
    assertThat(job.saves).containsExactly("whole");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "head -c 512 /dev/zero > $SQUALL_CHECKPOINT",
        "head -c 512 /dev/zero > $SQUALL_CHECKPOINT; chmod a+r $SQUALL_CHECKPOINT",
        "exec 3> new; head -c 512 /dev/zero >&3; mv new $SQUALL_CHECKPOINT; exec 3>&-"
      })
  void oldNewsOfAFullDiskDropsNoSaveOfWholeBlocks(String save) throws Throwable {
    Job job =
        start(script(AWAIT + "echo No space left on device; await go; " + save + "; await end"))
            .saying("No space");
    withRunnerHeld(() -> {});
    Files.createFile(dir.resolve("go"));
    eventually(() -> !job.saves.isEmpty() || job.run.tail().contains("a checkpoint was dropped"));
    assertThat(job.saves).map(String::length).containsOnly(512);
  }

  /** The steps are those of Python's shutil.move. */
  @ParameterizedTest
  @ValueSource(strings = {"sh -c 'kill -9 $$'; copy", "copy; sh -c 'kill -9 $$'"})
  void aLastCopyCountsThoughAnotherProgramDies(String steps) throws Exception {
    Job job =
        start(
            script(
                "copy() { printf whole > $SQUALL_CHECKPOINT; chmod 600 $SQUALL_CHECKPOINT; }; "
                    + steps
                    + "; exit 1"));
    assertThat(job.end().output()).contains("Killed");
    assertThat(job.saves).containsOnly("whole");
  }

  /** See journal/bugs/save-cut-short-by-full-disk.md. */
  @Test
  @Tag("known-issue")
  void aFailedWriteThatTheJobKeepsQuietAboutReplacesTheGoodCheckpoint() throws Exception {
    Job job = afterAGoodSave(FAILED_WRITE + " 2> /dev/null; await end");
    eventually(() -> job.saves.size() > 1);
    assertThat(job.saves.getLast().length()).isLessThan(9000);
    assertKnownToDiffer(job.saves, "whole");
  }

  /** See journal/bugs/last-copy-dropped-for-old-output.md. */
  @Test
  @Tag("known-issue")
  void aWholeSaveInPlaceIsDroppedJustAfterNewsOfAnotherFullDisk() throws Throwable {
    String save = "echo No space left on device; head -c 512 /dev/zero > $SQUALL_CHECKPOINT";
    Job job =
        start(script(AWAIT + "echo ready; await held; " + save + "; touch $DIR/saved; await end"))
            .saying("ready");
    withRunnerHeld(
        () -> {
          Files.createFile(dir.resolve("held"));
          eventually(() -> Files.exists(dir.resolve("saved")));
        });
    eventually(() -> !job.saves.isEmpty() || job.run.tail().contains("a checkpoint was dropped"));
    assertKnownToDiffer(job.saves, "\0".repeat(512));
  }

  /** See journal/bugs/whole-save-dropped-at-shutdown.md. */
  @Test
  @Tag("known-issue")
  void aWrappersChmodMakesAKilledWritersHalfFileCount() throws Exception {
    Job job = afterAGoodSave(KILLED_WRITER);
    assertThat(job.end().exitCode()).isOne();
    assertThat(job.saves).startsWith("whole");
    assertKnownToDiffer(job.saves, "whole");
  }

  /** See journal/bugs/whole-save-dropped-at-shutdown.md. */
  @Test
  @Tag("known-issue")
  void aFirstSaveThatIsRenamedBeforeItsCloseIsDroppedAtATermToAll() throws Throwable {
    assertKnownToDiffer(
        savesAtATermToAll("exec 3> new; printf whole >&3; mv new $SQUALL_CHECKPOINT"), "whole");
  }

  /** The worker sees the same of this job as of the one above. */
  @Test
  void halfOfSuchASaveIsDroppedToo() throws Throwable {
    assertThat(
            savesAtATermToAll(
                "exec 3> new; printf half >&3; mv new $SQUALL_CHECKPOINT; kill $$; printf rest"
                    + " >&3"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSuiteWithThreadsLosesItsLastSaveOnlyToATermToAll(boolean swept) throws Throwable {
    runner.onJobsSignalled(() -> {});
    String suite =
        """
        use POSIX; use threads; threads->create(sub { sleep 60 })->detach; $SIG{TERM} = sub {};
        system 'echo ready; until [ -e $DIR/go ]; do sleep 0.02; done';
        system 'printf last > new; mv new $SQUALL_CHECKPOINT; touch $DIR/saved'; POSIX::_exit(0)
        """;
    Lease.Builder lease = command("perl", "-e", suite);
    lease.getSpecBuilder().setMemoryMib(1_000);
    Job job = start(lease).saying("ready");
    // By then a look at a job with a limit is due.
    outside("sleep 1.1");
    withRunnerHeld(() -> {});
    withRunnerHeld(
        () -> {
          if (swept) {
            signalWatchdogUntilItReports();
          }
          Files.createFile(dir.resolve("go"));
          eventually(() -> Files.exists(dir.resolve("saved")));
        });
    job.end();
    assertThat(job.saves).isEqualTo(swept ? List.of() : List.of("last"));
  }

  /** The answer stops the job, which may go on to close its simulator and save that. */
  @Test
  void suchASuitesAnswerToItsCheckpointSignalDoesNotWait() throws Throwable {
    String suite =
        """
        use POSIX; use threads; threads->create(sub { sleep 60 })->detach; $SIG{TERM} = sub {};
        $| = 1; $SIG{USR2} = sub { print "asked" }; fork or exec 'sleep 60'; print "ready";
        select undef, undef, undef, 0.02 until -e "$ENV{DIR}/go";
        system 'printf last > new; mv new $SQUALL_CHECKPOINT; touch $DIR/saved'; sleep 60
        """;
    Lease.Builder lease = command("perl", "-e", suite);
    lease.getSpecBuilder().setMemoryMib(1_000).setCheckpointSignal("USR2");
    Job job = start(lease).saying("ready");
    // By then a look at a job with a limit is due.
    outside("sleep 1.1");
    withRunnerHeld(() -> {});
    job.run.askToSave();
    job.saying("asked");
    withRunnerHeld(
        () -> {
          Files.createFile(dir.resolve("go"));
          eventually(() -> Files.exists(dir.resolve("saved")));
        });
    for (int turn = 0; turn < 5; turn++) {
      withRunnerHeld(() -> {});
    }
    assertThat(job.answers).containsOnly("last");
  }

  /** The runner is held up, so it hears of the save and of the TERM at once. */
  private List<String> savesAtATermToAll(String writer) throws Throwable {
    var heard = new CompletableFuture<Boolean>();
    runner.onJobsSignalled(() -> heard.complete(true));
    String save = "sh -c '" + writer + "' 2> /dev/null; ";
    Job job =
        start(script(AWAIT + "echo ready; await go; " + save + "touch $DIR/saved; await end"))
            .saying("ready");
    withRunnerHeld(
        () -> {
          signalWatchdogUntilItReports();
          Files.createFile(dir.resolve("go"));
          eventually(() -> Files.exists(dir.resolve("saved")));
        });
    heard.get(30, TimeUnit.SECONDS);
    Files.createFile(dir.resolve("end"));
    assertThat(job.end().succeeded()).isTrue();
    return job.saves;
  }

  private Job afterAGoodSave(String then) throws IOException {
    Job job =
        start(script(AWAIT + "printf whole > new; mv new $SQUALL_CHECKPOINT; await go; " + then));
    eventually(() -> !job.saves.isEmpty());
    Files.createFile(dir.resolve("go"));
    return job;
  }

  private void signalWatchdogUntilItReports() throws IOException {
    eventually(() -> watchdog().isPresent());
    ProcessHandle watchdog = watchdog().orElseThrow();
    try (var report = new FileInputStream("/proc/" + watchdog.pid() + "/fd/1")) {
      eventually(() -> watchdog.destroy() && report.available() > 0);
    }
  }

  private Optional<ProcessHandle> watchdog() {
    return ProcessHandle.current().children().filter(this::isOurWatchdog).findAny();
  }

  private boolean isOurWatchdog(ProcessHandle child) {
    Path process = Path.of("/proc/" + child.pid());
    try {
      return Files.readString(process.resolve("comm")).startsWith("squall-watchdog")
          && Files.readString(process.resolve("cmdline")).contains(dir + "/");
    } catch (IOException _) {
      return false;
    }
  }

  private static void assertKnownToDiffer(List<String> saves, String onlyRightOne) {
    assertThatThrownBy(() -> assertThat(saves).as("the saves").containsOnly(onlyRightOne))
        .hasMessageContaining("the saves");
  }
}
