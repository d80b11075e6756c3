package squall.core.query;

import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import squall.core.compare.Mark;
import squall.core.compare.Match;
import squall.core.proto.ScanQuery;
import squall.core.proto.TestMarks;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;

/** Gives a sweep's jobs as tests to compare. It reads their rows, but none of their results. */
final class MarkScan extends Scan {
  /** About 650 KB. */
  private static final int JOBS_IN_REPLY = 30_000;

  private final Match match;
  private final JobViews views;
  private final TestMarks.Builder marks = reply.getMarksBuilder();

  MarkScan(PartitionView state, RowFilters rowFilters, ScanQuery query) {
    super(state, rowFilters, query);
    match = new Match(List.copyOf(query.getMatchList()));
    views = new JobViews(state);
  }

  @Override
  boolean readsRows() {
    return true;
  }

  @Override
  void visit(Family family, RoaringBitmap window) {
    List<RoaringBitmap> earlier = new ArrayList<>();
    for (Family.Tests tests : family.pickInOrder(window, selection)) {
      Family.Share share = tests.share();
      RoaringBitmap cancelled = share.batch().cancelledAmong(share.jobs());
      RoaringBitmap waived = share.batch().waived();
      for (int index : share.jobs().toArray()) {
        int place = 0;
        for (RoaringBitmap others : earlier) {
          place += others.contains(index) ? 1 : 0;
        }
        Mark mark =
            cancelled.contains(index)
                ? Mark.CANCELLED
                : waived.contains(index) ? Mark.WAIVED : mark(share, index);
        Match.Key key = match.key(index, views.params(share.batch(), index), "");
        marks
            .addKeys(key.first())
            .addKeyEnds(key.second())
            .addMarks(mark.code())
            .addIndexes(index)
            .addPlaces(place);
      }
      earlier.add(share.jobs());
    }
  }

  @Override
  boolean advance() {
    return marks.getKeysCount() < JOBS_IN_REPLY ? super.advance() : !stop();
  }

  private static Mark mark(Family.Share share, int index) {
    Batch batch = share.batch();
    if (!batch.succeeded().contains(index)) {
      return batch.failed().contains(index) ? Mark.FAILED : Mark.UNFINISHED;
    }
    if (batch.inDoubt().contains(index)) {
      return Mark.FAILED_LATE;
    }
    return batch.skipped().contains(index)
        ? Mark.SKIPPED
        : share.flaky().contains(index) ? Mark.FLAKY : Mark.PASSED;
  }
}
