package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.core.proto.OrderReply;
import squall.server.FrontParts;
import squall.server.proto.HandOver;

/**
 * Lets submissions into the backlog in rounds, each on a fresh board. One is refused only if the
 * backlog is really full. If it is only those in flight that leave no room, it waits for the next
 * round, as they may fail or be counted twice. The front's loop owns it.
 */
final class Turnstile {
  private static final int PAUSE_MS = 5;
  private static final int PATIENCE_MS = 1_000;

  /** The share of a front's buffers that may wait here. */
  private static final int MEMORY_DIVISOR = 10;

  private final FrontParts parts;
  private final BacklogLimit limit;
  private List<Waiter> waiting = new ArrayList<>();
  private long waitingBytes;
  private boolean busy;

  /** Jobs ever let through, and those of them whose orders have been answered. */
  private long admitted;

  private long answered;

  private record Waiter(Load load, int bytes, long sinceMs, CompletableFuture<Boolean> verdict) {}

  Turnstile(FrontParts parts, BacklogLimit limit) {
    this.parts = parts;
    this.limit = limit;
  }

  /** Sends the order, or refuses it if there is no room for it. */
  CompletableFuture<OrderReply> pass(HandOver submission) {
    if (waitingBytes > parts.config().bufferBytes() / MEMORY_DIVISOR) {
      return failedFuture(limit.full());
    }
    Load load = Load.of(submission.getOrder().getSubmit());
    Waiter waiter =
        new Waiter(
            load, submission.getSerializedSize(), parts.loop().nowMs(), new CompletableFuture<>());
    waiting.add(waiter);
    waitingBytes += waiter.bytes;
    if (!busy) {
      round();
    }
    return waiter.verdict.thenCompose(
        fits -> fits ? send(submission, load) : failedFuture(limit.full()));
  }

  private CompletableFuture<OrderReply> send(HandOver submission, Load load) {
    return parts
        .partitions()
        .order(submission.getPartition(), submission.getOrder())
        .whenComplete((_, _) -> answered += load.jobs());
  }

  private void round() {
    busy = !waiting.isEmpty();
    if (busy) {
      List<Waiter> judged = waiting;
      waiting = new ArrayList<>();
      long onBoard = answered;
      var _ = limit.refresh().thenRun(() -> judge(judged, onBoard));
    }
  }

  private void judge(List<Waiter> judged, long onBoard) {
    List<Waiter> undecided = new ArrayList<>();
    for (Waiter waiter : judged) {
      boolean fits = limit.fits(waiter.load, admitted - onBoard);
      boolean patient = parts.loop().nowMs() - waiter.sinceMs < PATIENCE_MS;
      if (!fits && patient && limit.fits(waiter.load, 0)) {
        undecided.add(waiter);
      } else {
        admitted += fits ? waiter.load.jobs() : 0;
        waitingBytes -= waiter.bytes;
        waiter.verdict.complete(fits);
      }
    }
    waiting.addAll(0, undecided);
    parts.loop().schedule(undecided.isEmpty() ? 0 : PAUSE_MS, this::round);
  }
}
