package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.core.proto.OrderReply;
import squall.server.FrontParts;
import squall.server.call.Refusal;
import squall.server.proto.HandOver;

/**
 * Lets submissions into the backlog in rounds, each on a fresh board. If it is only those in flight
 * that leave no room, one waits for the next round, as they may fail or be counted twice. The
 * front's loop owns it.
 *
 * <p>While the server that counts is silent, another counts too, and neither sees what the other
 * has in flight. So none ever has more in flight than a small share of the limit, or one
 * submission, and that is the most by which it can carry the backlog past the limit.
 */
final class Turnstile {
  static final int PATIENCE_MS = 2_000;

  /** One that fits and only waits its turn is given as long as any command, for slow servers. */
  private static final int TURN_PATIENCE_MS = 4_000;

  private static final int PAUSE_MS = 2;
  private static final double SHARE_IN_FLIGHT = 0.03;

  /** The share of a front's buffers that may wait here. */
  private static final int MEMORY_DIVISOR = 10;

  private final FrontParts parts;
  private final BacklogLimit limit;
  private final SettingsSender sender;
  private List<Waiter> waiting = new ArrayList<>();
  private long waitingBytes;
  private boolean busy;

  /** Jobs ever let through, and those of them whose orders have been answered. */
  private long admitted;

  private long answered;

  private record Waiter(
      HandOver submission, SubmissionLoad load, long sinceMs, CompletableFuture<Boolean> turn) {}

  Turnstile(FrontParts parts, BacklogLimit limit, SettingsSender sender) {
    this.sender = sender;
    this.parts = parts;
    this.limit = limit;
  }

  /** Sends the order, or refuses it if there is no room for it. */
  CompletableFuture<OrderReply> pass(HandOver submission) {
    if (waitingBytes > parts.config().bufferBytes() / MEMORY_DIVISOR) {
      return failedFuture(limit.full());
    }
    SubmissionLoad load = SubmissionLoad.of(submission.getOrder().getSubmit());
    Waiter waiter = new Waiter(submission, load, parts.loop().nowMs(), new CompletableFuture<>());
    waiting.add(waiter);
    waitingBytes += submission.getSerializedSize();
    if (!busy) {
      round();
    }
    return waiter.turn.thenCompose(_ -> send(submission, load));
  }

  private CompletableFuture<OrderReply> send(HandOver submission, SubmissionLoad load) {
    return sender
        .send(submission.getPartition(), submission.getOrder())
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
    boolean shareUsed = false;
    for (Waiter waiter : judged) {
      long inFlight = admitted - onBoard;
      // An order for a stalled partition would stay in flight for long, and hold up the others.
      boolean stalled = parts.board().isStalled(waiter.submission.getPartition());
      boolean fits = !stalled && limit.fits(waiter.load, inFlight);
      // Once one must wait for the share so must those behind it, or a large one might starve.
      shareUsed |= fits && !withinShare(waiter.load, inFlight);
      if (fits && !shareUsed) {
        admitted += waiter.load.jobs();
        leave(waiter).complete(true);
      } else if (!limit.fits(waiter.load, 0)) {
        leave(waiter).completeExceptionally(limit.full());
      } else if (parts.loop().nowMs() - waiter.sinceMs < (fits ? TURN_PATIENCE_MS : PATIENCE_MS)) {
        undecided.add(waiter);
      } else {
        leave(waiter).completeExceptionally(stalled ? silent() : limit.full());
      }
    }
    waiting.addAll(0, undecided);
    parts.loop().schedule(undecided.isEmpty() ? 0 : PAUSE_MS, this::round);
  }

  private boolean withinShare(SubmissionLoad load, long inFlight) {
    return inFlight == 0 || inFlight + load.jobs() <= limit.jobs() * SHARE_IN_FLIGHT;
  }

  private CompletableFuture<Boolean> leave(Waiter waiter) {
    waitingBytes -= waiter.submission.getSerializedSize();
    return waiter.turn;
  }

  private static Refusal silent() {
    return Refusal.Kind.UNAVAILABLE.because("A partition did not answer. Repeat this call.");
  }
}
