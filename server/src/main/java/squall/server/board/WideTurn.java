package squall.server.board;

import static java.util.Comparator.comparingInt;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides for which wide job a team at its limit saves up permits. Otherwise narrow jobs would take
 * each as it came free, or they would lie in several partitions, with too few in any. The choice
 * follows from the board alone, so that all servers come to the same. See journal/teams.md.
 */
public final class WideTurn {
  private static final Comparator<LaneView> NEXT_IN_QUEUE =
      LaneView.NEXT_FIRST.thenComparingInt(LaneView::partition);

  private WideTurn() {}

  public static @Nullable LaneView of(QueueView team, Set<Line> standingBy, long nowMs) {
    if (team.widest == 1 || team.policy().getMaxRunning() == 0) {
      return null;
    }
    List<LaneView> next = nextLanes(team, nowMs);
    int narrowest = next.stream().mapToInt(LaneView::slots).min().orElse(1);
    long weights = next.stream().mapToLong(lane -> lane.queue().weight()).sum();
    double slotsPerWeight = (double) team.policy().getMaxRunning() / Math.max(1, weights);
    return next.stream()
        .filter(lane -> lane.slots() > 1)
        .filter(
            lane ->
                lane.slots() == narrowest
                    || standingBy.contains(lane.line)
                    || isDue(lane, slotsPerWeight, nowMs))
        .min(
            comparingInt(LaneView::slots)
                .reversed()
                .thenComparing(QueuePart.FIRST_SERVED)
                .thenComparingInt(LaneView::partition))
        .orElse(null);
  }

  /** Whether a line would have a turn, as far as its team goes, if a machine had room for it. */
  public static boolean isInLine(Line line, long nowMs) {
    QueueView team = line.sharer();
    return team.isTeam()
        && team.policy().getMaxRunning() >= line.key.getShape().getSlots()
        && line.startableButForTeam() > 0
        && nextLanes(team, nowMs).stream().noneMatch(it -> it.priority() > line.key.getPriority());
  }

  /** Each queue's, of the highest priority. */
  private static List<LaneView> nextLanes(QueueView team, long nowMs) {
    Map<QueueView, LaneView> next = new LinkedHashMap<>();
    for (QueuePart part : team.parts()) {
      for (Collection<LaneView> lanes : part.lanesByQueue()) {
        lanes.stream()
            .filter(
                lane ->
                    part.partition.grants() && part.claim(lane) > 0 && !part.isResting(lane, nowMs))
            .findFirst()
            .ifPresent(lane -> next.merge(lane.queue(), lane, BinaryOperator.minBy(NEXT_IN_QUEUE)));
      }
    }
    int highest = next.values().stream().mapToInt(LaneView::priority).max().orElse(0);
    return next.values().stream().filter(lane -> lane.priority() == highest).toList();
  }

  /** Its job fits in its queue's part of the team's slots, or else takes turns to exceed that. */
  private static boolean isDue(LaneView lane, double slotsPerWeight, long nowMs) {
    QueueView queue = lane.queue();
    long part = (long) Math.ceil(slotsPerWeight * queue.weight());
    return queue.runningSlots() + (queue.latelyRan(lane.slots(), nowMs) ? lane.slots() : 0) <= part;
  }
}
