package squall.core.query;

import java.util.Comparator;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;
import squall.core.proto.ScanQuery;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

/** Finds the selected jobs that have been running longest, and then describes them. */
final class OldestScan extends Scan {
  private final JobPage page;
  private final TreeSet<Run> oldest =
      new TreeSet<>(
          Comparator.comparingLong(Run::startedMs)
              .thenComparingLong(Run::batch)
              .thenComparingInt(Run::index));

  private record Run(long startedMs, long batch, int index) {}

  OldestScan(PartitionView state, RowFilters rowFilters, ScanQuery query) {
    super(state, rowFilters, query);
    page = new JobPage(reply, new JobViews(state), query);
    if (scope.getBatch() == 0) {
      walkOnly(state.activeBatches().iterator());
    }
  }

  @Override
  boolean visitWhole(Family family) {
    return family.original().running() == 0 || !covers(scope, family.original());
  }

  @Override
  void visit(Family family, RoaringBitmap window) {
    Batch only = family.original();
    RoaringBitmap running = new RoaringBitmap();
    only.startedAmong(window).stream()
        .filter(Started::isRunning)
        .forEach(j -> running.add(j.index));
    for (Started job : only.startedAmong(selection.pick(only, running))) {
      oldest.add(new Run(job.startedWallMs(), only.id, job.index));
      if (oldest.size() > page.room()) {
        oldest.removeLast();
      }
    }
  }

  @Override
  boolean advance() {
    if (super.advance()) {
      return true;
    }
    if (oldest.isEmpty() || page.isFull()) {
      return false;
    }
    Run run = oldest.removeFirst();
    Started job = state.started(run.batch, run.index);
    if (job != null && job.isRunning()) {
      page.add(job.batch, job.index);
    }
    return true;
  }

  @Override
  boolean stop() {
    return false;
  }
}
