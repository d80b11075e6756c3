package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.server.TestCluster;
import squall.server.ToyMachine;
import squall.server.config.FrontConfig;
import squall.server.config.Thresholds;

class FullServerTest {
  @Test
  void vanishedMachinesGiveUpTheirPlacesOnlyAsFarAsRoomIsShort() {
    Thresholds thresholds = Thresholds.DEFAULT.withConnections(20);
    var config = new FrontConfig(30_000, 0, 256 << 20, Long.MAX_VALUE, 1 << 20, thresholds);
    TestCluster cluster = new TestCluster(1, 1, 3, config);
    List<ToyMachine> fleet =
        IntStream.range(0, 20)
            .mapToObj(number -> new ToyMachine(cluster, 0, ToyMachine.hello("m" + number, 1)))
            .toList();
    cluster.advance(10_000);
    assertThat(cluster.front(0).workers()).isEqualTo(20);

    fleet.subList(0, 10).forEach(ToyMachine::vanish);
    cluster.advance(10_000);

    assertThat(cluster.front(0).workers()).isEqualTo(15);
  }
}
