package squall.server.board;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.core.proto.HintsQuery;
import squall.core.proto.Query;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.call.SharedRead;
import squall.server.route.Partitions;

/**
 * Keeps the board current. Hints come with the answers to entries, so a busy server never asks; a
 * quiet one leaves a question with each partition, to be answered when something changes.
 */
public final class HintPoller {
  /** Hints that are younger than this need no question. */
  private static final int FRESH_MS = 25;

  private static final int RETRY_MS = 100;

  private final Board board;
  private final Partitions partitions;
  private final Loop loop;
  private final SharedRead<Boolean> refreshes = new SharedRead<>(this::askAll);

  /** By partition: its last question went unanswered, and nothing else was heard meanwhile. */
  private final boolean[] silent;

  public HintPoller(Board board, Partitions partitions, Loop loop) {
    this.board = board;
    this.partitions = partitions;
    this.loop = loop;
    silent = new boolean[partitions.count()];
    for (int partition = 0; partition < partitions.count(); partition++) {
      int number = partition;
      loop.execute(() -> poll(number));
    }
  }

  /**
   * Completes once the board shows every call that was answered before this one: with true, or with
   * false if some partition could not be heard.
   */
  public CompletableFuture<Boolean> refresh() {
    return refreshes.get();
  }

  private CompletableFuture<Boolean> askAll() {
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    for (int partition = 0; partition < partitions.count(); partition++) {
      boolean hopeless = silent[partition] && board.isStalled(partition);
      answers.add(hopeless ? CompletableFuture.completedFuture(false) : ask(partition, false));
    }
    return Calls.all(answers).thenApply(heard -> !heard.contains(false));
  }

  private void poll(int partition) {
    int freshMs = Math.max(FRESH_MS, partitions.beat().reportsMs() * 3 / 2);
    long freshForMs = board.heardMs(partition) + freshMs - loop.nowMs();
    if (freshForMs > 0) {
      loop.schedule(freshForMs, () -> poll(partition));
    } else {
      var _ =
          ask(partition, !board.isStalled(partition))
              .thenAccept(heard -> loop.schedule(heard ? 0 : RETRY_MS, () -> poll(partition)));
    }
  }

  private CompletableFuture<Boolean> ask(int partition, boolean wait) {
    HintsQuery hints =
        HintsQuery.newBuilder()
            .setSince(board.version(partition))
            .setWait(wait)
            .setDiskShort(board.diskShort(partition))
            .build();
    CompletableFuture<Boolean> heard = new CompletableFuture<>();
    long askedMs = loop.nowMs();
    Calls.whenDone(
        partitions.query(partition, Query.newBuilder().setHints(hints).build()),
        reply -> {
          silent[partition] = false;
          board.heard(partition, reply.getHints());
          heard.complete(true);
        },
        _ -> {
          silent[partition] = board.heardMs(partition) <= askedMs;
          board.stalled(partition);
          heard.complete(false);
        });
    return heard;
  }
}
