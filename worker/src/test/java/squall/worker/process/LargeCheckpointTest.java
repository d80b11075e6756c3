package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_CHECKPOINT_TOO_LARGE;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_LOST;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.api.Checkpoint;
import squall.api.JobSpec;
import squall.worker.AttemptResult;

class LargeCheckpointTest extends Bench {
  /** Shell text that defines `large TEXT`, which saves 2 MB of such lines. */
  private static final String LARGE =
      "large() { yes $1 | head -c 2000000 > new; mv new $SQUALL_CHECKPOINT; }; ";

  private static final String AWAIT = "; until [ -e $DIR/go ]; do sleep 0.05; done; ";

  @BeforeEach
  void setStore() throws IOException {
    store.set(dir.resolve("store"));
  }

  @Test
  void theAnswerToASignalIsStoredBeforeTheAttemptEndsAndTheNextResumesFromIt() throws Exception {
    var lease =
        script(LARGE + "trap 'large last; exit' USR1; echo up; sleep 60 & wait")
            .setSpec(JobSpec.newBuilder().setCheckpointSignal("USR1"))
            .setCheckpoint(Checkpoint.newBuilder().setSequence(4));
    Job first = start(lease).saying("up");
    first.run.askToSave();
    first.end();
    assertThat(first.stored).map(Checkpoint::getSequence).containsExactly(5L);

    var next = script("head -1 $SQUALL_CHECKPOINT").setCheckpoint(first.stored.getFirst());
    assertThat(run(next).output()).isEqualTo("last\n");

    Files.delete(store.object("c5"));
    AttemptResult lost = run(next);
    assertThat(lost.outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(lost.output()).contains("its checkpoint 5", "c5 is missing");
  }

  @Test
  void aSlowUploadNeverOvertakesANewerSmallSave() throws Exception {
    store.down = true;
    Job job = start(script(SAVE + LARGE + "large old" + AWAIT + "save new; sleep 1.5; exit 1"));
    eventually(() -> store.refusals.get() > 0);
    assertThat(outside("touch go")).isTrue();
    eventually(() -> !job.saves.isEmpty());
    store.down = false;

    job.end();
    assertThat(job.stored).isEmpty();
  }

  @Test
  void afterAnOutageTheNewestSaveIsStored() throws Exception {
    store.down = true;
    Job job = start(script(LARGE + "large old" + AWAIT + "large new; exit 1"));
    eventually(() -> store.refusals.get() > 0);
    assertThat(outside("touch go")).isTrue();
    eventually(() -> job.ifLost != null);
    store.down = false;

    assertThat(job.end().exitCode()).isEqualTo(1);
    assertThat(job.stored).hasSize(1);
    assertThat(store.object(job.stored.getFirst().getObject().getName()))
        .content()
        .startsWith("new");
  }

  @Test
  void neitherAPassNorALostLeaseWaitsForAnUpload() throws Exception {
    store.down = true;
    Job passing = start(script(LARGE + "large a" + AWAIT + "true"));
    Job lost = start(script(LARGE + "large a; sleep 60"));
    eventually(() -> passing.run.uploadMs() > 0 && store.refusals.get() > 3);
    assertThat(outside("touch go")).isTrue();
    lost.run.stop(OUTCOME_LOST);

    assertThat(passing.end().succeeded()).isTrue();
    assertThat(lost.end().succeeded()).isFalse();
  }

  @Test
  void oneOver64GibFailsTheJob() throws Exception {
    AttemptResult end = run(script("truncate -s 65G new; mv new $SQUALL_CHECKPOINT; sleep 60"));
    assertThat(end.outcome()).isEqualTo(OUTCOME_CHECKPOINT_TOO_LARGE);
  }
}
