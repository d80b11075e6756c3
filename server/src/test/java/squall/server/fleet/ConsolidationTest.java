package squall.server.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.ToyFleet.job;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Drain;
import squall.api.Selector;
import squall.api.SetFleetRequest;
import squall.api.SetQueueRequest;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.ToyFleet;
import squall.server.ToyMachine;

class ConsolidationTest {
  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMachineStaysWhileItsJobIsHeld(boolean byQueue) {
    List<Selector> holds = new ArrayList<>();
    for (int machine = 0; machine < 2; machine++) {
      String id = fleet.submit(job("q", 3_600_000), 1).getFirst();
      holds.add(
          (byQueue ? Selector.newBuilder().setQueue("q") : Selector.newBuilder().setId(id))
              .build());
      fleet.submit(job("filler", 20_000), 7);
      fleet.add(1, 8);
    }
    holds.forEach(jobs -> act(Verb.VERB_HOLD, jobs));
    cluster.advance(30_000);
    cluster.call(
        cluster.front(0).fleets()::setFleet,
        SetFleetRequest.newBuilder().setConsolidate(true).build());
    cluster.advance(60_000);
    assertThat(fleet.machines).noneMatch(ToyMachine::isGone);

    holds.forEach(jobs -> act(Verb.VERB_RELEASE, jobs));
    cluster.advance(60_000);
    assertThat(fleet.machines).filteredOn(ToyMachine::isGone).hasSize(1);
    assertThat(fleet.running()).hasSize(2);
  }

  @Test
  void aMachineThatLeavesInItsOwnTimeCanStillBeSentAwayAtOnce() {
    for (int machine = 0; machine < 2; machine++) {
      fleet.submit(job("q", 3_600_000), 1);
      fleet.submit(job("filler", 20_000), 7);
      fleet.add(1, 8);
    }
    fleet.machines.forEach(machine -> machine.lingers = true);
    set(SetFleetRequest.newBuilder().setConsolidate(true));
    cluster.advance(60_000);
    assertThat(fleet.machines).noneMatch(ToyMachine::isGone);

    for (String name : List.of("m0", "m1")) {
      set(SetFleetRequest.newBuilder().setDrain(Drain.newBuilder().setMachine(name).setNow(true)));
    }
    cluster.advance(5_000);
    assertThat(fleet.machines).allMatch(ToyMachine::isGone);
  }

  @Test
  void noMachineLeavesWhileAQueueRunsMoreThanItsCap() {
    for (int machine = 0; machine < 2; machine++) {
      fleet.submit(job("q", 3_600_000), 1);
      fleet.submit(job("filler", 20_000), 7);
      fleet.add(1, 8);
    }
    var cap = SetQueueRequest.newBuilder().setName("q").setMaxRunning(1).build();
    cluster.call(cluster.front(0).fleets()::setQueue, cap);
    set(SetFleetRequest.newBuilder().setConsolidate(true));
    cluster.advance(60_000);

    assertThat(fleet.running()).hasSize(2);
  }

  private void set(SetFleetRequest.Builder settings) {
    cluster.call(cluster.front(0).fleets()::setFleet, settings.build());
  }

  private void act(Verb verb, Selector jobs) {
    cluster.call(
        cluster.front(0).jobs()::act,
        ActRequest.newBuilder().setVerb(verb).setSelector(jobs).build());
  }
}
