package squall.server.chores;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.core.proto.LendPermits;
import squall.core.proto.Order;
import squall.core.proto.QueueHint;
import squall.server.FrontParts;
import squall.server.board.LaneView;
import squall.server.board.QueueView;
import squall.server.call.Calls;

/**
 * Moves the permits of capped queues to the partitions whose jobs should start next. Permits are
 * neither made nor lost on the way, so a poor choice here can cost time but never break a cap. Each
 * server looks after the partitions that it leads.
 */
public final class PermitBroker {
  /** A partition keeps its permits unless another's jobs are more urgent, or older by this. */
  private static final int MUCH_OLDER_MS = 1_000;

  /** Spare permits that no job has taken for this long move on. */
  private static final int UNUSED_MS = 500;

  private static final int REVIEW_DELAY_MS = 5;

  private static final Comparator<LaneView> NEXT_FIRST =
      Comparator.comparingInt((LaneView lane) -> lane.hint().getKey().getPriority())
          .reversed()
          .thenComparingLong(lane -> lane.hint().getOldestMs());

  private record Loan(String queue, int from) {}

  private final FrontParts parts;
  private final Courier courier;
  private final Set<Loan> inFlight = new HashSet<>();
  private boolean reviewPlanned;

  public PermitBroker(FrontParts parts, Courier courier) {
    this.parts = parts;
    this.courier = courier;
  }

  public void start() {
    parts.board().onHints(_ -> heard());
  }

  private void heard() {
    if (parts.board().cappedQueues().isEmpty()) {
      return;
    }

    if (!reviewPlanned) {
      reviewPlanned = true;
      parts.loop().schedule(REVIEW_DELAY_MS, this::review);
    }
  }

  private void review() {
    reviewPlanned = false;
    for (QueueView queue : List.copyOf(parts.board().cappedQueues())) {
      List<LaneView> lanes =
          queue.lines().stream()
              .flatMap(line -> line.lanes().stream())
              .filter(lane -> lane.hint().getStartable() > 0)
              .filter(lane -> !parts.board().isStalled(lane.partition()))
              .sorted(NEXT_FIRST)
              .toList();
      for (int from = 0; from < parts.partitions().count(); from++) {
        if (parts.cluster().leadsHere(from)) {
          review(queue, lanes, from);
        }
      }
    }
  }

  private void review(QueueView queue, List<LaneView> lanes, int from) {
    QueueHint own = queue.part(from);
    if (own.getPromisedPermits() > 0 || own.getSparePermits() + own.getRunning() == 0) {
      return;
    }
    LaneView next = lanes.stream().filter(l -> l.partition() == from).findFirst().orElse(null);
    List<LaneView> lacking =
        lanes.stream().filter(lane -> lane.partition() != from && lack(queue, lane) > 0).toList();
    if (lacking.isEmpty()) {
      return;
    }
    Loan loan = new Loan(queue.name(), from);
    boolean unused = parts.loop().nowMs() - queue.changedMs(from) > UNUSED_MS;
    if (own.getSparePermits() > 0 && unused) {
      // The jobs here may fit no machine, and so may the next in line: any partition gets a try.
      lend(
          loan,
          queue,
          lacking.get(parts.loop().random().nextInt(lacking.size())),
          own.getSparePermits());
    } else if (next == null || isAhead(lacking.getFirst(), next)) {
      lend(loan, queue, lacking.getFirst(), own.getSparePermits() + own.getRunning());
    }
  }

  private static long lack(QueueView queue, LaneView lane) {
    return lane.hint().getStartable() - queue.part(lane.partition()).getSparePermits();
  }

  private static boolean isAhead(LaneView first, LaneView second) {
    int urgency =
        Integer.compare(first.hint().getKey().getPriority(), second.hint().getKey().getPriority());
    long olderByMs = second.hint().getOldestMs() - first.hint().getOldestMs();
    return urgency == 0 ? olderByMs > MUCH_OLDER_MS : urgency > 0;
  }

  private void lend(Loan loan, QueueView queue, LaneView to, int permits) {
    if (inFlight.add(loan)) {
      int count = (int) Math.min(permits, lack(queue, to));
      LendPermits.Builder lend =
          LendPermits.newBuilder().setQueue(loan.queue).setTo(to.partition()).setCount(count);
      Calls.whenDone(
          parts
              .partitions()
              .orderOnce(loan.from, Order.newBuilder().setLend(lend).build())
              .thenCompose(_ -> courier.flushTo(loan.from, to.partition())),
          _ -> inFlight.remove(loan),
          _ -> inFlight.remove(loan));
    }
  }
}
