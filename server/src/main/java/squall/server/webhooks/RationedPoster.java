package squall.server.webhooks;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import squall.api.Webhook;
import squall.platform.Loop;

/**
 * Bounds the sockets that posts hold, however many receivers hang. Each webhook may always have one
 * post open, and beyond that they share a few. The front's loop owns it.
 */
public final class RationedPoster implements Poster {
  private static final int SHARED = 64;

  /** The most posts that are open at once. */
  public static final int MOST_OPEN = WebhookTable.MOST + SHARED;

  /** By then its webhook may have been changed or removed, so it fails, and is tried anew. */
  private static final int LONGEST_WAIT_MS = 20_000;

  private record Post(
      Webhook webhook, String eventId, String body, long cameMs, CompletableFuture<String> done) {}

  private static final class Line {
    /** A page or two of events bound it. */
    final Queue<Post> waiting = new ArrayDeque<>();

    int open;
  }

  private final Loop loop;
  private final Poster poster;

  /** Of the webhooks that have a post open. */
  private final Map<String, Line> lines = new LinkedHashMap<>();

  private int open;

  public RationedPoster(Loop loop, Poster poster) {
    this.loop = loop;
    this.poster = poster;
  }

  /** Any thread may call. */
  @Override
  public CompletableFuture<String> post(Webhook webhook, String eventId, String body) {
    Post post = new Post(webhook, eventId, body, loop.nowMs(), new CompletableFuture<>());
    loop.execute(
        () -> {
          Line line = lines.computeIfAbsent(webhook.getName(), _ -> new Line());
          line.waiting.add(post);
          if (line.open == 0 || mayShare()) {
            sendFirst(line);
          }
        });
    return post.done;
  }

  private boolean mayShare() {
    return open - lines.size() < SHARED;
  }

  private void sendFirst(Line line) {
    Post post = line.waiting.remove();
    line.open++;
    open++;
    var _ =
        CompletableFuture.completedFuture(post)
            .thenCompose(_ -> poster.post(post.webhook, post.eventId, post.body))
            .exceptionally(Throwable::toString)
            .thenAcceptAsync(problem -> ended(line, post, problem), loop);
  }

  private void ended(Line line, Post post, String problem) {
    line.open--;
    open--;
    while (!line.waiting.isEmpty()
        && loop.nowMs() - line.waiting.element().cameMs > LONGEST_WAIT_MS) {
      line.waiting.remove().done.complete("it was not sent, as earlier events were still waiting");
    }
    if (line.open == 0 && line.waiting.isEmpty()) {
      lines.remove(post.webhook.getName());
    } else if (line.open == 0) {
      sendFirst(line);
    } else {
      lines.values().stream()
          .filter(it -> !it.waiting.isEmpty())
          .min(Comparator.comparingInt(it -> it.open))
          .ifPresent(this::sendFirst);
    }
    post.done.complete(problem);
  }
}
