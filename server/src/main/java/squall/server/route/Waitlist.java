package squall.server.route;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One link's commands of one kind, from their arrival to their answer. A kind that yields has a
 * window of unanswered bytes, which halves when an entry is slow and otherwise grows. So a
 * partition that is short of CPU or disk spends it on renewals, results and its lease clock.
 */
final class Waitlist {
  private static final long LEAST_WINDOW_BYTES = 16 << 10;
  private static final long GREATEST_WINDOW_BYTES = 64 << 20;
  private static final int ANSWERED_BYTES_FOR_GROWTH = 4;

  final Traffic traffic;

  private final long limitBytes;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long bytes;
  private long unansweredBytes;
  private long windowBytes = GREATEST_WINDOW_BYTES;
  private long narrowedMs = Long.MIN_VALUE;

  Waitlist(Traffic traffic, long limitBytes) {
    this.traffic = traffic;
    this.limitBytes = limitBytes;
  }

  /** Of the commands that have yet to be sent. */
  long bytes() {
    return bytes;
  }

  /** More than 1 once it has no room. */
  double fullness() {
    return (double) bytes / limitBytes;
  }

  @Nullable Waiting first() {
    return waiting.peekFirst();
  }

  void add(Waiting command) {
    waiting.addLast(command);
    bytes += command.bytes;
  }

  void putBack(Waiting command) {
    waiting.addFirst(command);
    bytes += command.bytes;
  }

  /** Removes the first command if it meets a condition. */
  @Nullable Waiting takeIf(Predicate<Waiting> condition) {
    return waiting.isEmpty() || !condition.test(waiting.getFirst()) ? null : take();
  }

  boolean isHeldBack() {
    return unansweredBytes >= windowBytes;
  }

  boolean canSend() {
    return !waiting.isEmpty() && !isHeldBack();
  }

  /** Moves its share of one entry there. */
  void load(List<Waiting> entry) {
    long leaveBytes = bytes - traffic.entryBytes;
    while (canSend() && bytes > leaveBytes) {
      entry.add(take());
      unansweredBytes += traffic.yields() ? entry.getLast().bytes : 0;
    }
  }

  /** An entry was slow. One that was sent before the last cut says nothing new. */
  void narrow(long sentMs, long nowMs) {
    if (sentMs > narrowedMs && unansweredBytes > 0) {
      windowBytes = Math.max(LEAST_WINDOW_BYTES, Math.min(windowBytes, unansweredBytes) / 2);
      narrowedMs = nowMs;
    }
  }

  /** A command's entry is over, for better or worse. */
  void returned(Waiting command, boolean promptly) {
    if (traffic.yields()) {
      unansweredBytes -= command.bytes;
      long growth = promptly ? command.bytes / ANSWERED_BYTES_FOR_GROWTH : 0;
      windowBytes = Math.min(GREATEST_WINDOW_BYTES, windowBytes + growth);
    }
  }

  private Waiting take() {
    Waiting first = waiting.removeFirst();
    bytes -= first.bytes;
    return first;
  }
}
