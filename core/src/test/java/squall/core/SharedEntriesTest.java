package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Lease;
import squall.core.model.EarlierEntries;
import squall.core.model.EntryLayout;
import squall.core.proto.Commands;
import squall.core.proto.Grant;
import squall.core.proto.Order;
import squall.core.proto.Replies;
import squall.core.proto.Ruling;

/** An entry may hold the shipments of several servers. */
class SharedEntriesTest {
  private final TestPartition partition = new TestPartition();

  @Test
  void eachShipmentHasItsOwnRepliesAndKeepsItsOwnCheckpoints() {
    partition.submit(TestPartition.jobs(spec(), 2));
    List<Lease> leases = partition.lease(2);
    Lease stale = leases.get(0).toBuilder().setEpoch(9).build();

    List<Replies> replies =
        partition.applyTogether(
            saving(leases.get(0), "first"), saving(stale, "stale"), saving(leases.get(1), "last"));
    partition.letLeasesLapse();

    assertThat(replies)
        .map(each -> each.getSaves(0))
        .containsExactly(Ruling.RULING_ACCEPTED, Ruling.RULING_STALE, Ruling.RULING_ACCEPTED);
    assertThat(partition.lease(2))
        .map(lease -> lease.getCheckpoint().getData().toStringUtf8())
        .containsExactly("first", "last");
  }

  @Test
  void aRecallTakesBackOnlyItsOwnShipmentAndHintsShowTheWholeEntry() {
    partition.submit(TestPartition.jobs(spec(), 5));

    List<Replies> replies = partition.applyTogether(granting(7, 1), granting(8, 2));
    partition.order(Order.newBuilder().setRecall(7));

    assertThat(replies).allMatch(each -> each.getHints().getLanes(0).getWaiting() == 2);
    assertThat(partition.hints().getLanes(0).getWaiting()).isEqualTo(3);
  }

  @Test
  void aShipmentThatSharesAnEntryWithItsRecallLeasesNothing() {
    partition.submit(TestPartition.jobs(spec(), 5));
    Commands recall = Commands.newBuilder().addOrders(Order.newBuilder().setRecall(7)).build();

    var _ =
        partition.applyTogether(
            granting(7, 1), granting(8, 2), EntryLayout.encode(recall, List.of()));

    assertThat(partition.hints().getLanes(0).getWaiting()).isEqualTo(3);
  }

  @Test
  void renewalsAndCheckpointsOfTheLastReleaseAreReplayed() {
    partition.format = EarlierEntries.LAST_FORMAT;
    partition.submitOne(spec());
    Lease lease = partition.lease();
    partition.advance(TestPartition.LEASE_MS - 1_000);
    assertThat(partition.renew(lease)).isTrue();
    partition.advance(TestPartition.LEASE_MS - 1_000);
    assertThat(partition.checkpoint(lease, 1, "old")).isEqualTo(Ruling.RULING_ACCEPTED);

    partition.format = EntryLayout.FORMAT;
    partition.letLeasesLapse();
    assertThat(partition.lease().getCheckpoint().getData().toStringUtf8()).isEqualTo("old");
  }

  private ByteString saving(Lease lease, String text) {
    ByteString data = ByteString.copyFromUtf8(text);
    return EntryLayout.encode(
        Commands.newBuilder().addSaves(partition.save(lease, 1, data)).build(), List.of(data));
  }

  private ByteString granting(long shipment, int jobs) {
    Grant.Builder grant =
        Grant.newBuilder().setLane(partition.hints().getLanes(0).getId()).setCount(jobs);
    Commands.Builder commands = Commands.newBuilder().setShipment(shipment).setHintsSince(0);
    return EntryLayout.encode(
        commands.setLeaseMs(TestPartition.LEASE_MS).addGrants(grant).build(), List.of());
  }
}
