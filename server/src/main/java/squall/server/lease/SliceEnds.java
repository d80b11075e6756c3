package squall.server.lease;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.api.DueSlices;
import squall.core.model.JobId;
import squall.core.model.Lengths;
import squall.server.FrontParts;
import squall.server.board.LaneView;
import squall.server.board.Line;

/**
 * Decides which jobs give way when their slices are over: one for each waiting job of the sweep
 * that has run less. The front's loop owns it.
 */
final class SliceEnds {
  /** A large sweep's slices all fall due together as it nears its end, and must end by degrees. */
  private static final int RUNNING_FOR_EACH_AT_ONCE = 128;

  private static final int AT_ONCE = 1_024;

  private record Count(long sweep, int jobs) {}

  private final FrontParts parts;

  /** By sweep: the jobs at this server's workers that are giving way. */
  private final Long2IntOpenHashMap givingWay = new Long2IntOpenHashMap();

  /** Each worker's part of those, which stands until its next renewal. */
  private final Map<Session, List<Count>> bySession = new HashMap<>();

  SliceEnds(FrontParts parts) {
    this.parts = parts;
  }

  /** For each item, how many of its jobs are to give way. */
  List<Integer> decide(Session session, List<DueSlices> items) {
    forget(session);
    if (items.isEmpty()) {
      return List.of();
    }
    List<Integer> answers = new ArrayList<>();
    List<Count> counts = new ArrayList<>();
    for (DueSlices due : items) {
      JobId job = JobId.parse(due.getJobId(), parts.partitions().count());
      long sweep = job == null ? 0 : job.batch();
      int saving = Math.clamp(due.getSaving(), 0, session.hello().getSlots());
      int allowed = allow(session, due, sweep, givingWay.get(sweep) + saving);
      answers.add(allowed);
      if (saving + allowed > 0) {
        givingWay.addTo(sweep, saving + allowed);
        counts.add(new Count(sweep, saving + allowed));
      }
    }
    if (!counts.isEmpty()) {
      bySession.put(session, counts);
    }
    return answers;
  }

  void forget(Session session) {
    List<Count> counts = bySession.isEmpty() ? null : bySession.remove(session);
    for (Count count : counts == null ? List.<Count>of() : counts) {
      if (givingWay.addTo(count.sweep, -count.jobs) == count.jobs) {
        givingWay.remove(count.sweep);
      }
    }
  }

  private int allow(Session session, DueSlices due, long sweep, int already) {
    List<Line> lines =
        parts.board().linesOf(sweep).stream()
            .filter(line -> line.key().getPriority() >= due.getPriority())
            .filter(line -> session.pull().lack(line.key().getShape()) == null)
            .filter(line -> !parts.store().health().holdsBack(line.key().getShape()))
            .toList();
    if (lines.isEmpty() || due.getSliceMs() <= 0) {
      return 0;
    }
    long atOnce = Math.max(AT_ONCE, lines.getFirst().queue().running() / RUNNING_FOR_EACH_AT_ONCE);
    int allowed = 0;
    while (allowed < due.getHeldMsCount()
        && already + allowed < atOnce
        && already + allowed < takers(lines, due.getHeldMs(allowed), due.getSliceMs())) {
      allowed++;
    }
    return allowed > 0 && !parts.board().braked() && parts.memory().hasRoomForSlices()
        ? allowed
        : 0;
  }

  private static long takers(List<Line> lines, long heldMs, long sliceMs) {
    long takers = 0;
    for (Line line : lines) {
      for (LaneView lane : line.lanes()) {
        takers += Lengths.hasRunLess(lane.length(), heldMs, sliceMs) ? lane.sliceTakers() : 0;
      }
    }
    return takers;
  }
}
