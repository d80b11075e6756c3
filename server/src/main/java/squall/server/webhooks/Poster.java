package squall.server.webhooks;

import java.util.concurrent.CompletableFuture;
import squall.api.Webhook;

/** How a server reaches webhooks' receivers. */
public interface Poster {
  /** Never blocks. Soon gives, on any thread, why the event was not taken, or "" if it was. */
  CompletableFuture<String> post(Webhook webhook, String eventId, String body);
}
