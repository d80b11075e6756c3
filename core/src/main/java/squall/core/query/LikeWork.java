package squall.core.query;

import squall.core.model.BatchIds;
import squall.core.proto.LikeWorkQuery;
import squall.core.proto.QueryReply;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

/**
 * Says how work like a failed job is going: how much of it has passed and failed, and whether some
 * has run for much longer and has not failed.
 */
final class LikeWork {
  /** Jobs outside sweeps are sampled, since each command must be read. */
  private static final int MOST_BATCHES = 4_096;

  private static final int MOST_COMMANDS = 16;

  private final PartitionView state;
  private final LikeWorkQuery query;
  private int commands;
  private boolean found;

  private LikeWork(PartitionView state, LikeWorkQuery query) {
    this.state = state;
    this.query = query;
  }

  /** Only a sweep keeps counts. A flaky job has had a failure that stood, and a pass. */
  static void answer(PartitionView state, LikeWorkQuery query, QueryReply.Builder reply) {
    reply.setGetsOn(getsOn(state, query));
    Batch sweep = query.getSweep() == 0 ? null : state.batch(query.getSweep());
    if (sweep != null) {
      reply
          .setLikePasses(sweep.passes() + sweep.provisionalPasses())
          .setLikeFailures(
              sweep.failed().getLongCardinality() + sweep.flaky().getLongCardinality());
    }
  }

  private static boolean getsOn(PartitionView state, LikeWorkQuery query) {
    if (query.getSweep() != 0) {
      Batch sweep = state.runsAny(query.getSweep()) ? state.batch(query.getSweep()) : null;
      return sweep != null && state.runningFor(sweep, query.getForMs(), _ -> true) != null;
    }
    return new LikeWork(state, query).search();
  }

  private boolean search() {
    var batches = state.activeBatches().iterator();
    for (int i = 0; i < MOST_BATCHES && !isDone() && batches.hasNext(); i++) {
      long id = batches.nextLong();
      Batch batch = BatchIds.isSweep(id) || !state.runsAny(id) ? null : state.batch(id);
      if (batch != null && batch.queue().equals(query.getQueue())) {
        var _ = state.runningFor(batch, query.getForMs(), this::sample);
      }
    }
    return found;
  }

  /** Returns whether that will do for its batch. One job stands for all of its submission. */
  private boolean sample(Started job) {
    commands++;
    found = state.command(job.batch, job.index).getFirst().equals(query.getProgramBytes());
    return isDone() || !job.batch.holdsSingles();
  }

  private boolean isDone() {
    return found || commands >= MOST_COMMANDS;
  }
}
