package squall.core.query;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import squall.core.proto.JournalPlace;
import squall.core.proto.PlacedRun;
import squall.core.state.Branches;
import squall.core.state.PartitionView;

/** Tells which of a batch's failed jobs had certainly ended before a place in the journal. */
interface EndedBefore {
  /** The journal is read on the loop that applies entries, so an older place vouches for none. */
  int MOST_JOBS_SINCE = 100_000;

  EndedBefore ALL = (_, failed) -> failed;
  EndedBefore NONE = (_, _) -> new RoaringBitmap();

  RoaringBitmap among(long batch, RoaringBitmap failed);

  static EndedBefore of(PartitionView state, JournalPlace place) {
    long from = place.getPosition();
    long jobsSince = state.journalEnd() - from;
    if (place.getBranchTag() != Branches.tag(state.now().branch())
        || jobsSince < 0
        || jobsSince > MOST_JOBS_SINCE) {
      return NONE;
    }
    Map<Long, RoaringBitmap> since = new HashMap<>();
    Iterator<PlacedRun> runs = state.journalRuns(from);
    while (runs.hasNext()) {
      PlacedRun run = runs.next();
      RoaringBitmap jobs = since.computeIfAbsent(run.getRun().getBatch(), _ -> new RoaringBitmap());
      state.journalIndexes(run, Math.max(from, run.getPosition())).forEachRemaining(jobs::add);
    }
    return (batch, failed) ->
        RoaringBitmap.andNot(failed, since.getOrDefault(batch, new RoaringBitmap()));
  }
}
