package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Lease;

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
}
