package squall.server.dispatch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;
import squall.replication.Cluster;
import squall.server.board.LaneView;
import squall.server.board.Line;

/**
 * Decides which partition a line is served from. A partition led here saves a hop for every later
 * checkpoint, so it wins unless it has nothing or is much younger than the better of two random
 * others. Picking among only two keeps all servers from running to the same head. A sweep with
 * estimates is served only from the partitions that have its longest jobs. Requeued jobs come
 * before all that, though their own partition's server has a moment in which to take them.
 */
final class LanePicker {
  /** A line this short is served strictly by age, as someone may be watching its order. */
  static final int SHORT_LINE = 64;

  /** Much older means by this, and by an eighth of the age. */
  private static final int MUCH_OLDER_MS = 1_000;

  private static final int LEFT_TO_OWN_SERVER_MS = 1_000;

  private final Cluster cluster;
  private final Loop loop;
  private final List<LaneView> elsewhere = new ArrayList<>();

  LanePicker(Cluster cluster, Loop loop) {
    this.cluster = cluster;
    this.loop = loop;
  }

  /** The line must have jobs available. */
  LaneView pick(Line line, boolean byAge) {
    boolean strict = byAge || line.available() <= SHORT_LINE;
    LaneView own = null;
    LaneView requeued = null;
    int longest = longest(line, null);
    elsewhere.clear();
    for (LaneView lane : line.lanes()) {
      if (lane.length() < longest || lane.available() == 0) {
        continue;
      }
      boolean near = strict || cluster.leadsHere(lane.partition());
      if (lane.requeued() > 0 && (near || isLeftOver(lane))) {
        requeued = requeued == null || comesFirst(lane, requeued) ? lane : requeued;
      } else if (near) {
        own = older(own, lane);
      } else {
        elsewhere.add(lane);
      }
    }
    if (requeued != null) {
      return requeued;
    }
    if (own != null && elsewhere.isEmpty()) {
      return own;
    }
    LaneView stolen = older(anyElsewhere(), anyElsewhere());
    return own == null || isMuchOlder(stolen, own) ? stolen : own;
  }

  private boolean isLeftOver(LaneView lane) {
    return loop.nowMs() - lane.requeuedSinceMs() > LEFT_TO_OWN_SERVER_MS;
  }

  /** Of two lanes with requeued jobs. */
  private boolean comesFirst(LaneView lane, LaneView other) {
    boolean here = cluster.leadsHere(lane.partition());
    return here == cluster.leadsHere(other.partition()) ? lane.requeued() > other.requeued() : here;
  }

  /** The greatest class of length that a line has to give, leaving out one lane. */
  static int longest(Line line, @Nullable LaneView except) {
    int longest = 0;
    if (line.key().getSweep() != 0) {
      for (LaneView lane : line.lanes()) {
        if (lane.length() > longest && !lane.equals(except) && lane.available() > 0) {
          longest = lane.length();
        }
      }
    }
    return longest;
  }

  private LaneView anyElsewhere() {
    return elsewhere.get(loop.random().nextInt(elsewhere.size()));
  }

  private boolean isMuchOlder(LaneView first, LaneView second) {
    long oldestMs = first.oldestMs();
    long olderByMs = second.oldestMs() - oldestMs;
    return olderByMs > Math.max(MUCH_OLDER_MS, (loop.wallMs() - oldestMs) / 8);
  }

  /** The parts of one sweep are equally old; taking from the fullest drains them evenly. */
  private static LaneView older(@Nullable LaneView first, LaneView second) {
    if (first == null) {
      return second;
    }
    long difference = first.oldestMs() - second.oldestMs();
    boolean firstWins = difference == 0 ? first.available() >= second.available() : difference < 0;
    return firstWins ? first : second;
  }
}
