package squall.core.query;

import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Limits;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.JobRef;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;

/** A read that walks over a scope by batch and index, a window of indexes in each step. */
abstract class Scan extends Read {
  private static final int BATCHES_AT_ONCE = 32;
  private static final int JOBS_IN_WINDOW = 4_096;
  private static final int ROWS_IN_WINDOW = 1_024;
  private static final int ROW_BYTES_IN_WINDOW = 256 << 10;
  private static final long END = 1L << 31;

  final PartitionView state;
  final Scope scope;
  final Selection selection;
  final JobRef from;

  // The next job to consider. The batch is 0 between two batches.
  long batch;
  long index;

  private final long before;
  private LongIterator later = LongIterators.EMPTY_ITERATOR;
  private boolean lastSlice;
  private long nextSlice;

  /** Of this batch's windows, or 0 until it is worked out. */
  private long width;

  Scan(PartitionView state, RowFilters rowFilters, ScanQuery query) {
    this.state = state;
    scope = query.getScope();
    selection = rowFilters.selection(scope.getFilter());
    from = query.getFrom();
    before = query.getBeforeIndex() == 0 ? END : Math.min(END, query.getBeforeIndex());
    nextSlice = from.getBatch();
    if (scope.getBatch() != 0) {
      walkOnly(LongIterators.singleton(scope.getBatch()));
    }
  }

  static boolean covers(Scope scope, Batch batch) {
    return (scope.getBatch() == 0 || scope.getBatch() == batch.id)
        && (scope.getQueue().isEmpty() || scope.getQueue().equals(batch.queue()));
  }

  /** Takes some of a batch's indexes, which it must not change. */
  abstract void visit(Family family, RoaringBitmap window);

  /** Returns true if it has dealt with all that is left of a batch, which needs no windows. */
  boolean visitWhole(Family family) {
    return false;
  }

  /** Whether it reads every row, which calls for narrower windows. */
  boolean readsRows() {
    return false;
  }

  /** Whether it has no use for a queue's batches whose jobs have all ended. */
  boolean skipsEndedBatches() {
    return false;
  }

  /** Takes these batches instead of those in the store. */
  final void walkOnly(LongIterator batches) {
    later = batches;
    lastSlice = true;
  }

  @Override
  boolean advance() {
    if (batch == 0 && !nextBatch()) {
      return false;
    }
    if (scope.getOutsideSweeps() && BatchIds.isSweep(batch)) {
      batch = 0;
      return true;
    }
    Family family = Family.find(state, batch, scope.getRerunsList());
    reply.setMissing(family == null && scope.getBatch() != 0);
    if (family == null || visitWhole(family) || !visitWindow(family)) {
      batch = 0;
    }
    return true;
  }

  /** The job that it names is one of this partition's, as the front's merge of a sweep needs. */
  @Override
  boolean stop() {
    if (batch != 0 || nextBatch()) {
      reply.setNext(new JobId(batch, (int) index).toRef());
    }
    return true;
  }

  private boolean nextBatch() {
    if (!later.hasNext() && !lastSlice) {
      Batches.Slice slice =
          state.slice(scope.getQueue(), nextSlice, BATCHES_AT_ONCE, skipsEndedBatches());
      // Reading them together is cheaper, and leaves them in memory for the next steps.
      state.readAhead(scope.getOutsideSweeps() ? withoutSweeps(slice) : slice);
      later = slice.ids().iterator();
      nextSlice = slice.next();
      lastSlice = nextSlice == 0;
    }
    batch = later.hasNext() ? later.nextLong() : 0;
    index = scope.getBatch() != 0 || batch == from.getBatch() ? from.getIndex() : 0;
    width = 0;
    return batch != 0;
  }

  private static Batches.Slice withoutSweeps(Batches.Slice slice) {
    LongStream others = slice.ids().longStream().filter(id -> !BatchIds.isSweep(id));
    return new Batches.Slice(LongList.of(others.toArray()), slice.next());
  }

  /** Returns whether the batch has more. */
  private boolean visitWindow(Family family) {
    RoaringBitmap all = family.original().all();
    long start = nextAmong(all, index);
    if (start >= before) {
      return false;
    }
    width = width == 0 ? width(family) : width;
    long end = Math.min(Math.min(before, start + width), all.last() + 1L);
    index = nextAmong(all, end);
    visit(family, start == all.first() && end > all.last() ? all : all.selectRange(start, end));
    return index < before;
  }

  private long nextAmong(RoaringBitmap all, long least) {
    long named = least >= END ? -1 : selection.nextIndex((int) least);
    long next = named < 0 ? -1 : all.nextValue((int) named);
    return next < 0 ? END : next;
  }

  private long width(Family family) {
    Batch original = family.original();
    int jobs = JOBS_IN_WINDOW;
    if (readsRows() || family.comparesParameters() || selection.asksForColumns(original)) {
      var rows = original.header().getSweep().getRowsId();
      int rowBytes = rows.isEmpty() ? 0 : state.staged(rows).getLargestRowBytes();
      jobs = Math.clamp(ROW_BYTES_IN_WINDOW / (rowBytes + 1), Limits.ROWS_IN_PAGE, ROWS_IN_WINDOW);
    }
    return (long) jobs * (BatchIds.isSpread(original.id) ? state.now().partitions : 1);
  }
}
