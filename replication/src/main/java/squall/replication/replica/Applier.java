package squall.replication.replica;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.platform.KeyValueStore;
import squall.platform.KeyValueStore.Change;
import squall.replication.ReplicatedStateMachine;
import squall.replication.log.GroupLog;
import squall.replication.log.StoredEntry;
import squall.replication.store.BufferedKeyspace;
import squall.replication.store.SharedStore;
import squall.replication.store.StoreKeys;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.EntryKind;
import squall.replication.wire.Saved;

/** Applies committed entries to a machine, a slice at a time, and saves its state. */
final class Applier implements ReplicatedStateMachine.CommandLog {
  /** What an entry costs to apply, besides its bytes. */
  private static final int ENTRY_BYTES = 4 << 10;

  /** How much may gather in the keyspace while a save is being written. */
  private static final int BUFFERS_BEFORE_WAITING = 4;

  /** And while one is being prepared, whose own bytes are most of that. */
  private static final int BUFFERS_WHILE_PREPARING = 8;

  /** A follower lets entries gather for so long, or up to so many bytes. */
  private static final long GATHER_MS = 200;

  private static final long GATHER_BYTES = 4 << 20;

  /** But only after a period with so many. */
  private static final int BUSY_ENTRIES = 8;

  /** Sets each group's periods apart from the others'. */
  private static final long STAGGER_MS = 77;

  /** The leader, which waits for entries. */
  interface Audience {
    boolean wantsAnswer(long index);

    void applied(long index, List<ByteString> answers);
  }

  private final ReplicaContext context;
  private final GroupLog log;
  private final SharedStore store;
  private final BufferedKeyspace keyspace;
  private final ReplicatedStateMachine machine;
  private final LastWork work;
  private final LastWork asked;
  private @Nullable Audience audience;

  /** The last save begun. */
  private Saved saved;

  private long applied;

  /** The time spent applying since that save was begun, and the time that beginning it took. */
  private long spentMs;

  private long lastSaveMs;
  private long preparingMs;
  private long savedAtMs = Long.MIN_VALUE / 2;
  private long lastPeriod = Long.MIN_VALUE;
  private long commitAtPeriod;
  private boolean busy;
  private boolean due;
  private boolean closed;
  private int pauses;

  Applier(ReplicaContext context, Saved saved) {
    this.context = context;
    this.log = context.log;
    this.store = context.node.store;
    this.saved = saved;
    this.applied = saved.getIndex();
    this.keyspace =
        new BufferedKeyspace(store, new StoreKeys(context.group, saved.getSlot()), store.blocks);
    this.machine = context.node.machines.open(context.group, context.loop, keyspace, this);
    this.work = LastWork.ofAnyKind(log, machine, saved);
    this.asked = LastWork.thatWasAsked(log, machine, saved);
  }

  ReplicatedStateMachine machine() {
    return machine;
  }

  long applied() {
    return applied;
  }

  /** The last applied entry that did work. */
  Optional<CommitPosition> work() {
    return work.position();
  }

  /** The last entry up to an index that did work, or looks as if it will. */
  Optional<CommitPosition> workThrough(long index) {
    return work.through(index, applied);
  }

  Optional<CommitPosition> askedThrough(long index) {
    return asked.through(index, applied);
  }

  long backlogBytes() {
    return log.bytesBetween(applied, log.commit());
  }

  void setAudience(@Nullable Audience audience) {
    this.audience = audience;
  }

  /** No save is begun or written after this, so that none can undo a snapshot. */
  void close() {
    closed = true;
    context.node.blockedSinceMs.remove(this);
  }

  /** Nothing is applied until each pause has had its {@link #resume}. */
  void pause() {
    pauses++;
  }

  void resume() {
    pauses--;
    wake();
  }

  /**
   * Nobody waits for a follower's entries, and a run of them costs far less than each by itself,
   * since they find each other's code and data in the processor's caches. So a busy one begins a
   * run in each period, and this must be called now and then. See journal/cheaper-applying.md.
   */
  void wake() {
    if (due || applied >= log.commit()) {
      return;
    }
    long period = Math.floorDiv(context.loop.nowMs() + STAGGER_MS * context.group, GATHER_MS);
    boolean isNew = period != lastPeriod;
    if (isNew) {
      busy = period == lastPeriod + 1 && log.commit() - commitAtPeriod >= BUSY_ENTRIES;
      lastPeriod = period;
      commitAtPeriod = log.commit();
    }
    if (isNew || !busy || audience != null || backlogBytes() >= GATHER_BYTES) {
      joinLine();
    }
  }

  private void joinLine() {
    if (!due && applied < log.commit()) {
      due = true;
      context.turns.add(this);
    }
  }

  /** Takes a step toward a save, and says so, if one is due. Entries come between the steps. */
  boolean saveIfDue() {
    if (keyspace.saving() || !isSaveDue()) {
      return false;
    }
    long beganMs = context.loop.nowMs();
    boolean ready = machine.prepareSave(0);
    preparingMs += context.loop.nowMs() - beganMs;
    if (ready || keyspace.bufferedBytes() >= saveBytes() * BUFFERS_WHILE_PREPARING) {
      save(0, () -> {});
    }
    return true;
  }

  private boolean isSaveDue() {
    return keyspace.bufferedBytes() >= saveBytes()
        || machine.wantsSave()
        || context.node.replay.saveDue(
            unsavedWorkMs(), lastSaveMs, context.loop.nowMs() - savedAtMs);
  }

  private long unsavedWorkMs() {
    return ReplayBudget.workMs(applied - saved.getIndex(), spentMs);
  }

  /** With a fixed amount, the cost of saves would grow as the square of the load. */
  private long saveBytes() {
    return Math.max(context.node.tuning.saveBytes(), machine.imageBytes());
  }

  /** Prepares a {@link #release}, and returns whether that is done. */
  boolean prepareSave(long through) {
    return closed || through <= saved.getReleased() || machine.prepareSave(through);
  }

  /**
   * Says when the store holds a state that needs no entry up to an index, or that it never will.
   */
  void release(long through, Consumer<Boolean> done) {
    if (through > saved.getReleased()) {
      save(through, () -> {});
    }
    // Saves pass through the log and then the store in order, so this comes after the last.
    log.afterSync(() -> store.then(context.loop, () -> done.accept(!closed)));
  }

  /** Saves, and later gives the view of the store that the snapshot is to be read from. */
  Snapshot snapshot(Consumer<KeyValueStore.Snapshot> callback) {
    Snapshot snapshot = new Snapshot(context, describe(applied));
    save(0, () -> store.snapshot(context.loop, callback));
    machine.supplement(snapshot::supplement);
    return snapshot;
  }

  @Override
  public Supplier<byte[]> excerpt(long index, int offset, int length, int crc32c) {
    return log.excerpt(index, offset, length, crc32c);
  }

  /** Takes its turn, and returns about how many bytes of it that used. */
  long applyUpTo(long limitBytes) {
    due = false;
    if (closed || pauses > 0) {
      return 0;
    }
    long usedBytes = 0;
    long waitAt = saveBytes() * BUFFERS_BEFORE_WAITING;
    while (applied < log.commit()) {
      if (keyspace.saving() && keyspace.bufferedBytes() >= waitAt) {
        context.node.blockedSinceMs.putIfAbsent(this, context.loop.nowMs());
        break;
      }
      if (usedBytes >= limitBytes) {
        joinLine();
        break;
      }
      StoredEntry entry = log.entry(applied + 1);
      usedBytes += ENTRY_BYTES + entry.bytes();
      long beganMs = context.loop.nowMs();
      apply(entry);
      spentMs += context.loop.nowMs() - beganMs;
      if (saveIfDue()) {
        // A step takes as long as a whole turn.
        usedBytes = Math.max(usedBytes, limitBytes);
      }
    }
    log.evictBodies(applied);
    return usedBytes;
  }

  private void apply(StoredEntry entry) {
    long index = entry.index();
    List<ByteString> answers = List.of();
    if (entry.kind() == EntryKind.ENTRY_KIND_COMMAND) {
      boolean wanted = audience != null && audience.wantsAnswer(index);
      answers = machine.apply(index, log.body(entry), wanted);
    }
    applied = index;
    work.applied(entry);
    asked.applied(entry);
    if (audience != null) {
      audience.applied(index, answers);
    }
  }

  private void save(long releaseThrough, Runnable rightAfterWrite) {
    long beganMs = context.loop.nowMs();
    long workMs = unsavedWorkMs();
    spentMs = 0;
    savedAtMs = beganMs;
    Saved record = describe(releaseThrough);
    saved = record;
    machine.save(record.getReleased());
    Supplier<List<Change>> frozen = keyspace.freeze();
    context.node.saves.increment();
    lastSaveMs = preparingMs + context.loop.nowMs() - beganMs;
    preparingMs = 0;
    // An entry may be applied before it is synced here, and the saved state may refer to it.
    log.afterSync(
        () -> {
          if (!closed) {
            write(frozen, record);
            rightAfterWrite.run();
            context.node.replay.saved(workMs, context.loop.nowMs());
          }
        });
  }

  private void write(Supplier<List<Change>> frozen, Saved record) {
    store.write(
        () -> {
          List<Change> changes = frozen.get();
          changes.add(StoreKeys.writeSaved(context.group, record));
          return changes;
        });
    store.then(
        context.loop,
        () -> {
          keyspace.thaw();
          context.node.blockedSinceMs.remove(this);
          joinLine();
        });
  }

  private Saved describe(long releaseThrough) {
    Saved.Builder next =
        saved.toBuilder()
            .setIndex(applied)
            .setTerm(log.termAt(applied))
            .setMembership(log.membershipAt(applied))
            .clearWork()
            .clearAsked()
            .clearTerms()
            .addAllTerms(log.terms().through(applied));
    work.position().ifPresent(next::setWork);
    asked.position().ifPresent(next::setAsked);
    if (releaseThrough > saved.getReleased()) {
      next.setReleased(releaseThrough).setReleasedTerm(log.termAt(releaseThrough));
    }
    return next.build();
  }
}
