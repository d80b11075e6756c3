package squall.replication.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import squall.replication.wire.CommitPosition;

/**
 * How far this server's callers have seen each group commit: in the answers that it passed on, and
 * at other servers. A position from elsewhere goes with every call for its group, until a leader
 * has answered one. So checking it takes no round trip of its own. Any thread may call.
 */
public final class SeenPositions {
  /** Only positions of different terms add up, and only while the group answers nothing. */
  private static final int MAX_UNCHECKED = 8;

  /**
   * @param advancedMs when an answer last showed new work
   * @param passed the latest that were shown, of those that another covers by its term and index.
   *     Only the leader can tell whether its log has the same entries there
   */
  private record Seen(
      CommitPosition answered,
      long advancedMs,
      List<CommitPosition> unchecked,
      List<CommitPosition> passed) {
    Seen with(List<CommitPosition> positions) {
      return new Seen(answered, advancedMs, positions, passed);
    }

    Seen withPassed(CommitPosition position) {
      if (position.getCheck() == 0 || position.equals(answered) || passed.contains(position)) {
        return this;
      }
      List<CommitPosition> latest = new ArrayList<>(MAX_UNCHECKED);
      latest.add(position);
      latest.addAll(passed.subList(0, Math.min(passed.size(), MAX_UNCHECKED - 1)));
      return new Seen(answered, advancedMs, unchecked, latest);
    }
  }

  private final AtomicReferenceArray<Seen> groups;

  SeenPositions(int count) {
    Seen nothing =
        new Seen(CommitPosition.getDefaultInstance(), Long.MIN_VALUE, List.of(), List.of());
    groups = new AtomicReferenceArray<>(count);
    IntStream.range(0, count).forEach(group -> groups.set(group, nothing));
  }

  /** The unchecked ones first, then those of the groups with the latest work. */
  public List<CommitPosition> all() {
    Seen[] byAge = new Seen[groups.length()];
    Arrays.setAll(byAge, groups::get);
    Arrays.sort(byAge, (one, other) -> Long.compare(other.advancedMs, one.advancedMs));
    List<CommitPosition> all = new ArrayList<>(byAge.length);
    for (Seen seen : byAge) {
      if (!seen.unchecked.isEmpty()) {
        all.addAll(seen.unchecked);
      }
    }
    for (Seen seen : byAge) {
      if (seen.answered.getIndex() > 0) {
        all.add(seen.answered);
      }
    }
    return all;
  }

  /** The last that came with each group's answers. */
  public List<CommitPosition> ofAnswers() {
    return IntStream.range(0, groups.length())
        .mapToObj(group -> groups.get(group).answered())
        .filter(position -> position.getIndex() > 0)
        .toList();
  }

  /** Whether the group's last answer shows by itself that its history has this. */
  public boolean isAnswered(CommitPosition position) {
    return covers(groups.get(position.getGroup()).answered(), position);
  }

  /** Calls that are made after this are answered only by a leader that has the position. */
  public void require(CommitPosition position) {
    groups.updateAndGet(position.getGroup(), seen -> withUnchecked(seen, position));
  }

  /** The last answer is among them, since this server may outlive those that gave it. */
  List<CommitPosition> required(int group) {
    Seen seen = groups.get(group);
    List<CommitPosition> all = new ArrayList<>(seen.unchecked());
    all.addAll(seen.passed());
    if (seen.answered().getIndex() > 0) {
      all.add(seen.answered());
    }
    return all;
  }

  /** A leader at this position has answered a call that carried those. */
  void answered(int group, CommitPosition position, List<CommitPosition> carried, long nowMs) {
    groups.updateAndGet(
        group,
        seen -> {
          CommitPosition before = seen.answered();
          boolean stale = position.getTerm() < before.getTerm() && !carried.contains(before);
          return new Seen(
              stale ? before : position,
              stale || position.getIndex() == before.getIndex() ? seen.advancedMs() : nowMs,
              without(seen.unchecked(), carried),
              without(seen.passed(), carried));
        });
  }

  private static List<CommitPosition> without(List<CommitPosition> all, List<CommitPosition> some) {
    return all.isEmpty() ? all : all.stream().filter(it -> !some.contains(it)).toList();
  }

  private static Seen withUnchecked(Seen seen, CommitPosition position) {
    if (covers(seen.answered(), position)
        || seen.unchecked().stream().anyMatch(other -> covers(other, position))) {
      return seen.withPassed(position);
    }
    List<CommitPosition> next = new ArrayList<>(seen.unchecked());
    next.removeIf(other -> covers(position, other));
    next.add(position);
    next.sort(Comparator.comparingInt(CommitPosition::getTerm).reversed());
    return seen.with(next.stream().limit(MAX_UNCHECKED).toList());
  }

  private static boolean covers(CommitPosition one, CommitPosition other) {
    return one.getTerm() == other.getTerm()
        && one.getTermId() == other.getTermId()
        && one.getIndex() >= other.getIndex();
  }
}
