package squall.rig.fleet;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import squall.client.Channels;
import squall.client.FrameChannel;
import squall.client.ServerUrl;
import squall.worker.network.NetworkLink;

/**
 * The connections of the simulated machines on one loop: one for each stream, or shared in turn.
 */
final class Sockets implements NetworkLink.Lender {
  private final Channels channels;
  private final EventLoop loop;
  private final int sharedForEachServer;
  private final AtomicInteger connections;
  private final Set<FrameChannel> open = new HashSet<>();
  private final Map<ServerUrl, ArrayDeque<FrameChannel>> shared = new HashMap<>();
  private List<ServerUrl> listed = List.of();

  Sockets(Channels channels, EventLoop loop, int sharedForEachServer, AtomicInteger connections) {
    this.channels = channels;
    this.loop = loop;
    this.sharedForEachServer = sharedForEachServer;
    this.connections = connections;
  }

  @Override
  public FrameChannel open(ServerUrl server, boolean holdsLeases) {
    if (sharedForEachServer == 0) {
      return connect(server, holdsLeases);
    }
    ArrayDeque<FrameChannel> pool = shared.computeIfAbsent(server, _ -> new ArrayDeque<>());
    FrameChannel channel =
        pool.size() < sharedForEachServer ? connect(server, holdsLeases) : pool.remove();
    pool.add(channel);
    return channel;
  }

  @Override
  public void done(FrameChannel channel) {
    if (sharedForEachServer == 0) {
      open.remove(channel);
      channel.close();
    }
  }

  @Override
  public List<ServerUrl> listed() {
    return listed;
  }

  void close() {
    open.forEach(FrameChannel::close);
  }

  private FrameChannel connect(ServerUrl server, boolean holdsLeases) {
    FrameChannel channel =
        channels.openForWorker(server, holdsLeases, loop, () -> new CountedSocket(connections));
    channel.onServers(urls -> listed = urls);
    open.add(channel);
    return channel;
  }
}
