package squall.server.board;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.core.proto.HintsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.platform.Loop;
import squall.replication.Cluster;
import squall.server.call.Calls;
import squall.server.call.SharedRead;
import squall.server.route.Partitions;

/**
 * Keeps the board current. Hints come with the answers to entries, so a busy server never asks; a
 * quiet one leaves a question with each partition, to be answered when something changes. The board
 * only steers, so such a question needs no check that its leader still leads.
 */
public final class HintPoller {
  /** Hints that are younger than this need no question. */
  private static final int FRESH_MS = 25;

  private static final int RETRY_MS = 100;

  private final Board board;
  private final Partitions partitions;
  private final Cluster cluster;
  private final Loop loop;
  private final SharedRead<Boolean> refreshes = new SharedRead<>(this::askAll);

  /** By partition: its last question went unanswered, and nothing else was heard meanwhile. */
  private final boolean[] silent;

  /** By partition: when a question that was left there was last answered. */
  private final long[] watchedMs;

  public HintPoller(Board board, Partitions partitions, Cluster cluster, Loop loop) {
    this.cluster = cluster;
    this.board = board;
    this.partitions = partitions;
    this.loop = loop;
    watchedMs = new long[partitions.count()];
    silent = new boolean[partitions.count()];
    for (int partition = 0; partition < partitions.count(); partition++) {
      int number = partition;
      loop.execute(() -> watch(number));
    }
    loop.execute(this::reviewRate);
  }

  private void reviewRate() {
    partitions.beat().noteHints(board.takeChangesHeard());
    loop.schedule(1_000, this::reviewRate);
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
      answers.add(hopeless ? CompletableFuture.completedFuture(false) : ask(partition));
    }
    return Calls.all(answers).thenApply(heard -> !heard.contains(false) && !board.isPartial());
  }

  private CompletableFuture<Boolean> ask(int partition) {
    Query query = Query.newBuilder().setHints(question(partition)).build();
    long askedMs = loop.nowMs();
    CompletableFuture<Boolean> heard = new CompletableFuture<>();
    Calls.whenDone(
        partitions.query(partition, query),
        reply -> {
          try {
            answered(partition, reply);
          } finally {
            heard.complete(true);
          }
        },
        _ -> {
          unanswered(partition, askedMs);
          heard.complete(false);
        });
    return heard;
  }

  /** Leaves a question, once no hints have come with other answers for a while. */
  private void watch(int partition) {
    long staleAtMs = heardOtherwiseMs(partition) + freshMs();
    if (staleAtMs > loop.nowMs()) {
      watchAt(partition, staleAtMs);
      return;
    }
    // Other servers wait for what a leader's own front does with its hints.
    int countsMs = cluster.leadsHere(partition) ? 0 : partitions.beat().countsMs();
    HintsQuery.Builder hints =
        question(partition).setWait(!board.isStalled(partition)).setCountsEveryMs(countsMs);
    long askedMs = loop.nowMs();
    Calls.whenDone(
        partitions.peek(partition, Query.newBuilder().setHints(hints).build()),
        reply -> {
          // An answer that was long held does not put off the next question, or news would wait.
          long freshFromMs = Math.max(askedMs, board.heardMs(partition));
          try {
            answered(partition, reply);
          } finally {
            watchedMs[partition] = board.heardMs(partition);
            watchAt(partition, Math.max(loop.nowMs(), freshFromMs + freshMs()));
          }
        },
        _ -> {
          unanswered(partition, askedMs);
          watchAt(partition, loop.nowMs() + RETRY_MS);
        });
  }

  /** On a beat, so that the questions for one server share a message. */
  private void watchAt(int partition, long ms) {
    partitions.beat().at(partitions.beat().nextForWorkers(ms), () -> watch(partition));
  }

  private long heardOtherwiseMs(int partition) {
    long heardMs = board.heardMs(partition);
    return heardMs == watchedMs[partition] ? Long.MIN_VALUE : heardMs;
  }

  private int freshMs() {
    return Math.max(FRESH_MS, partitions.beat().newsMs());
  }

  private HintsQuery.Builder question(int partition) {
    return HintsQuery.newBuilder()
        .setSince(board.version(partition))
        .setDiskShort(board.diskShort(partition));
  }

  private void answered(int partition, QueryReply reply) {
    silent[partition] = false;
    board.heard(partition, reply.getHints());
  }

  private void unanswered(int partition, long askedMs) {
    silent[partition] = board.heardMs(partition) <= askedMs;
    board.stalled(partition);
  }
}
