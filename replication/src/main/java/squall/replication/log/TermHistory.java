package squall.replication.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.TermStart;

/**
 * Where each of a log's latest terms began. It outlasts the entries, so two histories can be
 * compared long after their logs were trimmed, and even if they have used the same terms.
 */
public final class TermHistory {
  private static final int KEPT = 4096;

  private final List<TermStart> starts = new ArrayList<>();

  /** The terms that had begun by an entry, oldest first. */
  public List<TermStart> through(long index) {
    return starts.stream().filter(start -> start.getIndex() <= index).toList();
  }

  /** Null if that is too long ago, or under a release that kept no history. */
  public @Nullable TermStart at(long index) {
    for (int i = starts.size() - 1; i >= 0; i--) {
      if (starts.get(i).getIndex() <= index) {
        return starts.get(i);
      }
    }
    return null;
  }

  /**
   * Whether it is certain that this log up to an entry, and the history that led to a position,
   * have parted: neither is the beginning of the other.
   */
  public boolean contradicts(CommitPosition other, long through) {
    TermStart own = at(Math.min(other.getIndex(), through));
    if (own == null) {
      return at(through) != null && other.getTerm() >= starts.getFirst().getTerm();
    }
    boolean same = own.getTerm() == other.getTerm() && own.getId() == other.getTermId();
    return !same && (other.getIndex() <= through || other.getTerm() <= own.getTerm());
  }

  /** Where this log began a term, if another leader than the one with this ID did so. */
  public @Nullable TermStart rivalOf(int term, int id) {
    for (int i = starts.size() - 1; i >= 0 && starts.get(i).getTerm() >= term; i--) {
      if (starts.get(i).getTerm() == term && starts.get(i).getId() != id) {
        return starts.get(i);
      }
    }
    return null;
  }

  void reset(List<TermStart> saved) {
    starts.clear();
    starts.addAll(saved);
  }

  void add(TermStart start) {
    if (starts.isEmpty() || start.getIndex() > starts.getLast().getIndex()) {
      starts.add(start);
    }
    if (starts.size() > KEPT) {
      starts.removeFirst();
    }
  }

  void dropFrom(long index) {
    while (!starts.isEmpty() && starts.getLast().getIndex() >= index) {
      starts.removeLast();
    }
  }
}
