package squall.client;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;

/**
 * Opens channels to a cluster's servers. They all share this object's threads and TLS context, so
 * one of these can carry thousands of connections.
 *
 * <p>A channel's callbacks run on those threads and must not block.
 */
public final class Channels implements AutoCloseable {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** A fixed window spares every connection the pings that would tune it. */
  private static final int WINDOW_BYTES = 8 << 20;

  private final ConnectionSettings settings;
  private final SslProvider provider;
  private final @Nullable SslContext tls;
  private final EventLoopGroup loops;

  /** Starts {@code threads} daemon threads, each when it is first needed. */
  public Channels(ConnectionSettings settings, int threads) {
    this(settings, threads, SslProvider.JDK);
  }

  /** Native TLS is slow to load, but repays that over thousands of connections. */
  // Outside this build gRPC brings Netty 4.1, which lacks the successor of NioEventLoopGroup.
  @SuppressWarnings("deprecation")
  public Channels(ConnectionSettings settings, int threads, SslProvider provider) {
    this.settings = settings;
    this.provider = provider;
    this.tls =
        settings.servers().stream().anyMatch(ServerUrl::tls)
            ? tlsContext(settings, provider)
            : null;
    this.loops = new NioEventLoopGroup(threads, new DefaultThreadFactory("squall-io", true));
  }

  public ConnectionSettings settings() {
    return settings;
  }

  /** The shared threads, for timers that do not block. */
  public ScheduledExecutorService scheduler() {
    return loops;
  }

  /** One of the shared threads, each in its turn. */
  ScheduledExecutorService nextThread() {
    return loops.next();
  }

  /**
   * A channel with a connection of its own, whose calls carry the token. Shut it down after use.
   */
  public ManagedChannel open(ServerUrl server) {
    return builder(server).build();
  }

  /** What {@link #open} builds, for callers that want to change it first. */
  public NettyChannelBuilder builder(ServerUrl server) {
    Metadata headers = new Metadata();
    headers.put(AUTHORIZATION, "Bearer " + settings.token().secret());
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(server.host().replaceAll("[\\[\\]]", ""), server.port())
            .eventLoopGroup(loops)
            .channelType(NioSocketChannel.class)
            .directExecutor()
            .disableRetry()
            .disableServiceConfigLookUp()
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(2 * Limits.REPLY_BYTES)
            .keepAliveTime(15, TimeUnit.SECONDS)
            .keepAliveTimeout(10, TimeUnit.SECONDS)
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
    if (!server.tls()) {
      return builder.usePlaintext();
    }
    return builder.sslContext(tls != null ? tls : tlsContext(settings, provider));
  }

  /** The TLS context that recognises a cluster's servers, and asks them for HTTP/2. */
  public static SslContext tlsContext(ConnectionSettings settings, SslProvider provider) {
    SslContextBuilder builder = SslContextBuilder.forClient();
    String pin = settings.token().pin();
    try {
      if (pin != null) {
        builder.trustManager(new PinnedTrust(pin));
      } else if (settings.caFile() != null) {
        builder.trustManager(settings.caFile().toFile());
      }
      return GrpcSslContexts.configure(builder, provider).build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new IllegalArgumentException("TLS cannot be set up: " + e.getMessage(), e);
    }
  }

  /** Stops the threads, and with them every connection. */
  @Override
  public void close() {
    // The short quiet period lets a connection that is being made finish, and close in silence.
    var unused = loops.shutdownGracefully(200, 2_000, TimeUnit.MILLISECONDS);
  }
}
