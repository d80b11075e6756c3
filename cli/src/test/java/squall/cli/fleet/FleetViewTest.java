package squall.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.api.Fleet;

class FleetViewTest {
  @Test
  void aListThatLeavesMachinesOutSaysSo() {
    Fleet.Builder fleet = Fleet.newBuilder();
    fleet.addMachinesBuilder().getHelloBuilder().setWorker("w1");

    fleet.getTotalBuilder().setMachines(1);
    assertThat(FleetView.of(fleet.build())).doesNotContain("more");
    fleet.getTotalBuilder().setMachines(1_201);
    assertThat(FleetView.of(fleet.build())).contains("idle\nand 1,200 more.");
  }
}
