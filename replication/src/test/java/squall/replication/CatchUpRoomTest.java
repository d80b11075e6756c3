package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;

/** A voter that needs a snapshot of every partition, and whose disk is short. */
class CatchUpRoomTest {
  private static final int PARTITIONS = 8;
  private static final long REPLICA_BYTES = 64 * 8_000;
  private static final long RESERVE_BYTES = 200_000;
  private static final String TOO_LITTLE = "Server c has too little disk to catch up on ";

  private final SimCluster cluster =
      SimCluster.of(
          3, PARTITIONS, 3, new Tuning(90_000, 4_000, 8 << 10, 1 << 20, 4 << 10, 200_000));
  private final Box a = cluster.box("a");
  private final Box c = cluster.box("c");
  private final SimDisk disk = c.host.disk();
  private long capacityBytes;

  CatchUpRoomTest() {
    writeToEach(64);
    cluster.world.runFor(15_000);
    c.kill();
    cluster.world.runFor(5_000);
    writeToEach(4);
    cluster.world.runFor(15_000);
  }

  @Test
  void withRoomForOneSnapshotItTakesThemInTurn() {
    startWithFree(2 * REPLICA_BYTES);

    withoutFilling(() -> a.view().healthy());

    assertThat(c.node().counters().snapshotsInstalled()).isGreaterThanOrEqualTo(PARTITIONS);
    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void withRoomForNoneItSaysSoAndCarriesOnOnceThereIsSome() {
    startWithFree(REPLICA_BYTES / 2);

    withoutFilling(this::saysThatAllLackRoom);

    assertNothingIsSent();
    assertThat(saysThatAllLackRoom()).isTrue();
    leaveFree(2 * REPLICA_BYTES);
    withoutFilling(() -> a.view().healthy());
    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void anEstimateThatIsFarTooHighDoesNotKeepItWaiting() {
    overestimate();
    startWithFree(2 * REPLICA_BYTES);

    withoutFilling(() -> a.view().healthy());

    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void whatItTriedInVainItTriesAgainOnceThereIsMoreRoom() {
    overestimate();
    startWithFree(REPLICA_BYTES * 3 / 4);

    withoutFilling(this::saysThatAllLackRoom);

    assertThat(sentBytes()).isBetween(REPLICA_BYTES, PARTITIONS * REPLICA_BYTES);
    assertNothingIsSent();
    leaveFree(2 * REPLICA_BYTES);
    withoutFilling(() -> a.view().healthy());
  }

  @Test
  void aSnapshotWhoseRoomGoesIsGivenUpBeforeTheDiskIsFull() {
    startWithFree(RESERVE_BYTES + REPLICA_BYTES * 5 / 4);
    cluster.within(20_000, () -> freeBytes() < RESERVE_BYTES + REPLICA_BYTES);
    leaveFree(RESERVE_BYTES / 2);

    withoutFilling(this::saysThatAllLackRoom);

    assertNothingIsSent();
  }

  /** A sender holds a view of its store, and gives no space back while it does. */
  @Test
  void whileItsDiskIsFullItIsSentNothing() {
    startWithFree(10 * REPLICA_BYTES);
    cluster.within(20_000, () -> freeBytes() < 9 * REPLICA_BYTES);
    disk.setCapacity(0);
    cluster.world.runFor(5_000);

    assertNothingIsSent();

    disk.setCapacity(1L << 40);
    assertThat(cluster.settle().problems()).isEmpty();
  }

  private void overestimate() {
    cluster.others(c).forEach(box -> box.host.disk().setOverestimate(20));
    cluster.world.runFor(20_000);
  }

  private boolean saysThatAllLackRoom() {
    return a.view().problems().stream().anyMatch(p -> p.startsWith(TOO_LITTLE + "8 partitions"));
  }

  /** But for the directory, which is tiny. */
  private void assertNothingIsSent() {
    long before = sentBytes();
    cluster.world.runFor(90_000);
    assertThat(sentBytes()).isLessThan(before + 1_000);
  }

  private long sentBytes() {
    return cluster.others(c).stream()
        .mapToLong(box -> box.node().counters().snapshotBytesSent())
        .sum();
  }

  private void withoutFilling(BooleanSupplier goal) {
    cluster.within(
        90_000,
        () -> {
          assertThat(freeBytes()).isGreaterThan(RESERVE_BYTES / 16);
          return goal.getAsBoolean();
        });
  }

  private void leaveFree(long bytes) {
    capacityBytes = disk.usedBytes() + bytes;
    disk.setCapacity(capacityBytes);
  }

  private long freeBytes() {
    return capacityBytes - disk.usedBytes();
  }

  private void startWithFree(long bytes) {
    leaveFree(bytes);
    c.start();
    cluster.world.runFor(50);
    c.node().setDiskReserve(RESERVE_BYTES);
  }

  private void writeToEach(int entries) {
    for (int i = 0; i < entries * PARTITIONS; i++) {
      int partition = i % PARTITIONS;
      var _ = cluster.<Answer>await(done -> cluster.propose(a, partition, 8_000, done));
    }
  }
}
