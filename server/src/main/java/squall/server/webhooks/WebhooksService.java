package squall.server.webhooks;

import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.api.AddWebhookRequest;
import squall.api.Done;
import squall.api.ListWebhooksReply;
import squall.api.ListWebhooksRequest;
import squall.api.RemoveWebhookRequest;
import squall.api.Webhook;
import squall.api.WebhookStatus;
import squall.api.WebhooksGrpc;
import squall.core.proto.WebhookEvent;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.fleet.ClusterSettingsClient;
import squall.server.jobs.input.Stamp;

/** Adding, removing and listing webhooks. */
public final class WebhooksService extends WebhooksGrpc.WebhooksImplBase {
  private final FrontParts parts;
  private final WebhookTable table;

  public WebhooksService(FrontParts parts) {
    this.parts = parts;
    table = new WebhookTable(parts);
  }

  @Override
  public void addWebhook(AddWebhookRequest request, StreamObserver<Webhook> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          Webhook webhook = WebhookTable.create(request.getName(), request.getUrl());
          Stamp stamp = Stamp.of("add webhook", request.getKey(), request);
          return () -> table.add(webhook, stamp);
        });
  }

  @Override
  public void removeWebhook(RemoveWebhookRequest request, StreamObserver<Done> caller) {
    Calls.answerOnLoop(
        parts.loop(),
        caller,
        () ->
            table
                .remove(request.getName(), Stamp.of("remove webhook", request.getKey(), request))
                .thenApply(_ -> Done.getDefaultInstance()));
  }

  @Override
  public void listWebhooks(ListWebhooksRequest request, StreamObserver<ListWebhooksReply> caller) {
    Calls.answerOnLoop(
        parts.loop(),
        caller,
        () ->
            ClusterSettingsClient.refresh(parts)
                .thenCompose(_ -> Calls.all(table.all().stream().map(this::status).toList()))
                .thenApply(all -> ListWebhooksReply.newBuilder().addAllWebhooks(all).build()));
  }

  private CompletableFuture<WebhookStatus> status(Webhook webhook) {
    var status = WebhookStatus.newBuilder().setName(webhook.getName()).setUrl(webhook.getUrl());
    return Calls.all(
            IntStream.range(0, parts.partitions().count())
                .mapToObj(partition -> WebhookRelay.next(parts, partition, webhook.getName()))
                .toList())
        .thenApply(pages -> status.setProblem(anyProblem(pages)).build());
  }

  private static String anyProblem(List<List<WebhookEvent>> pages) {
    return pages.stream()
        .flatMap(List::stream)
        .map(WebhookEvent::getProblem)
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .orElse("");
  }
}
