package squall.server.host.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.Frames;
import squall.server.call.Refusal;

/**
 * Sits on the listening socket. It reads each connection's first bytes, which name its protocol,
 * and then passes it to the workers' loops or the callers', through their {@link HandshakeLine}.
 * Workers with no lease have a line of their own, which yields to all others. The accepting thread
 * owns all this.
 */
public final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  private static final ByteBuf WORKER = name(Frames.WORKER_PROTOCOL);
  private static final ByteBuf NEW_WORKER = name(Frames.NEW_WORKER_PROTOCOL);
  private static final ByteBuf CLIENT = name(Frames.CLIENT_PROTOCOL);
  private static final int TLS_HEADER_BYTES = 5;
  private static final int TLS_HANDSHAKE = 22;
  private static final int FIRST_BYTES = 16 << 10;
  private static final int WORKERS_AT_ONCE_PER_LOOP = 4;

  /** Each begins only at its loop's next turn, and a busy loop may have just twenty a second. */
  private static final int CALLERS_AT_ONCE_PER_LOOP = 16;

  private static final int CALLERS_REST = 2;
  private static final int SILENT_S = 90;

  /** A plain HTTP/1 caller that has waited this long for its turn is told to go elsewhere. */
  private static final int LONGEST_WAIT_MS = 750;

  private static final ByteBuf HTTP_2 = name("PRI ");

  /** With different hints, so that those who are turned away do not return together. */
  private static final List<ByteBuf> BUSY =
      IntStream.range(0, 64).mapToObj(step -> busy(500 + 24 * step)).toList();

  /** The event loops of workers, or of callers. */
  public record Loops(EventLoopGroup group, int count) {}

  /** Serves what is in neither of Squall's own protocols, above its TLS and its input. */
  public record Http(@Nullable SslContext tls, BiConsumer<Channel, ClientConnection> serve) {}

  private final Connections connections;
  private final CallGuard guard;
  private final Map<String, ApiMethod> endpoints;
  private final @Nullable SslContext tls;
  private final Http http;
  private final AcceptQueue queue = new AcceptQueue();
  private final Line workers;
  private final Line newWorkers;
  private final Line callers;

  public Acceptor(
      Connections connections,
      CallGuard guard,
      Map<String, ApiMethod> endpoints,
      @Nullable SslContext tls,
      Http http,
      EventLoop thread,
      Loops workers,
      Loops callers) {
    this.connections = connections;
    this.guard = guard;
    this.endpoints = endpoints;
    this.tls = tls;
    this.http = http;
    this.workers =
        new Line(
            workers.group,
            new HandshakeLine(thread, workers.count, WORKERS_AT_ONCE_PER_LOOP, 0, () -> false));
    this.newWorkers =
        new Line(
            workers.group,
            new HandshakeLine(
                thread, workers.count, WORKERS_AT_ONCE_PER_LOOP, 0, this::othersWait));
    this.callers =
        new Line(
            callers.group,
            new HandshakeLine(
                thread, callers.count, CALLERS_AT_ONCE_PER_LOOP, CALLERS_REST, () -> false));
  }

  /** A new fleet has nothing to lose, and nothing to do until its jobs have been accepted. */
  private boolean othersWait() {
    return guard.load.changesAreLate() || workers.handshakes.longestWaitMs() > 0;
  }

  /** Of those that may hold leases. Any thread may ask. */
  public long workersWaitMs() {
    return Math.max(workers.handshakes.longestWaitMs(), queue.backedUpForMs(CallLoop.nowMs()));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext listener) {
    listener
        .channel()
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(AcceptQueue.IN_TURN));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext listener) {
    queue.endTurn(CallLoop.nowMs());
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    Channel channel = (Channel) accepted;
    queue.accepted();
    channel.config().setRecvByteBufAllocator(new SocketReads());
    channel.pipeline().addLast(new Arrival(listener, channel));
    var _ = listener.channel().eventLoop().register(channel);
    connections.opened(channel);
  }

  /** With no file left for a connection, accepting would fail again at once. */
  @Override
  public void exceptionCaught(ChannelHandlerContext listener, Throwable cause) {
    LOG.warn("Could not accept a connection: {}", cause.getMessage());
    ChannelConfig socket = listener.channel().config().setAutoRead(false);
    var _ = listener.executor().schedule(() -> socket.setAutoRead(true), 1, SECONDS);
  }

  private Runnable showedToken(Channel channel) {
    return () -> connections.showedToken(channel);
  }

  /** Null if there is room for it. */
  private @Nullable Refusal refusalOf(Channel channel, boolean worker) {
    return connections.admits(channel, worker) ? null : full(worker);
  }

  private Refusal full(boolean worker) {
    return worker
        ? CallGuard.full(connections.workersLimit(), "workers' connections")
        : CallGuard.full(connections.limit(), "connections");
  }

  private Supplier<@Nullable Refusal> refusalAsWorkers(Channel channel) {
    return () -> refusalOf(channel, true);
  }

  private static ByteBuf name(String protocol) {
    return Unpooled.unreleasableBuffer(Unpooled.copiedBuffer(protocol, US_ASCII));
  }

  private static ByteBuf busy(int hintMs) {
    return name(
        """
        HTTP/1.1 503 Service Unavailable\r
        content-type: application/json\r
        retry-after: %d\r
        connection: close\r
        \r
        {"code": "UNAVAILABLE", "message": "This server has more new connections than it can \
        take. This call was not saved. Use another server, or repeat it.", "retryAfterMs": %d}
        """
            .formatted(Math.ceilDiv(hintMs, 1_000), hintMs));
  }

  private record Line(EventLoopGroup loops, HandshakeLine handshakes) {}

  /** One connection, until its loop has its first bytes. */
  private final class Arrival extends ChannelInboundHandlerAdapter
      implements HandshakeLine.Entrant {
    private final ChannelHandlerContext listener;
    private final Channel channel;
    private final ByteBuf first = Unpooled.buffer(0);
    private final Future<?> timeout;
    private @Nullable Line line;
    private boolean framed;
    private @Nullable Refusal noRoom;
    private boolean moved;
    private boolean turnedAway;

    Arrival(ChannelHandlerContext listener, Channel channel) {
      this.listener = listener;
      this.channel = channel;
      timeout =
          listener.executor().schedule(() -> ClientConnection.drop(channel), SILENT_S, SECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      if (!turnedAway) {
        first.writeBytes(bytes);
      }
      bytes.release();
      if (!turnedAway && first.readableBytes() >= FIRST_BYTES) {
        channel.config().setAutoRead(false);
      }
    }

    /** A client that has already hung up is seen to have before its turn comes. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (line == null && namesItsProtocol()) {
        boolean worker = speaks(WORKER);
        framed = worker || speaks(CLIENT);
        line = !worker ? callers : speaks(NEW_WORKER) ? newWorkers : workers;
        if (line.equals(workers)) {
          noRoom = connections.admitsLeaseHolder(channel) ? null : full(true);
          connections.joinsLine(channel);
        } else {
          noRoom = refusalOf(channel, worker);
        }
        line.handshakes.add(this);
        if (tls == null && !framed && !speaks(HTTP_2)) {
          var _ = listener.executor().schedule(this::turnAway, LONGEST_WAIT_MS, MILLISECONDS);
        }
      }
    }

    /** It reads on, since closing with a body unread would destroy the answer. */
    private void turnAway() {
      if (callers.handshakes.remove(this)) {
        turnedAway = true;
        channel.config().setAutoRead(true);
        channel
            .writeAndFlush(BUSY.get(ThreadLocalRandom.current().nextInt(BUSY.size())).duplicate())
            .addListener(
                _ -> {
                  var _ = ((DuplexChannel) channel).shutdownOutput();
                });
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      timeout.cancel(false);
      if (line != null && !moved) {
        line.handshakes.remove(this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    private boolean namesItsProtocol() {
      int length = first.readableBytes();
      if (tls == null) {
        return length >= WORKER.readableBytes();
      }
      return length >= TLS_HEADER_BYTES
          && (first.getByte(0) != TLS_HANDSHAKE
              || length >= Math.min(FIRST_BYTES, TLS_HEADER_BYTES + first.getUnsignedShort(3)));
    }

    /** A TLS hello lists its protocols in the clear. */
    private boolean speaks(ByteBuf protocol) {
      int at = ByteBufUtil.indexOf(protocol, first);
      return tls == null ? at == 0 : at >= 0;
    }

    @Override
    public void handOver() {
      Line from = requireNonNull(line);
      connections.leavesLine(channel);
      timeout.cancel(false);
      channel
          .deregister()
          .addListener(
              _ -> {
                moved = true;
                if (!channel.isActive()) {
                  from.handshakes.lost();
                } else {
                  var _ = from.loops.register(channel);
                }
              });
    }

    /** Once it has moved, this runs on its new loop. */
    @Override
    public void channelRegistered(ChannelHandlerContext context) {
      if (!moved) {
        return;
      }
      long beganNanos = System.nanoTime();
      try {
        context.pipeline().remove(this);
        channel.config().setAutoRead(true);
        ClientConnection connection = guard.attachTo(channel);
        connection.noRoom = noRoom;
        connection.noRoomAsWorkers = refusalAsWorkers(channel);
        connection.serverIsNearlyFull = connections::isNearlyFull;
        connection.whenKnown = showedToken(channel);
        serve(connection);
        channel.pipeline().fireChannelRegistered().fireChannelRead(first).fireChannelReadComplete();
      } finally {
        long tookNanos = System.nanoTime() - beganNanos;
        listener.executor().execute(() -> requireNonNull(line).handshakes.done(tookNanos));
      }
    }

    private void serve(ClientConnection connection) {
      SslContext own = framed ? tls : http.tls;
      if (own != null) {
        channel.pipeline().addLast(own.newHandler(channel.alloc()));
      } else if (framed) {
        first.skipBytes(WORKER.readableBytes());
      }
      channel.pipeline().addLast(connection.input);
      if (framed) {
        channel.pipeline().addLast(new FrameConnection(connection, endpoints));
      } else {
        http.serve.accept(channel, connection);
      }
    }
  }
}
