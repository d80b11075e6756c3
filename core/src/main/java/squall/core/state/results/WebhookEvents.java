package squall.core.state.results;

import java.util.ArrayList;
import java.util.List;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Totals;
import squall.core.proto.WebhookEvent;
import squall.core.proto.WebhookStep;
import squall.core.state.ApplyContext;
import squall.core.state.Branches;
import squall.core.state.TableKeys;
import squall.core.state.queue.Queues;

/**
 * What webhooks have yet to be told. Each has a line of its own, in the order of the next tries.
 */
public final class WebhookEvents {
  private static final int IN_PAGE = 32;

  private final Store store;
  private final ApplyContext now;
  private final Queues queues;

  public WebhookEvents(Store store, ApplyContext now, Queues queues) {
    this.store = store;
    this.now = now;
    this.queues = queues;
  }

  public void add(WebhookEvent.Builder event) {
    event.setBranchTag(now.format >= 10 ? Branches.tag(now.branch) : 0);
    put(event.setAtMs(now.wallMs).setDueMs(now.wallMs).build());
  }

  /** The steps are all for one webhook. */
  public void take(List<WebhookStep> steps) {
    steps.forEach(this::take);
    steps.stream()
        .map(WebhookStep::getAfter)
        .filter(tried -> !tried.getProblem().isEmpty())
        .findFirst()
        .ifPresent(this::showAtHead);
  }

  private void take(WebhookStep step) {
    byte[] key = TableKeys.webhookEvent(step.getBefore());
    if (store.get(key) != null) {
      store.delete(key);
      count(-1);
      if (step.hasAfter()) {
        put(step.getAfter());
      }
    }
  }

  /** A status reads only the head of a line, and a failed event goes behind all untried ones. */
  private void showAtHead(WebhookEvent failed) {
    for (WebhookEvent head : first(failed.getWebhook(), 1)) {
      store.put(
          TableKeys.webhookEvent(head),
          head.toBuilder().setProblem(failed.getProblem()).build().toByteArray());
    }
  }

  /** A webhook's next few, or with no name the first of each. */
  public List<WebhookEvent> next(String webhook) {
    if (!webhook.isEmpty()) {
      return first(webhook, IN_PAGE);
    }
    List<WebhookEvent> firsts = new ArrayList<>();
    byte[] from = TableKeys.WEBHOOK_EVENTS;
    while (firsts.addAll(read(from, TableKeys.after(TableKeys.WEBHOOK_EVENTS), 1))) {
      from = TableKeys.after(TableKeys.webhookEvents(firsts.getLast().getWebhook()));
    }
    return firsts;
  }

  private List<WebhookEvent> first(String webhook, int limit) {
    byte[] line = TableKeys.webhookEvents(webhook);
    return read(line, TableKeys.after(line), limit);
  }

  private List<WebhookEvent> read(byte[] from, byte[] to, int limit) {
    List<WebhookEvent> events = new ArrayList<>();
    store.scan(
        from,
        to,
        (_, event) ->
            events.add(Codecs.parse(WebhookEvent.parser(), event)) && events.size() < limit);
    return events;
  }

  private void put(WebhookEvent event) {
    store.put(TableKeys.webhookEvent(event), event.toByteArray());
    count(1);
  }

  private void count(int change) {
    Totals.Builder totals = queues.changeTotals();
    totals.setWebhookEvents(totals.getWebhookEvents() + change);
  }
}
