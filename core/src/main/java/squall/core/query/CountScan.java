package squall.core.query;

import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.core.proto.Filter;
import squall.core.proto.ScanQuery;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;

/** Counts the selected jobs by state. */
final class CountScan extends Scan {
  private final Counts.Builder counts = reply.getCountsBuilder();

  CountScan(PartitionView state, RowFilters rowFilters, ScanQuery query) {
    super(state, rowFilters, query);
    if (from.getBatch() == 0) {
      addDeleteMark();
    }
  }

  @Override
  boolean advance() {
    boolean more = super.advance();
    if (!more) {
      addDeleteMark();
    }
    return more;
  }

  @Override
  boolean stop() {
    boolean stopped = super.stop();
    if (!reply.hasNext()) {
      addDeleteMark();
    }
    return stopped;
  }

  private void addDeleteMark() {
    if (scope.getBatch() == 0) {
      reply.setDeleteMark(reply.getDeleteMark() + state.deleteMark(scope.getQueue()));
    }
  }

  @Override
  boolean visitWhole(Family family) {
    boolean whole =
        index == 0
            && scope.getRerunsCount() == 0
            && scope.getFilter().equals(Filter.getDefaultInstance());
    if (whole) {
      Batch only = family.original();
      JobCounts.add(counts, only.counts(state.isHeld(only.queue())));
      noteSkips(only, only.all());
    }
    return whole;
  }

  @Override
  void visit(Family family, RoaringBitmap window) {
    for (Family.Share share : family.pick(window, selection)) {
      if (!share.jobs().isEmpty()) {
        RoaringBitmap undecided = family.undecided(state, share);
        RoaringBitmap rest = RoaringBitmap.andNot(share.jobs(), undecided);
        JobCounts.add(counts, JobCounts.undecided(undecided.getCardinality()));
        JobCounts.add(
            counts, selection.count(new Family.Share(share.batch(), rest, share.flaky())));
        noteSkips(share.batch(), rest);
      }
    }
  }

  private void noteSkips(Batch sweep, RoaringBitmap among) {
    counts.setSkippedFailure(
        counts.getSkippedFailure() || Family.skippedFailure(state, sweep, among, selection));
  }
}
