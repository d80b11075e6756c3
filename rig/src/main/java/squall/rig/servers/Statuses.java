package squall.rig.servers;

import io.grpc.StatusRuntimeException;
import java.util.List;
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
import squall.rig.check.Zones;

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

  /** By the first of these servers that answers. */
  public Zones zones(List<ServerUrl> servers) {
    return fromAny(servers).map(Zones::in).orElse(Zones.NONE);
  }

  /** How many there are, or 0 if none of these servers answers. */
  public int partitions(List<ServerUrl> servers) {
    return fromAny(servers).map(ClusterStatus::getPartitionsCount).orElse(0);
  }

  Optional<ClusterStatus> fromAny(List<ServerUrl> servers) {
    return servers.stream().map(this::from).flatMap(Optional::stream).findFirst();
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
