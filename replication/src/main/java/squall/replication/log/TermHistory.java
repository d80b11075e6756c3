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

  /** The first known term of each spell. */
  private final List<TermStart> spellStarts = new ArrayList<>();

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

  /** A term of each of the latest spells of service that had begun by an entry, newest first. */
  public List<TermStart> spells(long index, int most) {
    List<TermStart> spells = new ArrayList<>();
    for (int i = spellStarts.size() - 1; i >= 0 && spells.size() < most; i--) {
      if (spellStarts.get(i).getIndex() <= index) {
        spells.add(spellStarts.get(i));
      }
    }
    return spells;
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
    spellStarts.clear();
    saved.forEach(this::add);
  }

  void add(TermStart start) {
    TermStart last = starts.isEmpty() ? TermStart.getDefaultInstance() : starts.getLast();
    if (starts.isEmpty() || start.getIndex() > last.getIndex()) {
      keep(start, starts);
      if (start.getSpellMs() != last.getSpellMs()) {
        keep(start, spellStarts);
      }
    }
  }

  void dropFrom(long index) {
    starts.removeIf(start -> start.getIndex() >= index);
    spellStarts.removeIf(start -> start.getIndex() >= index);
  }

  private static void keep(TermStart start, List<TermStart> latest) {
    latest.add(start);
    if (latest.size() > KEPT) {
      latest.removeFirst();
    }
  }
}
