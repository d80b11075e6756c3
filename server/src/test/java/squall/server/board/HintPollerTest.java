package squall.server.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.server.TestCluster;
import squall.server.ToyMachine;

/** Each of three servers leads one partition, and keeps 960 slots busy from it. */
class HintPollerTest {
  private static final int SERVERS = 3;
  private static final int MACHINES = 360;

  private final TestCluster cluster = new TestCluster(1, SERVERS, SERVERS, TestCluster.DEFAULTS);

  @BeforeEach
  void machinesEndTheirJobsAtAllTimes() {
    var sweep = SubmitSweepRequest.newBuilder().setJob(job()).setIndexes("1-100000");
    var _ = cluster.call(cluster.front(0).jobs()::submitSweep, sweep.build());
    for (int number = 0; number < MACHINES; number++) {
      var _ = new ToyMachine(cluster, number % SERVERS, ToyMachine.hello("m" + number, 8));
      cluster.advance(41);
    }
    cluster.advance(2_000);
  }

  /** A front asks its own partition more often, which takes no message. */
  @Test
  void otherServersAreAskedForMereCountsTenTimesASecond() {
    int before = queries();
    cluster.advance(5_000);

    assertThat(queries() - before).isLessThan(5 * SERVERS * (11 * (SERVERS - 1) + 25));
  }

  @Test
  void aNewKindOfJobReachesAnotherServersMachineAtOnce() {
    var hello = ToyMachine.hello("rare", 100).putLabels("rig", "yes").setDedicated(true);
    var rare = new ToyMachine(cluster, 1, hello);
    List<Long> waitsMs = IntStream.range(0, 20).mapToObj(_ -> waitOfAJobForMs(rare)).toList();

    assertThat(waitsMs).allMatch(ms -> ms < 50);
  }

  private long waitOfAJobForMs(ToyMachine machine) {
    cluster.advance(233);
    JobSpec.Builder job = job().putRequire("rig", "yes").setPriority(1);
    int before = machine.granted.size();
    var _ =
        cluster.call(
            cluster.front(0).jobs()::submit, SubmitRequest.newBuilder().addJobs(job).build());
    long submittedMs = cluster.world().nowMs();
    cluster.world().runUntil(() -> machine.granted.size() > before, 1_000);
    return cluster.world().nowMs() - submittedMs;
  }

  private static JobSpec.Builder job() {
    return JobSpec.newBuilder().addCommand("15000");
  }

  private int queries() {
    return IntStream.range(0, SERVERS).map(number -> cluster.partition(number).queries()).sum();
  }
}
