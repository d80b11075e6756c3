package squall.server.host.http;

import static io.netty.handler.flush.FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.metric.NoopMeterRegistry;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.grpc.ServerServiceDefinition;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.logging.LoggingHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.platform.real.Tick;
import squall.server.dashboard.Dashboard;
import squall.server.host.security.TlsFiles;
import squall.server.host.security.TokenCheck;
import squall.server.host.transport.Acceptor;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.CallGuard;
import squall.server.host.transport.ClientConnection;
import squall.server.host.transport.Connections;
import squall.server.host.transport.Positions;

/** A server's one port for clients: every service in every protocol, health and metrics. */
public final class ApiServer implements AutoCloseable {
  /**
   * Where to listen, and how much to take on.
   *
   * @param threads event loops for workers, and as many for callers
   * @param callBytes memory for open calls and their requests, for each rank of call
   * @param unsentBytes memory for replies that workers have not taken, and as much for callers'
   * @param openMetrics whether /metrics needs no token
   */
  public record Options(
      HostAndPort listen,
      @Nullable TlsFiles tls,
      int threads,
      int maxConnections,
      long callBytes,
      long unsentBytes,
      boolean openMetrics) {}

  /**
   * The threads behind the port.
   *
   * @param services every loop that works on calls
   * @param background turns large replies into JSON
   * @param entryMs how long the partitions behind those loops now take over an entry
   */
  public record Threads(
      List<? extends Executor> services, Executor background, LongSupplier entryMs) {}

  private static final int OWN_PORT_MS = 10_000;

  private final Options options;
  private final PrometheusMeterRegistry metrics;
  private final Connections connections;
  private final CallGuard guard;
  private final HttpRoutes routes;
  private final EventLoopGroup workerLoops;
  private final EventLoopGroup callerLoops;
  private final CompletableFuture<Channel> listener = new CompletableFuture<>();
  private final ExecutorService scrapes =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("metrics").daemon().factory());
  private @Nullable Server server;

  public ApiServer(
      Options options, Threads threads, TokenCheck tokens, PrometheusMeterRegistry metrics) {
    this.options = options;
    this.metrics = metrics;
    workerLoops = EventLoopGroups.newEventLoopGroup(options.threads(), "workers", true);
    callerLoops = EventLoopGroups.newEventLoopGroup(options.threads(), "callers", true);
    connections = new Connections(options.maxConnections());
    guard =
        new CallGuard(
            tokens,
            threads.services(),
            threads.entryMs(),
            options.callBytes(),
            options.unsentBytes() / options.threads());
    routes = new HttpRoutes(guard, threads.background(), scrapes);
    gauge("squall.connections", "Clients' connections.", connections::open);
    gauge(
        "squall.connections.limit", "Connections past which more are refused.", connections::limit);
    gauge("squall.worker.streams", "Workers connected to this server.", guard::openStreams);
  }

  /** Binds the port and serves. The services run on event loops, and must not block. */
  public void start(List<ServerServiceDefinition> services, BooleanSupplier healthy)
      throws IOException {
    Map<String, ApiMethod> endpoints =
        services.stream()
            .flatMap(service -> service.getMethods().stream())
            .map(method -> new ApiMethod(method, metrics))
            .collect(toUnmodifiableMap(each -> each.method().getFullMethodName(), each -> each));
    ServerBuilder builder = transport();
    endpoints.values().forEach(endpoint -> routes.addCall(builder, endpoint));
    routes.addHealth(builder, healthy);
    routes.addMetrics(builder, metrics::scrape, options.openMetrics());
    Dashboard.addTo((route, page) -> HttpRoutes.addPage(builder, route, page));
    routes.addRest(builder);
    Server built = builder.build();
    Acceptor acceptor =
        new Acceptor(
            connections,
            guard,
            endpoints,
            framesTls(),
            new Acceptor.Loops(workerLoops, options.threads()),
            new Acceptor.Loops(callerLoops, options.threads()));
    try {
      built.start().join();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot listen on " + options.listen() + ": " + Throwables.getRootCause(e).getMessage(),
          e);
    }
    server = built;
    // Armeria shows its listening socket only as the parent of a connection.
    try (Socket first = new Socket()) {
      InetSocketAddress own = reachable(built.activePorts().keySet().iterator().next());
      try {
        first.connect(own, OWN_PORT_MS);
      } catch (IOException e) {
        throw new IOException(
            "cannot connect to its own port at %s:%d (%s). Let the firewall allow that."
                .formatted(own.getHostString(), own.getPort(), e.getMessage()),
            e);
      }
      Channel socket = listener.join();
      socket.eventLoop().submit(() -> socket.pipeline().addFirst(acceptor)).syncUninterruptibly();
    }
  }

  /** For a wildcard, Java would look up the machine's own name, which may be unknown or stale. */
  private static InetSocketAddress reachable(InetSocketAddress bound) {
    return bound.getAddress().isAnyLocalAddress()
        ? new InetSocketAddress(InetAddress.getLoopbackAddress(), bound.getPort())
        : bound;
  }

  /** Until now it has sent callers to other servers whenever it was slow. */
  public void caughtUp() {
    guard.started();
  }

  /** Sets the URLs of the cluster's servers, which workers and clients are told of. */
  public void advertise(List<String> urls) {
    guard.advertise(urls);
  }

  /** Sets whether callers are told to prefer another server. Their calls are still served. */
  public void setAvoided(boolean avoid) {
    guard.setAvoided(avoid);
  }

  /** Before the start. Callers are then told how far the cluster has come, and heard on that. */
  public void checkPositions(Positions by) {
    guard.checkPositions(by);
  }

  /** Ends the calls whose token has been revoked since they began. */
  public void expelRevoked() {
    guard.expelRevoked();
  }

  /**
   * Closes the port, so that new callers go elsewhere with nothing in doubt, and serves those that
   * it has until they have left. Only after a while are calls turned away.
   */
  public void drain(Duration limit) {
    listener.join().close().awaitUninterruptibly();
    await(() -> guard.openCalls() == 0, limit.dividedBy(2));
    guard.shut();
    await(() -> guard.openCalls() == 0, limit.dividedBy(2));
    guard.expelAll();
  }

  int port() {
    return ((InetSocketAddress) listener.join().localAddress()).getPort();
  }

  public int workers() {
    return guard.openStreams();
  }

  /** Its count of workers turns the tick on, and their loops keep it. */
  public void drive(Tick tick) {
    tick.follow(guard::openStreams);
    workerLoops.forEach(loop -> tick.pace(loop, Tick.LONG_MS));
  }

  @Override
  public void close() {
    Server started = server;
    if (started != null) {
      // Armeria's stop ends with two idle seconds for its accepting thread, which we do not await.
      var _ = started.stop();
      await(
          () -> started.activePorts().isEmpty() && started.numConnections() == 0,
          Duration.ofSeconds(1));
    }
    scrapes.shutdownNow();
    workerLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    callerLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private @Nullable SslContext framesTls() throws IOException {
    TlsFiles tls = options.tls();
    if (tls == null) {
      return null;
    }
    return SslContextBuilder.forServer(tls.key(), tls.chain())
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3")
        .build();
  }

  private ServerBuilder transport() {
    ServerBuilder builder = Server.builder();
    TlsFiles tls = options.tls();
    if (tls != null) {
      builder.tls(TlsKeyPair.of(tls.key(), tls.chain()));
    }
    return builder
        .port(
            new InetSocketAddress(options.listen().getHost(), options.listen().getPort()),
            tls == null ? SessionProtocol.HTTP : SessionProtocol.HTTPS)
        .workerGroup(callerLoops, false)
        .childChannelPipelineCustomizer(this::adapt)
        // For what is no call, and so is charged to no budget.
        .maxRequestLength(OpenRequests.BYTES_EACH)
        .requestTimeout(Duration.ofSeconds(60))
        // A vanished machine never closes its connection, but it fails to answer a ping.
        .pingInterval(Duration.ofSeconds(30))
        .idleTimeout(Duration.ofSeconds(90))
        .http2InitialConnectionWindowSize(8 << 20)
        .http2InitialStreamWindowSize(4 << 20)
        // Clients cancel the attempts that lose a race, and after a pause those are many.
        .http2MaxResetFramesPerWindow(100_000, 10)
        .gracefulShutdownTimeoutMillis(0, 0)
        .errorHandler(new JsonReplies())
        // Armeria would report every cancelled call. The error handler logs what is a real fault.
        .unloggedExceptionsReportIntervalMillis(0)
        .meterRegistry(NoopMeterRegistry.get())
        .disableServerHeader()
        .disableDateHeader();
  }

  private void adapt(ChannelPipeline pipeline) {
    listener.complete(pipeline.channel().parent());
    String aboveTls = pipeline.context(LoggingHandler.class).name();
    // A reply's headers, body and trailers then share one TLS record and one packet.
    pipeline.addAfter(
        aboveTls, null, new FlushConsolidationHandler(DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
    ClientConnection connection = guard.attachTo(pipeline.channel());
    pipeline.addAfter(aboveTls, null, new OpenRequests(pipeline.channel(), connection));
    pipeline.addAfter(aboveTls, null, connection.input());
  }

  private static void await(BooleanSupplier condition, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadline < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  private void gauge(String name, String help, Supplier<Number> value) {
    Gauge.builder(name, value).description(help).register(metrics);
  }
}
