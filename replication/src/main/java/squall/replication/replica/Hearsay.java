package squall.replication.replica;

import squall.replication.log.GroupLog;
import squall.replication.wire.EntryKind;

/**
 * Whether elections here rest on an operator's trust in a disk. If that trust was wrong, an absent
 * member holds committed entries that the winner lacks. A vote passes the doubt on to its
 * candidate. It lasts until a leader has committed a command, in which its machine can act on it.
 */
final class Hearsay {
  private final GroupLog log;
  private boolean pending;
  private int fromTerm;

  Hearsay(GroupLog log) {
    this.log = log;
  }

  boolean pending() {
    return pending;
  }

  /** The leader of this term or a later one may be elected on trust. */
  void begin(int term) {
    pending = true;
    fromTerm = Math.max(fromTerm, term);
  }

  /** Call when the commit index has risen. */
  void committed() {
    if (pending
        && log.commit() > log.baseIndex()
        && log.termAt(log.commit()) >= fromTerm
        && log.entry(log.commit()).kind() == EntryKind.ENTRY_KIND_COMMAND) {
      pending = false;
    }
  }
}
