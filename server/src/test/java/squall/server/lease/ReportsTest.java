package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.CompleteRequest;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRequest;
import squall.api.ReleaseRequest;
import squall.api.SubmitRequest;
import squall.server.TestCluster;

/** What a worker reports reaches the job's partition. */
final class ReportsTest {
  private final TestCluster cluster = new TestCluster(1, 1, 1, TestCluster.DEFAULTS);
  private final LeasesService service = cluster.front(0).leases();
  private final Lease lease = lease();

  @Test
  void aResultKeepsItsRunTime() {
    CompleteRequest.Builder result =
        CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());

    cluster.call(service::complete, result.setRanMs(1_234).build());

    assertThat(loggedRanMs()).containsExactly(1_234L);
  }

  @Test
  void aHandBackKeepsItsRunTime() {
    ReleaseRequest.Builder handBack =
        ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());

    cluster.call(service::release, handBack.setRanMs(5_678).build());

    assertThat(loggedRanMs()).containsExactly(5_678L);
  }

  private List<Long> loggedRanMs() {
    return cluster.partition(0).finishes().stream()
        .map(it -> it.hasCompleted() ? it.getCompleted() : it.getReleased())
        .map(it -> it.getRanMs())
        .toList();
  }

  private Lease lease() {
    JobSpec.Builder job = JobSpec.newBuilder().addCommand("test");
    cluster.call(cluster.front(0).jobs()::submit, SubmitRequest.newBuilder().addJobs(job).build());
    LeaseRequest room =
        LeaseRequest.newBuilder().setWorker("w").setSlots(1).setWaitMs(1_000).build();
    return cluster.call(service::acquire, room).getLeases(0);
  }
}
