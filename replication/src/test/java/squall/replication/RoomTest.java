package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.replication.SimCluster.Box;

/** A new replica never takes the room that a server's other replicas need to carry on. */
class RoomTest {
  private static final int PARTITIONS = 8;
  private static final long REPLICA_BYTES = 64 * 8_000;
  private static final long RESERVE_BYTES = 200_000;
  private static final String NO_ROOM = "No server has room above its disk reserve";

  private final SimCluster cluster =
      SimCluster.of(
          4, PARTITIONS, 3, new Tuning(12_000, 4_000, 8 << 10, 1 << 20, 4 << 10, 200_000));
  private final Box a = cluster.box("a");
  private final Box d = cluster.box("d");
  private final List<Box> rest = cluster.others(d);

  RoomTest() {
    for (int i = 0; i < 64 * PARTITIONS; i++) {
      int partition = i % PARTITIONS;
      var _ = cluster.<Answer>await(done -> cluster.propose(a, partition, 8_000, done));
    }
    cluster.world.runFor(15_000);
  }

  /** Each of the rest would need room for two more replicas, and has it for one. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRestTakeOverOnlyTheReplicasThatFit(boolean dies) {
    rest.forEach(box -> leaveRoom(box, REPLICA_BYTES * 3 / 2));
    if (dies) {
      d.kill();
    } else {
      assertThat(cluster.remove(a, d, false)).isInstanceOf(Answer.Value.class);
    }

    for (int i = 0; i < 600; i++) {
      cluster.world.runFor(100);
      assertThat(rest).allMatch(box -> box.node().freeDiskBytes() > RESERVE_BYTES);
    }

    assertThat(rest).allMatch(box -> box.node().heldHere().size() == 7);
    assertThat(a.view().problems()).anyMatch(text -> text.contains(NO_ROOM));
    cluster.write(a, 1);
    if (dies) {
      d.start();
    } else {
      addServer();
    }
    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void aReplicaWhoseRoomGoesWhileItIsSentStopsAtTheReserveAndGoesToANewServer() {
    d.kill();
    cluster.within(
        20_000, () -> a.view().partitions().stream().anyMatch(p -> !p.catchingUp().isEmpty()));
    rest.forEach(box -> leaveRoom(box, 20_000));

    for (int i = 0; i < 600; i++) {
      cluster.world.runFor(100);
      assertThat(rest).allMatch(box -> box.node().freeDiskBytes() > RESERVE_BYTES / 4);
    }

    cluster.write(a, 1);
    addServer();
    cluster.within(
        90_000, () -> a.view().partitions().stream().noneMatch(p -> p.voters().contains("d")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaThatDidNotFitIsSeldomSentAgainUntilThereIsMoreRoom(boolean onANewServer) {
    d.kill();
    cluster.within(
        20_000, () -> a.view().partitions().stream().anyMatch(p -> !p.catchingUp().isEmpty()));
    rest.forEach(box -> leaveRoom(box, REPLICA_BYTES / 2));

    int secondsAtTheReserve = 0;
    for (int i = 0; i < 600; i++) {
      cluster.world.runFor(1_000);
      secondsAtTheReserve += a.node().freeDiskBytes() < RESERVE_BYTES ? 1 : 0;
    }
    assertThat(secondsAtTheReserve).isLessThan(300);
    assertThat(a.view().problems()).anyMatch(text -> text.contains(NO_ROOM));

    if (onANewServer) {
      addServer();
    } else {
      rest.forEach(box -> leaveRoom(box, 100 * REPLICA_BYTES));
    }
    cluster.within(
        90_000, () -> a.view().partitions().stream().noneMatch(p -> p.voters().contains("d")));
  }

  @Test
  void aReplicaIsSentAgainAtOnceIfOtherFilesTookItsRoomForAMoment() {
    d.kill();
    cluster.within(
        20_000, () -> a.view().partitions().stream().anyMatch(p -> !p.catchingUp().isEmpty()));
    cluster.world.runFor(500);
    long capacity = a.host.disk().capacity();
    rest.forEach(box -> leaveRoom(box, -20_000));
    cluster.world.runFor(2_000);

    rest.forEach(box -> box.host.disk().setCapacity(capacity));

    cluster.within(
        90_000, () -> a.view().partitions().stream().noneMatch(p -> p.voters().contains("d")));
  }

  /** A store charges a replica that has many small values with the others' large ones. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anEstimateThatIsFarTooHighKeepsNoReplicaFromAServerWithRoom(int fitting) {
    rest.forEach(box -> box.host.disk().setOverestimate(20));
    rest.forEach(box -> leaveRoom(box, REPLICA_BYTES * fitting + REPLICA_BYTES / 2));
    d.kill();

    for (int i = 0; i < 900; i++) {
      cluster.world.runFor(100);
      assertThat(rest).allMatch(box -> box.node().freeDiskBytes() > RESERVE_BYTES);
    }

    assertThat(rest).allMatch(box -> box.node().heldHere().size() == 6 + fitting);
  }

  private void addServer() {
    Box added = cluster.newBox("");
    added.start();
    assertThat(cluster.add(a, added)).isInstanceOf(Answer.Value.class);
  }

  private static void leaveRoom(Box box, long bytes) {
    box.node().setDiskReserve(RESERVE_BYTES);
    box.host.disk().setCapacity(box.host.disk().usedBytes() + RESERVE_BYTES + bytes);
  }
}
