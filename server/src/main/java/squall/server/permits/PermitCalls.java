package squall.server.permits;

import static squall.server.board.PassedOver.CALL_LASTS_MS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.core.proto.LendPermits;
import squall.core.proto.Order;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.PassedOver;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.dispatch.Dispatcher;

/**
 * Tells all servers which of a queue's shapes and sweeps a machine here passes over for others.
 * Only while such a <i>call</i> names its shape or sweep can a lane lose permits for not using
 * them, so jobs keep their order while they wait for the same machines.
 */
final class PermitCalls {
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
    return queue.passedOver().anySince(parts.loop().nowMs() - CALL_LASTS_MS);
  }

  /** Makes a call, or renews one halfway through. Returns how many shapes it has looked at. */
  int consider(QueueView queue) {
    if (inFlight.contains(queue.name()) || queue.policy().getHeld() || parts.board().braked()) {
      return 0;
    }
    Set<Shape> shapes = queue.shapes(MAX_SHAPES + 1);
    List<Integer> passed = new ArrayList<>(passedOver(queue, shapes));
    dispatcher
        .barredSweeps()
        .filter(queue::hasWorkBeside)
        .limit(MAX_SHAPES)
        .forEach(sweep -> passed.add(PassedOver.hash(sweep)));
    long sinceMs = parts.loop().nowMs() - CALL_LASTS_MS / 2;
    if (passed.stream().anyMatch(hash -> !queue.passedOver().namedSince(hash, sinceMs))) {
      queue.parts().stream()
          .filter(part -> part.hint().hasPolicy() && !parts.board().isStalled(part.partition()))
          .findFirst()
          .ifPresent(part -> call(queue.name(), part.partition(), passed));
    }
    return shapes.size();
  }

  private List<Integer> passedOver(QueueView queue, Set<Shape> shapes) {
    if (shapes.size() > MAX_SHAPES) {
      return dispatcher.hasSeenRoom() ? List.of(PassedOver.ALL) : List.of();
    }
    Set<Shape> passed = dispatcher.passedOver(shapes);
    long sinceMs = parts.loop().nowMs() - SPARE_MS;
    if (queue.parts().stream().anyMatch(part -> part.hasHadSpareSince(sinceMs))
        && shapes.stream().anyMatch(dispatcher::hasIdleRoomFor)) {
      shapes.stream().filter(shape -> !dispatcher.hasIdleRoomFor(shape)).forEach(passed::add);
    }
    return passed.stream().map(PassedOver::hash).toList();
  }

  private void call(String queue, int partition, List<Integer> passed) {
    inFlight.add(queue);
    LendPermits.Builder call = LendPermits.newBuilder().setQueue(queue).addAllPassedOver(passed);
    Calls.whenDone(
        parts.partitions().orderOnce(partition, Order.newBuilder().setLend(call).build()),
        _ -> inFlight.remove(queue),
        _ -> inFlight.remove(queue));
  }
}
