package squall.core.query;

import squall.core.model.BatchIds;
import squall.core.proto.LikeWorkQuery;
import squall.core.state.Batch;
import squall.core.state.PartitionView;
import squall.core.state.Started;

/** Looks for a job like one that failed, which has run for much longer and has not failed. */
final class LikeWork {
  /** Jobs outside sweeps are sampled, since each command must be read. */
  private static final int MOST_BATCHES = 4_096;

  private static final int MOST_COMMANDS = 16;

  private LikeWork() {}

  static boolean getsOn(PartitionView state, LikeWorkQuery query) {
    if (query.getSweep() != 0) {
      Batch sweep = state.runsAny(query.getSweep()) ? state.batch(query.getSweep()) : null;
      return sweep != null && state.runningFor(sweep, query.getForMs()) != null;
    }
    int commands = 0;
    var batches = state.activeBatches().iterator();
    for (int i = 0; i < MOST_BATCHES && commands < MOST_COMMANDS && batches.hasNext(); i++) {
      long id = batches.nextLong();
      Batch batch = BatchIds.isSweep(id) || !state.runsAny(id) ? null : state.batch(id);
      Started job =
          batch != null && batch.queue().equals(query.getQueue())
              ? state.runningFor(batch, query.getForMs())
              : null;
      if (job != null) {
        commands++;
        if (state.command(job.batch, job.index).getFirst().equals(query.getProgramBytes())) {
          return true;
        }
      }
    }
    return false;
  }
}
