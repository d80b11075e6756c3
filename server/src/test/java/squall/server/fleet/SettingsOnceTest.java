package squall.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.ToyFleet.job;

import io.grpc.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Drain;
import squall.api.Fleet;
import squall.api.FleetRequest;
import squall.api.GroupRequest;
import squall.api.SetFleetRequest;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.fleet.service.FleetsService;

/** A setting that was confirmed stands, and no server shows an older one. */
class SettingsOnceTest {
  private static final Drain MACHINE = Drain.newBuilder().setMachine("m").build();
  private static final FleetRequest ALL = FleetRequest.getDefaultInstance();
  private static final GroupRequest SPOT = GroupRequest.newBuilder().setName("spot").build();

  private final ToyFleet toys = new ToyFleet();
  private final TestCluster cluster = toys.cluster;
  private final FleetsService first = cluster.front(0).fleets();
  private final FleetsService second = cluster.front(1).fleets();

  private static SetFleetRequest.Builder keyed(String key) {
    return SetFleetRequest.newBuilder().setKey(key);
  }

  private Fleet afterALateCopy(SetFleetRequest.Builder earlier, SetFleetRequest.Builder later) {
    cluster.call(first::setFleet, earlier.build());
    cluster.call(first::setFleet, later.build());
    cluster.call(second::setFleet, earlier.build());
    return cluster.call(second::getFleet, ALL);
  }

  @Test
  void aLateCopyLiftsNoBrake() {
    assertThat(afterALateCopy(keyed("1").setBraked(false), keyed("2").setBraked(true)).getBraked())
        .isTrue();
  }

  @Test
  void aLateCopyLiftsNoDrainAndRestoresNone() {
    Fleet drained = afterALateCopy(keyed("1").setUndrain(MACHINE), keyed("2").setDrain(MACHINE));
    assertThat(drained.getDrainsList()).containsExactly(MACHINE);
    Fleet lifted = afterALateCopy(keyed("3").setDrain(MACHINE), keyed("4").setUndrain(MACHINE));
    assertThat(lifted.getDrainsList()).isEmpty();
  }

  @Test
  void eachPartOfACallIsMadeOnce() {
    var all = keyed("1").setDrain(MACHINE).setConsolidate(true).setBraked(true);
    cluster.call(first::setFleet, all.build());
    Fleet fleet = cluster.call(second::getFleet, ALL);
    assertThat(fleet.getBraked() && fleet.getConsolidate() && fleet.getDrainsCount() == 1).isTrue();

    fleet =
        afterALateCopy(all, keyed("2").setUndrain(MACHINE).setConsolidate(false).setBraked(false));
    assertThat(fleet.getBraked() || fleet.getConsolidate() || fleet.getDrainsCount() > 0).isFalse();
  }

  @Test
  void aLateCopyRaisesNoCapAndNoPool() {
    var cap = SetQueueRequest.newBuilder().setName("q");
    var wide = cap.setKey("1").setMaxRunning(50).build();
    cluster.call(first::setQueue, wide);
    cluster.call(first::setQueue, cap.setKey("2").setMaxRunning(1).build());
    assertThat(cluster.call(second::setQueue, wide).getMaxRunning()).isEqualTo(1);

    var pool = SetPoolRequest.newBuilder().setName("q");
    var large = pool.setKey("1").setSize(50).build();
    assertThat(cluster.call(first::setPool, large).getSize()).isEqualTo(50);
    cluster.call(first::setPool, pool.setKey("2").setSize(1).build());
    assertThat(cluster.call(second::setPool, large).getSize()).isEqualTo(1);
  }

  @Test
  void aKeyThatWasUsedForAnotherValueIsRefused() {
    cluster.call(first::setFleet, keyed("k").setBraked(true).build());
    cluster.call(first::setFleet, keyed("k").setConsolidate(true).build());

    for (var other : List.of(keyed("k").setBraked(false), keyed("k").setConsolidate(false))) {
      assertThat(cluster.refusal(second::setFleet, other.build()).getStatus().getCode())
          .isEqualTo(Status.Code.FAILED_PRECONDITION);
    }
  }

  @Test
  void aServerThatCannotHearTheBrakeShowsNoFleet() {
    cluster.partition(0).setDown(true);

    assertThat(cluster.refusal(second::getFleet, ALL).getStatus().getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(cluster.refusal(second::getGroup, SPOT).getStatus().getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void aServerThatCannotHearTheDrainsShowsNoFleet() {
    cluster.setDirectoryDown(true);

    assertThat(cluster.refusal(second::getFleet, ALL).getStatus().getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
  }

  @Test
  void figuresThatLackAPartitionSaySo() {
    toys.submit(job("q", 1_000), 5);
    assertThat(cluster.call(second::getFleet, ALL).getIncomplete()).isFalse();
    assertThat(cluster.call(second::getGroup, SPOT).getIncomplete()).isFalse();
    cluster.partition(2).setDown(true);

    assertThat(cluster.call(second::getFleet, ALL).getIncomplete()).isTrue();
    assertThat(cluster.call(second::getGroup, SPOT).getIncomplete()).isTrue();
  }
}
