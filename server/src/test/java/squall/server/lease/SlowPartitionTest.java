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
import squall.api.Renewal;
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
  void resultsWaitForASlowPartitionAndEnterItsLogOnce() {
    List<ServerMessage> heard = new ArrayList<>();
    StreamObserver<WorkerMessage> stream = greet(heard::add);
    cluster.partition(0).setCommitMs(9_000);
    for (int id = 0; id < 20; id++) {
      WorkerMessage.Builder message = WorkerMessage.newBuilder();
      Lease lease = leases.get(id);
      message
          .addReportsBuilder()
          .setId(id)
          .getCompleteBuilder()
          .setId(lease.getJobId())
          .setEpoch(1);
      stream.onNext(message.build());
      cluster.advance(200);
    }
    assertThat(heard).as("why it waits").anyMatch(ServerMessage::getBehind);
    cluster.advance(20_000);

    assertThat(heard).flatMap(ServerMessage::getRejectedList).isEmpty();
    assertThat(heard).flatMap(ServerMessage::getAcceptedList).hasSize(20);
    assertThat(cluster.partition(0).finishes()).hasSize(20);
    stream.onCompleted();
  }

  @Test
  void aRenewalDoesNotWaitForTheEntriesThatAreInFlight() {
    List<RenewalAnswer> heard = new ArrayList<>();
    StreamObserver<WorkerMessage> stream = greet(it -> heard.addAll(it.getRenewalsList()));
    cluster.partition(0).setCommitMs(20_000);
    for (int id = 1; id <= 6; id++) {
      WorkerMessage.Builder message = WorkerMessage.newBuilder();
      String job = leases.get(id).getJobId();
      message.getRenewalBuilder().setId(id).addLeasesBuilder().setJobId(job).setEpoch(1);
      stream.onNext(message.build());
      cluster.advance(500);
    }
    cluster.advance(22_000);
    stream.onNext(WorkerMessage.newBuilder().setRenewal(Renewal.newBuilder().setId(7)).build());
    cluster.advance(100);

    assertThat(heard)
        .filteredOn(answer -> !answer.getUnconfirmed())
        .extracting(RenewalAnswer::getId)
        .containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void singleCallsAreToldInSecondsThatTheOutcomeIsUnknown() {
    cluster.partition(0).setCommitMs(15_000);
    JobSpec job = JobSpec.newBuilder().addCommand("test").build();
    CompletableFuture<?> submission =
        cluster.start(
            cluster.front(0).jobs()::submit, SubmitRequest.newBuilder().addJobs(job).build());
    CompletableFuture<?> save = saveAll().getFirst();
    cluster.advance(7_100);

    assertThat(List.of(submission, save))
        .extracting(call -> Status.fromThrowable(call.exceptionNow()).getCode())
        .containsOnly(Status.Code.UNAVAILABLE);
  }

  private StreamObserver<WorkerMessage> greet(Consumer<ServerMessage> listener) {
    StreamObserver<WorkerMessage> stream = service.work(listening(listener));
    stream.onNext(
        WorkerMessage.newBuilder().setHello(ToyMachine.hello("w", JOBS).setProtocol(3)).build());
    return stream;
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
