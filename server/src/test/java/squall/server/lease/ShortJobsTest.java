package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.ToyMachine;
import squall.server.config.FrontConfig;
import squall.server.config.Thresholds;

/** A crowded server gathers what it sends, but not at the cost of slots that turn over quickly. */
class ShortJobsTest {
  private static final int MACHINES = 20;
  private static final int SLOTS = 5;
  private static final int JOB_MS = 503;

  @Test
  void aSlotWaitsAboutABeatForItsNextJob() {
    var crowded = new Thresholds(MACHINES, 0, 20_000, 1, 0.4, 0.15, Integer.MAX_VALUE);
    var config = new FrontConfig(30_000, 0, 256 << 20, Long.MAX_VALUE, 1 << 20, crowded);
    TestCluster cluster = new TestCluster(1, 1, 3, config);
    JobSpec job = JobSpec.newBuilder().addCommand("" + JOB_MS).build();
    for (int call = 0; call < 12; call++) {
      cluster.call(
          cluster.front(0).jobs()::submit,
          SubmitRequest.newBuilder().addAllJobs(Collections.nCopies(500, job)).build());
    }
    List<ToyMachine> fleet =
        IntStream.range(0, MACHINES)
            .mapToObj(number -> new ToyMachine(cluster, 0, ToyMachine.hello("m" + number, SLOTS)))
            .toList();
    cluster.advance(3_000);
    int before = granted(fleet);
    cluster.advance(20_000);

    double turnMs = 20_000.0 * MACHINES * SLOTS / (granted(fleet) - before);
    assertThat(turnMs - JOB_MS).isLessThan(22);
  }

  private static int granted(List<ToyMachine> fleet) {
    return fleet.stream().mapToInt(machine -> machine.granted.size()).sum();
  }
}
