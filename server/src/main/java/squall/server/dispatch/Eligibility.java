package squall.server.dispatch;

import java.util.List;
import java.util.function.Predicate;
import squall.api.Hello;
import squall.api.Limits;
import squall.api.WorkerStatus;
import squall.core.model.BatchIds;
import squall.core.model.MachineIds;
import squall.core.proto.Avoidance;
import squall.core.proto.Placement;
import squall.core.proto.Shape;
import squall.server.board.Line;

/**
 * Which work a machine may take, given its own and others' provisional failures. Broken machines
 * are always free, so one that is in doubt lets the others go first.
 */
final class Eligibility implements Predicate<Line> {
  /** A job that so many machines have failed is not helped by one more that is in doubt. */
  private static final int ENOUGH_IN_DOUBT = 3;

  private static final long SECOND_RUN_DEFERRED_MS = 500;

  /** Under a cap, a new job would take the place that a second run needs. */
  private static final long NEW_JOB_DEFERRED_MS = 2_000;

  private static final int FEW_PLACES = 64;

  private final String name;
  private final String worker;

  /** It can record a verdict, but gives no second runs. */
  private final boolean oneOff;

  private boolean inDoubt;
  private boolean onlySecondRuns;
  private boolean quarantined;
  private List<String> barredSweeps = List.of();
  private List<String> barredQueues = List.of();
  private long heardMs;
  OtherMachines others = OtherMachines.NONE;

  /** By how much the machine is slow, or 0. */
  int slowFactor;

  Eligibility(Hello machine, boolean oneOff) {
    name = machine.getWorker();
    worker = MachineIds.of(machine);
    this.oneOff = oneOff;
  }

  /** It hears this with each renewal, which is when it looks again at what it has deferred. */
  void hear(WorkerStatus status, long nowMs) {
    inDoubt = status.getInDoubt();
    onlySecondRuns = status.getOnlySecondRuns();
    quarantined = !status.getQuarantine().isEmpty();
    barredSweeps = firstFew(status.getBarredSweepsList());
    barredQueues = firstFew(status.getBarredQueuesList());
    heardMs = nowMs;
  }

  private static List<String> firstFew(List<String> names) {
    return List.copyOf(names.subList(0, Math.min(names.size(), Limits.BARRED_SWEEPS)));
  }

  List<String> barredSweeps() {
    return barredSweeps;
  }

  boolean isAmong(Placement placement) {
    // Once all its failures stand, a run judges no machine.
    boolean judges =
        !placement.getRecords()
            && (placement.getNotOnCount() > 0 || !placement.getOnlyOn().isEmpty());
    return (!judges || !oneOff)
        && !placement.getNotOnList().contains(worker)
        && (placement.getOnlyOn().isEmpty() || placement.getOnlyOn().equals(worker));
  }

  boolean mayNowTake(Shape shape) {
    if (!shape.hasPlacement()) {
      return !onlySecondRuns;
    }
    Placement placement = shape.getPlacement();
    return placement.getRecords()
        || placement.getNotOnCount() == 0
        || !(quarantined || (inDoubt && placement.getNotOnCount() >= ENOUGH_IN_DOUBT));
  }

  @Override
  public boolean test(Line line) {
    Shape shape = line.key().getShape();
    return mayNowTake(shape)
        && (!shape.hasPlacement()
            || (isAmong(shape.getPlacement()) && !isKeptFrom(shape.getPlacement())))
        && !leavesToOthers(line)
        && !hasBarred(line)
        && !(inDoubt && defers(line))
        && !(slowFactor > 0 && wouldDelay(line));
  }

  /** The last attempt of these jobs went wrong here, or a user has sent them elsewhere. */
  private boolean leavesToOthers(Line line) {
    Avoidance avoids = line.key().getShape().getAvoids();
    return (line.awaitsOthers() || avoids.getFirm())
        && avoids.getWorker().equals(name)
        && (line.awaitsOthers() || others.couldRun(line));
  }

  /** To record a verdict takes no time. */
  private boolean wouldDelay(Line line) {
    return !line.key().getShape().getPlacement().getRecords()
        && others.wouldBeSooner(line, slowFactor);
  }

  private boolean hasBarred(Line line) {
    return !line.key().getShape().hasPlacement()
        && ((!barredQueues.isEmpty() && barredQueues.contains(line.key().getQueue()))
            || (!barredSweeps.isEmpty()
                && barredSweeps.contains(BatchIds.sweepText(line.key().getSweep()))));
  }

  /** The only second runs of a quarantined machine are those that return to it. */
  private boolean isKeptFrom(Placement placement) {
    return quarantined && !placement.getRecords() && placement.getOnlyOn().isEmpty();
  }

  private boolean defers(Line line) {
    Shape shape = line.key().getShape();
    Placement placement = shape.getPlacement();
    // That includes the last repeat of a try, whose save the retry will resume from.
    if (shape.hasPlacement() && !placement.getRecords() && placement.getOnlyOn().isEmpty()) {
      return heardMs < line.offeredMs() + SECOND_RUN_DEFERRED_MS;
    }
    return !shape.hasPlacement()
        && heardMs < line.secondRunOfferedMs() + NEW_JOB_DEFERRED_MS
        && line.available() <= FEW_PLACES;
  }
}
