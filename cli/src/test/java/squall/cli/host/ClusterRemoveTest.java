package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.AdminGrpc;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.Done;
import squall.api.RemoveServerRequest;
import squall.cli.Desk;
import squall.server.host.http.LoopbackServer;

@Timeout(60)
class ClusterRemoveTest {
  @Test
  void aWaitOutlastsAnOutageAndTakesNoStaleWordThatTheServerHasLeft() throws IOException {
    CutOff admin = new CutOff();
    try (LoopbackServer server =
        new LoopbackServer(null, ForkJoinPool.commonPool(), List.of(admin.bindService()))) {
      Desk desk =
          new Desk(
              Map.of(
                  "SQUALL_SERVERS", server.url(), "SQUALL_TOKEN", "t", "SQUALL_RETRY_FOR", "1s"));

      Desk.Run remove = desk.run("cluster", "remove", "d", "--wait");

      assertThat(remove.exitCode()).isZero();
      assertThat(remove.err()).containsSubsequence("Still waiting", "Server d has left");
    }
  }

  /** It never heard of d, and for longer than a call is repeated cannot make sure. */
  private static final class CutOff extends AdminGrpc.AdminImplBase {
    private final Supplier<Stopwatch> asked = Suppliers.memoize(Stopwatch::createStarted);

    @Override
    public void removeServer(RemoveServerRequest request, StreamObserver<Done> to) {
      to.onNext(Done.getDefaultInstance());
      to.onCompleted();
    }

    @Override
    public void getCluster(ClusterStatusRequest request, StreamObserver<ClusterStatus> to) {
      if (request.getLeaving().equals("d") && asked.get().elapsed().toSeconds() < 4) {
        to.onError(Status.UNAVAILABLE.withDescription("No leader.").asRuntimeException());
        return;
      }
      ClusterStatus.Builder stale = ClusterStatus.newBuilder();
      stale.addServersBuilder().setName("a");
      stale.addPartitionsBuilder().setLeader("a");
      to.onNext(stale.build());
      to.onCompleted();
    }
  }
}
