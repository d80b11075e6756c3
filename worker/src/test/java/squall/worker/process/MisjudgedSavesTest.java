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

/** Saves that the kernel's events do not tell apart from others of the opposite worth. */
@Tag("known-issue")
class MisjudgedSavesTest extends Bench {
  private static final String AWAIT = "await() { until [ -e $DIR/$1 ]; do sleep 0.02; done; }; ";

  /** See journal/bugs/save-cut-short-by-full-disk.md. A limit on size stands in for a quota. */
  @Test
  void aWriteInPlaceThatFailsOnADiskWithRoomReplacesTheGoodCheckpoint() throws Exception {
    Job job =
        afterAGoodSave(
            "(trap '' XFSZ; ulimit -f 1; head -c 9000 /dev/zero > $SQUALL_CHECKPOINT) 2> /dev/null"
                + " || echo write failed; await end");
    job.saying("write failed");
    eventually(() -> job.saves.size() > 1);
    Files.createFile(dir.resolve("end"));
    job.end();

    assertThat(job.saves.getLast().length()).isLessThan(9000);
    assertKnownToDiffer(job.saves, "whole");
  }

  /** See journal/bugs/whole-save-dropped-at-shutdown.md. */
  @Test
  void aWrappersChmodMakesAKilledWritersHalfFileCount() throws Exception {
    Job job =
        afterAGoodSave(
            "sh -c 'exec > $SQUALL_CHECKPOINT; printf half; kill -9 $$'; chmod a+r"
                + " $SQUALL_CHECKPOINT; exit 1");

    assertThat(job.end().exitCode()).isOne();
    assertThat(job.saves).startsWith("whole");
    assertKnownToDiffer(job.saves, "whole");
  }

  /** See journal/bugs/whole-save-dropped-at-shutdown.md. */
  @Test
  void aFirstSaveThatIsRenamedBeforeItsCloseIsDroppedAtATermToAll() throws Throwable {
    var heard = new CompletableFuture<Boolean>();
    runner.onJobsSignalled(() -> heard.complete(true));
    String save = "exec 3> new; printf whole >&3; mv new $SQUALL_CHECKPOINT; exec 3>&-; ";
    Job job =
        start(script(AWAIT + "echo ready; await go; " + save + "touch $DIR/saved; await end"))
            .saying("ready");

    // The runner is held up, so it hears of the save and of the TERM at once.
    withRunnerHeld(
        () -> {
          signalWatchdogUntilItReports();
          Files.createFile(dir.resolve("go"));
          eventually(() -> Files.exists(dir.resolve("saved")));
        });
    heard.get(30, TimeUnit.SECONDS);
    Files.createFile(dir.resolve("end"));

    assertThat(job.end().succeeded()).isTrue();
    assertKnownToDiffer(job.saves, "whole");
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
