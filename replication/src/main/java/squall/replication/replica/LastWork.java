package squall.replication.replica;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.replication.ReplicatedStateMachine;
import squall.replication.log.GroupLog;
import squall.replication.log.StoredEntry;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Saved;
import squall.replication.wire.TermStart;

/**
 * The last entry that a history must have, or it has lost something. That is a command which did
 * work, a change of members, or the start of a term on an operator's word. Servers that only start
 * and keep time add none, so their history proves nothing against another.
 */
final class LastWork {
  /** No upkeep is this large, so the entry need not be read. */
  private static final int SURELY_WORK_BYTES = 64 << 10;

  private final GroupLog log;
  private final ReplicatedStateMachine machine;
  private final BooleanSupplier didWork;
  private long index;

  /** Made on demand. Each save asks for it, so that is before its entry can be trimmed. */
  private @Nullable CommitPosition position;

  static LastWork ofAnyKind(GroupLog log, ReplicatedStateMachine machine, Saved saved) {
    return new LastWork(log, machine, saved, machine::didWork);
  }

  /** Leaves out what only the passing of time did. */
  static LastWork thatWasAsked(GroupLog log, ReplicatedStateMachine machine, Saved saved) {
    Saved from = saved.hasAsked() ? saved.toBuilder().setWork(saved.getAsked()).build() : saved;
    return new LastWork(log, machine, from, machine::didAskedWork);
  }

  private LastWork(
      GroupLog log, ReplicatedStateMachine machine, Saved saved, BooleanSupplier didWork) {
    this.didWork = didWork;
    this.log = log;
    this.machine = machine;
    position = saved.hasWork() ? saved.getWork() : null;
    index = saved.hasWork() ? saved.getWork().getIndex() : saved.getIndex();
  }

  void applied(StoredEntry entry) {
    boolean isWork =
        switch (entry.kind()) {
          case ENTRY_KIND_COMMAND -> didWork.getAsBoolean();
          default -> looksLikeWork(entry);
        };
    if (isWork) {
      index = entry.index();
      position = null;
    }
  }

  /** Among the applied entries. Empty until one has been applied in a term whose start is known. */
  Optional<CommitPosition> position() {
    if (position == null && index >= log.baseIndex()) {
      position = log.positionAt(index).orElse(null);
    }
    return Optional.ofNullable(position);
  }

  /** The same, with the entries that are yet to be applied, up to an index. */
  Optional<CommitPosition> through(long last, long applied) {
    for (long at = last; at > applied; at--) {
      if (looksLikeWork(log.entry(at))) {
        return log.positionAt(at);
      }
    }
    return position();
  }

  private boolean looksLikeWork(StoredEntry entry) {
    return switch (entry.kind()) {
      case ENTRY_KIND_COMMAND ->
          entry.bytes() > SURELY_WORK_BYTES || machine.looksLikeWork(log.body(entry));
      case ENTRY_KIND_EMPTY -> isFirstOrOverruled(entry.termStart());
      default -> true;
    };
  }

  private boolean isFirstOrOverruled(@Nullable TermStart start) {
    return start != null
        && position().map(last -> last.getOverruledMs() != start.getOverruledMs()).orElse(true);
  }
}
