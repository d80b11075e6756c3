package squall.worker.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.api.Fleet;

class NetworkLinkTest {
  @Test
  void aCountThatLeavesOutALateMachineIsNotWhole() {
    Fleet.Builder fleet = Fleet.newBuilder();
    fleet.getTotalBuilder().setMachines(1);

    assertThat(NetworkLink.census(fleet.build()).whole()).isTrue();
    assertThat(NetworkLink.census(fleet.setLateMachines(1).build()).whole()).isFalse();
  }
}
