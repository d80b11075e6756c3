package squall.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Splitter;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Frames;
import squall.api.Leaders;
import squall.api.Limits;
import squall.api.Release;

/**
 * Calls to one server, over one connection in {@link Frames}. The first call makes the connection,
 * as does the first after it breaks. gRPC's stubs work on it, from any thread, and never retry.
 *
 * <p>If the server's name has several addresses, each is tried until one greets. Calls are sent
 * only then, so that none is lost in a frozen server. A connection that is made with no call also
 * dials a single address again and again, since a load balancer may then pick another server.
 *
 * <p>One event loop owns its state. Unless a call names an executor, its listener runs there and
 * must not block.
 */
public final class FrameChannel extends io.grpc.Channel implements AutoCloseable {
  /** While calls are open, a server that is silent this long is pinged, and then given up. */
  private static final int SILENCE_S = 10;

  /** Three tries by TCP, which would then wait ever longer, and be late to find a server back. */
  private static final int CONNECT_MS = 3_500;

  private static final Splitter POSITIONS =
      Splitter.on(Frames.BETWEEN_POSITIONS).omitEmptyStrings();

  /** How long an address has to greet, in the first round. */
  private static final long GREETING_MS = 1_000;

  /**
   * How a connection begins.
   *
   * @param position the latest {@link Frames#POSITION} from any of the cluster's servers
   */
  record Greeting(
      String protocol,
      String token,
      AtomicReference<String> position,
      PositionKeeper keeper,
      @Nullable Supplier<SslContext> tls) {}

  private final Bootstrap bootstrap;
  private final HostNames hostNames;
  private final EventLoop loop;
  private final ServerUrl server;
  private final Greeting greeting;
  private Consumer<List<ServerUrl>> onServers = servers -> {};
  private Consumer<Leaders> onLeaders = leaders -> {};
  private long heardNanos = System.nanoTime();
  private @Nullable Connection connection;
  private boolean closed;
  private boolean untrusted;

  FrameChannel(
      Bootstrap bootstrap,
      HostNames hostNames,
      EventLoop loop,
      ServerUrl server,
      Greeting greeting) {
    this.bootstrap = bootstrap;
    this.hostNames = hostNames;
    this.loop = loop;
    this.server = server;
    this.greeting = greeting;
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    return newFrameCall(method, options);
  }

  <Q, R> FrameCall<Q, R> newFrameCall(MethodDescriptor<Q, R> method, CallOptions options) {
    return new FrameCall<>(method, options);
  }

  @Override
  public String authority() {
    return server.host() + ":" + server.port();
  }

  /**
   * Names who hears, on the loop, which servers the cluster has. Only a server that knows the token
   * tells. Set it before the first call.
   */
  public void onServers(Consumer<List<ServerUrl>> listener) {
    onLoop(() -> onServers = listener);
  }

  /**
   * Has the server tell who leads each partition, with its next answer and after each change, for
   * as long as the present connection lasts. Only its loop may ask.
   */
  void askForLeaders(Consumer<Leaders> listener) {
    onLeaders = listener;
    if (connection != null && connection.greeted && !connection.askedForLeaders) {
      connection.askedForLeaders = true;
      connection.write(frame(0, Frames.LEADERS, 0));
    }
  }

  /** Has the server say something, if it can. Only its loop may ask. */
  void greet() {
    if (connection == null) {
      connect();
    } else if (connection.greeted) {
      connection.write(frame(0, Frames.PING, 0));
    }
  }

  /** When the server last sent anything. Only its loop may ask. */
  long heardNanos() {
    return heardNanos;
  }

  /** Connects without a call, unless it has a connection. Only its loop may ask. */
  void connect() {
    if (connection == null && !closed) {
      Connection first = new Connection(0);
      connection = first;
      var unused =
          hostNames
              .addressesOf(host())
              .whenComplete(
                  (addresses, failure) -> {
                    if (!loop.isShuttingDown()) {
                      loop.execute(
                          failure == null
                              ? () -> first.dial(addresses)
                              : () -> first.fail(Status.UNAVAILABLE.withCause(failure.getCause())));
                    }
                  });
    }
  }

  private String host() {
    return server.host().replaceAll("[\\[\\]]", "");
  }

  /** False also for a frozen server, whose kernel accepts connections. Only its loop may ask. */
  boolean isConnected() {
    return connection != null && connection.greeted;
  }

  /** Only its loop may ask. */
  Optional<InetAddress> address() {
    return Optional.ofNullable(connection).flatMap(it -> it.addresses.stream().findFirst());
  }

  /** Whether its last dial ended on a certificate that is not trusted. Only its loop may ask. */
  boolean isUntrusted() {
    return untrusted;
  }

  /** Whether its server would have callers use another. Only its loop may ask. */
  boolean asksToBeAvoided() {
    return connection != null && connection.avoid;
  }

  /** Only its loop may ask. */
  void closeOnceIdle() {
    if (connection == null || connection.calls.isEmpty()) {
      close();
    } else if (!loop.isShuttingDown()) {
      var unused = loop.schedule(this::closeOnceIdle, 1, SECONDS);
    }
  }

  /** Ends the connection and its calls. */
  @Override
  public void close() {
    onLoop(
        () -> {
          closed = true;
          Connection open = connection;
          if (open != null) {
            if (open.flushDue) {
              open.flush();
            }
            open.fail(Status.UNAVAILABLE.withDescription("The channel is closed."));
          }
        });
  }

  private void onLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else if (!loop.isShutdown()) {
      loop.execute(task);
    }
  }

  private static ByteBuf frame(int id, byte kind, int length) {
    return ByteBufAllocator.DEFAULT
        .directBuffer(Frames.HEADER_BYTES + length)
        .writeInt(length)
        .writeInt(id)
        .writeByte(kind);
  }

  private static ByteBuf frame(int id, byte kind, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return frame(id, kind, bytes.length).writeBytes(bytes);
  }

  private static ByteBuf frame(MessageLite message) {
    int length = message.getSerializedSize();
    ByteBuf frame = frame(0, Frames.MESSAGE, length);
    try {
      var out = CodedOutputStream.newInstance(frame.nioBuffer(Frames.HEADER_BYTES, length));
      message.writeTo(out);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame.writerIndex(Frames.HEADER_BYTES + length);
  }

  /** One socket, and the calls that are open on it. */
  private final class Connection extends LengthFieldBasedFrameDecoder {
    final IntObjectMap<FrameCall<?, ?>> calls = new IntObjectHashMap<>(2);
    private final ChannelFuture registered;
    private final Channel socket;
    private final @Nullable Future<?> silenceChecks;

    /** How many sockets were tried before this one, for the same calls. */
    private final int earlier;

    /** Its own address, and then the others that have not failed. */
    private List<InetAddress> addresses = List.of();

    private boolean connected;
    private String sharedPosition = "";
    private long shownNanos;
    private int silentChecks;
    private int lastId;

    /** It is connected, and any handshake is done. Until then calls keep their frames. */
    private boolean ready;

    private boolean greeted;
    private boolean avoid;
    private boolean askedForLeaders;
    private boolean flushDue;

    Connection(int earlier) {
      super(2 * Limits.REPLY_BYTES, 0, Integer.BYTES, Frames.HEADER_BYTES - Integer.BYTES, 0);
      this.earlier = earlier;
      registered =
          bootstrap
              .clone(loop)
              .option(ChannelOption.TCP_NODELAY, true)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MS)
              .handler(this)
              .register();
      socket = registered.channel();
      // A worker has its own, quicker rule for silence.
      silenceChecks =
          greeting.protocol().equals(Frames.WORKER_PROTOCOL)
              ? null
              : loop.scheduleWithFixedDelay(this::checkSilence, SILENCE_S, SILENCE_S, SECONDS);
      Supplier<SslContext> tls = greeting.tls();
      if (tls == null) {
        write(Unpooled.copiedBuffer(greeting.protocol(), US_ASCII));
      } else if (socket.isOpen()) {
        SslHandler handler = tls.get().newHandler(socket.alloc(), host(), server.port());
        handler.setHandshakeTimeoutMillis(0);
        socket.pipeline().addFirst(handler);
      }
      write(frame(0, Frames.TOKEN, greeting.token()));
      if (greeting.protocol().equals(Frames.CLIENT_PROTOCOL)) {
        write(frame(0, Frames.API_LEVEL, Integer.toString(Release.API_LEVEL)));
      }
      write(frame(0, Frames.POSITION, Frames.ALL_POSITIONS));
      greeting.keeper().earlier().forEach(kept -> write(frame(0, Frames.POSITION, kept)));
      showPosition();
    }

    /** Thousands of connections may share a position, and no server goes back within a second. */
    void showPositionIfNew() {
      if (!greeting.position().get().equals(sharedPosition)
          && System.nanoTime() - shownNanos >= SECONDS.toNanos(1)) {
        showPosition();
      }
    }

    private void showPosition() {
      sharedPosition = greeting.position().get();
      shownNanos = System.nanoTime();
      POSITIONS.split(sharedPosition).forEach(part -> write(frame(0, Frames.POSITION, part)));
    }

    void dial(List<InetAddress> candidates) {
      addresses = candidates;
      if (!equals(connection)) {
        return;
      }
      if (!registered.isSuccess()) {
        fail(Status.UNAVAILABLE.withCause(registered.cause()));
        return;
      }
      socket
          .connect(new InetSocketAddress(addresses.get(0), server.port()))
          .addListener(done -> loop.execute(() -> onConnected(done.cause())));
      if (addresses.size() > 1 || lastId == 0) {
        long waitMs = GREETING_MS << Math.min(earlier / addresses.size(), 4);
        var unused = loop.schedule(this::passTurn, waitMs, MILLISECONDS);
      }
    }

    /** A silent address may only be slow, so it gets another turn after the others. */
    private void passTurn() {
      if (equals(connection) && !greeted && (addresses.size() > 1 || lastId == 0)) {
        List<InetAddress> next = new ArrayList<>(addresses);
        Collections.rotate(next, -1);
        redial(next);
      }
    }

    private void redial(List<InetAddress> candidates) {
      hangUp();
      Connection next = new Connection(earlier + 1);
      connection = next;
      next.lastId = lastId;
      next.calls.putAll(calls);
      calls.values().forEach(call -> call.on = next);
      calls.clear();
      next.dial(candidates);
    }

    private void onConnected(@Nullable Throwable failure) {
      if (failure != null) {
        fail(Status.UNAVAILABLE.withCause(failure));
        return;
      }
      connected = true;
      SslHandler tls = socket.pipeline().get(SslHandler.class);
      if (tls == null) {
        onReady();
      } else {
        tls.handshakeFuture()
            .addListener(
                handshake -> {
                  if (handshake.isSuccess()) {
                    onReady();
                  }
                });
      }
      flush();
    }

    private void onReady() {
      if (ready || (addresses.size() > 1 && !greeted)) {
        return;
      }
      ready = true;
      calls.values().stream()
          .sorted(Comparator.comparingInt(call -> call.id))
          .forEach(FrameCall::sendKept);
    }

    /** Frames that are written in one turn of the loop share a TLS record and a packet. */
    void write(ByteBuf frame) {
      if (!socket.isOpen()) {
        // With no descriptor to spare there is no socket at all. The calls are about to be told.
        frame.release();
        return;
      }
      var unused = socket.write(frame, socket.voidPromise());
      if (!flushDue && connected) {
        flushDue = true;
        loop.execute(this::flush);
      }
    }

    private void flush() {
      flushDue = false;
      socket.flush();
    }

    private void checkSilence() {
      silentChecks = calls.isEmpty() ? 0 : silentChecks + 1;
      if (silentChecks == 2) {
        write(frame(0, Frames.PING, 0));
      } else if (silentChecks > 2) {
        fail(Status.UNAVAILABLE.withDescription("it has stopped answering"));
      }
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf bytes)
        throws Exception {
      silentChecks = 0;
      heardNanos = System.nanoTime();
      for (ByteBuf frame; (frame = (ByteBuf) super.decode(context, bytes)) != null; ) {
        try {
          greeted = true;
          untrusted = false;
          onReady();
          FrameCall<?, ?> call = calls.get(frame.skipBytes(Integer.BYTES).readInt());
          byte kind = frame.readByte();
          if (call != null) {
            call.receive(kind, frame);
          } else if (kind == Frames.POSITION) {
            sharedPosition = frame.toString(UTF_8);
            greeting.position().set(sharedPosition);
            POSITIONS.split(sharedPosition).forEach(greeting.keeper()::heard);
          } else if (kind == Frames.SERVERS) {
            hearServers(frame.toString(UTF_8));
          } else if (kind == Frames.LEADERS) {
            onLeaders.accept(Leaders.parse(frame.toString(UTF_8)));
          } else if (kind == Frames.AVOID) {
            avoid = frame.readBoolean();
          }
        } finally {
          frame.release();
        }
      }
      return null;
    }

    /** Behind a proxy that ends TLS, the servers' own URLs would send the token unprotected. */
    private void hearServers(String urls) {
      List<ServerUrl> usable = new ArrayList<>();
      for (String url : Splitter.on(',').split(urls)) {
        try {
          usable.add(ServerUrl.parse(url));
        } catch (IllegalArgumentException e) {
          // One server with a mistyped host must not cost the connection to another.
        }
      }
      usable.removeIf(url -> url.tls() != server.tls());
      onServers.accept(usable);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      fail(Status.UNAVAILABLE.withDescription("it closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // Writes fail too when the socket cannot connect, which has the better cause.
      if (connected) {
        fail(Status.UNAVAILABLE.withDescription("the connection failed").withCause(cause));
      }
    }

    void fail(Status status) {
      if (!equals(connection)) {
        return;
      }
      if (addresses.size() > 1 && !greeted && !closed) {
        redial(addresses.subList(1, addresses.size()));
      } else {
        untrusted = status.getCause() != null && Failures.isUntrusted(status.getCause());
        hangUp();
        List.copyOf(calls.values()).forEach(call -> call.end(status, new Metadata()));
      }
    }

    private void hangUp() {
      connection = null;
      if (silenceChecks != null) {
        silenceChecks.cancel(false);
      }
      // A close through TLS would wait for a server that may be gone.
      ChannelHandlerContext bySocket = socket.pipeline().firstContext();
      if (socket.isOpen()) {
        var unused = bySocket == null ? socket.close() : bySocket.close();
      }
    }
  }

  final class FrameCall<Q, R> extends ClientCall<Q, R> {
    private final MethodDescriptor<Q, R> method;
    private final CallOptions options;
    private @Nullable Listener<R> listener;

    /** Null before the call starts and after it ends. */
    private @Nullable Connection on;

    private @Nullable Future<?> timeout;
    private final List<ByteBuf> kept = new ArrayList<>(0);
    private boolean sent;
    private int id;

    private FrameCall(MethodDescriptor<Q, R> method, CallOptions options) {
      this.method = method;
      this.options = options;
    }

    @Override
    public void start(Listener<R> given, Metadata headers) {
      listener = given;
      onLoop(this::open);
    }

    private void open() {
      if (closed) {
        loop.execute(
            () ->
                tell(Status.UNAVAILABLE.withDescription("The channel is closed."), new Metadata()));
        return;
      }
      connect();
      Connection open = requireNonNull(connection);
      open.showPositionIfNew();
      on = open;
      id = ++open.lastId;
      open.calls.put(id, this);
      send(frame(id, Frames.OPEN, method.getFullMethodName()));
      Deadline deadline = options.getDeadline();
      if (deadline != null) {
        Runnable expire = () -> abandon(Status.DEADLINE_EXCEEDED.withDescription("no answer"));
        timeout = loop.schedule(expire, deadline.timeRemaining(NANOSECONDS), NANOSECONDS);
      }
    }

    @Override
    public void sendMessage(Q message) {
      ByteBuf frame = frame((MessageLite) message);
      onLoop(() -> send(frame.setInt(Integer.BYTES, id)));
    }

    @Override
    public void halfClose() {
      if (!method.getType().clientSendsOneMessage()) {
        onLoop(() -> send(frame(id, Frames.HALF_CLOSE, 0)));
      }
    }

    /** Messages are delivered as they come. What a call asks for bounds what it gets. */
    @Override
    public void request(int count) {}

    @Override
    public void cancel(@Nullable String why, @Nullable Throwable cause) {
      onLoop(() -> abandon(Status.CANCELLED.withDescription(why).withCause(cause)));
    }

    private void send(ByteBuf frame) {
      if (on == null) {
        frame.release();
      } else if (on.ready) {
        sent = true;
        on.write(frame);
      } else {
        kept.add(frame);
      }
    }

    private void sendKept() {
      kept.forEach(this::send);
      kept.clear();
    }

    /** If not, and it has ended, no server will ever see it. Only its loop may ask. */
    boolean wasSent() {
      return sent;
    }

    private void abandon(Status status) {
      send(frame(id, Frames.CLOSE, 0));
      end(status, new Metadata());
    }

    private void receive(byte kind, ByteBuf payload) {
      if (kind == Frames.CLOSE) {
        Status status = Status.fromCodeValue(payload.readByte());
        Metadata trailers = RetryHints.trailers(payload.readInt());
        end(status.withDescription(payload.toString(UTF_8)), trailers);
        return;
      }
      try {
        R message = parse(payload);
        deliver(() -> requireNonNull(listener).onMessage(message));
      } catch (InvalidProtocolBufferException e) {
        abandon(Status.INTERNAL.withDescription("its reply cannot be read").withCause(e));
      }
      if (kind == Frames.LAST_MESSAGE) {
        end(Status.OK, new Metadata());
      }
    }

    @SuppressWarnings("unchecked") // The parser is that of this method's reply.
    private R parse(ByteBuf payload) throws InvalidProtocolBufferException {
      var replies = (MethodDescriptor.PrototypeMarshaller<R>) method.getResponseMarshaller();
      MessageLite prototype = (MessageLite) requireNonNull(replies.getMessagePrototype());
      return (R) prototype.getParserForType().parseFrom(payload.nioBuffer());
    }

    private void end(Status status, Metadata trailers) {
      if (on != null) {
        on.calls.remove(id);
        on = null;
        kept.forEach(ByteBuf::release);
        kept.clear();
        if (timeout != null) {
          timeout.cancel(false);
        }
        tell(status, trailers);
      }
    }

    private void tell(Status status, Metadata trailers) {
      deliver(() -> requireNonNull(listener).onClose(status, trailers));
    }

    private void deliver(Runnable event) {
      Executor executor = options.getExecutor();
      if (executor == null) {
        event.run();
      } else {
        executor.execute(event);
      }
    }
  }
}
