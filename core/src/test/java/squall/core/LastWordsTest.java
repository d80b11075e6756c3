package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import org.junit.jupiter.api.Test;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Verb;
import squall.core.proto.Scope;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;

/** For how long a verdict waits for the worker of a run that was cancelled. */
class LastWordsTest {
  private final TestPartition partition = new TestPartition();
  private final JobSpec.Builder suite = spec().addReports("tap:-");
  private long original;
  private long rerun;

  @Test
  void aPassWaitsForASilentWorkerUntilItsLeaseWouldHaveRunOut() {
    cancelARerunAfter(0);

    partition.advance(TestPartition.LEASE_MS - 1_000);
    assertThat(gate()).isEqualTo(JobCounts.undecided(1));
    partition.advance(2_000);
    assertThat(JobCounts.allSucceeded(gate())).isTrue();
  }

  @Test
  void aFailureWaitsForNobody() {
    cancelARerunAfter(1);

    assertThat(gate().getFailed()).isEqualTo(1);
  }

  @Test
  void norDoesAPassOfAJobWithoutReports() {
    suite.clearReports();
    cancelARerunAfter(0);

    assertThat(JobCounts.allSucceeded(gate())).isTrue();
  }

  private void cancelARerunAfter(int exitCode) {
    var sweep = SweepDefinition.newBuilder().setIndexes("1");
    original = partition.submit(TestPartition.sweep(suite, sweep));
    Lease first = partition.lease();
    var result = Verdict.newBuilder().setExitCode(exitCode);
    result.setOutcome(exitCode == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED);
    result.getStoredBuilder().getReportBuilder().getCountsBuilder().setTotal(1).setPassed(1);
    partition.send(partition.finish(first, result));
    rerun = partition.submit(TestPartition.sweep(suite, sweep.setRerunOf(original)));
    partition.act(partition.id(partition.lease()), Verb.VERB_CANCEL);
  }

  private Counts gate() {
    return partition.count(Scope.newBuilder().setBatch(original).addReruns(rerun));
  }
}
