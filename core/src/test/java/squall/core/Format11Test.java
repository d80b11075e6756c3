package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.Grant;
import squall.core.proto.SweepDefinition;

/** Rules that came with format 12 do not change what an entry of format 11 did. */
final class Format11Test {
  private final TestPartition partition = new TestPartition();

  @ParameterizedTest
  @CsvSource({"11, 1", "12, 0"})
  void aGrantPassedACancelledJobThoughAnotherLaneWasThenOlder(byte format, int granted) {
    partition.format = format;
    JobId cancelled = partition.submitOne(spec());
    partition.submitOne(spec().putRequire("rig", "7"));
    partition.submitOne(spec());
    partition.act(cancelled, Verb.VERB_CANCEL);

    Grant.Builder grant = Grant.newBuilder().setLane(partition.hints().getLanes(0).getId());

    assertThat(
            partition
                .apply(Commands.newBuilder().addGrants(grant.setCount(1)))
                .getGrants(0)
                .getLeasesList())
        .hasSize(granted);
  }

  @ParameterizedTest
  @CsvSource({"11, 0", "12, 1"})
  void aRerunThatWaitsWasNotListedForACheck(byte format, int listed) {
    partition.format = format;
    SweepDefinition.Builder one = SweepDefinition.newBuilder().setIndexes("1");
    long original = partition.submit(TestPartition.sweep(spec(), one));
    String other = BatchIds.sweepText(partition.submit(TestPartition.sweep(spec(), one)));

    partition.submit(TestPartition.sweep(spec().addAfterAll(other), one.setRerunOf(original)));

    assertThat(partition.hints().getTotals().getUncheckedRerunsList()).hasSize(listed);
  }
}
