package squall.core.query;

import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import squall.core.proto.Filter;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;

/** Counts a whole queue, or all jobs, from the tallies and the few batches with doubtful passes. */
final class TallyRead extends Read {
  private static final int BATCHES_IN_SLICE = 256;

  private final PartitionView state;
  private final Selection all;
  private final String queue;
  private LongIterator doubtful = LongIterators.EMPTY_ITERATOR;
  private long nextSlice;

  TallyRead(PartitionView state, RowFilters rowFilters, String queue) {
    this.state = state;
    this.queue = queue;
    all = rowFilters.selection(Filter.getDefaultInstance());
  }

  @Override
  boolean advance() {
    if (!reply.hasCounts()) {
      reply.setCounts(state.tally(queue));
      takeSlice();
    } else if (doubtful.hasNext()) {
      Batch batch = state.batch(doubtful.nextLong());
      reply
          .getCountsBuilder()
          .setSkippedFailure(
              batch != null && Family.skippedFailure(state, batch, batch.all(), all));
    } else {
      takeSlice();
    }
    // The last one, so that a delete between two steps shows.
    reply.setDeleteMark(state.deleteMark(queue));
    return !reply.getCounts().getSkippedFailure() && (doubtful.hasNext() || nextSlice != 0);
  }

  private void takeSlice() {
    Batches.Slice slice = state.withDoubtfulPasses(queue, nextSlice, BATCHES_IN_SLICE);
    doubtful = slice.ids().iterator();
    nextSlice = slice.next();
  }
}
