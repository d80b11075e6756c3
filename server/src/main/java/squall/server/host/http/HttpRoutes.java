package squall.server.host.http;

import static java.util.Objects.requireNonNull;

import com.google.api.AnnotationsProto;
import com.google.api.HttpRule;
import com.google.common.collect.Sets;
import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Route;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import squall.server.call.Calls;
import squall.server.host.security.Access;
import squall.server.host.transport.ApiMethod;
import squall.server.host.transport.CallGuard;
import squall.server.host.transport.ClientConnection;

/** The paths of the HTTP API. */
final class HttpRoutes {
  private static final MediaType PROMETHEUS_TEXT =
      MediaType.parse("text/plain; version=0.0.4; charset=utf-8");

  private final CallGuard guard;
  private final Executor replies;
  private final Executor scrapes;
  private final List<Route> jsonPaths = new ArrayList<>();

  /** Callers that come while it is being made share it. */
  private CompletableFuture<HttpData> scrape = CompletableFuture.completedFuture(HttpData.empty());

  /**
   * Has a reply written in one go. Otherwise its headers, body and trailers each wait for the one
   * before to be sent. Its request still comes in pieces, so that it can be refused unread.
   */
  private record WholeReplies(HttpService service) implements HttpService {
    @Override
    public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
      return service.serve(context, request);
    }

    @Override
    public ExchangeType exchangeType(RoutingContext routing) {
      return ExchangeType.REQUEST_STREAMING;
    }
  }

  HttpRoutes(CallGuard guard, Executor replies, Executor scrapes) {
    this.guard = guard;
    this.replies = replies;
    this.scrapes = scrapes;
  }

  /** As gRPC and, unless it is a stream, as JSON at the path that the .proto gives. */
  void addCall(ServerBuilder builder, ApiMethod endpoint) {
    HttpService grpc = (context, _) -> new GrpcExchange(context, endpoint).serve();
    add(
        builder,
        Route.builder().exact("/" + endpoint.method().getFullMethodName()).build(),
        endpoint.isStream() ? grpc : new WholeReplies(grpc));
    if (!endpoint.isStream()) {
      var schema = (ProtoMethodDescriptorSupplier) endpoint.method().getSchemaDescriptor();
      HttpRule rule =
          requireNonNull(schema)
              .getMethodDescriptor()
              .getOptions()
              .getExtension(AnnotationsProto.http);
      jsonPaths.add(Route.builder().path(rule.hasGet() ? rule.getGet() : rule.getPost()).build());
      add(
          builder,
          rule.hasGet()
              ? Route.builder().methods(HttpMethod.GET).path(rule.getGet()).build()
              : Route.builder().methods(HttpMethod.POST).path(rule.getPost()).build(),
          new WholeReplies((context, _) -> new JsonExchange(context, endpoint, replies).serve()));
    }
  }

  /** A call bounds its own body, and its own time. */
  private static void add(ServerBuilder builder, Route route, HttpService call) {
    builder.route().addRoute(route).maxRequestLength(0).requestTimeoutMillis(0).build(call);
  }

  static void addPage(ServerBuilder builder, Route route, HttpService page) {
    builder.route().addRoute(route).maxRequestLength(0).build(new PageRequests(page));
  }

  /** For all that no other route takes, but for HEAD, which Armeria serves as GET. */
  void addRest(ServerBuilder builder) {
    var methods = Sets.difference(HttpMethod.knownMethods(), Set.of(HttpMethod.HEAD));
    builder
        .route()
        .addRoute(Route.builder().catchAll().methods(methods).build())
        .maxRequestLength(0)
        .build(new NoCall(List.copyOf(jsonPaths)));
  }

  void addHealth(ServerBuilder builder, BooleanSupplier healthy) {
    addPage(
        builder,
        Route.builder().exact("/healthz").build(),
        (_, _) ->
            healthy.getAsBoolean()
                ? HttpResponse.of(HttpStatus.OK, MediaType.PLAIN_TEXT_UTF_8, "ok\n")
                : HttpResponse.of(
                    HttpStatus.SERVICE_UNAVAILABLE,
                    MediaType.PLAIN_TEXT_UTF_8,
                    "Not caught up, slow, or stopping. 'squall cluster status' says more.\n"));
  }

  void addMetrics(ServerBuilder builder, Supplier<String> metrics, boolean open) {
    addPage(
        builder,
        Route.builder().exact("/metrics").build(),
        (context, _) ->
            HttpResponse.of(
                (open ? CompletableFuture.completedFuture(true) : mayReadMetrics(context))
                    .thenCompose(_ -> scrape(metrics))
                    .thenApplyAsync(text -> weighed(context, text), context.eventLoop())
                    .exceptionally(
                        failure -> JsonReplies.refusal(Calls.toStatus(Calls.cause(failure))))));
  }

  private static HttpResponse weighed(ServiceRequestContext context, HttpData text) {
    OpenRequests requests = OpenRequests.of(requireNonNull(context.log().partial().channel()));
    requests.addBody(text.length());
    var _ = context.log().whenComplete().thenRun(() -> requests.addBody(-text.length()));
    return HttpResponse.of(HttpStatus.OK, PROMETHEUS_TEXT, text);
  }

  private CompletableFuture<?> mayReadMetrics(ServiceRequestContext context) {
    var connection = ClientConnection.of(requireNonNull(context.log().partial().channel()));
    return connection
        .recognise(context.request().headers().get(HttpHeaderNames.AUTHORIZATION))
        .thenAccept(pass -> guard.check(connection, Access.METRICS, pass));
  }

  private synchronized CompletableFuture<HttpData> scrape(Supplier<String> metrics) {
    if (scrape.isDone()) {
      scrape = CompletableFuture.supplyAsync(() -> HttpData.ofUtf8(metrics.get()), scrapes);
    }
    return scrape;
  }
}
