package squall.cli.exports;

import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.core.filter.Conditions;

/** One sweep's jobs by state, so that a question about states need not read them again. */
final class StateIndex {
  /** Jobs that no condition on states can tell apart. */
  record Kind(Job example, Counts counts, RoaringBitmap indexes) {}

  final RoaringBitmap all = new RoaringBitmap();

  /** Those that the file has more than once. */
  final RoaringBitmap repeated = new RoaringBitmap();

  private final List<Kind> kinds = new ArrayList<>();

  void add(Job job) {
    if (!all.checkedAdd(job.getIndex())) {
      repeated.add(job.getIndex());
    }
    kindOf(job).indexes.add(job.getIndex());
  }

  /** The conditions must be on states alone. */
  List<Kind> passing(Conditions states) {
    return kinds.stream().filter(kind -> new OneJob(kind.example).passes(states)).toList();
  }

  private Kind kindOf(Job job) {
    Counts counts = JobCounts.of(job);
    for (Kind kind : kinds) {
      if (kind.counts.equals(counts)
          && kind.example.getInDoubt() == job.getInDoubt()
          && kind.example.getResult().getFinallyFailed() == job.getResult().getFinallyFailed()) {
        return kind;
      }
    }
    kinds.add(new Kind(job, counts, new RoaringBitmap()));
    return kinds.getLast();
  }
}
