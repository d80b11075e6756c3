package squall.core;

import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import squall.core.proto.JournalBlock;
import squall.core.proto.JournalRun;

/**
 * The order in which jobs ended, a few bytes for each, so that a client can follow results from a
 * cursor. Positions are the same on every replica, though blocks may be cut elsewhere.
 */
final class Journal {
  private static final int JOBS_IN_BLOCK = 4_096;

  /** Up to this many indexes take less room as a list than as a bitmap. */
  private static final int JOBS_IN_LIST = 16;

  private final Store store;
  private JournalBlock.Builder open;
  private JournalRun.Builder run = JournalRun.newBuilder();
  private long end;

  Journal(Store store, long end) {
    this.store = store;
    this.end = end;
    open = JournalBlock.newBuilder().setFirstPosition(end);
  }

  /** How many jobs have ended. */
  long end() {
    return end;
  }

  void add(long batch, int index) {
    if (run.getBatch() != batch) {
      closeRun();
      run.setBatch(batch);
    }
    run.addIndexes(index);
    advance(1);
  }

  void addAll(long batch, RoaringBitmap indexes) {
    if (indexes.cardinalityExceeds(JOBS_IN_BLOCK)) {
      closeRun();
      open.addRuns(JournalRun.newBuilder().setBatch(batch).setBitmap(Codecs.encode(indexes)));
      advance(indexes.getCardinality());
    } else {
      indexes.forEach((int index) -> add(batch, index));
    }
  }

  /** For jobs that an earlier entry of the log ended. */
  void addLate(long batch, RoaringBitmap indexes, long endedAt) {
    closeRun();
    JournalRun.Builder late = JournalRun.newBuilder().setBatch(batch).setEndedAt(endedAt);
    open.addRuns(
        indexes.cardinalityExceeds(JOBS_IN_LIST)
            ? late.setBitmap(Codecs.encode(indexes))
            : late.addAllIndexes(indexes));
    advance(indexes.getCardinality());
  }

  /** Visits the blocks from the one that holds a position, until the visitor says false. */
  void read(long position, Predicate<JournalBlock> visitor) {
    var reading =
        new Object() {
          boolean goesOn = true;
        };
    store.scan(
        Keys.journal(position + 1),
        Keys.after(Keys.JOURNAL),
        (_, block) -> reading.goesOn = visitor.test(Codecs.parse(JournalBlock.parser(), block)));
    if (reading.goesOn) {
      closeRun();
      var _ = visitor.test(open.build());
    }
  }

  void save() {
    if (end > open.getFirstPosition()) {
      closeRun();
      store.put(Keys.journal(end), open.build().toByteArray());
      open = JournalBlock.newBuilder().setFirstPosition(end);
    }
  }

  private void advance(int jobs) {
    end += jobs;
    if (end - open.getFirstPosition() >= JOBS_IN_BLOCK) {
      save();
    }
  }

  private void closeRun() {
    if (run.getIndexesCount() > 0) {
      open.addRuns(run);
    }
    run = JournalRun.newBuilder();
  }
}
