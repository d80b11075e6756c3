package squall.server.webhooks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.WebhookEvent;
import squall.core.proto.WebhookStep;
import squall.core.proto.WebhookSteps;
import squall.server.FrontParts;
import squall.server.call.Calls;

/**
 * Works through the events of the partitions that this server leads. All that it has done is in
 * their logs, so a new leader carries on, and at worst repeats a page. The front's loop owns it.
 */
public final class WebhookRelay {
  private static final int LOOK_EVERY_MS = 500;

  /** Bounds the events that wait for one silent receiver. */
  private static final int PAGES_FOR_A_WEBHOOK = 2;

  private record Line(int partition, String webhook) {}

  private final FrontParts parts;
  private final Deliveries deliveries;
  private final BitSet watched = new BitSet();
  private final Set<Line> waiting = new LinkedHashSet<>();
  private final Set<Line> busy = new HashSet<>();

  public WebhookRelay(FrontParts parts, Deliveries deliveries) {
    this.parts = parts;
    this.deliveries = deliveries;
  }

  public void start() {
    parts.board().onHints(this::watch);
  }

  static CompletableFuture<List<WebhookEvent>> next(
      FrontParts parts, int partition, String webhook) {
    Query query = Query.newBuilder().setWebhookEvents(webhook).build();
    return parts.partitions().query(partition, query).thenApply(QueryReply::getWebhookEventsList);
  }

  private void watch(int partition) {
    if (parts.board().totals(partition).getWebhookEvents() == 0 || watched.get(partition)) {
      return;
    }
    watched.set(partition);
    Calls.whenDone(
        due(partition, ""),
        firsts -> {
          firsts.forEach(first -> waiting.add(new Line(partition, first.getWebhook())));
          serveWaiting();
          watchLater(partition);
        },
        _ -> watchLater(partition));
  }

  private void watchLater(int partition) {
    parts
        .loop()
        .schedule(
            LOOK_EVERY_MS,
            () -> {
              watched.clear(partition);
              watch(partition);
            });
  }

  private CompletableFuture<List<WebhookEvent>> due(int partition, String webhook) {
    return parts.cluster().leadsHere(partition)
        ? next(parts, partition, webhook)
            .thenApply(all -> all.stream().filter(deliveries::isDue).toList())
        : completedFuture(List.of());
  }

  private void serveWaiting() {
    for (Line line : List.copyOf(waiting)) {
      long pages = busy.stream().filter(other -> other.webhook.equals(line.webhook)).count();
      if (pages < PAGES_FOR_A_WEBHOOK && busy.add(line)) {
        waiting.remove(line);
        var _ =
            servePage(line)
                .whenCompleteAsync(
                    (more, failure) -> served(line, failure == null && more), parts.loop());
      }
    }
  }

  private void served(Line line, boolean mayHaveMore) {
    busy.remove(line);
    if (mayHaveMore) {
      waiting.add(line);
    }
    serveWaiting();
  }

  /** Gives whether any event was due. */
  private CompletableFuture<Boolean> servePage(Line line) {
    return due(line.partition, line.webhook)
        .thenCompose(events -> Calls.all(events.stream().map(deliveries::attempt).toList()))
        .thenCompose(steps -> steps.isEmpty() ? completedFuture(false) : save(line, steps));
  }

  private CompletableFuture<Boolean> save(Line line, List<WebhookStep> steps) {
    var order = Order.newBuilder().setWebhookSteps(WebhookSteps.newBuilder().addAllSteps(steps));
    return parts.partitions().order(line.partition, order.build()).thenApply(_ -> true);
  }
}
