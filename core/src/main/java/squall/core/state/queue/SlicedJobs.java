package squall.core.state.queue;

import java.util.Comparator;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Lengths;
import squall.core.state.running.Started;

/** The jobs of a bucket whose slices are over, with those that have run least at the front. */
final class SlicedJobs {
  private final TreeMap<Integer, RoaringBitmap> byLength = new TreeMap<>(Comparator.reverseOrder());
  private final RoaringBitmap all = new RoaringBitmap();

  void add(Started job) {
    int length = Lengths.afterSlice(job.heldBeforeMs(), job.batch.sliceMs());
    byLength.computeIfAbsent(length, _ -> new RoaringBitmap()).add(job.index);
    all.add(job.index);
  }

  void remove(RoaringBitmap jobs) {
    for (var sets = byLength.values().iterator(); RoaringBitmap.intersects(all, jobs); ) {
      RoaringBitmap alike = sets.next();
      RoaringBitmap found = RoaringBitmap.and(alike, jobs);
      all.andNot(found);
      alike.andNot(found);
      if (alike.isEmpty()) {
        sets.remove();
      }
    }
  }

  /** Callers must not change it. */
  RoaringBitmap all() {
    return all;
  }

  /** Those that have run least. There must be some. */
  RoaringBitmap front() {
    return byLength.firstEntry().getValue();
  }

  int frontLength() {
    return byLength.firstKey();
  }
}
