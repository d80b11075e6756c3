package squall.rig.fleet;

import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicInteger;

/** A socket that is counted for as long as it is connected. */
final class CountedSocket extends NioSocketChannel {
  private final AtomicInteger connections;

  CountedSocket(AtomicInteger connections) {
    this.connections = connections;
  }

  @Override
  protected boolean doConnect(SocketAddress remote, SocketAddress local) throws Exception {
    boolean connected = super.doConnect(remote, local);
    if (connected) {
      count();
    }
    return connected;
  }

  @Override
  protected void doFinishConnect() throws Exception {
    super.doFinishConnect();
    count();
  }

  private void count() {
    connections.incrementAndGet();
    closeFuture().addListener(_ -> connections.decrementAndGet());
  }
}
