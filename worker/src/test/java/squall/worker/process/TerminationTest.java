package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Cause.CAUSE_SIGNAL_UNDECLARED;
import static squall.api.Outcome.OUTCOME_OUT_OF_MEMORY;
import static squall.api.Outcome.OUTCOME_RELEASED;
import static squall.api.Outcome.OUTCOME_TIMEOUT;

import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;
import squall.worker.linux.Processes;
import squall.worker.linux.Spawner;

/** No save holds a test that the worker or a shutdown killed. */
class TerminationTest extends Bench {
  private static final String TEST = "sh -c 'echo ready; exec sleep 60'";

  /** A suite with no child. Its handler means to exit, but only fails the test that is running. */
  private static final String PROGRAM =
      """
      $| = 1; $SIG{TERM} = sub { die };
      $result = eval { print "ready\\n"; sleep 1 for 1..60; 'passed' } || 'failed';
      open F, '>n'; print F $result; close F; rename 'n', $ENV{SQUALL_CHECKPOINT}
      """;

  private Job stopped(String text) throws Exception {
    Files.writeString(dir.resolve("program"), PROGRAM);
    Job job = start(script(SAVE + text)).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    return job;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trap : TERM; " + TEST + "; save killed",
        "trap 'save last; exit' TERM; " + TEST + "; :",
        "trap '' TERM; env --default-signal=TERM " + TEST + "; save killed",
        "sleep 60 & perl $DIR/program; :",
        "(sleep 60 &); perl $DIR/program; :",
        "perl $DIR/program | cat",
        "exec perl $DIR/program",
        "trap '' TERM; perl $DIR/program; save wrong",
        "sh -c 'echo $$ > $SQUALL_SAVER; exec perl $DIR/program' | cat"
      })
  void aSaveAfterTheKillBeganIsDroppedLoudly(String text) throws Exception {
    Job job = stopped(text);

    assertThat(job.end().cause()).isEqualTo(CAUSE_SIGNAL_UNDECLARED);
    assertThat(job.end().output()).contains("--checkpoint-signal");
    assertThat(job.saves).isEmpty();
    assertThat(job.decided).isNull();
  }

  /** The kernel sends HUP to a stopped group whose parent dies. */
  @Test
  void aProgramInAGroupOfItsOwnGetsItsTermBeforeItsWrapperDies() throws Exception {
    String program =
        "$| = 1; $SIG{TERM} = sub { print q(tidied); exit }; setpgrp; print q(ready); sleep 1 for"
            + " 1..60";
    Job job = stopped("for i in $(seq 300); do sleep 60 & done; perl -e '" + program + "'; :");

    assertThat(job.end().output()).contains("tidied");
  }

  @Test
  void aJobThatIsKilledForItsTimeHasFailedWhateverItThenDoes() throws Exception {
    String text = SAVE + "trap : TERM; " + TEST + "; save killed; exit 0";
    Job job = start(script(text).setSpec(JobSpec.newBuilder().setTimeoutMs(300)));

    assertThat(job.end().outcome()).isEqualTo(OUTCOME_TIMEOUT);
    assertThat(job.saves).isEmpty();
  }

  /** The suite has a group of its own, and comes last. */
  @Test
  void aKillForMemoryLetsNoSuiteSaveItsSimulatorsDeath() throws Exception {
    String suite =
        "$| = 1; open S, '<pipe'; print 'ready'; <S>; rename 'n', $ENV{SQUALL_CHECKPOINT}";
    String wrapper =
        "touch n; mkfifo pipe; sleep 60 > pipe & for i in $(seq 300); do setsid sleep 60 & done;"
            + " setsid \"$0\" \"$@\" & until [ -e $DIR/go ]; do sleep 0.02; done;"
            + " perl -e '$x = q(x) x (400 << 20); sleep 60'";
    JobSpec.Builder spec = JobSpec.newBuilder().setMemoryMib(300);
    Job job = start(command("sh", "-c", wrapper, "perl", "-e", suite).setSpec(spec));
    job.saying("ready");
    outside("touch go");

    assertThat(job.end().outcome()).isEqualTo(OUTCOME_OUT_OF_MEMORY);
    assertThat(job.saves).isEmpty();
  }

  /** The runner is held, so the TERM comes after the save, and within the second of its reading. */
  @ParameterizedTest
  @ValueSource(strings = {"nobody", "sentinel", "worker"})
  void aSaveCountsOnlyIfNoTermFollowsAtOnce(String target) throws Throwable {
    var heard = new AtomicInteger();
    runner.onJobsSignalled(heard::incrementAndGet);
    String text = "echo ready; until [ -e $DIR/go ]; do sleep 0.02; done; save x; touch $DIR/saved";
    Job job = start(script(SAVE + text + "; exit 1")).saying("ready");
    eventually(() -> sentinel().isPresent());
    withRunnerHeld(
        () -> {
          outside("touch go");
          eventually(() -> Files.exists(dir.resolve("saved")));
          if (target.equals("sentinel")) {
            sentinel().orElseThrow().destroy();
          } else if (target.equals("worker")) {
            runner.noteStopFrom(Spawner.UNMARKED);
          }
        });
    job.end();

    assertThat(job.saves).isEqualTo(target.equals("nobody") ? List.of("x") : List.of());
    assertThat(job.end().output().contains("dropped")).isEqualTo(job.saves.isEmpty());
    assertThat(heard).hasValue(target.equals("sentinel") ? 1 : 0);
  }

  @Test
  void laterJobsHaveANewSentinelWhichTheirOwnGroupsTermSpares() throws Exception {
    var heard = new AtomicInteger();
    runner.onJobsSignalled(heard::incrementAndGet);
    run(command("true"));
    eventually(() -> sentinel().isPresent());
    sentinel().orElseThrow().destroy();

    Job job = start(script(SAVE + "save x; kill 0"));
    job.end();
    assertThat(job.saves).containsExactly("x");
    assertThat(heard).hasValue(1);
    eventually(() -> sentinel().isPresent());
  }

  private static Optional<ProcessHandle> sentinel() {
    return ProcessHandle.current()
        .children()
        .filter(child -> Processes.name((int) child.pid()).equals("squall-sentinel"))
        .findAny();
  }
}
