package squall.server.route;

import com.google.common.math.IntMath;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One link's commands of one kind, from their arrival to their answer. */
final class Waitlist {
  /** A run's commands all count as being as old as its first. */
  private static final int RUN_MS = 100;

  final Traffic traffic;

  private final long limitBytes;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long bytes;
  private long unansweredBytes;
  private int unanswered;
  private int lastBytes;

  /** The most commands that may be in flight. It has no bound until an entry is late. */
  private int window = Integer.MAX_VALUE;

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

  /** Of the command or run that came last. */
  int lastBytes() {
    return lastBytes;
  }

  boolean isFull() {
    return bytes > limitBytes;
  }

  @Nullable Waiting first() {
    return waiting.peekFirst();
  }

  void add(Waiting command) {
    waiting.addLast(command);
    lastBytes = command.bytes;
    bytes += command.bytes;
  }

  /** The run at its end, if that may still take commands. */
  @Nullable CommandGroup openRun(long nowMs) {
    Waiting last = waiting.peekLast();
    return last != null
            && last.command instanceof CommandGroup run
            && !last.sent
            && nowMs - last.arrivedMs < RUN_MS
            && !run.isFull()
        ? run
        : null;
  }

  /** That run has grown. */
  void grown() {
    Waiting last = waiting.getLast();
    bytes -= last.bytes;
    last.bytes = last.command.bytes();
    bytes += last.bytes;
    lastBytes = last.bytes;
  }

  void putBack(Waiting command) {
    waiting.addFirst(command);
    bytes += command.bytes;
  }

  /** Removes the first command if it meets a condition. */
  @Nullable Waiting takeIf(Predicate<Waiting> condition) {
    return waiting.isEmpty() || !condition.test(waiting.getFirst()) ? null : take();
  }

  /** It has as much in flight as its kind may. */
  boolean isHeldBack() {
    return unansweredBytes >= traffic.unansweredBytes() || unanswered >= window;
  }

  boolean canSend() {
    return !waiting.isEmpty() && !isHeldBack();
  }

  /** Moves its share of one entry there. */
  void load(List<Waiting> entry) {
    long leaveBytes = bytes - traffic.entryBytes;
    while (canSend() && bytes > leaveBytes) {
      entry.add(take());
      entry.getLast().sent = true;
      unansweredBytes += entry.getLast().bytes;
      unanswered++;
    }
  }

  /** A command's entry is over, for better or worse. */
  void returned(Waiting command) {
    unansweredBytes -= command.bytes;
    unanswered--;
  }

  /** An entry is late, or has timed out. */
  void narrow() {
    window = traffic.narrowestWindow();
  }

  /** Called for each command that is answered quickly, this doubles the window in a round trip. */
  void widen() {
    window = IntMath.saturatedAdd(window, 1);
  }

  private Waiting take() {
    Waiting first = waiting.removeFirst();
    bytes -= first.bytes;
    return first;
  }
}
