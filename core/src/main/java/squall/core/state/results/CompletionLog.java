package squall.core.state.results;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.JournalBlock;
import squall.core.proto.JournalRun;
import squall.core.proto.PlacedRun;
import squall.core.proto.Scope;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;

/**
 * The order in which jobs ended, a few bytes for each, so that a client can follow results from a
 * cursor. Positions are the same on every replica, though blocks may be cut elsewhere.
 */
public final class CompletionLog {
  private static final int JOBS_IN_BLOCK = 4_096;

  /** A reader parses a whole block, however few of its runs it wants. */
  private static final int RUNS_IN_BLOCK = 512;

  /** Up to this many indexes take less room as a list than as a bitmap. */
  static final int JOBS_IN_LIST = 16;

  private final Store store;
  private final Batches batches;
  private final RecentBlocks recent;
  private JournalBlock.Builder open;
  private JournalRun.Builder run = JournalRun.newBuilder();
  private long end;

  public CompletionLog(Store store, Batches batches, long end, long cacheBytes) {
    this.batches = batches;
    recent = new RecentBlocks(store, cacheBytes);
    this.store = store;
    this.end = end;
    open = JournalBlock.newBuilder().setFirstPosition(end);
  }

  /** How many jobs have ended. */
  public long end() {
    return end;
  }

  public void add(long batch, int index) {
    if (run.getBatch() != batch) {
      closeRun();
      run.setBatch(batch);
    }
    run.addIndexes(index);
    advance(1);
  }

  public void addAll(long batch, RoaringBitmap indexes) {
    if (indexes.cardinalityExceeds(JOBS_IN_BLOCK)) {
      closeRun();
      open.addRuns(JournalRun.newBuilder().setBatch(batch).setBitmap(Codecs.encode(indexes)));
      advance(indexes.getCardinality());
    } else {
      indexes.forEach((int index) -> add(batch, index));
    }
  }

  /** For jobs that an earlier entry of the log ended. */
  public void addLate(long batch, RoaringBitmap indexes, long endedAt) {
    closeRun();
    JournalRun.Builder late = JournalRun.newBuilder().setBatch(batch).setEndedAt(endedAt);
    open.addRuns(
        indexes.cardinalityExceeds(JOBS_IN_LIST)
            ? late.setBitmap(Codecs.encode(indexes))
            : late.addAllIndexes(indexes));
    advance(indexes.getCardinality());
  }

  /** Visits the blocks from the one that holds a position, until the visitor says false. */
  public void read(long position, Predicate<JournalBlock> visitor) {
    var reading =
        new Object() {
          boolean goesOn = true;
        };
    if (position < open.getFirstPosition()) {
      store.scan(
          TableKeys.journal(position + 1),
          TableKeys.after(TableKeys.JOURNAL),
          (_, block) -> reading.goesOn = visitor.test(Codecs.parse(JournalBlock.parser(), block)));
    }
    if (reading.goesOn) {
      closeRun();
      var _ = visitor.test(open.build());
    }
  }

  /**
   * The runs from the one that holds a position to the present end. Those outside the scope's batch
   * or queue may be left out. Jobs may end meanwhile.
   */
  public Iterator<PlacedRun> runs(long position, Scope scope) {
    return new Runs(position, end, scope);
  }

  static int jobsIn(JournalRun run) {
    return run.getBitmap().isEmpty()
        ? run.getIndexesCount()
        : Codecs.bitmap(run.getBitmap()).getCardinality();
  }

  private String queueOf(long id) {
    Batch batch = batches.find(id);
    return batch == null ? "" : batch.queue();
  }

  /** The jobs of a run from a position on. A run may hold a whole sweep, so they are not copied. */
  public Iterator<Integer> indexes(PlacedRun placed, long position) {
    JournalRun given = placed.getRun();
    int passed = (int) Math.min(placed.getJobs(), position - placed.getPosition());
    if (given.getIndexesCount() > 0 || passed == placed.getJobs()) {
      return given.getIndexesList().stream().limit(placed.getJobs()).skip(passed).iterator();
    }
    if (given.getBitmap().isEmpty()) {
      // Another replica may have cut its runs elsewhere.
      Iterator<PlacedRun> own =
          new Runs(position, placed.getPosition() + placed.getJobs(), Scope.getDefaultInstance());
      return Iterators.concat(
          Iterators.transform(own, run -> indexes(run, Math.max(position, run.getPosition()))));
    }
    RoaringBitmap many = Codecs.bitmap(given.getBitmap());
    many.remove(0L, many.select(passed));
    return Iterators.limit(many.iterator(), placed.getJobs() - passed);
  }

  private final class Runs extends AbstractIterator<PlacedRun> {
    private final long to;
    private final Scope scope;

    /** The first position that is yet to be passed. */
    private long wanted;

    private @Nullable StoredRuns stored;

    // What is left of a copy of the open block, and the position of its next run.
    private Iterator<JournalRun> unstored = Collections.emptyIterator();
    private long next;

    Runs(long from, long to, Scope scope) {
      this.to = to;
      this.scope = scope;
      wanted = from;
    }

    @Override
    protected @Nullable PlacedRun computeNext() {
      if (wanted >= to) {
        return endOfData();
      }
      boolean isStored = !unstored.hasNext() && wanted < open.getFirstPosition();
      PlacedRun.Builder run = isStored ? nextStored() : nextUnstored();
      wanted = Math.min(to, run.getPosition() + run.getJobs());
      return run.getPosition() >= to
          ? endOfData()
          : run.setJobs((int) (wanted - run.getPosition())).build();
    }

    private PlacedRun.Builder nextStored() {
      if (stored == null || wanted >= stored.end()) {
        stored = recent.holding(wanted);
      }
      return stored.next(wanted, scope, CompletionLog.this::queueOf);
    }

    private PlacedRun.Builder nextUnstored() {
      if (!unstored.hasNext()) {
        closeRun();
        unstored = open.build().getRunsList().iterator();
        next = open.getFirstPosition();
      }
      while (true) {
        JournalRun found = unstored.next();
        int jobs = jobsIn(found);
        next += jobs;
        if (next > wanted) {
          return PlacedRun.newBuilder().setPosition(next - jobs).setJobs(jobs).setRun(found);
        }
      }
    }
  }

  public void save() {
    if (end > open.getFirstPosition()) {
      closeRun();
      store.put(TableKeys.journal(end), open.build().toByteArray());
      open = JournalBlock.newBuilder().setFirstPosition(end);
    }
  }

  private void advance(int jobs) {
    end += jobs;
    if (end - open.getFirstPosition() >= JOBS_IN_BLOCK || open.getRunsCount() >= RUNS_IN_BLOCK) {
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
