package squall.server.board;

import static squall.server.board.PermitDemand.UNUSED_MS;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the lanes in one partition make of a queue's or a pool's permits, and so their claims. */
final class PermitUse {
  private static final long NEVER = Long.MAX_VALUE;

  /** What it counts for if permits came or went between two looks. */
  private static final int GLIMPSE_MS = 100;

  /** A lane has this many times as long if it lacks the permit of the other kind. */
  private static final int PATIENCE_FOR_SECOND = 4;

  private final QueuePart part;
  private final Map<LaneView, PermitDemand> claims = new HashMap<>(2);
  private long spareSinceMs = NEVER;
  private long judgedMs = Long.MIN_VALUE;

  // Since it was last judged.
  private boolean hadSpare;
  private @Nullable LaneView served;

  PermitUse(QueuePart part) {
    this.part = part;
  }

  long limit(LaneView lane) {
    PermitDemand demand = claims.get(lane);
    return demand == null ? Long.MAX_VALUE : demand.limit();
  }

  /** A barred sweep is left out, as it waits for other machines than the rest of its shape. */
  Stream<LaneView> cut() {
    return claims.keySet().stream()
        .filter(lane -> limit(lane) < Long.MAX_VALUE && !isBarred(lane, judgedMs));
  }

  boolean isResting(LaneView lane, long nowMs) {
    PermitDemand demand = claims.get(lane);
    return demand != null && demand.isResting(nowMs);
  }

  void noteSpare(int permits, long nowMs) {
    hadSpare |= permits > 0;
    spareSinceMs = permits == 0 ? NEVER : Math.min(spareSinceMs, nowMs);
  }

  void noteServed(LaneView lane, long nowMs) {
    served = lane;
    PermitDemand demand = claims.get(lane);
    if (demand != null) {
      demand.served(nowMs, spareSinceMs);
    }
  }

  void forget(LaneView lane) {
    claims.remove(lane);
  }

  void forgetAll() {
    claims.clear();
  }

  boolean hasHadSpareSince(long sinceMs) {
    return spareSinceMs <= sinceMs;
  }

  void judge(long nowMs, BiPredicate<LaneView, LaneView> isAhead) {
    claims.keySet().removeIf(lane -> !isPassedOver(lane, nowMs));
    if (hadSpare || served != null) {
      for (LaneView lane : Iterables.filter(part.claimants(), it -> isPassedOver(it, nowMs))) {
        PermitDemand demand = claims.computeIfAbsent(lane, _ -> new PermitDemand(nowMs));
        if (part.owner.cost(lane) > Math.max(1, part.hint.getSparePermits())) {
          demand.gathers(nowMs);
        } else if (demand.sinceMs() < nowMs && part.claim(lane) > 0) {
          judge(lane, demand, nowMs, served != null && !isAhead.test(lane, served));
        }
      }
    }
    judgedMs = nowMs;
    hadSpare = spareSinceMs != NEVER;
    served = null;
  }

  private boolean isPassedOver(LaneView lane, long nowMs) {
    return isBarred(lane, nowMs)
        || part.owner
            .passedOver()
            .namedSince(lane.line.shapeHash(), nowMs - PassedOver.CALL_LASTS_MS);
  }

  private boolean isBarred(LaneView lane, long nowMs) {
    return part.owner.passedOver().namesSweepOf(lane.line, nowMs - PassedOver.CALL_LASTS_MS);
  }

  private void judge(LaneView lane, PermitDemand demand, long nowMs, boolean isBehindServed) {
    int patience = lane.part.room() > 0 || lane.part.equals(part) ? 1 : PATIENCE_FOR_SECOND;
    long fromMs = Math.max(judgedMs, Math.max(demand.sinceMs(), demand.servedMs()));
    if (Math.max(spareSinceMs, demand.sinceMs()) < nowMs - (long) patience * UNUSED_MS) {
      demand.leftUnused(nowMs);
    }
    int partitions = part.owner.parts.size();
    if (spareSinceMs <= fromMs) {
      demand.offered((nowMs - fromMs) / patience, nowMs, partitions);
    } else if (isBehindServed) {
      demand.waited();
    } else {
      demand.offered(GLIMPSE_MS / patience, nowMs, partitions);
    }
  }
}
