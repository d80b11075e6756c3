package squall.core.state.queue;

import java.util.List;
import squall.api.Attempt;
import squall.api.Columns;
import squall.api.Limits;
import squall.api.Outcome;
import squall.core.model.Parameters;
import squall.core.model.Shapes;
import squall.core.state.ApplyContext;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Rows;
import squall.core.state.batch.SingleJobs;
import squall.core.state.queue.Lane.Place;
import squall.core.state.running.Attempts;
import squall.core.state.running.Started;

/**
 * Chooses the lanes of jobs that each have their own setup: single jobs, whose setups get their
 * variables, and rows that have their own images. A machine on which a setup has failed is kept
 * from it by its lane, but a lane for each would fill the memory. So rows wait in their sweep's
 * lane, and a queue with many lanes puts its other single jobs in that of any setup. A job leaves
 * those for good once its setup has failed: they bar no machine, so it would be granted again at
 * once, ahead of the rest. If very many have failed, it goes to its group's.
 */
public final class SetupLanes {
  private static final int FOR_UNTRIED = 16;
  private static final int FOR_FAILED = 256;

  /** Each takes memory. Past this, a row's failed setup bars its machine from the whole sweep. */
  private static final int MOST_FAILED_ROWS = 10_000;

  /** Where a job waits after an attempt. */
  public record Return(Bucket.Kind kind, Place place) {}

  private final ApplyContext now;
  private final SingleJobs singles;
  private final Rows rows;
  private final Queues queues;
  private final Attempts attempts;

  public SetupLanes(
      ApplyContext now, SingleJobs singles, Rows rows, Queues queues, Attempts attempts) {
    this.now = now;
    this.singles = singles;
    this.rows = rows;
    this.queues = queues;
    this.attempts = attempts;
  }

  /** For a new single job. */
  public Bucket.Kind untried(Batch batch, int index, Bucket.Kind kind) {
    return place(batch, index, kind, /* hasFailed= */ false);
  }

  /**
   * A job whose setup fails again and again counts as new each time. Otherwise a machine would try
   * the same failing ones whenever their bars end, and never come to a sound one behind them.
   */
  public Return after(Started job) {
    Batch batch = job.batch;
    List<Attempt> earlier = hasOwnSetups(batch) ? attempts.of(job) : List.of();
    long failures = earlier.stream().filter(SetupLanes::isFailure).count();
    if (failures == 0 && !batch.holdsSingles()) {
      return new Return(job.bucketKind(), Place.HEAD);
    }
    Bucket.Kind kind = place(batch, job.index, job.bucketKind(), failures > 0);
    if (failures > 1 && isFailure(earlier.getLast()) && now.format >= 10) {
      return new Return(kind, Place.AS_NEW);
    }
    // At the head of its group's lane, it would bar each machine before the others had a turn.
    boolean inGroup = failures > 0 && kind.setupKey().equals(Shapes.setupGroup(kind.setupKey()));
    return new Return(kind, inGroup ? Place.BACK : Place.HEAD);
  }

  /** That under which its worker is to report a failure of its setup. */
  public String keyInLease(Started job) {
    Batch batch = job.batch;
    boolean hasRoom =
        batch.holdsSingles()
            || job.attemptCount() > 0
            || batch.startedCount - batch.running < MOST_FAILED_ROWS;
    return hasOwnSetups(batch) && hasRoom
        ? ownKey(batch, job.index)
        : batch.settings().shape().getSetupKey();
  }

  public Bucket.Kind withOwnKey(Batch batch, int index, Bucket.Kind kind) {
    return hasOwnSetups(batch) ? kind.withSetupKey(ownKey(batch, index)) : kind;
  }

  private Bucket.Kind place(Batch batch, int index, Bucket.Kind kind, boolean hasFailed) {
    Bucket.Kind own = withOwnKey(batch, index, kind);
    boolean fits =
        own.setupKey().isEmpty()
            || queues.countLanes(batch.queue()) < (hasFailed ? FOR_FAILED : FOR_UNTRIED)
            || queues.hasLane(batch.laneKey(own));
    String shared = hasFailed ? Shapes.setupGroup(own.setupKey()) : Limits.ANY_SETUP;
    return fits ? own : kind.withSetupKey(shared);
  }

  private boolean hasOwnSetups(Batch batch) {
    return batch.holdsSingles()
        ? Shapes.hasSetup(batch.spec())
        : batch.hasRowImages() && now.format >= 10;
  }

  private String ownKey(Batch batch, int index) {
    if (batch.holdsSingles()) {
      return singles.setupKey(batch, index);
    }
    var row = Parameters.of(batch.header().getSweep(), index, rows.of(batch, index));
    return Shapes.setupKey(
        batch.settings().shape().getSetupKey(),
        Columns.filler(index, row).apply(Shapes.imageTemplate(batch.spec())));
  }

  private static boolean isFailure(Attempt attempt) {
    return attempt.getOutcome() == Outcome.OUTCOME_SETUP_FAILED;
  }
}
