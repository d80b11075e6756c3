package squall.server.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import squall.api.Webhook;
import squall.server.call.Calls;

/** Posts events, signed as Standard Webhooks lays down. It follows no redirect. */
public final class HttpPoster implements Poster {
  /** Connections that are kept for a next post. */
  public static final int MOST_IDLE = 32;

  private static final int TIMEOUT_S = 10;

  private final Supplier<HttpClient> client =
      Suppliers.memoize(() -> HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());

  private final LongSupplier wallMs;

  /** Receivers refuse an event whose date is far off. Any thread reads the clock. */
  public HttpPoster(LongSupplier wallMs) {
    this.wallMs = wallMs;
    // The JDK has no other way to say it, and reads this when its first client is made.
    System.setProperty("jdk.httpclient.connectionPoolSize", Integer.toString(MOST_IDLE));
  }

  /** The first one loads the client and the system's certificates, which takes a while. */
  @Override
  public CompletableFuture<String> post(Webhook webhook, String eventId, String body) {
    return CompletableFuture.supplyAsync(client)
        .thenComposeAsync(http -> send(http, request(webhook, eventId, body)))
        .thenApply(status -> status / 100 == 2 ? "" : "HTTP " + status)
        .exceptionally(failure -> Calls.cause(failure).toString());
  }

  /** A request's own timeout would not cover a reply that never ends. */
  private static CompletableFuture<Integer> send(HttpClient http, HttpRequest request) {
    var exchange = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    return exchange
        .thenApply(HttpResponse::statusCode)
        .orTimeout(TIMEOUT_S, TimeUnit.SECONDS)
        .whenComplete((_, _) -> exchange.cancel(true));
  }

  private HttpRequest request(Webhook webhook, String eventId, String body) {
    String now = Long.toString(wallMs.getAsLong() / 1000);
    String signed = String.join(".", eventId, now, body);
    byte[] signature =
        Hashing.hmacSha256(WebhookTable.key(webhook)).hashString(signed, UTF_8).asBytes();
    return HttpRequest.newBuilder(URI.create(webhook.getUrl()))
        .header("Content-Type", "application/json")
        .header("webhook-id", eventId)
        .header("webhook-timestamp", now)
        .header("webhook-signature", "v1," + Base64.getEncoder().encodeToString(signature))
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }
}
