package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.Outcome.OUTCOME_OUT_OF_MEMORY;
import static squall.api.Outcome.OUTCOME_RELEASED;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;

/** A suite that outlives its TERM must not save a test that was stopped as that test's result. */
class TerminationTest extends Bench {
  private static final String SAVE =
      """
      sub save {
        open my $f, '>', "$ENV{SQUALL_CHECKPOINT}.new"; print $f $_[0]; close $f;
        rename "$ENV{SQUALL_CHECKPOINT}.new", $ENV{SQUALL_CHECKPOINT};
      }
      """;

  private static final String TEST =
      "'sh', '-c', 'trap \"echo tidied; exit 143\" TERM; sleep 60 & echo ready; wait'";

  /** Perl exits if a signal reaches a thread that has no handler of its own. */
  private static final String THREAD =
      """
      use POSIX; use threads; my $term = POSIX::SigSet->new(SIGTERM);
      sigprocmask(SIG_BLOCK, $term); threads->create(sub { sleep 60 })->detach;
      sigprocmask(SIG_UNBLOCK, $term);
      """;

  private static final String SAVES_ON_TERM =
      "use POSIX; $| = 1; $SIG{TERM} = sub { save('last'); POSIX::_exit(0) }; ";

  private static final String LISTENS =
      "$| = 1; open my $sim, '<', 'pipe'; print qq(ready\\n); <$sim>; save('lost')";

  private Job stopped(String wrapper, String perl) throws Exception {
    Job job = start(command("sh", "-c", wrapper, "perl", "-e", SAVE + perl)).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    return job;
  }

  @ParameterizedTest
  @ValueSource(strings = {"exec \"$0\" \"$@\"", "timeout 1h \"$0\" \"$@\""})
  void aProgramWithThreadsSavesNoTestThatItsTermKilled(String wrapper) throws Exception {
    String suite = "$SIG{TERM} = sub {}; save('before'); system(%s); save($?)".formatted(TEST);
    Job job = stopped(wrapper, THREAD + suite);

    assertThat(job.end().output()).contains("tidied", "--checkpoint-signal USR1");
    assertThat(job.saves).containsOnly("before");
  }

  @Test
  void norOneWhoseSimulatorItKilled() throws Exception {
    String suite = SAVES_ON_TERM + "print qq(ready\\n); sleep 60";
    Job job = stopped("sleep 60 & \"$0\" \"$@\"; :", THREAD + suite);

    assertThat(job.end().output()).contains("--checkpoint-signal USR1");
    assertThat(job.saves).isEmpty();
  }

  @Test
  void norOneThatItsSimulatorStarted() throws Exception {
    String suite = SAVES_ON_TERM + "print qq(ready\\n); sleep 60";
    Job job = stopped("exec perl -e 'system @ARGV' \"$0\" \"$@\"", THREAD + suite);

    assertThat(job.end().output()).contains("--checkpoint-signal USR1");
    assertThat(job.saves).isEmpty();
  }

  /** Each test takes TERM as usual, whatever its suite does with it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "$SIG{TERM} = 'IGNORE'; ",
        THREAD + "$SIG{TERM} = 'IGNORE'; ",
        THREAD + "sigprocmask(SIG_BLOCK, $term); "
      })
  void norOneThatIgnoresOrBlocksTerm(String manner) throws Exception {
    String test =
        "use POSIX; $| = 1; if (!fork) { $SIG{TERM} = 'DEFAULT'; sigprocmask(SIG_SETMASK,"
            + " POSIX::SigSet->new); print qq(ready\\n"
            + "); exec 'sleep 60' } ";
    Job job = stopped("exec \"$0\" \"$@\"", manner + test + "wait; save($?)");

    assertThat(job.end().output()).contains("a checkpoint was dropped");
    assertThat(job.saves).isEmpty();
  }

  @Test
  void norOneWithAnEventLoop() throws Exception {
    int epollCreate = System.getProperty("os.arch").equals("amd64") ? 291 : 20;
    String suite =
        "syscall(%d, 0); $SIG{TERM} = sub {}; system(%s); save($?)".formatted(epollCreate, TEST);
    Job job = stopped("exec \"$0\" \"$@\"", suite);

    assertThat(job.end().output()).contains("a checkpoint was dropped");
    assertThat(job.saves).isEmpty();
  }

  @Test
  void aCheckpointSignalThatNoneHandlesDoesNotEndTheWrapperBeforeItsSuite() throws Exception {
    String wrapper = "mkfifo pipe; sleep 60 > pipe & trap 'kill $!' EXIT; \"$0\" \"$@\"; :";
    JobSpec.Builder spec = JobSpec.newBuilder().setCheckpointSignal("USR1");
    Job job = start(command("bash", "-c", wrapper, "perl", "-e", SAVE + LISTENS).setSpec(spec));
    job.saying("ready").run.askToSave();
    job.end();

    assertThat(job.saves).isEmpty();
  }

  @Test
  void suchAWrapperHasItsSaveTimeThoughThatIsLongerThanTheGrace() throws Exception {
    String wrapper =
        "trap 'sleep 3; printf last > new; mv new $SQUALL_CHECKPOINT' EXIT;"
            + " sleep 60 & echo ready; wait";
    JobSpec.Builder spec = JobSpec.newBuilder().setCheckpointSignal("USR1");
    Job job = start(command("bash", "-c", wrapper).setSpec(spec));
    job.saying("ready").run.askToSave();
    job.end();

    assertThat(job.saves).containsOnly("last");
  }

  @Test
  void aProgramBelowATimeoutGetsACheckpointSignalThatItWaitsFor() throws Exception {
    String program =
        "use POSIX; $| = 1; my $set = POSIX::SigSet->new(SIGHUP); sigprocmask(SIG_BLOCK, $set);"
            + " print qq(ready\\n); do { sigpending($set) } until $set->ismember(SIGHUP);"
            + " save('last')";
    JobSpec.Builder spec = JobSpec.newBuilder().setCheckpointSignal("HUP");
    Job job = start(command("timeout", "1h", "perl", "-e", SAVE + program).setSpec(spec));
    job.saying("ready").run.askToSave();
    job.end();

    assertThat(job.saves).containsOnly("last");
  }

  @Test
  void aTestBelowASuitesTimeoutIsNotSentTheCheckpointSignalAlone() throws Exception {
    String test =
        "use POSIX; $| = 1; my $set = POSIX::SigSet->new(SIGHUP); sigprocmask(SIG_BLOCK, $set);"
            + " print qq(ready\\n); do { sigpending($set) } until $set->ismember(SIGHUP)";
    String suite = "timeout 1h perl -e \"$0\"; printf last > new; mv new $SQUALL_CHECKPOINT";
    JobSpec.Builder spec = JobSpec.newBuilder().setCheckpointSignal("HUP");
    Job job = start(command("sh", "-c", suite, test).setSpec(spec));
    job.saying("ready").run.askToSave();
    job.end();

    assertThat(job.saves).isEmpty();
  }

  /** See journal/bugs/no-slice-below-timeout.md. */
  @Test
  @Tag("known-issue")
  void suchAProgramIsToldThatItsSliceIsOver() throws Exception {
    String program =
        "use POSIX; $| = 1; sigprocmask(SIG_BLOCK, POSIX::SigSet->new(SIGHUP));"
            + " print qq(ready\\n); sleep 60";
    JobSpec.Builder spec = JobSpec.newBuilder().setCheckpointSignal("HUP");
    Job job = start(command("timeout", "1h", "perl", "-e", program).setSpec(spec));
    job.saying("ready").run.askToSaveOrRunOn(60_000);
    job.run.stop(OUTCOME_RELEASED);
    job.end();

    assertThatThrownBy(() -> assertThat(job.run.wasToldToSave()).as("it was told").isTrue())
        .hasMessageContaining("it was told");
  }

  /** The suite has a group of its own, and comes last. */
  @Test
  void aKillForMemoryLetsNoSuiteSaveItsSimulatorsDeath() throws Exception {
    String wrapper =
        "mkfifo pipe; sleep 60 > pipe & for i in $(seq 300); do setsid sleep 60 & done;"
            + " setsid \"$0\" \"$@\" & until [ -e $DIR/go ]; do sleep 0.02; done;"
            + " perl -e '$x = q(x) x (400 << 20); sleep 60'";
    JobSpec.Builder spec = JobSpec.newBuilder().setMemoryMib(300);
    Job job = start(command("sh", "-c", wrapper, "perl", "-e", SAVE + LISTENS).setSpec(spec));
    job.saying("ready");
    outside("touch go");

    assertThat(job.end().outcome()).isEqualTo(OUTCOME_OUT_OF_MEMORY);
    assertThat(job.saves).isEmpty();
  }

  @Test
  void aWrapperMayIgnoreTermSoThatItsProgramCanSave() throws Exception {
    String suite = SAVES_ON_TERM + "print qq(ready\\n); sleep 60";
    Job job = stopped("trap '' TERM; \"$0\" \"$@\"; :", suite);
    job.end();

    assertThat(job.saves).containsOnly("last");
  }

  @Test
  void aTimeoutIsSparedTheCheckpointSignalThatItWouldPassToItsTest() throws Exception {
    String suite =
        "trap 'sleep 0.5; touch asked' TERM; (timeout 1h sh -c 'echo ready; until [ -e asked ];"
            + " do sleep 0.02; done'; printf $? > new; mv new $SQUALL_CHECKPOINT) & wait; wait";
    JobSpec.Builder spec = JobSpec.newBuilder().setCheckpointSignal("TERM");
    Job job = start(script(suite).setSpec(spec));
    job.saying("ready").run.askToSave();
    job.end();

    assertThat(job.saves).containsOnly("0");
  }

  /** The suite comes last, long after its simulator, and ends with no handler. */
  @Test
  void noProcessSeesAnotherDieBeforeItHasItsOwnTerm() throws Exception {
    String others = "for i in $(seq 300); do sleep 60 & done; ";
    Job job = stopped("mkfifo pipe; sleep 60 > pipe & " + others + "\"$0\" \"$@\"; :", LISTENS);
    job.end();

    assertThat(job.saves).isEmpty();
  }

  /** The kernel sends HUP to a stopped group whose parent dies. */
  @Test
  void aProgramInAGroupOfItsOwnGetsItsTermBeforeItsWrapperDies() throws Exception {
    String suite = SAVES_ON_TERM + "setpgrp; print qq(ready\\n); sleep 60";
    Job job = stopped("for i in $(seq 300); do sleep 60 & done; \"$0\" \"$@\"; :", suite);
    job.end();

    assertThat(job.saves).containsOnly("last");
  }

  @Test
  void behindAWrapperAloneItsSaveCounts() throws Exception {
    String suite = SAVES_ON_TERM + "print qq(ready\\n); sleep 60";
    Job job = stopped("\"$0\" \"$@\"; :", THREAD + suite);
    job.end();

    assertThat(job.saves).containsOnly("last");
  }

  @Test
  void soItDoesBesideATeeWhichLogsItsLastWords() throws Exception {
    String suite =
        "$| = 1; $SIG{TERM} = sub { print qq(bye\\n); save('last'); POSIX::_exit(0) }; "
            + "print qq(ready\\n); sleep 60";
    Job job = stopped("\"$0\" \"$@\" | tee log", THREAD + suite);

    assertThat(job.end().output()).contains("bye");
    assertThat(job.saves).containsOnly("last");
  }

  @Test
  void butATeeLetsNoWrapperSaveTheEndOfItsTest() throws Exception {
    String wrapper = "trap : TERM; \"$0\" \"$@\" | tee log; echo > n; mv n $SQUALL_CHECKPOINT";
    String test = "$| = 1; $SIG{TERM} = sub { POSIX::_exit(1) }; print qq(ready\\n); sleep 60";
    Job job = stopped(wrapper, THREAD + test);

    assertThat(job.end().output()).contains("a checkpoint was dropped");
    assertThat(job.saves).isEmpty();
  }

  @Test
  void andSoDoesThatOfAHandlerWithoutThreads() throws Exception {
    String suite = SAVES_ON_TERM + "fork or exec(%s); sleep 60".formatted(TEST);
    Job job = stopped("exec \"$0\" \"$@\"", suite);

    assertThat(job.end().output()).contains("tidied");
    assertThat(job.saves).containsOnly("last");
  }

  @Test
  void aShellsTrapStillSavesThoughItWaitsForItsCommand() throws Exception {
    String trap = "trap 'printf last > new; mv new $SQUALL_CHECKPOINT; exit' TERM; ";
    Job job = start(script(trap + "sh -c 'echo ready; exec sleep 60'; :")).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    job.end();

    assertThat(job.saves).containsOnly("last");
  }

  /** See journal/bugs/killed-test-saved.md. */
  @Test
  @Tag("known-issue")
  void norDoesAShellWhoseTrapLetsItGoOn() throws Exception {
    String suite = "trap : TERM; sh -c 'echo ready; exec sleep 60'; printf $? > new; ";
    Job job = start(script(suite + "mv new $SQUALL_CHECKPOINT")).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    job.end();

    assertThatThrownBy(() -> assertThat(job.saves).as("the saves").isEmpty())
        .hasMessageContaining("the saves");
  }

  /** See journal/bugs/killed-test-saved.md. */
  @Test
  @Tag("known-issue")
  void norOneWhoseTestDiesOfItsCheckpointSignal() throws Exception {
    String suite = "sh -c 'trap \"exit 1\" TERM; sleep 60 & echo ready; wait'; printf $? > new; ";
    JobSpec.Builder spec = JobSpec.newBuilder().setCheckpointSignal("TERM");
    Job job = start(script(suite + "mv new $SQUALL_CHECKPOINT").setSpec(spec)).saying("ready");
    job.run.askToSave();
    job.end();

    assertThatThrownBy(() -> assertThat(job.saves).as("the saves").isEmpty())
        .hasMessageContaining("the saves");
  }

  /** See journal/bugs/killed-test-saved.md. */
  @Test
  @Tag("known-issue")
  void aSoundSaveOnTermCountsThoughTheOutputIsPipedToAnotherProgram() throws Exception {
    String suite = SAVES_ON_TERM + "print qq(ready\\n); sleep 60";
    Job job = stopped("\"$0\" \"$@\" | cat", THREAD + suite);
    job.end();

    assertThatThrownBy(() -> assertThat(job.saves).as("the saves").containsOnly("last"))
        .hasMessageContaining("the saves");
  }
}
