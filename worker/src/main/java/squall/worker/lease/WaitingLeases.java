package squall.worker.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.worker.Alarm;
import squall.worker.Scheduler;
import squall.worker.capacity.Lookahead;
import squall.worker.capacity.WorkerCapacity;
import squall.worker.capacity.WorkerCapacity.Seat;

/**
 * Leases that came with no room for them. Each starts as soon as there is, the most urgent first.
 * If the line stands still or one has waited too long, all are handed back, since another machine
 * may have room.
 */
final class WaitingLeases {
  private final Scheduler scheduler;
  private final WorkerCapacity capacity;
  private final Lookahead lookahead;
  private final Consumer<HeldLease> onNoRoom;
  private final Alarm overdue;
  private final List<HeldLease> line = new ArrayList<>();
  private long movedAtMs = Long.MIN_VALUE;

  WaitingLeases(
      Scheduler scheduler,
      WorkerCapacity capacity,
      Lookahead lookahead,
      Consumer<HeldLease> onNoRoom) {
    this.scheduler = scheduler;
    this.capacity = capacity;
    this.lookahead = lookahead;
    this.onNoRoom = onNoRoom;
    overdue = new Alarm(scheduler, this::handBackIfOverdue);
  }

  int size() {
    return line.size();
  }

  void add(HeldLease lease) {
    capacity.setAside(lease);
    int at = line.size();
    while (at > 0 && line.get(at - 1).priority < lease.priority) {
      at--;
    }
    line.add(at, lease);
    overdue.setUnlessSet(lookahead.patienceMs());
  }

  /** Takes room for the first in the line, if there is enough. */
  @Nullable HeldLease next() {
    while (!line.isEmpty() && line.getFirst().seat != Seat.AWAITED) {
      line.removeFirst();
    }
    if (line.isEmpty() || !capacity.spare().covers(line.getFirst())) {
      return null;
    }
    HeldLease lease = line.removeFirst();
    capacity.seat(lease);
    movedAtMs = scheduler.nowMs();
    return lease;
  }

  private void handBackIfOverdue() {
    line.removeIf(lease -> lease.seat != Seat.AWAITED);
    if (line.isEmpty()) {
      return;
    }
    long sinceMs = line.stream().mapToLong(lease -> lease.admittedAtMs).min().orElseThrow();
    long stalledMs = Math.max(sinceMs, movedAtMs) + lookahead.patienceMs();
    long leftMs = Math.min(stalledMs, sinceMs + Lookahead.LONGEST_WAIT_MS) - scheduler.nowMs();
    if (leftMs > 0) {
      overdue.setIn(leftMs);
      return;
    }
    lookahead.stop();
    List<HeldLease> all = List.copyOf(line);
    line.clear();
    all.forEach(onNoRoom);
  }
}
