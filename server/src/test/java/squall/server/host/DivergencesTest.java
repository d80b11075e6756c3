package squall.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.core.state.StateHashes.Comparison;

class DivergencesTest {
  @Test
  void aReplicaThatOnceDifferedMakesTheClusterUnhealthy() throws IOException {
    WholeServer server = new WholeServer(1);
    server.divergences.compared(1, new Comparison("b", 7, true));
    assertThat(status(server).getHealthy()).isTrue();

    server.divergences.compared(1, new Comparison("b", 12, false));
    server.divergences.compared(1, new Comparison("b", 17, true));

    assertThat(status(server).getHealthy()).isFalse();
    assertThat(status(server).getProblemsList())
        .singleElement()
        .asString()
        .contains("a and b", "partition 1", "entry 12");
  }

  private static ClusterStatus status(WholeServer server) {
    return server.call("GetCluster", ClusterStatusRequest.newBuilder(), ClusterStatus.class);
  }
}
