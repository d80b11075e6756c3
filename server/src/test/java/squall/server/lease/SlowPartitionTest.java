package squall.server.lease;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.api.CheckpointRequest;
import squall.api.Credit;
import squall.api.Done;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseRequest;
import squall.api.RenewRequest;
import squall.api.RenewalAnswer;
import squall.api.ServerMessage;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.server.TestCluster;
import squall.server.ToyMachine;
import squall.server.call.Refusal;

/** Workers that know nothing of credit meet plain bounds, which leave room for all else. */
final class SlowPartitionTest {
  private static final int JOBS = 100;
  private static final ByteString DATA = ByteString.copyFrom(new byte[256 << 10]);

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

  @AfterEach
  void everyBufferIsFreedOnceAllAreAnswered() {
    cluster.advance(10_000);
    assertThat(cluster.front(0).heldBytes()).isZero();
  }

  @Test
  void checkpointsAreTurnedAwayWithAHintBeforeAWorkerWouldLosePatience() {
    cluster.partition(0).setCommitMs(600);
    List<CompletableFuture<Done>> saves = saveAll();
    cluster.advance(2_500);

    assertThat(saves).allMatch(CompletableFuture::isDone);
    assertThat(saves)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeBetween(JOBS / 2, JOBS - 1)
        .allMatch(
            save ->
                Status.fromThrowable(save.exceptionNow()).getCode()
                    == Status.Code.RESOURCE_EXHAUSTED)
        .allMatch(
            save ->
                requireNonNull(Status.trailersFromThrowable(save.exceptionNow()))
                    .containsKey(Refusal.PUSHBACK_MS));
  }

  @Test
  void aSlowPartitionMakesWorkersWaitForCredit() {
    List<Credit> granted = new ArrayList<>();
    StreamObserver<WorkerMessage> stream = service.work(collecting(granted));
    stream.onNext(
        WorkerMessage.newBuilder().setHello(ToyMachine.hello("w2", 1).setProtocol(3)).build());
    Credit wanted = Credit.newBuilder().setQueue("q").setBytes(1 << 20).build();
    WorkerMessage asking =
        WorkerMessage.newBuilder().addAllWanted(Collections.nCopies(8, wanted)).build();
    stream.onNext(asking);
    cluster.advance(100);
    assertThat(granted).hasSize(8).containsOnly(wanted);

    slowDown();
    stream.onNext(asking);
    cluster.advance(100);
    assertThat(granted).hasSize(9);

    cluster.partition(0).setCommitMs(10);
    cluster.advance(15_000);
    assertThat(granted).hasSize(16);
  }

  @Test
  void aRenewalThatCommitsLateIsConfirmedWithTheNextAnswer() {
    List<RenewalAnswer> heard = new ArrayList<>();
    StreamObserver<WorkerMessage> stream =
        service.work(listening(message -> heard.addAll(message.getRenewalsList())));
    stream.onNext(
        WorkerMessage.newBuilder().setHello(ToyMachine.hello("w", JOBS).setProtocol(3)).build());
    cluster.partition(0).setCommitMs(2_700);
    Lease lease = leases.getFirst();
    for (int id = 1; id <= 2; id++) {
      WorkerMessage.Builder message = WorkerMessage.newBuilder();
      message
          .getRenewalBuilder()
          .setId(id)
          .addLeasesBuilder()
          .setJobId(lease.getJobId())
          .setEpoch(lease.getEpoch());
      stream.onNext(message.build());
      cluster.advance(5_000);
    }

    assertThat(heard)
        .extracting(RenewalAnswer::getId, RenewalAnswer::getUnconfirmed)
        .containsExactly(tuple(1L, true), tuple(1L, false), tuple(2L, true));
  }

  @Test
  void renewalsPassTheCheckpointsThatAreHeldBackAndNameWhatIsLost() {
    cluster.partition(0).setCommitMs(600);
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

  static StreamObserver<ServerMessage> collecting(List<Credit> granted) {
    return listening(message -> granted.addAll(message.getCreditsList()));
  }

  private static StreamObserver<ServerMessage> listening(Consumer<ServerMessage> listener) {
    return new StreamObserver<>() {
      @Override
      public void onNext(ServerMessage message) {
        listener.accept(message);
      }

      @Override
      public void onError(Throwable failure) {
        throw new AssertionError(failure);
      }

      @Override
      public void onCompleted() {}
    };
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
