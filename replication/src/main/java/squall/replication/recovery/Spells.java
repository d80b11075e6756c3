package squall.replication.recovery;

import java.util.List;
import squall.replication.log.GroupLog;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.TermStart;

/**
 * Tells a copy of a cluster from its lost future. A spell is a stretch of time in which a history
 * served with no gap, and servers that all start from disks begin one. If another history began a
 * spell while this one served, and had not served since they parted, then it was started on copies
 * of the disks. Its work is its own. A history that went back cannot show that: it knows nothing of
 * the time in which the lost spells began.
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
    for (int i = 0; i + 1 < position.getEarlierMsCount() && indexOf(beganMs, own) < 0; i += 2) {
      long leftOffMs = beganMs - position.getEarlierMs(i);
      long earlierMs = leftOffMs - position.getEarlierMs(i + 1);
      int shared = indexOf(earlierMs, own);
      if (shared >= 0) {
        boolean isItselfTheCopy = shared > 0 && own.get(shared - 1).getSpellMs() <= leftOffMs;
        return !isItselfTheCopy && servedAt(beganMs, own);
      }
      beganMs = earlierMs;
    }
    return false;
  }

  private static int indexOf(long beganMs, List<TermStart> spells) {
    return spells.stream().map(TermStart::getSpellMs).toList().indexOf(beganMs);
  }

  private boolean servedAt(long wallMs, List<TermStart> spells) {
    long endMs = servedMs();
    for (TermStart spell : spells) {
      if (spell.getSpellMs() < wallMs) {
        return wallMs < endMs;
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
