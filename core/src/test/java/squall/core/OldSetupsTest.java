package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.core.proto.SweepDefinition;

class OldSetupsTest {
  private final TestPartition shard = new TestPartition();

  @Test
  void onlyAJobFromBeforeTheUpgradeHasALenientSetup() {
    JobSpec.Builder job = spec().setSetupScript("rm stale.lock; make");
    shard.format = 9;
    shard.submitOne(job);
    shard.submitSingle(job);
    shard.format = 10;
    assertThat(shard.lease(2)).map(Lease::getLenientSetup).containsExactly(true, true);

    shard.submitOne(job);
    shard.submitSingle(job);
    assertThat(shard.lease(2)).map(Lease::getLenientSetup).containsExactly(false, false);
  }

  @Test
  void soHasItsRerunUnlessThatHasAnotherScript() {
    JobSpec.Builder job = spec().setSetupScript("rm stale.lock; make");
    var sweep = SweepDefinition.newBuilder().setIndexes("1");
    shard.format = 9;
    sweep.setRerunOf(shard.submit(TestPartition.sweep(job, sweep)));
    shard.complete(shard.lease(), 1, "");
    shard.format = 10;

    shard.submit(TestPartition.sweep(job, sweep));
    assertThat(shard.lease().getLenientSetup()).isTrue();
    shard.submit(TestPartition.sweep(job.setSetupScript("make"), sweep));
    assertThat(shard.lease().getLenientSetup()).isFalse();
  }
}
