package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;
import squall.replication.Wires.Sent;

/** With one server gone, a process restart stops nothing, whatever was under way at that moment. */
class ProcessRestartTest {
  private final SimCluster cluster = SimCluster.of(3, 1, 3);
  private final Wires wires = new Wires(cluster.world);
  private final Box a = cluster.leader(0);
  private final Box b = cluster.others(a).get(0);
  private final Box c = cluster.others(a).get(1);

  @Test
  void itHasNeverHeardTheSuccessorThatIsBeingPromoted() {
    Box heir = beginToReplace(c);
    cluster.world.network().cut(heir.host, b.host);
    cluster.world.network().cut(b.host, heir.host);
    wires.await(sent -> sent.from(heir) && sent.isRaft());
    c.losePower();
    wires.await(sent -> sent.changesMembers(to -> to.getVotersList().contains(heir.name)));

    restart(b);

    assertServes(b);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneOfThoseLeftWasAwayWhileTheOtherBecameAVoter(boolean theNewOneRestarts) {
    Box heir = beginToReplace(c);
    cluster.world.network().isolate(b.host);
    cluster.within(5000, () -> votes(heir.name));
    c.losePower();
    cluster.within(5000, () -> !votes(c.name));
    assertThat(votes(b.name)).isTrue();

    a.losePower();
    restart(theNewOneRestarts ? heir : b);

    assertServes(heir);
  }

  @Test
  void aPollOfItsEarlierBootArrivesLate() {
    wires.block(sent -> sent.from(b) && sent.message().hasPoll());
    reboot(b);
    Sent late = wires.await(sent -> sent.from(b) && sent.to(c) && sent.message().hasPoll());
    wires.open();
    reboot(b);
    cluster.settle();

    a.losePower();
    b.kill();
    wires.deliver(late);
    cluster.world.runFor(10);
    b.start();

    assertServes(b);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebootedReplicaHasOnlyJustEndedItsPoll(boolean thatOneRestarts) {
    cluster.write(a, 1);
    wires.blockPulses();
    reboot(b);
    wires.await(sent -> sent.from(b) && sent.isRaft());

    a.losePower();
    restart(thatOneRestarts ? b : c);

    assertServes(b);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itHasYetToReachItsFloor(boolean empty) {
    SimDisk.Backup old = b.host.disk().backup();
    cluster.write(a, 3);
    cluster.world.runFor(200);
    wires.block(sent -> sent.to(b) && sent.message().hasAppend());
    b.losePower();
    if (empty) {
      b.host.disk().wipe();
    } else {
      b.host.disk().restore(old);
    }
    b.start();
    cluster.world.runFor(1000);

    a.losePower();
    restart(b);

    assertServes(b);
  }

  /** Returns as the successor begins to poll, which b does not hear. */
  private Box beginToReplace(Box leaving) {
    Box heir = cluster.newBox("");
    wires.block(sent -> sent.from(heir) && sent.to(b));
    heir.start();
    cluster.add(a, heir);
    a.node().removeServer(leaving.name, false, cluster.clients, _ -> {});
    wires.await(sent -> sent.from(heir) && sent.message().hasPoll());
    return heir;
  }

  private boolean votes(String server) {
    return a.view().partitions().getFirst().voters().contains(server);
  }

  private static void reboot(Box box) {
    box.losePower();
    box.start();
  }

  private void restart(Box box) {
    box.kill();
    wires.open();
    cluster.world.network().heal();
    box.start();
  }

  private void assertServes(Box via) {
    cluster.world.runFor(7000);
    assertThat(cluster.propose(via, 0)).isInstanceOf(Answer.Value.class);
    assertThat(cluster.query(via, 0)).isInstanceOf(Answer.Value.class);
  }
}
