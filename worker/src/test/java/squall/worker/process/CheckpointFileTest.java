package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.Outcome.OUTCOME_CHECKPOINT_TOO_LARGE;
import static squall.api.Outcome.OUTCOME_RELEASED;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Checkpoint;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.worker.AttemptResult;

class CheckpointFileTest extends Bench {
  private static final String SAVE = "save() { printf \"$1\" > new; mv new $SQUALL_CHECKPOINT; }; ";

  @Test
  void holdsTheLatestCheckpointAtTheStartOrDoesNotExist() throws Exception {
    var latest = Checkpoint.newBuilder().setSequence(2).setData(ByteString.copyFromUtf8("step 2"));
    Job resumed = start(script("cat $SQUALL_CHECKPOINT; sleep 0.5").setCheckpoint(latest));

    assertThat(run(script("test ! -e $SQUALL_CHECKPOINT")).succeeded()).isTrue();
    assertThat(resumed.end().output()).isEqualTo("step 2");
    assertThat(resumed.saves).isEmpty();
  }

  @Test
  void aRenameCountsEvenAsAJobsLastAct() throws Exception {
    Job job = start(script(SAVE + "for i in $(seq 50); do save $i; done; kill -9 $$"));
    job.end();
    assertThat(job.saves).last().isEqualTo("50");
    assertThat(job.saves).map(Integer::valueOf).isSorted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"exec 3>&-", "sleep 0.2; exec 3>&-; exit 75", ":"})
  void aRenameBeforeTheCloseCountsEvenAsAJobsLastAct(String then) throws Exception {
    Job job = start(script("exec 3> new; printf whole >&3; mv new $SQUALL_CHECKPOINT; " + then));
    job.end();
    assertThat(job.saves).containsOnly("whole");
  }

  @Test
  void aRenameBeforeTheCloseCountsWhileTheJobIsBeingStopped() throws Exception {
    String save = "exec 3> new; printf whole >&3; mv new $SQUALL_CHECKPOINT; exec 3>&-; exit 143";
    Job job =
        start(script("trap '" + save + "' TERM; sleep 60 & echo ready; wait")).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    job.end();
    assertThat(job.saves).containsOnly("whole");
  }

  @Test
  void aRenamedFileThatIsStillOpenWhenTheJobIsStoppedIsNeverAccepted() throws Exception {
    String half = "exec 3> new; printf half >&3; mv new $SQUALL_CHECKPOINT; echo ready; sleep 60";
    Job job = start(script(half)).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    job.end();
    assertThat(job.saves).isEmpty();
  }

  @Test
  void aJobThatWritesAfterItsRenamesIsNotTakenToHaveFinishedAtOne() throws Exception {
    String renames = "exec 3> new; printf a >&3; mv new $SQUALL_CHECKPOINT; ";
    Job job =
        start(
            script(
                "(%1$s printf z >&3); until [ -e $DIR/go ]; do sleep 0.02; done; %1$s exit 1"
                    .formatted(renames)));
    eventually(() -> !job.saves.isEmpty());
    Files.createFile(dir.resolve("go"));
    job.end();
    assertThat(job.saves).containsOnly("az");
  }

  /** These are the steps of Python's shutil.move between mounts. */
  @ParameterizedTest
  @ValueSource(strings = {"022", "077"})
  void aCopyThatGetsItsModeAfterTheCloseCountsEvenAsAJobsLastAct(String umask) throws Exception {
    Job job =
        start(
            script(
                "umask "
                    + umask
                    + "; printf whole > $SQUALL_CHECKPOINT; chmod 600 $SQUALL_CHECKPOINT"));
    job.end();
    assertThat(job.saves).containsOnly("whole");
  }

  @Test
  void aMoveFromAnotherMountCountsEvenAsAJobsLastAct() throws Exception {
    Job job =
        start(
            script(
                "for i in $(seq 50); do new=$(mktemp -p $DIR); printf $i > $new;"
                    + " mv $new $SQUALL_CHECKPOINT; done; kill -9 $$"));
    job.end();
    assertThat(job.saves).last().isEqualTo("50");
    assertThat(job.saves).map(Integer::valueOf).isSorted();
  }

  /** The limit on a file's size kills mv, or fails its write as a full disk would. */
  @ParameterizedTest
  @ValueSource(strings = {"", "trap '' XFSZ;"})
  void aMoveThatWasCutShortIsNeverAcceptedThoughTheJobLivesOn(String trap) throws Exception {
    Job job =
        start(
            script(
                "head -c 9000 /dev/zero > $DIR/new; (%s ulimit -f 1; mv $DIR/new $SQUALL_CHECKPOINT);"
                        .formatted(trap)
                    + " sleep 0.8"));
    job.end();
    assertThat(job.saves).map(String::length).isSubsetOf(9000);
  }

  @Test
  void aFileWrittenInPlaceCountsOnceItIsClosedAndTheJobLivesOn() {
    Job job =
        start(
            script(
                "{ printf half; sleep 0.6; printf ' and whole'; } > $SQUALL_CHECKPOINT; sleep 60"));
    eventually(() -> !job.saves.isEmpty());
    assertThat(job.saves).containsExactly("half and whole");
  }

  @Test
  void aJobThatRewritesTheFileWithoutPauseIsNeverCaughtHalfWay() {
    Job job =
        start(
            script(
                "while :; do { printf a; sleep 0.01; printf z; } > $SQUALL_CHECKPOINT; sleep 0.01;"
                    + " done"));
    eventually(() -> job.saves.size() >= 3);
    assertThat(job.saves).containsOnly("az");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exec 3> $SQUALL_CHECKPOINT; printf half >&3; kill -9 $$",
        "exec 3> $SQUALL_CHECKPOINT; printf half >&3; exit 1",
        "sh -c 'exec > $SQUALL_CHECKPOINT; printf half; kill -9 $$'; exit 1",
        "exec 3> new; printf half >&3; mv new $SQUALL_CHECKPOINT; sleep 0.3; kill -9 $$",
        "exec 3> new; mv new $SQUALL_CHECKPOINT; printf half >&3; exit 1",
        "trap 'chmod a+r $SQUALL_CHECKPOINT' EXIT; sh -c 'exec > $SQUALL_CHECKPOINT; printf half;"
            + " kill -9 $$'"
      })
  void whatAJobHadOpenWhenItDiedIsNeverAccepted(String dying) throws Exception {
    Job job =
        start(script(SAVE + "save whole; until [ -e $DIR/go ]; do sleep 0.02; done; " + dying));
    eventually(() -> !job.saves.isEmpty());
    Files.createFile(dir.resolve("go"));
    job.end();
    assertThat(job.saves).containsExactly("whole");
  }

  @Test
  void aWriterThatOurOwnTermKilledSavedNothingThoughTheJobLingers() throws Exception {
    Job job =
        start(
                script(
                    "{ printf half; echo ready >&2; exec sleep 60; } > $SQUALL_CHECKPOINT & trap ''"
                        + " TERM; sleep 60"))
            .saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    job.end();
    assertThat(job.saves).isEmpty();
  }

  @Test
  void theLargestCheckpointIsSavedAndOneByteMoreFailsTheJob() throws Exception {
    String saving = "head -c %d /dev/zero > new; mv new $SQUALL_CHECKPOINT; sleep %d";
    Job fits = start(script(saving.formatted(Limits.CHECKPOINT_BYTES, 0)));
    Job over = start(script(saving.formatted(Limits.CHECKPOINT_BYTES + 1, 60)));

    assertThat(fits.end().succeeded()).isTrue();
    assertThat(fits.saves).map(String::length).containsExactly(Limits.CHECKPOINT_BYTES);
    assertThat(over.end().outcome()).isEqualTo(OUTCOME_CHECKPOINT_TOO_LARGE);
    assertThat(over.end().output()).contains("the limit is 1 MiB");
    assertThat(over.saves).isEmpty();
  }

  @Test
  void theSignalToSaveReachesAProgramBehindAWrapperAndSparesTheRest() throws Exception {
    Files.writeString(
        dir.resolve("inner"),
        SAVE
            + "sleep 60 & trap 'save asked; asked=1' USR1; echo ready;"
            + " until [ -n \"$asked\" ]; do sleep 0.02; done; kill $!; wait $!; echo $?");
    Job job =
        start(
                script("sh $DIR/inner; echo inner ended")
                    .setSpec(JobSpec.newBuilder().setCheckpointSignal("USR1")))
            .saying("ready");

    assertThat(job.run.askToSave()).isTrue();
    assertThat(job.end().output()).as("sleep lived to get TERM").endsWith("143\ninner ended\n");
    assertThat(job.saves).containsExactly("asked");
  }

  @ParameterizedTest
  @ValueSource(strings = {" $DIR/wrapper", " -c \"$(cat $DIR/wrapper)\""})
  void aWrapperThatOnlyTidiesUpAtItsExitIsSparedTheSignal(String how) throws Exception {
    for (String bash : List.of("bash", closedBash())) {
      Job job =
          behindWrapper(
              bash + how, "echo state > scratch; trap 'rm -f scratch' EXIT", "save $(cat scratch)");
      assertThat(job.end().output()).as(bash).endsWith("finished\n");
      assertThat(job.saves).containsExactly("state");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trap \"rm -f \\\"$PWD/scratch\\\"\" EXIT",
        "trap -- 'rm -f \"$PWD/scratch\"' EXIT",
        "trap 'rm -f scratch' EXIT; : --source fw.c; : eval x; : \"$PWD\" 10",
        "# Runs the open source simulator. It's fast.\ntrap 'rm -f scratch' EXIT"
      })
  void soIsOneWithWordsThatOnlyLookLikeOtherTraps(String preamble) throws Exception {
    for (String bash : List.of("bash", closedBash())) {
      Job job =
          behindWrapper(
              bash + " $DIR/wrapper", "echo state > scratch\n" + preamble, "save $(cat scratch)");
      assertThat(job.end().output()).as(bash).endsWith("finished\n");
      assertThat(job.saves).containsExactly("state");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      value = {
        "USR1 @ bash @ trap : EXIT; main | cat",
        "USR1 @ bash @ trap : EXIT; out=$(main); echo $out",
        "USR1 @ bash @ (trap : EXIT; main)",
        "USR1 @ closed @ (trap : EXIT; main)",
        "USR1 @ closed @ trap : EXIT; main | cat",
        "INT @ sh @ main",
        "INT @ bash @ main"
      })
  void aShellThatOnlySeemsToHandleTheSignalIsNotSentItAtTheEndOfASlice(
      String signal, String shell, String body) throws Exception {
    Files.writeString(
        dir.resolve("wrapper"),
        "set -e\nmain() { sh -c 'touch $DIR/ready; sleep 2'; echo passed; }\n" + body + "\n:\n");
    Job job =
        start(
            script("exec " + shell.replace("closed", closedBash()) + " $DIR/wrapper")
                .setSpec(JobSpec.newBuilder().setCheckpointSignal(signal)));
    eventually(() -> Files.exists(dir.resolve("ready")));
    job.run.askToSaveOrRunOn(0);

    assertThat(job.end().output()).isEqualTo("passed\n");
    assertThat(job.run.wasToldToSave()).isFalse();
  }

  @Test
  void aShellThatTrapsInterruptsIsSentOne() throws Exception {
    Files.writeString(
        dir.resolve("wrapper"), SAVE + "trap 'save asked; exit' 2; sleep 60 & echo ready; wait");
    Job job =
        start(
                script("exec sh $DIR/wrapper")
                    .setSpec(JobSpec.newBuilder().setCheckpointSignal("INT")))
            .saying("ready");
    job.run.askToSaveOrRunOn(60_000);
    job.end();
    assertThat(job.saves).containsExactly("asked");
  }

  @Test
  void aSaveThatStaysOpenUntilTheNextCountsThen() throws Exception {
    String program =
        """
        for (1..100) {
          open($file, ">", "new"); syswrite($file, $_); rename("new", $ENV{SQUALL_CHECKPOINT});
          select(undef, undef, undef, 0.3);
        }\
        """;
    Job job = start(command("perl", "-e", program));
    eventually(() -> job.saves.size() >= 15);
    assertThat(job.saves).map(Integer::valueOf).isSorted();
  }

  @ParameterizedTest
  @ValueSource(strings = {"save late", "printf late > $SQUALL_CHECKPOINT; sleep 60"})
  void aProgramHasItsSaveTimeThoughTheSignalEndsItsWrapper(String saving) throws Exception {
    Job job =
        behindWrapper(
            closedBash() + " $DIR/wrapper", "source /dev/null; trap 'echo tidy' EXIT", saving);
    eventually(() -> job.saves.contains("late"));
    assertThat(job.run.tail()).contains("tidy").doesNotContain("finished");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trap 'echo own' USR1",
        "trap 'echo own' sigusr1",
        "s=USR; trap 'echo own' ${s}1",
        "trap 'echo own' 10",
        "trap '\necho own\n' 1 10",
        "trap -- 'echo own' 10",
        "cat <<E\nit's\nE\ntrue && . $DIR/library # it's",
        "f() { X=1 builtin source $DIR/library; }; f",
        "if true; then eval \"$(cat $DIR/library)\"; fi",
        ". $DIR/library"
      })
  void aWrapperThatAlsoTrapsTheSignalGetsIt(String trap) throws Exception {
    Files.writeString(dir.resolve("library"), "trap 'echo own' USR1");
    for (String bash : List.of("bash", closedBash())) {
      Job job = behindWrapper(bash + " $DIR/wrapper", "trap : EXIT\n" + trap, "save asked");
      assertThat(job.end().output()).as(bash).contains("own");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"source %s/library", ". ./copy # settings", ". \"$(dirname \"$0\")/library\""})
  void aWrapperIsJudgedWithTheFilesThatItSources(String line) throws Exception {
    String preamble = "cp $DIR/library copy\n" + line.replace("%s", dir.toString());
    for (String bash : List.of("bash", closedBash())) {
      assertThat(outputWithLibrary(bash, preamble, "BOARD=a")).as(bash).endsWith("finished\n");
      assertThat(outputWithLibrary(bash, preamble, "trap 'echo own' USR1"))
          .as(bash)
          .contains("own");
    }
  }

  @Test
  void aWrapperThatChangesFolderIsNotJudgedByAnotherFileOfThatName() throws Exception {
    String preamble = "cp $DIR/library copy\n. ./copy\nmkdir other; cd other; echo : > copy";
    for (String bash : List.of("bash", closedBash())) {
      assertThat(outputWithLibrary(bash, preamble, "trap 'echo own' USR1"))
          .as(bash)
          .contains("own");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {". $DIR/library", "eval \"$(cat $DIR/library)\""})
  void aBashIsJudgedByTheTrapsThatItReallyHas(String line) throws Exception {
    assertThat(outputWithLibrary("bash", line, "BOARD=USR1")).endsWith("finished\n");
    assertThat(outputWithLibrary("bash", line, "trap 'echo own' USR1")).contains("own");
  }

  @Test
  @Tag("known-issue")
  void oneWhoseTrapsCannotBeReadIsKilledIfItSourcesAPathFromAVariable() throws Exception {
    String output = outputWithLibrary(closedBash(), ". $DIR/library", "BOARD=a");
    assertThatThrownBy(() -> assertThat(output).as("the wrapper's output").contains("finished"))
        .hasMessageContaining("the wrapper's output");
  }

  private String outputWithLibrary(String bash, String preamble, String library) throws Exception {
    Files.writeString(dir.resolve("library"), library);
    return behindWrapper(bash + " $DIR/wrapper", "trap : EXIT\n" + preamble, "save asked")
        .end()
        .output();
  }

  /** Asks a program to save, which takes it longer than a job's leftovers are given. */
  private Job behindWrapper(String command, String preamble, String saving) throws Exception {
    Files.writeString(
        dir.resolve("program"),
        SAVE + "sleep 60 & trap 'sleep 0.7; " + saving + "; exit' USR1; echo ready; wait");
    Files.writeString(dir.resolve("wrapper"), preamble + "\nsh $DIR/program\necho finished\n");
    Job job =
        start(script("exec " + command).setSpec(JobSpec.newBuilder().setCheckpointSignal("USR1")))
            .saying("ready");
    assertThat(job.run.askToSave()).isTrue();
    return job;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 77, 128 + 10})
  void aJobThatStopsLongAfterARequestToSaveHasNotPassed(int exitCode) throws Exception {
    Job job = askedToSaveOrRunOn("trap 'sleep 0.1; exit " + exitCode + "' USR1;", 0);
    assertThat(job.end().exitCode()).isEqualTo(exitCode);
    assertThat(job.decided).isNull();
  }

  @Test
  void aJobWithNoHandlerIsNotHarmedByARequestToSave() throws Exception {
    Job job = askedToSaveOrRunOn("", 60_000);
    Files.createFile(dir.resolve("go"));
    assertThat(job.end().exitCode()).isEqualTo(7);
    assertThat(job.decided).isNotNull();
  }

  @Test
  void aJobThatIgnoresARequestToSaveEarnsItsVerdictAfterTheWait() throws Exception {
    Job job = askedToSaveOrRunOn("trap 'echo ignored' USR1;", 0).saying("ignored");
    eventually(() -> !job.run.askToSaveOrRunOn(0));
    Files.createFile(dir.resolve("go"));
    assertThat(job.end().exitCode()).isEqualTo(7);
    assertThat(job.decided).isNotNull();
  }

  @Test
  void anExitInAnswerToARequestToSaveIsNoVerdict() throws Exception {
    Job unsaved = askedToSaveOrRunOn("trap 'exit 0' USR1;", 60_000);
    Job late = askedToSaveOrRunOn("trap 'sleep 0.1; save late; exit 0' USR1;", 0);
    assertThat(List.of(unsaved.end(), late.end())).allMatch(AttemptResult::succeeded);
    assertThat(unsaved.decided).isNull();
    assertThat(late.decided).isNull();
    assertThat(late.saves).containsExactly("late");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      value = {
        "printf early > begun; @ mv begun $SQUALL_CHECKPOINT",
        "printf early > $DIR/begun; sleep 0.1; @ mv $DIR/begun $SQUALL_CHECKPOINT",
        "exec 3> $SQUALL_CHECKPOINT; @ printf early >&3; exec 3>&-"
      })
  void aSaveThatWasUnderWayIsNoAnswerButTheNextIs(String begin, String end) throws Exception {
    String last = "until [ -e $DIR/last ]; do sleep 0.02; done; printf last > $SQUALL_CHECKPOINT";
    Job job = askedToSaveOrRunOn(begin + "trap '" + end + "; " + last + "' USR1;", 60_000);
    eventually(() -> !job.saves.isEmpty());
    Files.createFile(dir.resolve("last"));
    eventually(() -> !job.answers.isEmpty());
    assertThat(job.saves).containsExactly("early", "last");
    assertThat(job.answers).containsExactly("last");
  }

  @Test
  void aJobWhoseOnlyAnswerWasUnderWayMakesWayAfterItsSaveTime() throws Exception {
    Job job = askedToSaveOrRunOn("printf ready > n; trap 'mv n $SQUALL_CHECKPOINT' USR1;", 500);
    job.end();
    assertThat(job.saves).containsExactly("ready");
    assertThat(job.decided).isNull();
  }

  private Job askedToSaveOrRunOn(String trap, long waitMs) {
    Job job =
        start(
                script(
                        SAVE
                            + trap
                            + "echo ready; until [ -e $DIR/go ]; do sleep 0.02; done; exit 7")
                    .setSpec(JobSpec.newBuilder().setCheckpointSignal("USR1").addSkipOn(77)))
            .saying("ready");
    assertThat(job.run.askToSaveOrRunOn(waitMs)).isTrue();
    return job;
  }
}
