package squall.server.host.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
  @Test
  void aRushTakesNoMoreFilesThanABusyLoopGivesBack() throws IOException {
    Connections connections = new Connections(10);
    Channel listener = new NioServerSocketChannel();
    EventLoop loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();
    var _ = loop.register(listener);
    var _ =
        listener
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .syncUninterruptibly();
    CompletableFuture<Boolean> otherWork = new CompletableFuture<>();
    loop.execute(otherWork::join);
    List<Channel> accepted = new ArrayList<>();
    try {
      while (listener.config().isAutoRead() && accepted.size() < 500) {
        Channel channel = new NioSocketChannel(listener, SocketChannel.open());
        var _ = loop.register(channel);
        accepted.add(channel);
        connections.opened(channel);
      }
      assertThat(accepted).hasSizeLessThan(250);

      otherWork.complete(true);
      await().until(listener.config()::isAutoRead);
      assertThat(connections.open()).isEqualTo(10);
    } finally {
      otherWork.complete(true);
      var _ = loop.parent().shutdownGracefully(0, 1, SECONDS);
    }
  }
}
