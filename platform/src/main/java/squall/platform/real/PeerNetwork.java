package squall.platform.real;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Network;
import squall.platform.PeerGuard;
import squall.platform.PeerRefusal;

/** Messages over TCP. Each server calls each of its peers once for each kind of traffic. */
public final class PeerNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);

  /** The most sockets that it holds for callers who have yet to show that they are peers. */
  public static final int MOST_STRANGERS = Strangers.LIMIT + Strangers.CLOSING_LIMIT;

  /** No longer than TCP's first retry, so that a mended network is found within a second. */
  private static final int CONNECT_TIMEOUT_MS = 1_000;

  private final PeerSettings self;
  private final Consumer<Throwable> onBug;
  private final @Nullable PeerTls tls;
  private final @Nullable InetSocketAddress source;
  private final EventLoopGroup loops;
  private final Channel listener;
  private final Map<String, Map<Traffic, Link>> links = new ConcurrentHashMap<>();
  private final Cache<String, Boolean> refusalsLogged =
      CacheBuilder.newBuilder().maximumSize(256).expireAfterWrite(Duration.ofMinutes(1)).build();
  private final Strangers strangers = new Strangers();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder droppedMessages = new LongAdder();
  private volatile @Nullable Receiver receiver;
  private volatile PeerGuard guard = PeerGuard.NONE;

  /** Binds the port at once, but lets callers wait until {@link #listen}. */
  PeerNetwork(PeerSettings self, int threads, Consumer<Throwable> onBug) throws IOException {
    this.self = self;
    this.onBug = onBug;
    this.tls = self.tls() == null ? null : PeerTls.load(self.tls());
    InetSocketAddress local = resolve(self.listen());
    this.source =
        local.getAddress().isAnyLocalAddress()
            ? null
            : new InetSocketAddress(local.getAddress(), 0);
    this.loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory("peers", true), EpollIoHandler.newFactory());
    this.listener = bind(local);
  }

  @Override
  public String key() {
    return tls == null ? "" : tls.key();
  }

  @Override
  public void guard(PeerGuard guard) {
    this.guard = guard;
  }

  /** Pulses keep that link trying. */
  @Override
  public Optional<PeerRefusal> refusal(String address) {
    return control(address).flatMap(Link::refusal);
  }

  private Optional<Link> control(String address) {
    return Optional.ofNullable(links.get(address)).map(byTraffic -> byTraffic.get(Traffic.CONTROL));
  }

  @Override
  public void listen(Receiver receiver) {
    this.receiver = receiver;
    listener.config().setAutoRead(true);
  }

  @Override
  public void send(String address, Traffic traffic, ByteString message) {
    send(address, traffic, Outgoing.of(message));
  }

  @Override
  public void send(String address, Traffic traffic, MessageLite message) {
    send(address, traffic, Outgoing.of(message));
  }

  private void send(String address, Traffic traffic, Outgoing message) {
    checkArgument(message.size() <= MAX_MESSAGE_BYTES, "a message of %s bytes", message.size());
    Link link = links.computeIfAbsent(address, this::newLinks).get(traffic);
    if (link != null && link.send(message)) {
      sentBytes.add(message.size());
    } else {
      droppedMessages.increment();
    }
  }

  public long sentBytes() {
    return sentBytes.sum();
  }

  /** Messages that found their queue full. */
  public long droppedMessages() {
    return droppedMessages.sum();
  }

  @Override
  public void close() {
    receiver = null;
    listener.close().awaitUninterruptibly();
    loops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  /** Looks the name up on a thread that may wait, so that a slow resolver holds up nobody else. */
  void dial(String address, EventLoop loop, Link link) {
    Thread.startVirtualThread(
        () -> {
          Runnable next;
          try {
            InetSocketAddress remote = resolve(address);
            next = () -> connect(address, remote, loop, link);
          } catch (UnknownHostException | IllegalArgumentException e) {
            logRefusal(address, e.toString());
            next = () -> link.failedToConnect(e);
          }
          try {
            loop.execute(next);
          } catch (RejectedExecutionException _) {
            // The network has been closed.
          }
        });
  }

  void peerEnded(String address) {
    Receiver listening = receiver;
    if (listening != null) {
      listening.disconnected(address);
    }
  }

  void logRefusal(String peer, String reason) {
    if (refusalsLogged.asMap().putIfAbsent(peer + reason, true) == null) {
      LOG.warn(
          "Cannot talk with the peer at {}: {}. Compare the servers' releases and configs.",
          peer,
          reason);
    }
  }

  private Map<Traffic, Link> newLinks(String address) {
    Map<Traffic, Link> byTraffic = new EnumMap<>(Traffic.class);
    for (Traffic traffic : Traffic.values()) {
      long maxQueuedBytes =
          switch (traffic) {
            case CONTROL -> 4 << 20;
            case DATA -> 64 << 20;
            case BULK -> 32 << 20;
          };
      byTraffic.put(traffic, new Link(this, address, loops.next(), maxQueuedBytes));
    }
    return byTraffic;
  }

  private Channel bind(InetSocketAddress local) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(512, 4096, 1 << 18))
            .handler(strangers)
            .childHandler(initializer(this::accept))
            .bind(local)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      loops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
      throw new IOException(
          "cannot listen for peers on " + self.listen() + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    return bound.channel();
  }

  private void accept(SocketChannel channel) {
    if (tls != null) {
      channel.pipeline().addLast(tls.answering(channel));
    }
    Caller caller = new Caller(channel);
    channel.pipeline().addLast(new PeerConnection(self, null, guard, caller, onBug));
  }

  private void connect(String address, InetSocketAddress remote, EventLoop loop, Link link) {
    new Bootstrap()
        .group(loop)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .option(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(1 << 19, 1 << 20))
        .handler(
            initializer(
                channel -> {
                  CongestionControl.choose(channel);
                  if (tls != null) {
                    channel.pipeline().addLast(tls.calling(channel));
                  }
                  channel.pipeline().addLast(new PeerConnection(self, address, guard, link, onBug));
                  link.opened(channel);
                }))
        .connect(remote, source)
        .addListener(
            connecting -> {
              if (!connecting.isSuccess()) {
                link.failedToConnect(connecting.cause());
              }
            });
  }

  private static ChannelInitializer<SocketChannel> initializer(Consumer<SocketChannel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        // A connection that we give up on must not deliver its backlog once the network mends.
        channel.config().setTcpNoDelay(true).setSoLinger(0);
        setUp.accept(channel);
      }
    };
  }

  private static InetSocketAddress resolve(String address) throws UnknownHostException {
    HostAndPort parts = HostAndPort.fromString(address);
    InetSocketAddress resolved = new InetSocketAddress(parts.getHost(), parts.getPortOrDefault(-1));
    if (resolved.isUnresolved()) {
      throw new UnknownHostException("no host is named " + parts.getHost());
    }
    return resolved;
  }

  /** The far end of an accepted connection. */
  private final class Caller implements PeerConnection.Owner {
    private final String host;
    private final SocketChannel channel;

    Caller(SocketChannel channel) {
      this.host = channel.remoteAddress().getHostString();
      this.channel = channel;
    }

    @Override
    public void ready() {
      strangers.proven(channel);
    }

    @Override
    public void received(String from, ByteString message) {
      Receiver listening = receiver;
      if (listening != null) {
        listening.receive(from, message);
      }
    }

    @Override
    public void refused(PeerRefusal refusal) {
      logRefusal(host, refusal.reason());
    }

    /** With TLS it may hang up on our own calls before its greeting has left. */
    @Override
    public void isOfOtherRelease(String address, PeerRefusal refusal) {
      control(address).ifPresent(link -> link.noteRefusal(refusal));
    }
  }
}
