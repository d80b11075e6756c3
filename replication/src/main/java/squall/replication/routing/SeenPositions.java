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

  private record Seen(CommitPosition answered, long answeredMs, List<CommitPosition> unchecked) {
    Seen with(List<CommitPosition> positions) {
      return new Seen(answered, answeredMs, positions);
    }
  }

  private final AtomicReferenceArray<Seen> groups;

  SeenPositions(int count) {
    Seen nothing = new Seen(CommitPosition.getDefaultInstance(), Long.MIN_VALUE, List.of());
    groups = new AtomicReferenceArray<>(count);
    IntStream.range(0, count).forEach(group -> groups.set(group, nothing));
  }

  /** The unchecked ones first, then those of the groups that answered last. */
  public List<CommitPosition> all() {
    Seen[] byAge = new Seen[groups.length()];
    Arrays.setAll(byAge, groups::get);
    Arrays.sort(byAge, (one, other) -> Long.compare(other.answeredMs, one.answeredMs));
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
    if (seen.answered().getIndex() > 0) {
      all.add(seen.answered());
    }
    return all;
  }

  /** A leader at this position has answered a call that carried those. */
  void answered(int group, CommitPosition position, List<CommitPosition> carried, long nowMs) {
    groups.updateAndGet(
        group,
        seen ->
            new Seen(
                position.getTerm() < seen.answered().getTerm() && !carried.contains(seen.answered())
                    ? seen.answered()
                    : position,
                nowMs,
                seen.unchecked().isEmpty()
                    ? seen.unchecked()
                    : seen.unchecked().stream().filter(it -> !carried.contains(it)).toList()));
  }

  private static Seen withUnchecked(Seen seen, CommitPosition position) {
    if (covers(seen.answered(), position)
        || seen.unchecked().stream().anyMatch(other -> covers(other, position))) {
      return seen;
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
