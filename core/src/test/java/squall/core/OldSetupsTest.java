package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.core.proto.SweepDefinition;

class OldSetupsTest {
  private final TestPartition partition = new TestPartition();

  @Test
  void onlyAJobFromBeforeTheUpgradeHasALenientSetup() {
    JobSpec.Builder job = spec().setSetupScript("rm stale.lock; make");
    partition.format = 9;
    partition.submitOne(job);
    partition.submitSingle(job);
    partition.format = 10;
    assertThat(partition.lease(2)).map(Lease::getLenientSetup).containsExactly(true, true);

    partition.submitOne(job);
    partition.submitSingle(job);
    assertThat(partition.lease(2)).map(Lease::getLenientSetup).containsExactly(false, false);
  }

  @Test
  void soHasItsRerunUnlessThatHasAnotherScript() {
    JobSpec.Builder job = spec().setSetupScript("rm stale.lock; make");
    var sweep = SweepDefinition.newBuilder().setIndexes("1");
    partition.format = 9;
    sweep.setRerunOf(partition.submit(TestPartition.sweep(job, sweep)));
    partition.complete(partition.lease(), 1, "");
    partition.format = 10;

    partition.submit(TestPartition.sweep(job, sweep));
    assertThat(partition.lease().getLenientSetup()).isTrue();
    partition.submit(TestPartition.sweep(job.setSetupScript("make"), sweep));
    assertThat(partition.lease().getLenientSetup()).isFalse();
  }
}
