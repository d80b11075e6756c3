package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;
import static squall.core.TestPartition.sweep;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Input;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.core.proto.Commands;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;

class RowImagesTest {
  private final TestPartition partition = new TestPartition();

  private void submit(String archive) {
    JobSpec.Builder job =
        spec().setImage("oci-archive:" + archive).addInputs(Input.newBuilder().setName(archive));
    partition.submit(sweep(job, SweepDefinition.newBuilder().setIndexes("1-3").setTotal(3)));
  }

  private void failSetup(Lease lease) {
    var verdict = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SETUP_FAILED);
    partition.apply(Commands.newBuilder().addFinishes(partition.finish(lease, verdict)));
  }

  private List<Long> waitingUnder(String setupKey) {
    return partition.hints().getLanesList().stream()
        .filter(lane -> lane.getKey().getShape().getSetupKey().equals(setupKey))
        .map(lane -> lane.getWaiting())
        .toList();
  }

  @Test
  void aFailedSetupBarsOnlyTheRowsOfItsImage() {
    submit("{index}.tar");
    Lease failed = partition.lease();

    failSetup(failed);

    assertThat(waitingUnder(failed.getSetupKey())).containsExactly(1L);
    assertThat(partition.lease(3)).map(Lease::getSetupKey).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void withOneImageItBarsThemAll() {
    submit("fw.tar");
    Lease failed = partition.lease();

    failSetup(failed);

    assertThat(waitingUnder(failed.getSetupKey())).containsExactly(3L);
  }
}
