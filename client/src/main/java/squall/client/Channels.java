package squall.client;

import static java.util.Objects.requireNonNullElseGet;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import squall.api.Frames;

/**
 * Opens channels to a cluster's servers. They all share this object's threads and TLS context, so
 * one of these can carry thousands of connections.
 *
 * <p>A channel's callbacks run on those threads and must not block.
 */
public final class Channels implements AutoCloseable {
  private final ConnectionSettings settings;
  private final Credential credential;
  private final SslProvider provider;
  private final Map<String, SslContext> tlsByProtocol = new ConcurrentHashMap<>();
  private final AtomicReference<String> position = new AtomicReference<>("");
  private volatile PositionKeeper keeper = PositionKeeper.NONE;
  private final HostNames hostNames;
  private final EventLoopGroup loops;

  /** Starts {@code threads} daemon threads, each when it is first needed. */
  public Channels(ConnectionSettings settings, int threads) {
    this(settings, threads, SslProvider.JDK);
  }

  /** Native TLS is slow to load, but repays that over thousands of connections. */
  public Channels(ConnectionSettings settings, int threads, SslProvider provider) {
    this(settings, threads, provider, InetAddress::getAllByName);
  }

  // A program may bring Netty 4.1, which lacks the successor of NioEventLoopGroup.
  @SuppressWarnings("deprecation")
  Channels(
      ConnectionSettings settings, int threads, SslProvider provider, HostNames.LookUp lookUp) {
    this.hostNames = new HostNames(lookUp);
    this.settings = settings;
    this.credential = new Credential(settings);
    this.provider = provider;
    if (settings.caFile() != null && settings.servers().stream().anyMatch(ServerUrl::tls)) {
      // A file that cannot be used is reported now, rather than on a network thread.
      var unused = tls(Frames.CLIENT_PROTOCOL);
    }
    this.loops = new NioEventLoopGroup(threads, new DefaultThreadFactory("squall-io", true));
  }

  public ConnectionSettings settings() {
    return settings;
  }

  Credential credential() {
    return credential;
  }

  /** For the channels that are opened from now on. */
  public void keepPositionsIn(PositionKeeper next) {
    keeper = next;
  }

  /** The shared threads, for timers that do not block. */
  public ScheduledExecutorService scheduler() {
    return loops;
  }

  /** One of the shared threads, each in its turn. */
  EventLoop nextThread() {
    return loops.next();
  }

  /** A channel with a connection of its own, whose calls carry the token. Close it after use. */
  public FrameChannel open(ServerUrl server) {
    return open(server, nextThread());
  }

  /** The same for a worker, which servers keep apart from callers. */
  public FrameChannel openForWorker(ServerUrl server) {
    return openForWorker(server, true);
  }

  /** A busy server takes workers that hold leases first. */
  public FrameChannel openForWorker(ServerUrl server, boolean holdsLeases) {
    return openForWorker(server, holdsLeases, nextThread(), NioSocketChannel::new);
  }

  /** A worker's channel on a thread and a socket of the caller's choice. */
  public FrameChannel openForWorker(
      ServerUrl server,
      boolean holdsLeases,
      EventLoop loop,
      ChannelFactory<NioSocketChannel> sockets) {
    String first = holdsLeases ? Frames.WORKER_PROTOCOL : Frames.NEW_WORKER_PROTOCOL;
    return open(server, Frames.WORKER_PROTOCOL, first, loop, sockets);
  }

  FrameChannel open(ServerUrl server, EventLoop loop) {
    return open(
        server, Frames.CLIENT_PROTOCOL, Frames.CLIENT_PROTOCOL, loop, NioSocketChannel::new);
  }

  /** What {@code firstProtocol} says in a TLS hello may not hold for a later connection. */
  private FrameChannel open(
      ServerUrl server,
      String protocol,
      String firstProtocol,
      EventLoop loop,
      ChannelFactory<NioSocketChannel> sockets) {
    Supplier<SslContext> contexts = null;
    if (server.tls()) {
      AtomicReference<@Nullable SslContext> first = new AtomicReference<>(tls(firstProtocol));
      contexts = () -> requireNonNullElseGet(first.getAndSet(null), () -> tls(protocol));
    }
    var greeting =
        new FrameChannel.Greeting(protocol, credential.secret(), position, keeper, contexts);
    return new FrameChannel(
        new Bootstrap().channelFactory(sockets), hostNames, loop, server, greeting);
  }

  private SslContext tls(String protocol) {
    return tlsByProtocol.computeIfAbsent(
        protocol, absent -> tlsContext(settings, provider, protocol));
  }

  /** The TLS context that recognises a cluster's servers, and asks them for a protocol. */
  public static SslContext tlsContext(
      ConnectionSettings settings, SslProvider provider, String protocol) {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(provider)
            .protocols("TLSv1.3")
            .endpointIdentificationAlgorithm("HTTPS")
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    protocol));
    String pin = settings.token().pin();
    try {
      if (pin != null) {
        builder.trustManager(PinnedTrust.ofPin(pin));
      } else if (settings.caFile() != null) {
        builder.trustManager(CaFile.read(settings.caFile()).trust());
      }
      return builder.build();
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
