package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.Done;
import squall.api.Drain;
import squall.api.Fleet;
import squall.api.FleetCounts;
import squall.api.FleetRequest;
import squall.api.FleetsGrpc;
import squall.api.SetFleetRequest;

@Timeout(60)
class DrainTest {
  @Test
  void aWaitThatASilentServerHoldsUpSaysSoOnce() throws IOException {
    Fleet.Builder silent = Fleet.newBuilder().addSilentServers("c");
    try (FakeCluster cluster =
        new FakeCluster(new Scripted(silent, silent, silent, Fleet.newBuilder()))) {
      Desk.Run drain = cluster.desk().run("fleet", "drain", "w1", "--wait");

      assertThat(drain.err()).containsOnlyOnce("Waiting for server c");
      assertThat(drain.out()).endsWith("Safe to stop.\n");
    }
  }

  @Test
  void aWaitOutlastsAMachineThatIsBusyOrOutOfTouch() throws IOException {
    Scripted fleets =
        new Scripted(
            counted(1, 0),
            counted(1, 0),
            counted(0, 0).setUnaccounted(true),
            counted(1, 0),
            counted(1, 1));
    try (FakeCluster cluster = new FakeCluster(fleets)) {
      assertThat(cluster.desk().run("fleet", "drain", "w1", "--wait").out())
          .endsWith("Safe to stop.\n");
      assertThat(fleets.reads).hasValue(5);
    }
  }

  @Test
  void aWaitForAZoneNeedsNoListOfItsMachinesButMissesNone() throws IOException {
    Scripted fleets =
        new Scripted(
            counted(20_000, 0),
            counted(19_999, 19_999).setUnaccounted(true),
            counted(20_000, 20_000));
    try (FakeCluster cluster = new FakeCluster(fleets)) {
      assertThat(cluster.desk().run("fleet", "drain", "zone=a", "--wait").out())
          .endsWith("Safe to stop.\n");
      assertThat(fleets.reads).hasValue(3);
    }
  }

  @Test
  void undrainSaysWhenAnotherDrainStillHolds() throws IOException {
    Fleet.Builder fleet = counted(1, 1).addDrains(Drain.newBuilder().setLabel("zone=a"));
    fleet.addMachinesBuilder().getHelloBuilder().setWorker("w1").putLabels("zone", "a");
    try (FakeCluster cluster = new FakeCluster(new Scripted(fleet))) {
      Desk.Run byName = cluster.desk().run("fleet", "undrain", "w1");
      assertThat(byName.out()).isEmpty();
      assertThat(byName.err()).contains("stays under that of zone=a");
      assertThat(cluster.desk().run("fleet", "undrain", "zone=a").out())
          .isEqualTo("No longer draining zone=a.\n");
    }
  }

  private static Fleet.Builder counted(int machines, int safe) {
    return Fleet.newBuilder()
        .setTotal(FleetCounts.newBuilder().setMachines(machines).setSafeToStop(safe));
  }

  /** Gives its answers in turn, and then the last again. */
  private static final class Scripted extends FleetsGrpc.FleetsImplBase {
    final AtomicInteger reads = new AtomicInteger();
    private final List<Fleet.Builder> answers;

    Scripted(Fleet.Builder... answers) {
      this.answers = List.of(answers);
    }

    @Override
    public void getFleet(FleetRequest request, StreamObserver<Fleet> to) {
      to.onNext(answers.get(Math.min(reads.getAndIncrement(), answers.size() - 1)).build());
      to.onCompleted();
    }

    @Override
    public void setFleet(SetFleetRequest request, StreamObserver<Done> to) {
      to.onNext(Done.getDefaultInstance());
      to.onCompleted();
    }
  }
}
