package squall.rig.traffic;

import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.client.Channels;
import squall.client.ConnectionSettings;
import squall.client.ServerUrl;

/** Opens connections to the cluster's servers, each known by its place. Any loop may use it. */
final class Dialer {
  private final ConnectionSettings cluster;
  private final List<InetSocketAddress> addresses;
  private final List<String> urls;
  private final @Nullable SslContext tls;

  Dialer(ConnectionSettings cluster) {
    this.cluster = cluster;
    urls = cluster.servers().stream().map(ServerUrl::toString).toList();
    addresses =
        cluster.servers().stream()
            .map(url -> new InetSocketAddress(url.host(), url.port()))
            .toList();
    tls =
        cluster.servers().stream().anyMatch(ServerUrl::tls)
            ? Channels.tlsContext(cluster, SslProvider.OPENSSL, "h2")
            : null;
  }

  int servers() {
    return addresses.size();
  }

  /** The place of the server with this URL, or -1. */
  int placeOf(String url) {
    return urls.indexOf(url);
  }

  /** The headers of a call, which are good at any server. */
  Http2Headers headers(MethodDescriptor<?, ?> method) {
    return new DefaultHttp2Headers()
        .method(AsciiString.of("POST"))
        .scheme(AsciiString.of(tls == null ? "http" : "https"))
        .authority(AsciiString.of("squall"))
        .path(AsciiString.of("/" + method.getFullMethodName()))
        .add(AsciiString.of("content-type"), AsciiString.of("application/grpc"))
        .add(AsciiString.of("te"), AsciiString.of("trailers"))
        .add(AsciiString.of("authorization"), AsciiString.of("Bearer " + cluster.token().secret()));
  }

  Connection open(int server, EventLoop loop, Connection.Reading reading, Runnable onReady) {
    SocketChannel channel = new NioSocketChannel();
    // Sockets that lingered after a flood of connections would use up the workers' ports.
    channel.config().setSoLinger(0);
    ServerUrl url = cluster.servers().get(server);
    if (tls != null && url.tls()) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.host(), url.port()));
    }
    Connection connection = new Connection(channel, reading, onReady);
    channel.pipeline().addLast(connection);
    var _ = loop.register(channel);
    var _ =
        channel
            .connect(addresses.get(server))
            .addListener(
                connected -> {
                  if (!connected.isSuccess()) {
                    connection.close();
                  }
                });
    return connection;
  }
}
