package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.api.Cause.CAUSE_SIGNAL_UNANSWERED;
import static squall.api.Cause.CAUSE_UNSPECIFIED;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_RELEASED;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;

/** One process gets the checkpoint signal, and a wrong choice costs only a save. */
class CheckpointSignalTest extends Bench {
  private static final String AWAITS_GO = "echo ready; until [ -e $DIR/go ]; do sleep 0.02; done";

  @BeforeEach
  void writePrograms() throws IOException {
    String waits = "; sleep 60 & echo ready >&2; wait";
    Files.writeString(dir.resolve("saves"), SAVE + "trap 'save last; exit' USR1 TERM" + waits);
    Files.writeString(dir.resolve("test"), "trap 'exit 1' USR1 TERM" + waits);
    Files.writeString(
        dir.resolve("blocks"),
        """
        use POSIX; $| = 1; my $set = POSIX::SigSet->new(SIGHUP); sigprocmask(SIG_BLOCK, $set);
        print "ready"; select(undef, undef, undef, 0.02) until sigpending($set), $set->ismember(SIGHUP);
        system 'printf last > new; mv new $SQUALL_CHECKPOINT'
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          USR1 @ trap 'save last; exit' USR1; sh $DIR/test & wait
          USR1 @ trap 'save last' USR1; sh $DIR/test & wait; wait
          TERM @ trap 'sleep 0.2; kill -0 $! && save last' TERM; sh $DIR/test & wait
          USR1 @ trap : EXIT; trap 'save last; exit' USR1; sleep 60 & echo ready; wait
          USR1 @ trap : EXIT; trap 'save last' USR1; sleep 60 & echo ready; wait; wait; save wrong
          USR1 @ trap : EXIT; trap 'sleep 0.2 & save last; wait $!; exit $?' USR1; sleep 60 & echo ready; wait
          USR1 @ sh $DIR/saves; save wrong
          USR1 @ eval 'trap : EXIT'; timeout 99 sh $DIR/saves; save wrong
          TERM @ exec timeout 99 sh $DIR/saves
          USR1 @ timeout 99 bash -c 'trap : EXIT; . $DIR/saves'; save wrong
          HUP  @ timeout 99 perl $DIR/blocks; save wrong
          USR1 @ (echo $BASHPID > $SQUALL_SAVER; exec sh $DIR/saves) | cat; save wrong
          USR1 @ trap : USR1; sh -c 'echo $$ > $SQUALL_SAVER; . $DIR/saves'; save wrong
          USR1 @ echo junk > $SQUALL_SAVER; sh $DIR/saves; save wrong
          USR1 @ sh -c 'echo $$' > $SQUALL_SAVER; sh $DIR/saves; save wrong
          USR1 @ echo $$ > $SQUALL_SAVER; sh $DIR/saves; save wrong
          """)
  void theseKeepTheirLastSaveAndAreThenStopped(String signal, String text) throws Exception {
    Job job = ready(text, spec(signal));
    assertThat(job.run.askToSave()).isTrue();

    assertThat(job.end().cause()).isEqualTo(CAUSE_UNSPECIFIED);
    assertThat(job.saves).containsExactly("last");
    assertThat(job.decided).isNull();
  }

  @Test
  void aChildThatIsAboutToRunItsProgramDoesNotTakeItsParentsSignal() throws Exception {
    String child =
        "(trap : USR1; sleep 0.1; echo ready; until [ -e $DIR/go ]; do :; done; exec sleep 60)";
    Job job = ready("trap : EXIT; trap 'save last; exit' USR1; " + child + " & wait", spec("USR1"));

    assertThat(job.run.askToSave()).isTrue();
    Files.createFile(dir.resolve("go"));

    assertThat(job.end().cause()).isEqualTo(CAUSE_UNSPECIFIED);
    assertThat(job.saves).containsExactly("last");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          TERM @ sh $DIR/test; save wrong
          USR1 @ echo ready; sleep 60; save wrong
          USR1 @ sh $DIR/saves 2>&1 | cat; save wrong
          USR1 @ trap 'save wrong; while :; do sleep 0.1; done' EXIT; sleep 60 & echo ready; wait
          USR1 @ mkfifo f; sleep 60 > f & trap "kill $!; wait" EXIT; ({ echo ready; cat; } < f; save wrong; sleep 60) & wait
          """)
  void theseSaveNothingAndSaySo(String signal, String text) throws Exception {
    Job job = ready(text, spec(signal));
    job.run.askToSave();

    assertThat(job.end().cause()).isEqualTo(CAUSE_SIGNAL_UNANSWERED);
    assertThat(job.end().output()).contains("did not save", "$SQUALL_SAVER");
    assertThat(job.saves).isEmpty();
    assertThat(job.decided).isNull();
  }

  @Test
  void aShellBelowTheCommandThatOnlyTidiesUpHasNotAnswered() throws Exception {
    Files.writeString(
        dir.resolve("tidies"), SAVE + "trap 'save wrong' EXIT; sleep 60 & echo ready; wait");
    Job job = ready("bash $DIR/tidies; :", spec("USR1"));
    job.run.askToSave();

    assertThat(job.end().cause()).isEqualTo(CAUSE_SIGNAL_UNANSWERED);
    assertThat(job.saves).isEmpty();
  }

  /** The runner is held while the test ends, so that its suite has every chance to save that. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "said=$(sh $DIR/named); record",
        "sh $DIR/named | { read; record; }",
        "{ yes; record; } | sh $DIR/named"
      })
  void noSuiteSeesTheEndOfATestThatNamedItself(String suite) throws Throwable {
    Files.writeString(
        dir.resolve("named"),
        SAVE
            + """
            finish() { until [ -e $DIR/go ]; do sleep 0.02; done; save last; : > $DIR/ended; exit 1; }
            echo $$ > $SQUALL_SAVER; trap 'echo heard >&2; finish' USR1
            echo ready >&2; while :; do sleep 0.02; done
            """);
    Job job = ready("record() { save failed; }; " + suite, spec("USR1").setSaveTimeMs(60_000));
    job.run.askToSave();
    job.saying("heard");
    withRunnerHeld(() -> outside("touch go; until [ -e ended ]; do sleep 0.02; done; sleep 0.3"));
    job.end();

    assertThat(job.saves).containsExactly("last");
  }

  @Test
  void aProcessInASandboxNamesItselfByTheIdThatItKnows() throws Exception {
    assumeTrue(outside("unshare -Upf true"), "This system has no user namespaces.");
    Job job =
        ready("unshare -Upf sh -c 'echo $$ > $SQUALL_SAVER; . $DIR/saves' | cat", spec("USR1"));
    job.run.askToSave();
    job.end();

    assertThat(job.saves).containsExactly("last");
  }

  @Test
  void aJobCannotNameItsNeighbour() throws Exception {
    Job neighbour = ready("trap 'echo hit' USR1; echo $$ > $DIR/pid; " + AWAITS_GO, spec("USR1"));
    Job job = ready("cp $DIR/pid $SQUALL_SAVER; sh $DIR/saves; :", spec("USR1"));
    job.run.askToSave();
    job.end();
    outside("touch go");

    assertThat(job.saves).containsExactly("last");
    assertThat(neighbour.end().output()).doesNotContain("hit");
  }

  @Test
  void aSaveThatWasUnderWayDoesNotCutShortASaveTimeThatWasGiven() throws Exception {
    String trap = "trap 'save periodic; until [ -e $DIR/go ]; do sleep 0.02; done; save last' USR1";
    Job job = ready(trap + "; sh $DIR/test & wait", spec("USR1").setSaveTimeMs(60_000));
    job.run.askToSave();
    eventually(() -> !job.saves.isEmpty());
    outside("touch go");
    job.end();

    assertThat(job.saves).containsExactly("periodic", "last");
  }

  /** The runner is held, and still finds the answer. */
  @ParameterizedTest
  @ValueSource(
      strings = {"exec perl $DIR/twice", "trap 'kill -USR1 $!' USR1; perl $DIR/twice & wait; wait"})
  void aSaverCannotReplaceItsAnswer(String script) throws Throwable {
    Files.writeString(
        dir.resolve("twice"),
        """
        $| = 1; $SIG{USR1} = sub { $asked = 1; print "heard" }; print "ready";
        for (qw(last wrong)) { open my $draft, ">", $_; print $draft $_ }
        select(undef, undef, undef, 0.02) until $asked && -e "$ENV{DIR}/go";
        rename $_, $ENV{SQUALL_CHECKPOINT} for qw(last wrong)
        """);
    Job job = ready(script, spec("USR1"));
    job.run.askToSave();
    job.saying("heard");

    withRunnerHeld(
        () ->
            outside(
                "touch go; until [ -e work/*/*/j-*/squall/checkpoint ]; do sleep 0.02; done; sleep"
                    + " 0.2"));

    job.end();
    assertThat(job.saves).containsExactly("last");
  }

  /**
   * A process of another group saves for the saver, and the runner finds the answer already
   * replaced.
   */
  @ParameterizedTest
  @ValueSource(strings = {"$SQUALL_CHECKPOINT.new", "new", "$TMPDIR/new"})
  void aSaveAfterTheAnswerNeverCounts(String draft) throws Throwable {
    String save = "save() { printf $1 > %1$s; mv %1$s $SQUALL_CHECKPOINT; }; ".formatted(draft);
    String answer = "echo heard; " + AWAITS_GO + "; save last; save wrong; : > $DIR/ended";
    Files.writeString(dir.resolve("answer"), save + answer);
    Job job = ready("trap 'setsid sh $DIR/answer' USR1; sh $DIR/test & wait; wait", spec("USR1"));
    job.run.askToSave();
    job.saying("heard");
    withRunnerHeld(() -> outside("touch go; until [ -e ended ]; do sleep 0.02; done"));
    assertThat(job.end().output()).contains("Save once and exit");
    assertThat(job.saves).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "timeout 99 sh $DIR/deaf, 7, true",
    "sh $DIR/deaf; code=$?; sleep 0.6; exit $code, 7, true",
    "timeout 99 sh $DIR/deaf, 0, false",
    "timeout 99 sh $DIR/deaf, 138, false"
  })
  void belowAWrapperOnlyAFailureStandsAfterAnIgnoredSlice(String wrapper, int code, boolean stands)
      throws Exception {
    Files.writeString(dir.resolve("deaf"), "trap : USR1; " + AWAITS_GO + "; exit " + code);
    Job job = ready(wrapper, spec("USR1"));
    job.run.askToSaveOrRunOn(0, /* mayFailLater= */ true);
    job.saying("did not save");
    outside("touch go");
    assertThat(job.end().exitCode()).isEqualTo(code);
    assertThat(job.decided != null).isEqualTo(stands);
  }

  @Test
  void anAnswerInPlaceFailsTheJob() throws Exception {
    Job job = ready("trap 'echo > $SQUALL_CHECKPOINT' USR1; sh $DIR/test & wait", spec("USR1"));
    job.run.askToSave();

    assertThat(job.end().outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(job.decided).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"exit 0", "exit 77", "exit 138", "save late; exit 1", "save late; sleep 60"})
  void aLateAnswerAtTheEndOfASliceIsNoVerdict(String answer) throws Exception {
    Job job = ready("trap 'sleep 0.1; " + answer + "' USR1; " + AWAITS_GO, spec("USR1"));
    job.run.askToSaveOrRunOn(0, /* mayFailLater= */ true);
    job.end();

    assertThat(job.decided).isNull();
    assertThat(job.saves).hasSize(answer.contains("save") ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateExitWithAnErrorStandsAfterASliceButNotAfterAMove(boolean isSlice) throws Exception {
    Job job = ready("trap : USR1; " + AWAITS_GO + "; exit 1", spec("USR1"));
    job.run.askToSaveOrRunOn(0, /* mayFailLater= */ isSlice);
    job.saying("did not save");
    outside("touch go");

    assertThat(job.end().exitCode()).isOne();
    assertThat(job.decided != null).isEqualTo(isSlice);
  }

  @Test
  void aTestThatDiesOfTheSignalLateIsNeitherSavedNorAFailure() throws Exception {
    Files.writeString(dir.resolve("slow"), "trap 'sleep 0.3; exit 1' USR1; " + AWAITS_GO);
    Job job = ready("sh $DIR/slow; save wrong; exit 1", spec("USR1"));
    job.run.askToSaveOrRunOn(0, /* mayFailLater= */ true);

    assertThat(job.end().cause()).isEqualTo(CAUSE_SIGNAL_UNANSWERED);
    assertThat(job.decided).isNull();
    assertThat(job.saves).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({":, 0", "trap : USR1, 7"})
  void aJobThatDoesNotSaveAtTheEndOfASliceRunsOn(String trap, int code) throws Exception {
    Job job = ready(trap + "; " + AWAITS_GO + "; exit " + code, spec("USR1"));
    job.run.askToSaveOrRunOn(0, /* mayFailLater= */ true);
    job.saying("did not save");
    outside("touch go");

    assertThat(job.end().exitCode()).isEqualTo(code);
    assertThat(job.decided).isNotNull();
  }

  @Test
  void aJobThatIgnoredOneSignalGetsAnotherWhenItMustGo() throws Exception {
    Job job =
        ready(
            "trap '[ $((n += 1)) = 2 ] && save last; echo heard' USR1; " + AWAITS_GO, spec("USR1"));
    job.run.askToSaveOrRunOn(0, /* mayFailLater= */ true);
    job.saying("heard").run.askToSave();
    job.end();

    assertThat(job.saves).containsExactly("last");
  }

  @Test
  void nothingCountsAfterTheSaveTime() throws Exception {
    Job job =
        ready("trap 'echo heard' USR1; trap 'save wrong; exit' TERM; " + AWAITS_GO, spec("USR1"));
    job.run.askToSave();
    job.saying("heard").run.stop(OUTCOME_RELEASED);

    assertThat(job.end().cause()).isEqualTo(CAUSE_SIGNAL_UNANSWERED);
    assertThat(job.saves).isEmpty();
  }

  private static JobSpec.Builder spec(String signal) {
    return JobSpec.newBuilder().setCheckpointSignal(signal).addSkipOn(77);
  }

  private Job ready(String text, JobSpec.Builder spec) {
    return start(command("bash", "-c", SAVE + text).setSpec(spec)).saying("ready");
  }
}
