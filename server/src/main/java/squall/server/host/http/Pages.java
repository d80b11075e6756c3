package squall.server.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import squall.server.call.Calls;
import squall.server.dashboard.Dashboard;
import squall.server.host.security.Access;
import squall.server.host.transport.CallGuard;

/**
 * What is served that is no call: health, metrics, signing in and the dashboard. Any event loop may
 * use it.
 */
final class Pages {
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";
  private static final String UNHEALTHY =
      "Not caught up, slow, or stopping. 'squall cluster status' says more.\n";

  private final CallGuard guard;
  private final BooleanSupplier healthy;
  private final Metrics metrics;
  private final Optional<SignInRoutes> signIn;

  /** Callers that come while it is being made share it. */
  private CompletableFuture<byte[]> scrape = CompletableFuture.completedFuture(new byte[0]);

  /** If they are {@code open}, they need no token. */
  record Metrics(Supplier<String> text, Executor thread, boolean open) {}

  Pages(CallGuard guard, BooleanSupplier healthy, Metrics metrics, Optional<SignInRoutes> signIn) {
    this.signIn = signIn;
    this.guard = guard;
    this.healthy = healthy;
    this.metrics = metrics;
  }

  Optional<PageRequest.Page> at(String path) {
    return switch (path) {
      case "/healthz" -> Optional.of((request, _) -> sendHealth(request));
      case "/metrics" -> Optional.of((request, _) -> sendMetrics(request));
      default ->
          signIn
              .flatMap(routes -> routes.at(path))
              .or(() -> Dashboard.at(path).map(file -> (request, _) -> send(request, file)));
    };
  }

  private void sendHealth(Request request) {
    request.respond(
        healthy.getAsBoolean()
            ? Response.of(200, TEXT, "ok\n".getBytes(UTF_8))
            : Response.of(503, TEXT, UNHEALTHY.getBytes(UTF_8)));
  }

  private static void send(Request request, Dashboard.File file) {
    if (!HttpRoutes.isGet(request)) {
      request.respond(JsonReplies.status(405));
      return;
    }
    Response response = Response.of(200, file.type(), file.content().toByteArray());
    Dashboard.HEADERS.forEach(response.headers()::add);
    sendWeighed(request, response);
  }

  private void sendMetrics(Request request) {
    Calls.whenDone(
        (metrics.open ? CompletableFuture.completedFuture(true) : mayReadMetrics(request))
            .thenCompose(_ -> scrape())
            .whenCompleteAsync((_, _) -> {}, request.connection.thread()),
        text -> sendWeighed(request, Response.of(200, PROMETHEUS_TEXT, text)),
        failure -> request.respond(JsonReplies.refusal(Calls.toStatus(failure))));
  }

  private static void sendWeighed(Request request, Response response) {
    request.hold(response.body().remaining());
    request.respond(response);
  }

  private CompletableFuture<?> mayReadMetrics(Request request) {
    return request
        .connection
        .recognise(request.header(HttpHeaderNames.AUTHORIZATION))
        .thenAccept(pass -> guard.check(request.connection, Access.METRICS, pass));
  }

  private synchronized CompletableFuture<byte[]> scrape() {
    if (scrape.isDone()) {
      scrape =
          CompletableFuture.supplyAsync(() -> metrics.text.get().getBytes(UTF_8), metrics.thread);
    }
    return scrape;
  }
}
