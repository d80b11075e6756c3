package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.simulation.client.Script;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;
import squall.simulation.fault.Fault;
import squall.simulation.fault.Nemesis;

/** No server is rebooted, restored or lost, so nothing can have been forgotten. */
final class MovingReplicasTest {
  @Test
  void noEpochSkipsWhenServersPauseWhileOneIsAdded() {
    for (long seed = 1; seed <= 200; seed++) {
      Lab lab = new Lab(seed, Setup.standard(4));
      List<String> ids = new ArrayList<>();
      for (int i = 0; i < 12; i++) {
        ids.add(lab.submit(Script.lasting(10)));
      }

      new Nemesis(lab.stage, lab.sim.servers(), new ArrayList<>()).cause(Fault.ADDED_SERVER);
      for (int pause = 0; pause < 4; pause++) {
        lab.sim.runFor(lab.stage.between(0, 1_500));
        SimServer server = lab.stage.any(lab.servers());
        server.host().pause();
        lab.sim.runFor(2_000);
        server.host().resume();
      }
      lab.sim.runFor(5_000);
      lab.sim.awaitHealthy();
      lab.worker(12);
      lab.sim.awaitEnd();

      assertThat(ids)
          .as("epochs of seed %d", seed)
          .map(id -> lab.truth.job(id).getEpoch())
          .allMatch(epoch -> epoch < 1_000);
    }
  }
}
