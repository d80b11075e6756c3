package squall.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.AddServerRequest;
import squall.api.AdminGrpc;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.Done;
import squall.cli.Desk;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.config.ClusterFolder;
import squall.server.host.http.LoopbackServer;

class ClusterAddTest {
  private static final String ADDED = "d=127.0.0.1:7404";

  /** The status may be a cut-off server's, which still lists one that was dropped. */
  @ParameterizedTest
  @CsvSource({
    "The cluster already has a server named d., true",
    "Server f already has the address 127.0.0.1:7405., false"
  })
  void onlyOneRefusalConfirmsThatAServerIsListed(
      String refusal, boolean listed, @TempDir Path parent) throws IOException {
    Path dir = parent.resolve("prod");
    new Desk(Map.of()).run("cluster", "init", "--dir=" + dir, "--no-tls", "--server=" + ADDED);
    var admin = new Admin(new ClusterFolder(dir).config().id(), refusal);
    try (var server =
        new LoopbackServer(null, ForkJoinPool.commonPool(), List.of(admin.bindService()))) {
      Desk desk = new Desk(Map.of("SQUALL_SERVERS", server.url(), "SQUALL_TOKEN", "t"));
      Files.move(dir.resolve("d"), parent.resolve("moved"));

      Desk.Run run = desk.run("cluster", "add", "--dir=" + dir, "--server=" + ADDED);

      assertThat(run.err()).contains(listed ? "Server d is listed" : refusal);
      assertThat(run.exitCode() == 0).isEqualTo(listed);
    }
  }

  private static final class Admin extends AdminGrpc.AdminImplBase {
    private final ClusterStatus.Builder status = ClusterStatus.newBuilder();
    private final String refusal;

    Admin(String cluster, String refusal) {
      this.refusal = refusal;
      Server server = Addresses.server(ADDED, null, false);
      status
          .setClusterId(cluster)
          .addServersBuilder()
          .setName(server.name())
          .setUrl(server.url())
          .setPeerAddress(server.peerAddress())
          .setZone(server.zone());
    }

    @Override
    public void getCluster(ClusterStatusRequest request, StreamObserver<ClusterStatus> to) {
      to.onNext(status.build());
      to.onCompleted();
    }

    @Override
    public void addServer(AddServerRequest request, StreamObserver<Done> to) {
      to.onError(Status.FAILED_PRECONDITION.withDescription(refusal).asRuntimeException());
    }
  }
}
