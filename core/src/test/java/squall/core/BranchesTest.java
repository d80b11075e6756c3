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
  private final TestPartition shard = new TestPartition();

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
    elect(shard, 1, 2, 3);
    shard.submitOne(spec());

    elect(shard, a, b, c);

    assertThat(shard.lease().getEpoch() > 1).isEqualTo(skips);
  }

  @Test
  void aBackupFromBeforeTheFirstRollCallSharesNoEpochWithItsOriginal() {
    TestPartition restored = new TestPartition();
    shard.submitOne(spec());
    restored.submitOne(spec());
    restored.restore();
    elect(shard, 1, 2, 3);
    elect(restored, 7, 8, 9);

    assertThat(restored.lease().getEpoch()).isNotEqualTo(shard.lease().getEpoch());
  }

  @Test
  void aRestartThatALeaderOutlivedIsNoBreakLaterOn() {
    elect(shard, 1, 2, 3);
    shard.submitOne(spec());
    shard.apply(Commands.newBuilder().setRollCall(rollCall(1, 0, 9)));

    elect(shard, 0, 2, 9);

    assertThat(shard.lease().getEpoch()).isEqualTo(1);
  }

  /** The leader of term 7 called the roll of four. That of term 9 hears two of the three left. */
  @ParameterizedTest
  @CsvSource({"5,7,2,false", "5,8,2,true", "5,7,9,true", "4,7,2,true"})
  void aRemovalCountsOnlyIfItsLeaderHadCalledTheRoll(
      byte format, int removedInTerm, long b, boolean skips) {
    shard.format = format;
    RollCall.Builder four = rollCall(1, 2, 3).putVoters("d", 4).setSeed(random.nextLong());
    shard.apply(Commands.newBuilder().setRollCall(four.setTerm(7)));
    shard.submitOne(spec());

    RollCall.Builder three = rollCall(1, b, 0).setSeed(random.nextLong()).setTerm(9);
    shard.apply(Commands.newBuilder().setRollCall(three.setMembersTerm(removedInTerm)));

    assertThat(shard.lease().getEpoch() > 1).isEqualTo(skips);
  }

  @Test
  void aLeaseOutlivesABranchAndItsJobSkipsOnce() {
    elect(shard, 1, 2, 3);
    shard.submitOne(spec());
    Lease first = shard.lease();
    restartAll(shard);

    assertThat(shard.release(first)).isEqualTo(Ruling.RULING_ACCEPTED);
    Lease second = shard.lease();
    shard.release(second);
    Lease third = shard.lease();

    assertThat(second.getEpoch()).isGreaterThan(1_000);
    assertThat(third.getEpoch()).isEqualTo(second.getEpoch() + 1);
    assertThat(third.getAttempt()).isEqualTo(3);
  }

  @Test
  void idsAndEpochsKeepRisingAndStayShortThroughManyBranches() {
    elect(shard, 1, 2, 3);
    JobId last = shard.submitOne(spec().setPriority(1));
    int epoch = 0;
    for (int i = 0; i < 600; i++) {
      restartAll(shard);
      JobId id = shard.submitOne(spec().setPriority(-1));
      assertThat(id.batch()).isGreaterThan(last.batch() + (1L << 32));
      assertThat(JobId.parse(id.toString(), 1)).isEqualTo(id);
      Lease lease = shard.lease();
      assertThat(lease.getEpoch()).isBetween(epoch + 1, 1 << 30);
      shard.release(lease);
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
    shard.apply(first);
    twin.apply(first);

    elect(shard, 1, 2, 3);
    elect(twin, 1, 2, 3);

    assertThat(Math.abs(shard.submitOne(spec()).batch() - twin.submitOne(spec()).batch()))
        .isGreaterThan(1L << 32);
  }

  @Test
  void jobsStoredBeforeTheFirstRollCallKeepTheirIdsAndEpochs() {
    JobId old = shard.submitOne(spec());
    elect(shard, 1, 2, 3);

    Lease lease = shard.lease();

    assertThat(lease.getJobId()).isEqualTo(old.toString());
    assertThat(lease.getEpoch()).isEqualTo(1);
  }

  /** Format 6 took it for none. */
  @ParameterizedTest
  @CsvSource({"7, true", "6, false"})
  void aLossBeforeTheFirstRollCallCounts(byte format, boolean counts) {
    var sweep = SweepDefinition.newBuilder().setIndexes("1-3").setTotal(3);
    long old = shard.submit(TestPartition.sweep(spec(), sweep));
    shard.format = format;

    RollCall.Builder call = rollCall(1, 0, 0).setSeed(1).setTerm(100_002).setLossTerm(100_000);
    shard.apply(Commands.newBuilder().setRollCall(call));

    long later = shard.submit(TestPartition.sweep(spec(), sweep));
    var both = PartsQuery.newBuilder().addBatches(old).addBatches(later);
    assertThat(shard.query(Query.newBuilder().setParts(both)).getPartsList())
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
