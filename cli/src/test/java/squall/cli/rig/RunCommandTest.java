package squall.cli.rig;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.core.model.BatchIds;
import squall.core.model.JobId;

class RunCommandTest {
  @Test
  void theRigLearnsEachJobsOwnPartition() {
    for (int partition = 0; partition < 3; partition++) {
      String job = new JobId(BatchIds.of(7, partition, false, false), 0).toString();

      assertThat(RunCommand.partitionOf(job, 3)).contains(partition);
    }
    assertThat(RunCommand.partitionOf("no job", 3)).isEmpty();
  }
}
