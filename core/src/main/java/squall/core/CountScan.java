package squall.core;

import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.core.proto.Filter;
import squall.core.proto.ScanQuery;

/** Counts the selected jobs by state. */
final class CountScan extends Scan {
  private final Counts.Builder counts = reply.getCountsBuilder();

  CountScan(State state, ScanQuery query) {
    super(state, query);
  }

  @Override
  boolean visitWhole(Family family) {
    boolean whole =
        index == 0
            && scope.getRerunsCount() == 0
            && scope.getFilter().equals(Filter.getDefaultInstance());
    if (whole) {
      Batch only = family.original();
      JobCounts.add(counts, only.counts(state.queues.isHeld(only.queue())));
    }
    return whole;
  }

  @Override
  void visit(Family family, RoaringBitmap window) {
    for (Family.Share share : family.pick(window, selection)) {
      if (!share.jobs().isEmpty()) {
        JobCounts.add(counts, selection.count(share));
      }
    }
  }
}
