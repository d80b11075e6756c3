package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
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
  void aWaitDoesNotBelieveACutOffServerThatNeverHeardOfTheLeavingOne() throws IOException {
    ClusterStatus leaving = status("a", "a", "b", "c", "d");
    ClusterStatus cutOff = status("", "a", "b", "c");
    ClusterStatus left = status("a", "a", "b", "c");
    Scripted admin = new Scripted(List.of(leaving, cutOff, leaving, left));
    try (LoopbackServer server =
        new LoopbackServer(null, ForkJoinPool.commonPool(), List.of(admin.bindService()))) {
      Desk desk = new Desk(Map.of("SQUALL_SERVERS", server.url(), "SQUALL_TOKEN", "t"));

      Desk.Run remove = desk.run("cluster", "remove", "d", "--wait");

      assertThat(remove.err()).contains("Server d has left");
      assertThat(admin.reads).hasValue(4);
    }
  }

  private static ClusterStatus status(String leader, String... servers) {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    status.addPartitionsBuilder().setLeader(leader);
    List.of(servers).forEach(name -> status.addServersBuilder().setName(name));
    return status.build();
  }

  private static final class Scripted extends AdminGrpc.AdminImplBase {
    final AtomicInteger reads = new AtomicInteger();
    private final List<ClusterStatus> statuses;

    Scripted(List<ClusterStatus> statuses) {
      this.statuses = statuses;
    }

    @Override
    public void removeServer(RemoveServerRequest request, StreamObserver<Done> to) {
      to.onNext(Done.getDefaultInstance());
      to.onCompleted();
    }

    @Override
    public void getCluster(ClusterStatusRequest request, StreamObserver<ClusterStatus> to) {
      to.onNext(statuses.get(reads.getAndIncrement()));
      to.onCompleted();
    }
  }
}
