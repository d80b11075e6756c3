package squall.core.state;

import squall.api.Limits;
import squall.core.model.Shapes;

/**
 * Chooses the lanes of single jobs that have a setup. A setup gets its job's variables, so each
 * seed makes another, and a machine on which one has failed is kept from it by its lane. A lane for
 * each would fill the memory. So a queue with many lanes puts the rest in one, that of any setup,
 * which a job leaves for good once its own has failed: that lane bars no machine, so the job would
 * be granted again at once, ahead of the rest. If very many have failed, it goes to its group's.
 */
final class SetupLanes {
  private static final int FOR_UNTRIED = 16;
  private static final int FOR_FAILED = 256;

  private final SingleJobs singles;
  private final Queues queues;

  SetupLanes(SingleJobs singles, Queues queues) {
    this.singles = singles;
    this.queues = queues;
  }

  /** The kind as it is, for any other job. */
  Bucket.Kind place(Batch batch, int index, Bucket.Kind kind, boolean hasFailed) {
    Bucket.Kind own = withOwnKey(batch, index, kind);
    boolean fits =
        own.setupKey().isEmpty()
            || queues.countLanes(batch.queue()) < (hasFailed ? FOR_FAILED : FOR_UNTRIED)
            || queues.hasLane(batch.laneKey(own));
    String shared = hasFailed ? Shapes.setupGroup(own.setupKey()) : Limits.ANY_SETUP;
    return fits ? own : kind.withSetupKey(shared);
  }

  Bucket.Kind withOwnKey(Batch batch, int index, Bucket.Kind kind) {
    return batch.holdsSingles() ? kind.withSetupKey(singles.setupKey(batch, index)) : kind;
  }
}
