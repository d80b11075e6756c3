package squall.rig.servers;

import io.grpc.StatusRuntimeException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import squall.api.AdminGrpc;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.ServerStatus;
import squall.client.Channels;
import squall.client.ConnectionSettings;
import squall.client.FrameChannel;
import squall.client.ServerUrl;

/** Asks one particular server what it knows of the cluster. */
public final class Statuses implements AutoCloseable {
  private static final long PATIENCE_MS = 2_000;

  private final Channels channels;

  public Statuses(ConnectionSettings cluster) {
    channels = new Channels(cluster, 1);
  }

  /** Empty if it does not answer. */
  Optional<ClusterStatus> from(ServerUrl server) {
    FrameChannel channel = channels.open(server);
    try {
      return Optional.of(
          AdminGrpc.newBlockingStub(channel)
              .withDeadlineAfter(PATIENCE_MS, TimeUnit.MILLISECONDS)
              .getCluster(ClusterStatusRequest.getDefaultInstance()));
    } catch (StatusRuntimeException _) {
      return Optional.empty();
    } finally {
      channel.close();
    }
  }

  /** Whether a server has caught up and serves, by its own account. */
  boolean serves(ServerUrl server) {
    return from(server).flatMap(status -> ifUp(status, server)).isPresent();
  }

  static Optional<ServerStatus> ifUp(ClusterStatus cluster, ServerUrl server) {
    return cluster.getServersList().stream()
        .filter(each -> !each.getLeaving())
        .filter(
            each ->
                each.getState().equals("up")
                    && ServerProcess.standsFor(ServerUrl.parse(each.getUrl()), server))
        .findFirst();
  }

  @Override
  public void close() {
    channels.close();
  }
}
