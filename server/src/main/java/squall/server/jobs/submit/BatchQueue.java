package squall.server.jobs.submit;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.platform.Loop;
import squall.server.call.Refusal;

/**
 * Bounds the batches that one server has on their way through all partitions' logs. A batch may be
 * a few bytes, but costs every replica about as much as a whole submission, and renewals and ticks
 * wait behind it on loops that the partitions share. So submissions of many batches wait here,
 * smallest first, where they can still be refused. The front's loop owns it.
 */
final class BatchQueue {
  /** A fraction of a second's work. One more submission may begin while fewer are in flight. */
  private static final int IN_FLIGHT = 10_000;

  /** Submissions of up to this many pass the large ones, even those that wait for a leader. */
  private static final int FEW = 100;

  private static final int IN_FLIGHT_WITH_FEW = 3 * IN_FLIGHT;

  /** Each takes about a kilobyte of memory. */
  private static final int WAITING = 60_000;

  /**
   * A large submission that takes longer keeps its place for as long again as it was late. So slow
   * replicas get time for all else, and to apply an entry whose answer was given up on.
   */
  private static final int QUICK_MS = 300;

  private static final int LONGEST_REST_MS = 1_000;

  /** Long enough to outlast an election that holds up those ahead, and their rest. */
  private static final int PATIENCE_MS = 5_000;

  private static final int HINT_MS = 2_000;

  private record Waiter(int batches, long number, CompletableFuture<Boolean> turn) {}

  private final Loop loop;
  private final NavigableSet<Waiter> waiting =
      new TreeSet<>(Comparator.comparingInt(Waiter::batches).thenComparingLong(Waiter::number));
  private long arrivals;
  private long waitingBatches;
  private long inFlight;

  BatchQueue(Loop loop) {
    this.loop = loop;
  }

  /** Sends a submission when its turn comes, or fails with a refusal and never sends it. */
  <T> CompletableFuture<T> pass(int batches, Supplier<CompletableFuture<T>> send) {
    if (batches <= 1) {
      // The bounds on open calls and on bytes cover these.
      return send.get();
    }
    Waiter waiter = new Waiter(batches, arrivals++, new CompletableFuture<>());
    waiting.add(waiter);
    waitingBatches += batches;
    advance();
    while (waitingBatches > WAITING) {
      refuse(waiting.getLast());
    }
    if (!waiter.turn.isDone()) {
      loop.schedule(PATIENCE_MS, () -> refuse(waiter));
    }
    return waiter.turn.thenCompose(_ -> sent(batches, send));
  }

  private <T> CompletableFuture<T> sent(int batches, Supplier<CompletableFuture<T>> send) {
    long sentMs = loop.nowMs();
    return CompletableFuture.completedFuture(true)
        .thenCompose(_ -> send.get())
        .whenComplete(
            (_, _) -> {
              long restMs = batches <= FEW ? 0 : loop.nowMs() - sentMs - QUICK_MS;
              if (restMs > 0) {
                loop.schedule(Math.min(restMs, LONGEST_REST_MS), () -> landed(batches));
              } else {
                landed(batches);
              }
            });
  }

  private void landed(int batches) {
    inFlight -= batches;
    advance();
  }

  private void advance() {
    while (!waiting.isEmpty()
        && inFlight < (waiting.getFirst().batches <= FEW ? IN_FLIGHT_WITH_FEW : IN_FLIGHT)) {
      Waiter next = waiting.removeFirst();
      waitingBatches -= next.batches;
      inFlight += next.batches;
      next.turn.complete(true);
    }
  }

  private void refuse(Waiter waiter) {
    if (waiting.remove(waiter)) {
      waitingBatches -= waiter.batches;
      waiter.turn.completeExceptionally(
          Refusal.overloaded(
              "Jobs that differ in more than their commands arrive faster than they can be saved."
                  + " A sweep costs far less.",
              HINT_MS,
              loop.random()));
    }
  }
}
