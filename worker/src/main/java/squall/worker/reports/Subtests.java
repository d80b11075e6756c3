package squall.worker.reports;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseState;
import squall.api.Limits;

/** Holds a TAP stream's indented points until their parent's line names them, or excuses them. */
final class Subtests {
  /** A case, with {@code plans} as in {@link Origin}. */
  record Point(Case.Builder found, String plans) {
    boolean is(CaseState state) {
      return found.getState() == state;
    }

    Point below(String parent, String parentsPlans) {
      return new Point(
          found.clone().setName(parent + CaseNames.SUBTEST + found.getName()),
          parentsPlans + plans);
    }
  }

  /** The points of one indentation. */
  static final class Level {
    final int indent;
    final List<Point> held = new ArrayList<>();
    int planned = -1;
    int points;
    private boolean anyFailed;

    /** The subtest that a comment has announced, and whose own point has yet to come. */
    String announced = "";

    Level(int indent) {
      this.indent = indent;
    }

    /** For a point that has only a number. */
    String plan() {
      return (planned < 0 ? Origin.NO_PLAN : planned) + " ";
    }
  }

  final Level top = new Level(0);

  /** The innermost first. */
  private final Deque<Level> levels = new ArrayDeque<>(List.of(top));

  private long bytes;

  /** Those that are deeper stay, if it is there already. */
  Level at(int indent) {
    for (Level level : levels) {
      if (level.indent == indent) {
        return level;
      }
    }
    Level level = new Level(indent);
    level.held.addAll(takeDeeperThan(indent));
    level.anyFailed = level.held.stream().anyMatch(it -> it.is(CaseState.CASE_STATE_FAILED));
    levels.push(level);
    return level;
  }

  /** Returns false if there is no room. */
  boolean hold(Level level, Point point) {
    level.anyFailed |= point.is(CaseState.CASE_STATE_FAILED);
    bytes += point.found.getName().length() + Long.BYTES;
    if (bytes <= Limits.STORED_CASES_BYTES) {
      level.held.add(point);
    }
    return bytes <= Limits.STORED_CASES_BYTES;
  }

  /** What has been said of a held point takes room too. Returns false if there is little left. */
  boolean hasRoomFor(String detail) {
    bytes += bytes < Limits.STORED_CASES_BYTES / 4 ? detail.length() : 0;
    return bytes < Limits.STORED_CASES_BYTES / 4;
  }

  List<Point> takeDeeperThan(int indent) {
    List<Point> taken = new ArrayList<>();
    while (levels.getFirst().indent > indent) {
      taken.addAll(0, levels.pop().held);
    }
    bytes = indent == 0 ? 0 : bytes;
    return taken;
  }

  boolean anyFailed() {
    return levels.stream().anyMatch(level -> level.anyFailed);
  }

  /** Those that wait for a parent, under the names that were announced, or else a star. */
  List<Point> failed() {
    List<Point> failed = new ArrayList<>();
    for (Level level : levels) {
      failed.replaceAll(
          it -> level.announced.isEmpty() ? it.below("*", "") : it.below(level.announced, ""));
      level.held.stream().filter(it -> it.is(CaseState.CASE_STATE_FAILED)).forEach(failed::add);
    }
    return failed;
  }
}
