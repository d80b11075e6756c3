package squall.server.host.http;

import static io.netty.handler.flush.FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES;

import com.google.api.AnnotationsProto;
import com.google.api.HttpRule;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Descriptors;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.grpc.GrpcSerializationFormats;
import com.linecorp.armeria.common.metric.NoopMeterRegistry;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.server.Route;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.grpc.GrpcService;
import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.MethodDescriptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.logging.LoggingHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.server.dashboard.Dashboard;
import squall.server.host.security.Access;
import squall.server.host.security.TlsFiles;
import squall.server.host.security.Tokens;

/** A server's one port for clients: every service as gRPC and as JSON, health and metrics. */
public final class ApiServer implements AutoCloseable {
  private static final MediaType PROMETHEUS_TEXT =
      MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

  /**
   * Where to listen, and how much to take on.
   *
   * @param bodyBytes memory for requests that have not been answered
   * @param unsentBytes memory for messages that workers have not taken
   * @param openMetrics whether /metrics needs no token
   */
  public record Options(
      HostAndPort listen,
      @Nullable TlsFiles tls,
      int threads,
      int maxConnections,
      long bodyBytes,
      long unsentBytes,
      boolean openMetrics) {}

  private final Options options;
  private final PrometheusMeterRegistry metrics;
  private final Connections connections;
  private final Door door;
  private final EventLoopGroup loops;
  private final ExecutorService sideThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("json").daemon().factory());
  private @Nullable Server server;

  public ApiServer(Options options, Tokens tokens, PrometheusMeterRegistry metrics) {
    this.options = options;
    this.metrics = metrics;
    this.loops = EventLoopGroups.newEventLoopGroup(options.threads(), "clients", true);
    this.connections = new Connections(options.maxConnections());
    this.door =
        new Door(
            tokens,
            connections,
            new CallMeters(metrics),
            options.bodyBytes(),
            options.unsentBytes());
    gauge("squall.connections", "Clients' connections.", connections::open);
    gauge(
        "squall.connections.limit", "Connections past which more are refused.", connections::limit);
    gauge("squall.worker.streams", "Workers connected to this server.", door::openStreams);
  }

  /** Binds the port and serves. The services run on event loops, and must not block. */
  public void start(List<ServerServiceDefinition> services, BooleanSupplier healthy)
      throws IOException {
    ServerBuilder builder = transport();
    List<ServerServiceDefinition> guarded =
        services.stream().map(service -> ServerInterceptors.intercept(service, door)).toList();
    GrpcService grpc = grpc(guarded);
    guarded.forEach(
        service -> service.getMethods().forEach(method -> route(builder, grpc, method)));
    routeHealth(builder, healthy);
    routeMetrics(builder);
    Dashboard.addTo(builder);
    Server built = builder.build();
    try {
      built.start().join();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot listen on " + options.listen() + ": " + Throwables.getRootCause(e).getMessage(),
          e);
    }
    server = built;
  }

  /** Ends the calls whose token has been revoked since they began. Any thread may call. */
  public void expelRevoked() {
    door.expelRevoked();
  }

  /** Turns new calls away, and waits a while for the open ones to end. */
  public void drain(Duration limit) {
    door.shut();
    await(() -> door.openCalls() == 0, limit);
    door.expelAll();
  }

  public int workers() {
    return door.openStreams();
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
    sideThread.shutdownNow();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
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
        .workerGroup(loops, false)
        .maxNumConnections(options.maxConnections() + Connections.MAX_BEING_REFUSED)
        .childChannelPipelineCustomizer(
            pipeline -> {
              joinFlushes(pipeline);
              connections.opened(pipeline.channel());
            })
        // The door bounds bodies. This timeout lasts only until a body has arrived.
        .maxRequestLength(0)
        .requestTimeout(Duration.ofMinutes(1))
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

  /** A reply's headers, body and trailers then share one TLS record and one packet. */
  private static void joinFlushes(ChannelPipeline pipeline) {
    String aboveTls = pipeline.context(LoggingHandler.class).name();
    pipeline.addAfter(
        aboveTls, null, new FlushConsolidationHandler(DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
  }

  private static GrpcService grpc(List<ServerServiceDefinition> services) {
    return GrpcService.builder()
        .addServiceDefinitions(services)
        .supportedSerializationFormats(GrpcSerializationFormats.PROTO)
        // The door can weigh only what it can see.
        .decompressorRegistry(DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, true))
        .exceptionHandler((_, _, cause, _) -> GrpcDialect.statusOfLostCaller(cause))
        .maxRequestMessageLength(Limits.REQUEST_BYTES)
        .build();
  }

  private <Q, R> void route(
      ServerBuilder builder, GrpcService grpc, ServerMethodDefinition<Q, R> definition) {
    MethodDescriptor<Q, R> method = definition.getMethodDescriptor();
    Descriptors.MethodDescriptor declared =
        ((ProtoMethodDescriptorSupplier) Objects.requireNonNull(method.getSchemaDescriptor()))
            .getMethodDescriptor();
    GrpcDialect asGrpc = new GrpcDialect(grpc, declared.getInputType());
    Route grpcRoute = Route.builder().exact("/" + method.getFullMethodName()).build();
    if (method.getType() != MethodDescriptor.MethodType.UNARY) {
      builder.service(grpcRoute, door.streaming(method, asGrpc));
      return;
    }
    builder.service(grpcRoute, door.unary(method, asGrpc));
    var marshaller = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
    Message prototype = (Message) Objects.requireNonNull(marshaller.getMessagePrototype());
    builder.service(
        jsonRoute(declared.getOptions().getExtension(AnnotationsProto.http)),
        door.unary(method, new JsonDialect<>(definition, prototype, sideThread)));
  }

  private static Route jsonRoute(HttpRule rule) {
    return rule.hasGet()
        ? Route.builder().methods(HttpMethod.GET).path(rule.getGet()).build()
        : Route.builder().methods(HttpMethod.POST).path(rule.getPost()).build();
  }

  private static void routeHealth(ServerBuilder builder, BooleanSupplier healthy) {
    builder.service(
        "/healthz",
        (_, _) ->
            healthy.getAsBoolean()
                ? HttpResponse.of(HttpStatus.OK, MediaType.PLAIN_TEXT_UTF_8, "ok\n")
                : HttpResponse.of(
                    HttpStatus.SERVICE_UNAVAILABLE,
                    MediaType.PLAIN_TEXT_UTF_8,
                    "Not caught up, or stopping. 'squall cluster status' says more.\n"));
  }

  private void routeMetrics(ServerBuilder builder) {
    builder.service(
        "/metrics",
        (call, _) ->
            options.openMetrics()
                ? HttpResponse.of(scrape())
                : door.guard(call, Access.METRICS, JsonReplies::refusal, this::scrape));
  }

  private CompletableFuture<HttpResponse> scrape() {
    return CompletableFuture.supplyAsync(
        () -> HttpResponse.of(HttpStatus.OK, PROMETHEUS_TEXT, HttpData.ofUtf8(metrics.scrape())),
        sideThread);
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
