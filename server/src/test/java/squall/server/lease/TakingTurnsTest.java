package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Renewal;
import squall.api.ServerMessage;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.api.WorkerStatus;
import squall.core.model.EncodedLeases;
import squall.platform.Loop;
import squall.server.TestCluster;
import squall.server.ToyMachine;
import squall.server.call.Caller;
import squall.server.call.SocketLoop;

/** In a large fleet the workers' loops work one after another, and callers' loops never wait. */
class TakingTurnsTest {
  private static final int SLOTS = 250;
  private static final int RENEWALS = 30;

  private final TestCluster cluster = new TestCluster(1, 1, 4, TestCluster.DEFAULTS);
  private final Loop clock = cluster.world().newLoop("sockets");

  @Test
  void eachWorkersLoopIsAnsweredAndReadsOnlyInItsOwnTurns() {
    fillTheFleet();
    List<Machine> machines = IntStream.range(0, 3).mapToObj(this::withJobs).toList();

    renew(machines);

    for (Machine machine : machines) {
      assertThat(machine.confirmations).isEqualTo(RENEWALS);
      long turn = turnAt(machine.answeredMs.getFirst());
      assertThat(machine.answeredMs).allMatch(ms -> turnAt(ms) == turn);
      assertThat(machine.restsUntilMs).hasSize(RENEWALS).allMatch(ms -> turnAt(ms) == turn);
    }
    assertThat(machines).map(it -> turnAt(it.answeredMs.getFirst())).doesNotHaveDuplicates();
  }

  /** A loop begins to read just before its beat. */
  private static long turnAt(long ms) {
    return Math.round(ms / 10.0) % 3;
  }

  @Test
  void aWorkerOnACallersLoopMakesItRestNoLongerThanABeat() {
    fillTheFleet();
    Machine machine = withJobs(SocketLoop.OF_CALLERS);

    renew(List.of(machine));

    assertThat(machine.confirmations).isEqualTo(RENEWALS);
    assertThat(machine.longestRestMs).isBetween(1L, 10L);
  }

  @Test
  void aNewMachinesFirstJobWaitsForNoTurn() {
    fillTheFleet();
    Machine busy = withJobs(0);
    submit("waiting", 20);

    for (int number = 0; number < 10; number++) {
      Machine joined = new Machine(number % 3, "new" + number, 0);
      busy.renew();
      cluster.advance(117);
      busy.renew();
      joined.offer(1);
      cluster.advance(30);
      assertThat(joined.leases).hasSize(1);
    }
  }

  @Test
  void savesThatComeFromAnotherServerGetCreditBeforeAnyTurn() {
    fillTheFleet();
    Machine moved = withJobs(0);
    WorkerMessage.Builder asking = WorkerMessage.newBuilder();
    asking.addWantedBuilder().setBytes(4_000);

    moved.renew();
    moved.stream.onNext(asking.build());
    cluster.advance(12);
    assertThat(moved.credits).isOne();
    assertThat(moved.confirmations).isZero();

    moved.stream.onNext(asking.build());
    cluster.advance(12);
    assertThat(moved.credits).as("later ones ride on other answers").isOne();
  }

  private void fillTheFleet() {
    for (int number = 0; number < 500; number++) {
      var _ = new Machine(SocketLoop.OF_CALLERS, "full" + number, SLOTS);
    }
    cluster.advance(2_100);
  }

  private Machine withJobs(int loopNumber) {
    Machine machine = new Machine(loopNumber, "m" + loopNumber, 0);
    machine.offer(8);
    submit("for" + loopNumber, 8);
    assertThat(machine.leases).hasSize(8);
    return machine;
  }

  private void submit(String name, int jobs) {
    for (int key = 0; key < jobs; key++) {
      var request = SubmitRequest.newBuilder().setKey(name + "k" + key);
      request.addJobs(JobSpec.newBuilder().addCommand("true"));
      var _ = cluster.call(cluster.front(0).jobs()::submit, request.build());
    }
    cluster.advance(500);
  }

  private void renew(List<Machine> machines) {
    machines.forEach(Machine::forget);
    for (int sent = 0; sent < RENEWALS; sent++) {
      machines.forEach(Machine::renew);
      cluster.advance(207);
    }
  }

  private final class Machine implements StreamObserver<ServerMessage> {
    final List<Lease> leases = new ArrayList<>();
    final List<Long> answeredMs = new ArrayList<>();
    final List<Long> restsUntilMs = new ArrayList<>();
    final StreamObserver<WorkerMessage> stream;
    long longestRestMs;
    long confirmations;
    int credits;

    Machine(int loopNumber, String name, int busySlots) {
      Context withLoop =
          Context.ROOT.withValue(Caller.LOOP, new SocketLoop(clock, this::rest, loopNumber));
      Context outer = withLoop.attach();
      stream = cluster.front(0).leases().work(this);
      withLoop.detach(outer);
      stream.onNext(
          WorkerMessage.newBuilder()
              .setHello(ToyMachine.hello(name, SLOTS).setProtocol(Limits.WORK_PROTOCOL))
              .setStatus(WorkerStatus.newBuilder().setBusySlots(busySlots))
              .build());
    }

    private void rest(long untilMs) {
      restsUntilMs.add(untilMs);
      longestRestMs = Math.max(longestRestMs, untilMs - clock.nowMs());
    }

    void offer(int slots) {
      stream.onNext(
          WorkerMessage.newBuilder().setOffer(Offer.newBuilder().setSlots(slots)).build());
    }

    void forget() {
      answeredMs.clear();
      restsUntilMs.clear();
    }

    void renew() {
      Renewal.Builder renewal = Renewal.newBuilder().setId(1);
      for (Lease lease : leases) {
        renewal.addLeases(
            LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch()));
      }
      stream.onNext(WorkerMessage.newBuilder().setRenewal(renewal).build());
    }

    @Override
    public void onNext(ServerMessage message) {
      answeredMs.add(clock.nowMs());
      credits += message.getCreditsCount();
      leases.addAll(EncodedLeases.asReceived(message).getLeasesList());
      confirmations +=
          message.getRenewalsList().stream().filter(it -> !it.getUnconfirmed()).count();
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}
