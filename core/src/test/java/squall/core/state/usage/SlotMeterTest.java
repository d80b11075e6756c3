package squall.core.state.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.core.TestPartition;
import squall.core.proto.Commands;
import squall.core.proto.Query;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsageQuery;
import squall.core.proto.Verdict;

class SlotMeterTest {
  private static final long DAY_MS = 86_400_000;

  private final TestPartition partition = new TestPartition();

  private void runForASecond() {
    partition.submitOne(TestPartition.spec().setSlots(2));
    var verdict = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED).setRanMs(1_000);
    var finish = partition.finish(partition.lease(), verdict);
    partition.apply(Commands.newBuilder().addFinishes(finish).addFinishes(finish));
  }

  private long slotSeconds(boolean inDays, long from) {
    var query = UsageQuery.newBuilder().setInDays(inDays).setFrom(from);
    return partition.query(Query.newBuilder().setUsage(query)).getUsageList().stream()
            .mapToLong(UsageEntry::getSlotMs)
            .sum()
        / 1_000;
  }

  @Test
  void usageIsFiledUnderItsHourAndDayAndOnlySoManyAreKept() {
    for (int day = 0; day < 450; day++) {
      runForASecond();
      partition.stepWallClock(DAY_MS);
    }

    assertThat(slotSeconds(true, 440)).isEqualTo(2 * 10);
    assertThat(slotSeconds(false, 448 * 24)).isEqualTo(2 * 2);
    assertThat(slotSeconds(true, 0)).isEqualTo(2 * (Limits.USAGE_DAYS + 2));
    assertThat(slotSeconds(false, 0)).isEqualTo(2 * (Limits.USAGE_HOURS + 2));
  }

  @Test
  void aFailureThatKeepsItsLeaseIsChargedOnlyWhileItHeldSlots() {
    partition.submitOne(TestPartition.spec());
    Lease lease = partition.lease();
    var failure = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_FAILED).setRanMs(8_000);
    partition.advance(9_000);
    partition.apply(
        Commands.newBuilder().addFinishes(partition.report(lease).setProvisional(failure)));

    for (int renewal = 0; renewal < 12; renewal++) {
      partition.renew(lease);
      partition.advance(5_000);
    }

    assertThat(slotSeconds(true, 0)).isEqualTo(8);
    partition.apply(Commands.newBuilder().addFinishes(partition.finish(lease, failure)));
    assertThat(slotSeconds(true, 0)).isEqualTo(8);
  }

  @Test
  void aLostLeaseIsChargedOnlyUntilItsLastRenewal() {
    partition.submitOne(TestPartition.spec());
    Lease lease = partition.lease();
    partition.advance(7_000);
    partition.renew(lease);
    List<Long> readings = new ArrayList<>();

    for (int second = 0; second < 45; second++) {
      partition.apply(Commands.newBuilder().setTickMs(1_000).setGraceMs(10_000));
      readings.add(slotSeconds(true, 0));
    }

    assertThat(readings).isSorted().endsWith(7L);
  }

  @Test
  void aClockThatJumpsYearsAheadAndBackErasesNothing() {
    runForASecond();
    partition.stepWallClock(1_000 * DAY_MS);
    runForASecond();
    partition.stepWallClock(-1_000 * DAY_MS);
    partition.advance(1_000);
    runForASecond();

    assertThat(slotSeconds(true, 0)).isEqualTo(6);
    assertThat(slotSeconds(true, 1)).isEqualTo(2);
  }
}
