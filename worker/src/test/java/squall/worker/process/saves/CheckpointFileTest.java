package squall.worker.process.saves;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_CHECKPOINT_TOO_LARGE;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_RELEASED;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Checkpoint;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.worker.process.Bench;

/** Only a rename is a save. */
class CheckpointFileTest extends Bench {
  @Test
  void holdsTheLatestCheckpointAtTheStartOrDoesNotExist() throws Exception {
    var latest = Checkpoint.newBuilder().setSequence(2).setData(ByteString.copyFromUtf8("step 2"));
    Job resumed = start(script("cat $SQUALL_CHECKPOINT; exit 1").setCheckpoint(latest));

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

  @Test
  void aJobThatNeverPausesHasItsSavesPassedOnInOrder() {
    Job job = start(script(SAVE + "while :; do save $((i += 1)); sleep 0.01; done"));
    eventually(() -> job.saves.size() >= 3);
    assertThat(job.saves).map(Integer::valueOf).isSorted();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exec 3> new; printf whole >&3; mv new $SQUALL_CHECKPOINT",
        "exec 3> new; printf whole >&3; mv new $SQUALL_CHECKPOINT; sleep 0.2; exec 3>&-",
        "new=$(mktemp); printf whole > $new; mv $new $SQUALL_CHECKPOINT",
        "save whole; chmod 600 $SQUALL_CHECKPOINT",
        "echo No space left on device; echo Cannot fork; echo Killed; save whole"
      })
  void theseAreSaves(String saving) throws Exception {
    Job job = start(script(SAVE + saving + "; exit 75"));
    assertThat(job.end().exitCode()).isEqualTo(75);
    assertThat(job.end().trouble()).isNull();
    assertThat(job.saves).containsOnly("whole");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "printf whole > $SQUALL_CHECKPOINT",
        "printf whole > $SQUALL_CHECKPOINT; sleep 60",
        "printf whole > new; cp new $SQUALL_CHECKPOINT",
        "exec 3> new; mv new $SQUALL_CHECKPOINT; printf half >&3; exit 1",
        "sh -c 'exec > $SQUALL_CHECKPOINT; printf half; kill -9 $$'; chmod a+r $SQUALL_CHECKPOINT",
        "(trap '' XFSZ; ulimit -f 1; head -c 9000 /dev/zero > $SQUALL_CHECKPOINT) 2> log"
      })
  void aWriteInPlaceFailsTheJobAndNamesTheMend(String writing) throws Exception {
    Job job = start(script(writing));
    assertThat(job.end().outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(job.end().output()).contains("in place", "$SQUALL_CHECKPOINT.new");
    assertThat(job.saves).isEmpty();
  }

  @Test
  void aRenamedFileThatIsStillOpenWhenTheJobIsStoppedIsNeverAccepted() throws Exception {
    String half = "exec 3> new; printf half >&3; mv new $SQUALL_CHECKPOINT; echo ready; sleep 60";
    Job job = start(script(half)).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    assertThat(job.end().output()).contains("still had it open for writing");
    assertThat(job.saves).isEmpty();
  }

  @Test
  void aJobThatKeepsEachSaveOpenUntilItsNextIsToldWhileItRuns() {
    String saving = "exec 4>&3 3> new; echo x >&3; mv new $SQUALL_CHECKPOINT";
    Job job = start(script("exec 3> new; while :; do " + saving + "; sleep 0.1; done"));
    assertThat(job.saying("still had it open for writing").saves).isEmpty();
  }

  @Test
  void aJobThatFailsOnlyForItsResultDataKeepsItsLastSave() throws Exception {
    Job job = start(script(SAVE + "echo junk > $SQUALL_RESULT; save last"));
    assertThat(job.end().outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(job.saves).containsExactly("last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatFailsOnlyForItsReportOrItsOutput(boolean byReport) throws Exception {
    JobSpec.Builder spec = JobSpec.newBuilder();
    Job job =
        start(
            script(SAVE + "save last")
                .setSpec(byReport ? spec.addReports("tap:-") : spec.addOutputs("absent")));
    assertThat(job.end().outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(job.saves).containsExactly("last");
  }

  @Test
  void withNoStoreTheLargestCheckpointIsSavedAndOneByteMoreFailsTheJob() throws Exception {
    String saving = "head -c %d /dev/zero > new; mv new $SQUALL_CHECKPOINT; sleep %d; exit 75";
    Job fits = start(script(saving.formatted(Limits.CHECKPOINT_BYTES, 0)));
    Job over = start(script(saving.formatted(Limits.CHECKPOINT_BYTES + 1, 60)));

    assertThat(fits.end().exitCode()).isEqualTo(75);
    assertThat(fits.saves).map(String::length).containsExactly(Limits.CHECKPOINT_BYTES);
    assertThat(over.end().outcome()).isEqualTo(OUTCOME_CHECKPOINT_TOO_LARGE);
    assertThat(over.end().output()).contains("the limit is 1 MiB");
    assertThat(over.saves).isEmpty();
  }
}
