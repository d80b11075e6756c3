package squall.rig.fleet;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import squall.client.Channels;
import squall.client.ServerUrl;
import squall.worker.grpc.GrpcLink;

/**
 * The connections of the simulated machines on one loop: one for each stream, or shared in turn.
 */
final class Sockets implements GrpcLink.Lender {
  private final Channels channels;
  private final EventLoop loop;
  private final int sharedForEachServer;
  private final AtomicInteger connections;
  private final Set<ManagedChannel> open = new HashSet<>();
  private final Map<ServerUrl, ArrayDeque<ManagedChannel>> shared = new HashMap<>();

  Sockets(Channels channels, EventLoop loop, int sharedForEachServer, AtomicInteger connections) {
    this.channels = channels;
    this.loop = loop;
    this.sharedForEachServer = sharedForEachServer;
    this.connections = connections;
  }

  @Override
  public ManagedChannel open(ServerUrl server) {
    if (sharedForEachServer == 0) {
      return connect(server);
    }
    ArrayDeque<ManagedChannel> pool = shared.computeIfAbsent(server, _ -> new ArrayDeque<>());
    ManagedChannel channel = pool.size() < sharedForEachServer ? connect(server) : pool.remove();
    pool.add(channel);
    if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      channel.resetConnectBackoff();
    }
    return channel;
  }

  @Override
  public void done(ManagedChannel channel) {
    if (sharedForEachServer == 0) {
      open.remove(channel);
      channel.shutdownNow();
    }
  }

  void close() {
    open.forEach(ManagedChannel::shutdownNow);
  }

  /** With no pings of its own, or a vanished machine would not be silent. */
  private ManagedChannel connect(ServerUrl server) {
    ManagedChannel channel =
        channels
            .builder(server)
            .eventLoopGroup(loop)
            .channelFactory(() -> new CountedSocket(connections))
            .keepAliveTime(Long.MAX_VALUE, TimeUnit.NANOSECONDS)
            .build();
    open.add(channel);
    return channel;
  }
}
