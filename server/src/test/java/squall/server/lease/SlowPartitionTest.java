package squall.server.lease;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.api.CheckpointRequest;
import squall.api.Done;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseRequest;
import squall.api.RenewRequest;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.call.Refusal;

/** A partition that commits slowly is sent fewer checkpoints, and all else as before. */
final class SlowPartitionTest {
  private static final int JOBS = 100;
  private static final ByteString DATA = ByteString.copyFrom(new byte[8 << 10]);

  private final TestCluster cluster = new TestCluster(1, 1, 1, TestCluster.DEFAULTS);
  private final LeasesService service = cluster.front(0).leases();
  private final List<Lease> leases = new ArrayList<>();
  private int sequence;

  @BeforeEach
  void lease() {
    JobSpec job = JobSpec.newBuilder().addCommand("test").build();
    cluster.call(
        cluster.front(0).jobs()::submit,
        SubmitRequest.newBuilder().addAllJobs(Collections.nCopies(JOBS, job)).build());
    LeaseRequest room = LeaseRequest.newBuilder().setWorker("w").setSlots(JOBS).build();
    leases.addAll(cluster.call(service::acquire, room).getLeasesList());
  }

  @Test
  void checkpointsAreTurnedAwayWithAHintBeforeAWorkerWouldLosePatience() {
    slowDown();
    List<CompletableFuture<Done>> saves = saveAll();
    cluster.advance(2_500);

    assertThat(saves).allMatch(CompletableFuture::isDone);
    List<Throwable> refusals =
        saves.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(CompletableFuture::exceptionNow)
            .toList();
    assertThat(refusals)
        .hasSizeBetween(JOBS / 2, JOBS - 1)
        .allMatch(
            refusal ->
                requireNonNull(Status.trailersFromThrowable(refusal))
                    .containsKey(Refusal.PUSHBACK_MS));
  }

  @Test
  void renewalsPassTheCheckpointsThatAreHeldBackAndNameWhatIsLost() {
    slowDown();
    List<CompletableFuture<Done>> saves = saveAll();
    RenewRequest.Builder renewal = RenewRequest.newBuilder();
    leases.forEach(lease -> renewal.addLeasesBuilder().setJobId(lease.getJobId()).setEpoch(1));
    LeaseRef stale = renewal.getLeasesBuilder(JOBS / 2).setEpoch(-1).build();

    assertThat(cluster.call(service::renew, renewal.build()).getLostList()).containsExactly(stale);
    assertThat(saves.getLast()).isNotDone();
  }

  @Test
  void allCheckpointsAreTakenOnceItIsQuickAgain() {
    slowDown();
    cluster.partition(0).setCommitMs(10);
    List<CompletableFuture<Done>> saves = saveAll();
    cluster.advance(1_400);

    assertThat(saves).allSatisfy(save -> assertThat(save).isCompleted());
  }

  private void slowDown() {
    cluster.partition(0).setCommitMs(600);
    for (int round = 0; round < 4; round++) {
      saveAll();
      cluster.advance(2_500);
    }
  }

  private List<CompletableFuture<Done>> saveAll() {
    CheckpointRequest.Builder save =
        CheckpointRequest.newBuilder().setEpoch(1).setSequence(++sequence).setData(DATA);
    return leases.stream()
        .map(lease -> save.setId(lease.getJobId()).build())
        .map(request -> cluster.<CheckpointRequest, Done>start(service::saveCheckpoint, request))
        .toList();
  }
}
