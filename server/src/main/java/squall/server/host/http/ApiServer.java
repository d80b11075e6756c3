package squall.server.host.http;

import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ServerServiceDefinition;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import squall.api.Leaders;
import squall.platform.real.PemReader;
import squall.server.call.Positions;
import squall.server.host.security.TlsFiles;
import squall.server.host.security.TokenCheck;
import squall.server.host.sso.SignIn;
import squall.server.host.transport.Acceptor;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.CallGuard;
import squall.server.host.transport.Connections;
import squall.server.host.transport.LentLoops;

/** A server's one port for clients: every service in every protocol, health and metrics. */
public final class ApiServer implements AutoCloseable {

  /**
   * Where to listen, and how much to take on.
   *
   * @param callBytes memory for open calls and their requests, for each rank of call
   * @param unsentBytes memory for replies that workers have not taken, and as much for callers'
   * @param openMetrics whether /metrics needs no token
   */
  public record Options(
      HostAndPort listen,
      @Nullable TlsFiles tls,
      int workerLoops,
      int callerLoops,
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
   * @param lent null if services do all their work on their own loops
   */
  public record Threads(
      List<? extends Executor> services,
      Executor background,
      LongSupplier entryMs,
      @Nullable LentLoops lent) {
    public Threads(List<? extends Executor> services, Executor background, LongSupplier entryMs) {
      this(services, background, entryMs, null);
    }
  }

  private final Options options;
  private final PrometheusMeterRegistry metrics;
  private final Connections connections;
  private final CallGuard guard;
  private final Executor largeReplies;
  private final EventLoopGroup acceptingLoop = loops(1, "accept", sockets());
  private final EventLoopGroup workerLoops;
  private final EventLoopGroup callerLoops;
  private final CompletableFuture<Channel> listener = new CompletableFuture<>();
  private final ExecutorService scrapes =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("metrics").daemon().factory());
  private Optional<SignInRoutes> signIn = Optional.empty();
  private volatile LongSupplier workersWaitMs = () -> 0;

  public ApiServer(
      Options options, Threads threads, TokenCheck tokens, PrometheusMeterRegistry metrics) {
    this.options = options;
    this.metrics = metrics;
    LentLoops lent = threads.lent();
    IoHandlerFactory ofWorkers = lent == null ? sockets() : lent.lendForWorkers(sockets());
    IoHandlerFactory ofCallers = lent == null ? sockets() : lent.lend(sockets());
    workerLoops = loops(options.workerLoops(), "workers", ofWorkers);
    callerLoops = loops(options.callerLoops(), "callers", ofCallers);
    connections = new Connections(options.maxConnections());
    guard =
        new CallGuard(
            tokens,
            threads.services(),
            threads.entryMs(),
            options.callBytes(),
            loop -> options.unsentBytes() / Iterables.size(loop.parent()));
    if (lent != null) {
      guard.lend(lent::of);
    }
    largeReplies = threads.background();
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
    var scraped = new Pages.Metrics(metrics::scrape, scrapes, options.openMetrics());
    var routes =
        new HttpRoutes(
            endpoints.values(), new Pages(guard, healthy, scraped, signIn), largeReplies);
    var acceptor =
        new Acceptor(
            connections,
            guard,
            endpoints,
            tls(builder -> builder.protocols("TLSv1.3")),
            new Acceptor.Http(
                tls(ApiServer::forHttp),
                (channel, connection) -> HttpVersions.serve(channel, connection, routes)),
            acceptingLoop.next(),
            new Acceptor.Loops(workerLoops, options.workerLoops()),
            new Acceptor.Loops(callerLoops, options.callerLoops()));
    workersWaitMs = acceptor::workersWaitMs;
    listen(acceptor);
  }

  private void listen(Acceptor acceptor) throws IOException {
    Channel socket =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    socket.pipeline().addLast(acceptor);
    acceptingLoop.register(socket).syncUninterruptibly();
    var address = new InetSocketAddress(options.listen().getHost(), options.listen().getPort());
    Throwable failure = socket.bind(address).awaitUninterruptibly().cause();
    if (failure != null) {
      var _ = socket.close();
      String why = address.isUnresolved() ? "the name is unknown" : failure.getMessage();
      throw new IOException("cannot listen on " + options.listen() + ": " + why, failure);
    }
    listener.complete(socket);
  }

  /** Commands turn native transports off, and are trained against this port. */
  private static IoHandlerFactory sockets() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  private static EventLoopGroup loops(int count, String name, IoHandlerFactory sockets) {
    return new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory(name, true), sockets);
  }

  /** Until now it has sent callers to other servers whenever it was slow. */
  public void caughtUp() {
    guard.started();
  }

  /** Sets the URLs of the cluster's servers, which workers and clients are told of. */
  public void advertise(List<String> urls) {
    guard.advertise(urls);
  }

  /** Sets what callers are told who ask for the leaders. */
  public void advertise(Leaders leaders) {
    guard.advertise(leaders);
  }

  /** Sets whether callers are told to prefer another server. Their calls are still served. */
  public void setAvoided(boolean avoid) {
    guard.setAvoided(avoid);
  }

  /** Before the start. Callers are then told how far the cluster has come, and heard on that. */
  public void checkPositions(Positions by) {
    guard.checkPositions(by);
  }

  /** Before the start. Strangers may then ask for a token. */
  public void offer(SignIn way) {
    signIn = Optional.of(new SignInRoutes(way));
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
    await(() -> guard.openCalls() == 0, Duration.ofSeconds(1));
  }

  int port() {
    return ((InetSocketAddress) listener.join().localAddress()).getPort();
  }

  /** How long the first worker in line has waited for its handshake. */
  public long workersWaitMs() {
    return workersWaitMs.getAsLong();
  }

  public int workers() {
    return guard.openStreams();
  }

  @Override
  public void close() {
    acceptingLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    scrapes.shutdownNow();
    workerLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    callerLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private @Nullable SslContext tls(UnaryOperator<SslContextBuilder> protocol) throws IOException {
    TlsFiles tls = options.tls();
    if (tls == null) {
      return null;
    }
    SslContextBuilder builder = SslContextBuilder.forServer(tls.key(), tls.chain());
    // No caller is asked for a certificate, but Netty would load all of the JDK's authorities.
    builder.trustManager(tls.chain()).keyStoreType(PemReader.KEY_STORE);
    // Netty would deflate the certificates anew each time, for a sixth of a handshake's cost.
    builder.option(
        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
        OpenSslCertificateCompressionConfig.newBuilder().build());
    return protocol.apply(builder.sslProvider(SslProvider.OPENSSL)).build();
  }

  private static SslContextBuilder forHttp(SslContextBuilder tls) {
    return tls.protocols("TLSv1.3", "TLSv1.2")
        .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                ApplicationProtocolNames.HTTP_2,
                ApplicationProtocolNames.HTTP_1_1));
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
