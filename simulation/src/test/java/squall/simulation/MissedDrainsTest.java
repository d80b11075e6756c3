package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.simulation.Lab.ENDLESS;
import static squall.simulation.Lab.LEASE_MS;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Done;
import squall.api.Drain;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.SetFleetRequest;
import squall.platform.sim.Host.Crash;
import squall.replication.Node;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Wire;

/** A drain holds, and its wait is not cut short, whatever becomes of a machine's server. */
final class MissedDrainsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aServerThatWasPausedDuringADrainGivesThatMachineNoJob(long seed) {
    Lab lab = new Lab(seed, Setup.standard(3));
    SimServer paused = lab.servers().getFirst();
    List<Reply<LeaseReply>> replies = pullAsDesk(lab, paused);
    lab.sim.runFor(1_000);

    var _ = drainDeskAndSubmitDuringAPause(lab, paused);

    assertThat(replies).map(Reply::code).containsExactly(Status.Code.DEADLINE_EXCEEDED);
    assertThat(lab.callAt(paused, Lab.acquire(1)).value().getLeasesList()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void norDoesOneThatTheDrainsServerCannotReach(long seed) {
    Lab lab = new Lab(seed, Setup.standard(3));
    SimServer far = lab.servers().getFirst();
    SimServer other = lab.anyBut(far);
    lab.stage.world().network().cut(far.host(), other.host());
    lab.stage.world().network().cut(other.host(), far.host());
    lab.sim.runFor(10_000 + 130 * seed);
    lab.submit(ENDLESS);

    var drain = SetFleetRequest.newBuilder().setDrain(Drain.newBuilder().setMachine("by-hand"));
    var _ =
        lab.<Done>callAt(other, (front, caller) -> front.fleets().setFleet(drain.build(), caller))
            .value();

    assertThat(lab.callAt(far, Lab.acquire(1)).value().getLeasesList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void norDoesOneThatWasPausedTwiceRunning(long seed) {
    Lab lab = new Lab(seed, Setup.standard(3));
    SimServer paused = lab.servers().getFirst();
    lab.sim.runFor(1_000);
    paused.host().pause();
    lab.sim.runFor(2_500);
    paused.host().resume();
    List<Reply<LeaseReply>> replies = pullAsDesk(lab, paused);
    lab.sim.runFor(10);

    var _ = drainDeskAndSubmitDuringAPause(lab, paused);

    assertOnlyAnotherMachineGetsTheJob(lab, paused, replies);
  }

  @ParameterizedTest
  @CsvSource({"1,3,1,0", "2,3,1,3000", "1,5,2,0", "2,5,2,1500", "3,5,2,3000", "4,5,2,6000"})
  void norDoesOneWhoseCutEndsJustAfterTheDrain(long seed, int servers, int cutOff, int beforeMs) {
    Lab lab = new Lab(seed, Setup.standard(3).withServers(servers));
    List<SimServer> few = lab.servers().subList(0, cutOff);
    List<SimServer> rest = lab.servers().subList(cutOff, servers);
    lab.sim.runFor(1_000 + 130 * seed);
    List<Reply<LeaseReply>> replies = pullAsDesk(lab, few.getFirst());
    lab.sim.runFor(100);
    var network = lab.stage.world().network();
    for (SimServer far : few) {
      rest.forEach(other -> network.cut(far.host(), other.host()));
      rest.forEach(other -> network.cut(other.host(), far.host()));
    }
    lab.sim.runFor(beforeMs);

    var _ = drainDeskAndSubmit(lab, rest.getFirst());
    network.heal();
    lab.sim.runFor(3_000);

    assertOnlyAnotherMachineGetsTheJob(lab, few.getFirst(), replies);
  }

  private static void assertOnlyAnotherMachineGetsTheJob(
      Lab lab, SimServer server, List<Reply<LeaseReply>> desksReplies) {
    assertThat(desksReplies)
        .noneMatch(it -> it.code() == Status.Code.OK && it.value().getLeasesCount() > 0);
    assertThat(lab.callAt(server, Lab.acquire(1)).value().getLeasesList()).hasSize(1);
  }

  /** The list gains the reply. */
  private static List<Reply<LeaseReply>> pullAsDesk(Lab lab, SimServer server) {
    var pull = LeaseRequest.newBuilder().setWorker("desk").setSlots(1).setWaitMs(20_000).build();
    List<Reply<LeaseReply>> replies = new ArrayList<>();
    Wire.Call<LeaseReply> acquire = (front, caller) -> front.leases().acquire(pull, caller);
    lab.sim.wire().call(server, acquire, replies::add);
    return replies;
  }

  /** Returns the job's ID. */
  private static String drainDeskAndSubmitDuringAPause(Lab lab, SimServer paused) {
    SimServer other = lab.anyBut(paused);
    paused.host().pause();
    lab.sim.runFor(2_500);
    String job = drainDeskAndSubmit(lab, other);
    paused.host().resume();
    lab.sim.runFor(3_000);
    return job;
  }

  private static String drainDeskAndSubmit(Lab lab, SimServer other) {
    var drain = SetFleetRequest.newBuilder().setDrain(Drain.newBuilder().setMachine("desk"));
    var _ =
        lab.<Done>callAt(other, (front, caller) -> front.fleets().setFleet(drain.build(), caller))
            .value();
    return lab.callAt(other, lab.submission(1, ENDLESS).call()).value().getIds(0);
  }

  @Test
  void aMachineIsUnaccountedForAfterItsServerHasLeft() {
    Lab lab = new Lab(Setup.standard(4));
    SimServer staying = lab.servers().getFirst();
    SimServer leaving = lab.servers().getLast();
    lab.busyWorkers(1, 1);
    lab.sim.runFor(2 * LEASE_MS);
    assertThat(fleetAt(lab, staying).getUnaccounted()).isFalse();
    lab.submit(ENDLESS);
    Lease lease = lab.callAt(leaving, Lab.acquire(1)).value().getLeases(0);

    Node node = Lab.node(staying);
    lab.sim.servers().retire(leaving, Crash.POWER_LOSS);
    lab.sim.runFor(3_000);
    node.removeServer(leaving.name(), true, Runnable::run, _ -> {});
    lab.sim.await("the server to go", () -> node.members().size() == 3);

    assertThat(fleetAt(lab, staying).getUnaccounted()).isTrue();
    assertThat(lab.isLive(lease)).isTrue();
    lab.sim.runFor(2 * LEASE_MS);
    assertThat(fleetAt(lab, staying).getUnaccounted()).isFalse();
  }

  private static Fleet fleetAt(Lab lab, SimServer server) {
    FleetRequest all = FleetRequest.getDefaultInstance();
    return lab.<Fleet>callAt(server, (front, caller) -> front.fleets().getFleet(all, caller))
        .value();
  }
}
