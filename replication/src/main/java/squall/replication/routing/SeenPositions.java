package squall.replication.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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
      if (position.getCheck() == 0 || isSame(position, answered) || has(passed, position)) {
        return this;
      }
      List<CommitPosition> latest = new ArrayList<>(MAX_UNCHECKED);
      latest.add(position);
      for (int i = 0; i < passed.size() && latest.size() < MAX_UNCHECKED; i++) {
        latest.add(passed.get(i));
      }
      return new Seen(answered, advancedMs, unchecked, latest);
    }
  }

  /** What {@link #all} made of each group's state. */
  private record Listed(List<Seen> byGroup, List<CommitPosition> all) {}

  private final AtomicReferenceArray<Seen> groups;
  private volatile @Nullable Listed listed;

  SeenPositions(int count) {
    Seen nothing =
        new Seen(CommitPosition.getDefaultInstance(), Long.MIN_VALUE, List.of(), List.of());
    groups = new AtomicReferenceArray<>(count);
    IntStream.range(0, count).forEach(group -> groups.set(group, nothing));
  }

  /**
   * The unchecked ones first, then those of the groups with the latest work. It is the same list
   * until one of them changes.
   */
  public List<CommitPosition> all() {
    Listed last = listed;
    if (last == null || !stillHolds(last)) {
      Seen[] byGroup = new Seen[groups.length()];
      Arrays.setAll(byGroup, groups::get);
      last = new Listed(Arrays.asList(byGroup), Collections.unmodifiableList(list(byGroup)));
      listed = last;
    }
    return last.all;
  }

  @SuppressWarnings("ReferenceEquality") // An equal one would only cost a new list.
  private boolean stillHolds(Listed last) {
    for (int group = 0; group < last.byGroup.size(); group++) {
      Seen then = last.byGroup.get(group);
      Seen now = groups.get(group);
      if (now.answered != then.answered || now.unchecked != then.unchecked) {
        return false;
      }
    }
    return true;
  }

  private static List<CommitPosition> list(Seen[] byGroup) {
    Seen[] byAge = byGroup.clone();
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
              stale || isSame(position, before) ? before : position,
              stale || position.getIndex() == before.getIndex() ? seen.advancedMs() : nowMs,
              without(seen.unchecked(), carried),
              without(seen.passed(), carried));
        });
  }

  private static List<CommitPosition> without(List<CommitPosition> all, List<CommitPosition> some) {
    if (all.isEmpty()) {
      return all;
    }
    List<CommitPosition> rest = new ArrayList<>(all);
    rest.removeIf(it -> has(some, it));
    return rest;
  }

  private static boolean has(List<CommitPosition> all, CommitPosition position) {
    for (CommitPosition other : all) {
      if (isSame(other, position)) {
        return true;
      }
    }
    return false;
  }

  /** Most differ in their index, which is quick to see. */
  private static boolean isSame(CommitPosition one, CommitPosition other) {
    return one.getIndex() == other.getIndex() && one.equals(other);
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
