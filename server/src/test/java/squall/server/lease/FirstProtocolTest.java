package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.ServerMessage;
import squall.api.SubmitSweepRequest;
import squall.api.WorkerMessage;
import squall.core.model.EncodedLeases;
import squall.server.TestCluster;
import squall.server.ToyMachine;

final class FirstProtocolTest {
  private final TestCluster cluster = new TestCluster(1, 1, 1, TestCluster.DEFAULTS);
  private final List<Lease> leases = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, unset FW; flash", "2, flash"})
  void noWorkerGivesOneJobsVariablesToASharedSetup(int protocol, String script) {
    JobSpec.Builder job = JobSpec.newBuilder().addCommand("test").setSetupScript("flash");
    job.putEnv("FW", "4.{index}").putEnv("LAB", "north");
    cluster.call(
        cluster.front(0).jobs()::submitSweep,
        SubmitSweepRequest.newBuilder().setJob(job).setIndexes("1-2").build());

    WorkerMessage.Builder hello = WorkerMessage.newBuilder();
    hello.setHello(ToyMachine.hello("w", 2).setProtocol(protocol)).getOfferBuilder().setSlots(2);
    cluster.front(0).leases().work(new Collector()).onNext(hello.build());
    cluster.advance(1_000);

    assertThat(leases).allMatch(lease -> lease.getSpec().getSetupScript().equals(script));
    assertThat(leases)
        .map(lease -> lease.getSpec().getEnvOrThrow("FW"))
        .containsExactlyInAnyOrder("4.1", "4.2");
  }

  private final class Collector implements StreamObserver<ServerMessage> {
    @Override
    public void onNext(ServerMessage message) {
      leases.addAll(EncodedLeases.asReceived(message).getLeasesList());
    }

    @Override
    public void onError(Throwable failure) {
      throw new AssertionError(failure);
    }

    @Override
    public void onCompleted() {}
  }
}
