package squall.server.chores;

import java.util.HashSet;
import java.util.Set;
import squall.core.proto.LendPermits;
import squall.core.proto.Order;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.dispatch.Dispatcher;

/**
 * Tells all servers when a machine here could run jobs that wait for permits, but not those that
 * are ahead. Only during such a <i>call</i> can a lane lose permits for not using them, so jobs
 * keep their order while they all wait for machines.
 */
final class PermitCalls {
  /** A call is renewed halfway through. */
  private static final int LASTS_MS = 10_000;

  /** Permits that have been spare for this long are not just on their way to a grant. */
  private static final int SPARE_MS = 300;

  /** A queue with more shapes is taken to have some that a machine cannot run. */
  private static final int MAX_SHAPES = 64;

  private final FrontParts parts;
  private final Dispatcher dispatcher;
  private final Set<String> inFlight = new HashSet<>();

  PermitCalls(FrontParts parts, Dispatcher dispatcher) {
    this.parts = parts;
    this.dispatcher = dispatcher;
  }

  boolean isCalled(QueueView queue) {
    return queue.calledSince(parts.loop().nowMs() - LASTS_MS);
  }

  /** Makes or renews a call if there is cause. Returns how many shapes it has looked at. */
  int consider(QueueView queue) {
    if (queue.calledSince(parts.loop().nowMs() - LASTS_MS / 2)
        || inFlight.contains(queue.name())
        || queue.policy().getHeld()
        || parts.board().braked()) {
      return 0;
    }
    Set<Shape> shapes = queue.shapes(MAX_SHAPES + 1);
    if (hasCause(queue, shapes)) {
      queue.parts().stream()
          .filter(part -> part.hint().hasPolicy() && !parts.board().isStalled(part.partition()))
          .findFirst()
          .ifPresent(part -> call(queue.name(), part.partition()));
    }
    return shapes.size();
  }

  private boolean hasCause(QueueView queue, Set<Shape> shapes) {
    if (shapes.size() > MAX_SHAPES) {
      return dispatcher.hasSeenRoom();
    }
    long sinceMs = parts.loop().nowMs() - SPARE_MS;
    return dispatcher.hasSeenMachineForOnlySome(shapes)
        || (queue.parts().stream().anyMatch(part -> part.hasHadSpareSince(sinceMs))
            && shapes.stream().anyMatch(dispatcher::hasIdleRoomFor));
  }

  private void call(String queue, int partition) {
    inFlight.add(queue);
    LendPermits.Builder call = LendPermits.newBuilder().setQueue(queue).setCall(true);
    Calls.whenDone(
        parts.partitions().orderOnce(partition, Order.newBuilder().setLend(call).build()),
        _ -> inFlight.remove(queue),
        _ -> inFlight.remove(queue));
  }
}
