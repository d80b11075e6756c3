package squall.replication.recovery;

import java.util.List;
import squall.replication.log.GroupLog;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.TermStart;

/**
 * Tells a copy of a cluster from its lost future. A spell is a stretch of time in which a history
 * served with no gap, and servers that all start from disks begin one. Another history is a copy if
 * it had come no further than this one when it left off, and both started again and did its work
 * within one spell of this one. A history that went back cannot show that, and nor can one that was
 * stopped in favour of the other.
 */
final class Spells {
  /** Longer than an election. */
  static final long GAP_MS = 5_000;

  private final RecoveryContext seat;
  private final GroupLog log;

  Spells(RecoveryContext seat) {
    this.seat = seat;
    this.log = seat.log;
  }

  /** A new term carries on the last one's spell, or begins another. */
  void stamp(TermStart last, TermStart.Builder next) {
    long nowMs = seat.loop.wallMs();
    long endMs = Math.max(last.getSpellMs(), servedMs());
    if (last.getSpellMs() != 0 && nowMs - endMs < GAP_MS) {
      next.setSpellMs(last.getSpellMs()).setGapMs(last.getGapMs());
    } else {
      next.setSpellMs(nowMs).setGapMs(last.getSpellMs() == 0 ? 0 : nowMs - endMs);
    }
  }

  /** Whether a position is of a copy that was started beside the log up to an entry. */
  boolean isOfACopy(CommitPosition position, long through) {
    List<TermStart> own = log.terms().spells(through, Integer.MAX_VALUE);
    long beganMs = position.getSpellMs();
    for (int gap = 0; gap < position.getAfterGapsCount() && indexOf(beganMs, own) < 0; gap++) {
      long leftOffMs = beganMs - position.getEarlierMs(2 * gap);
      long earlierMs = leftOffMs - position.getEarlierMs(2 * gap + 1);
      int shared = indexOf(earlierMs, own);
      if (shared >= 0) {
        return (shared == 0
                || cameAsFar(own.get(shared - 1), leftOffMs, position.getAfterGaps(gap)))
            && servedThroughout(beganMs, position.getAppliedMs(), own);
      }
      beganMs = earlierMs;
    }
    return false;
  }

  private static int indexOf(long beganMs, List<TermStart> spells) {
    return spells.stream().map(TermStart::getSpellMs).toList().indexOf(beganMs);
  }

  /** Before its next spell. The times of two starts from the same disks may differ a little. */
  private static boolean cameAsFar(TermStart next, long wallMs, long index) {
    return next.getIndex() >= index && next.getSpellMs() - next.getGapMs() + GAP_MS > wallMs;
  }

  private boolean servedThroughout(long fromMs, long untilMs, List<TermStart> spells) {
    long endMs = Long.MAX_VALUE;
    for (TermStart spell : spells) {
      if (spell.getSpellMs() < fromMs) {
        return fromMs < servedMs() && Math.max(fromMs, untilMs) < endMs;
      }
      endMs = spell.getSpellMs() - spell.getGapMs();
    }
    return false;
  }

  /** What most voters vouch for, so that one wrong clock cannot stretch a spell. */
  private long servedMs() {
    List<String> voters = log.membership().getVotersList();
    return voters.stream()
        .mapToLong(voter -> seat.roster.pulse(voter).getServedMs())
        .sorted()
        .skip((voters.size() - 1) / 2)
        .findFirst()
        .orElse(0);
  }
}
