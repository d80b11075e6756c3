package squall.core.query;

import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Lengths;
import squall.core.proto.LengthCounts;
import squall.core.proto.Part;
import squall.core.state.ApplyContext;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.batch.LengthIndex;
import squall.core.state.running.Started;

/** Counts a sweep's jobs of one class of length, for the forecast. */
final class LengthTally {
  private final Batch sweep;
  private final ApplyContext now;
  private final LengthCounts.Builder counts = LengthCounts.newBuilder();
  private final AgeTally ages = new AgeTally();

  private LengthTally(Batch sweep, ApplyContext now) {
    this.sweep = sweep;
    this.now = now;
  }

  /** Adds the next class that the part lacks, and returns whether there was one. */
  static boolean addNext(PartitionView state, Batch sweep, Part.Builder part) {
    int classes = part.getLengthsCount();
    int from = classes == 0 ? Lengths.UNKNOWN : part.getLengths(classes - 1).getLength() - 1;
    LengthTally tally = new LengthTally(sweep, state.now());
    state.scanLengths(sweep, LengthIndex.firstOf(from), tally::add);
    if (tally.counts.getLength() != 0) {
      part.addLengths(
          tally.counts.setStartedMs(tally.ages.startedMs()).setOldJobs(tally.ages.oldJobs()));
    }
    return tally.counts.getLength() != 0;
  }

  /** Returns false at a block of another class. */
  private boolean add(LengthIndex.Block block) {
    if (counts.getLength() != 0 && counts.getLength() != block.length()) {
      return false;
    }
    RoaringBitmap rows = block.rows();
    int unstarted =
        RoaringBitmap.andCardinality(rows, sweep.all())
            - sweep.cancelledAmong(rows).getCardinality();
    for (Started job : sweep.startedAmong(rows)) {
      ages.add(job, now);
      unstarted--;
    }
    int ended =
        RoaringBitmap.andCardinality(rows, sweep.succeeded())
            + RoaringBitmap.andCardinality(rows, sweep.failed());
    counts
        .setLength(block.length())
        .setWaiting(counts.getWaiting() + unstarted - ended)
        .setEnded(counts.getEnded() + ended);
    return true;
  }
}
