package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Lease;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.BatchHeader;
import squall.core.proto.Commands;
import squall.core.proto.Notice;
import squall.core.proto.Order;
import squall.core.proto.Part;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.RollCall;
import squall.core.proto.Ruling;
import squall.core.proto.SweepDefinition;

class BranchesTest {
  private final Random random = new Random(1);
  private final TestPartition testPartition = new TestPartition();

  @ParameterizedTest
  @CsvSource({
    "1,2,3,false",
    "1,2,0,false",
    "1,2,9,false",
    "1,0,9,true",
    "1,0,0,true",
    "7,8,9,true"
  })
  void epochsSkipOnlyIfNoMajorityHasRunWithoutABreak(long a, long b, long c, boolean skips) {
    elect(testPartition, 1, 2, 3);
    testPartition.submitOne(spec());

    elect(testPartition, a, b, c);

    assertThat(testPartition.lease().getEpoch() > 1).isEqualTo(skips);
  }

  @Test
  void aBackupFromBeforeTheFirstRollCallSharesNoEpochWithItsOriginal() {
    TestPartition restored = new TestPartition();
    testPartition.submitOne(spec());
    restored.submitOne(spec());
    restored.restore();
    elect(testPartition, 1, 2, 3);
    elect(restored, 7, 8, 9);

    assertThat(restored.lease().getEpoch()).isNotEqualTo(testPartition.lease().getEpoch());
  }

  @Test
  void aRestartThatALeaderOutlivedIsNoBreakLaterOn() {
    elect(testPartition, 1, 2, 3);
    testPartition.submitOne(spec());
    testPartition.apply(Commands.newBuilder().setRollCall(rollCall(1, 0, 9)));

    elect(testPartition, 0, 2, 9);

    assertThat(testPartition.lease().getEpoch()).isEqualTo(1);
  }

  /** The leader of term 7 called the roll of four. That of term 9 hears two of the three left. */
  @ParameterizedTest
  @CsvSource({"5,7,2,false", "5,8,2,true", "5,7,9,true", "4,7,2,true"})
  void aRemovalCountsOnlyIfItsLeaderHadCalledTheRoll(
      byte format, int removedInTerm, long b, boolean skips) {
    testPartition.format = format;
    RollCall.Builder four = rollCall(1, 2, 3).putVoters("d", 4).setSeed(random.nextLong());
    testPartition.apply(Commands.newBuilder().setRollCall(four.setTerm(7)));
    testPartition.submitOne(spec());

    RollCall.Builder three = rollCall(1, b, 0).setSeed(random.nextLong()).setTerm(9);
    testPartition.apply(Commands.newBuilder().setRollCall(three.setMembersTerm(removedInTerm)));

    assertThat(testPartition.lease().getEpoch() > 1).isEqualTo(skips);
  }

  @Test
  void aLeaseOutlivesABranchAndItsJobSkipsOnce() {
    elect(testPartition, 1, 2, 3);
    testPartition.submitOne(spec());
    Lease first = testPartition.lease();
    restartAll(testPartition);

    assertThat(testPartition.release(first)).isEqualTo(Ruling.RULING_ACCEPTED);
    Lease second = testPartition.lease();
    testPartition.release(second);
    Lease third = testPartition.lease();

    assertThat(second.getEpoch()).isGreaterThan(1_000);
    assertThat(third.getEpoch()).isEqualTo(second.getEpoch() + 1);
    assertThat(third.getAttempt()).isEqualTo(3);
  }

  @Test
  void idsAndEpochsKeepRisingAndStayShortThroughManyBranches() {
    elect(testPartition, 1, 2, 3);
    JobId last = testPartition.submitOne(spec().setPriority(1));
    int epoch = 0;
    for (int i = 0; i < 600; i++) {
      restartAll(testPartition);
      JobId id = testPartition.submitOne(spec().setPriority(-1));
      assertThat(id.batch()).isGreaterThan(last.batch() + (1L << 32));
      assertThat(JobId.parse(id.toString(), 1)).isEqualTo(id);
      Lease lease = testPartition.lease();
      assertThat(lease.getEpoch()).isBetween(epoch + 1, 1 << 30);
      testPartition.release(lease);
      last = id;
      epoch = lease.getEpoch();
    }
    assertThat(last.toString()).hasSizeLessThanOrEqualTo(15);
  }

  /** As when machines are resumed from snapshots of their memory. */
  @Test
  void twoLeadersWhoFollowOneHistoryUnbrokenShareNoId() {
    TestPartition twin = new TestPartition();
    Commands.Builder first = Commands.newBuilder().setRollCall(rollCall(1, 2, 3).setSeed(1));
    testPartition.apply(first);
    twin.apply(first);

    elect(testPartition, 1, 2, 3);
    elect(twin, 1, 2, 3);

    assertThat(Math.abs(testPartition.submitOne(spec()).batch() - twin.submitOne(spec()).batch()))
        .isGreaterThan(1L << 32);
  }

  @Test
  void jobsStoredBeforeTheFirstRollCallKeepTheirIdsAndEpochs() {
    JobId old = testPartition.submitOne(spec());
    elect(testPartition, 1, 2, 3);

    Lease lease = testPartition.lease();

    assertThat(lease.getJobId()).isEqualTo(old.toString());
    assertThat(lease.getEpoch()).isEqualTo(1);
  }

  /** Format 6 took it for none. */
  @ParameterizedTest
  @CsvSource({"7, true", "6, false"})
  void aLossBeforeTheFirstRollCallCounts(byte format, boolean counts) {
    var sweep = SweepDefinition.newBuilder().setIndexes("1-3").setTotal(3);
    long old = testPartition.submit(TestPartition.sweep(spec(), sweep));
    testPartition.format = format;

    RollCall.Builder call = rollCall(1, 0, 0).setSeed(1).setTerm(100_002).setLossTerm(100_000);
    testPartition.apply(Commands.newBuilder().setRollCall(call));

    long later = testPartition.submit(TestPartition.sweep(spec(), sweep));
    var both = PartsQuery.newBuilder().addBatches(old).addBatches(later);
    assertThat(testPartition.query(Query.newBuilder().setParts(both)).getPartsList())
        .map(Part::getMayLackRuns)
        .containsExactly(counts, false);
  }

  @Test
  void anOldSweepsPartThatArrivesAfterABranchSkipsToo() {
    TestPartition part = new TestPartition(1, 2);
    elect(part, 1, 2, 3);
    restartAll(part);
    BatchHeader.Builder header = BatchHeader.newBuilder().setSpec(spec()).setSubmittedMs(1);
    header.getSweepBuilder().setIndexes("1-2000").setTotal(2_000).setSpread(true);
    long sweep = BatchIds.of(1, 0, true, true);

    part.order(
        Order.newBuilder()
            .setDeliver(Notice.newBuilder().setSequence(1).setSweep(sweep).setInstall(header)));

    assertThat(part.lease().getEpoch()).isGreaterThan(1_000);
  }

  /** An addressee that heard the lost history would ignore a notice with one of its numbers. */
  @Test
  void noticesAfterABranchFollowAllThatALostHistorySent() {
    TestPartition lost = new TestPartition(0, 2);
    TestPartition restored = new TestPartition(0, 2);
    var sweep = SweepDefinition.newBuilder().setIndexes("1-2000").setTotal(2_000).setSpread(true);
    elect(lost, 1, 2, 3);
    elect(restored, 1, 2, 3);
    lost.order(TestPartition.sweep(spec(), sweep));
    long lastHeard = lost.order(TestPartition.sweep(spec(), sweep)).getNotice();

    restartAll(restored);

    assertThat(restored.order(TestPartition.sweep(spec(), sweep)).getNotice())
        .isGreaterThan(lastHeard);
  }

  private void restartAll(TestPartition partition) {
    elect(partition, random.nextLong(), random.nextLong(), random.nextLong());
  }

  private void elect(TestPartition partition, long a, long b, long c) {
    partition.apply(
        Commands.newBuilder().setRollCall(rollCall(a, b, c).setSeed(random.nextLong())));
  }

  private static RollCall.Builder rollCall(long a, long b, long c) {
    return RollCall.newBuilder().putAllVoters(Map.of("a", a, "b", b, "c", c));
  }
}
