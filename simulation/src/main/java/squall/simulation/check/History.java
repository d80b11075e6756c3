package squall.simulation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Outcome;
import squall.platform.sim.World;
import squall.rig.check.Checker;
import squall.rig.check.Evidence;
import squall.rig.check.Findings;
import squall.rig.check.Violation;
import squall.rig.check.Zones;
import squall.rig.history.Batch;
import squall.rig.history.Event;
import squall.rig.history.Mark;
import squall.rig.history.Read;

/**
 * All that clients and workers are told, checked as it happens by the checker that also judges real
 * clusters. That one knows the five promises, and nothing of the servers' insides.
 */
public final class History {
  /** Events within one millisecond have no known order. */
  private static final long SKEW_MS = 1;

  /** The default. A much shorter lease may run out while its worker looks for a live server. */
  public static final int SAFE_LEASE_MS = 30_000;

  private static final List<Check> PROMISES = List.of(Check.values());
  public static final List<Outcome> RETRIED =
      List.of(Outcome.OUTCOME_FAILED, Outcome.OUTCOME_TIMEOUT, Outcome.OUTCOME_OUT_OF_MEMORY);

  private final World world;
  private final Trace trace;
  private final Truth truth;
  private final Checker checker;
  private final Map<String, Long> cancelledAtMs = new HashMap<>();
  private final List<Consumer<String>> listeners = new ArrayList<>();
  private int machines;
  private boolean deletionsBegun;
  private boolean judging = true;

  public History(World world, Trace trace, Truth truth, int leaseMs) {
    this.world = world;
    this.trace = trace;
    this.truth = truth;
    Findings findings =
        new Findings() {
          @Override
          public void healthyLeaseLost(long atMs) {
            trace.require(
                leaseMs < SAFE_LEASE_MS, Check.LEASE_LASTS, "A healthy machine lost one.");
          }
        };
    checker = new Checker(SKEW_MS, 0, Zones.NONE, findings);
  }

  /** Is told the ID of each job that a worker or a submitter has news of. */
  public void onNews(Consumer<String> listener) {
    listeners.add(listener);
  }

  /** Returns the new machine's number. */
  public int machineJoined(int slots) {
    record(event().setMachine(++machines).setJoined(slots));
    return machines;
  }

  public void machineChanged(int machine, Mark change) {
    trace.note("worker w%d: %s", machine, change);
    record(event().setMachine(machine).setMark(change));
  }

  public void workerHeard(Event event) {
    boolean failed = event.getFinished().getFailed();
    if ((failed || event.getMark() == Mark.MARK_TOLD_LOST) && ledToRetry(event)) {
      record(event.toBuilder().setMark(failed ? Mark.MARK_RELEASED : Mark.MARK_RELEASE_REFUSED));
    } else {
      record(event.toBuilder());
    }
    listeners.forEach(listener -> listener.accept(event.getJob()));
  }

  /** A token tells one job's command from any other's. */
  public void accepted(List<String> ids, List<Long> tokens) {
    Batch.Builder batch = Batch.newBuilder().setStep(Batch.Step.STEP_ACCEPTED);
    record(event().setBatch(batch.addAllJobs(ids).addAllTokens(tokens)));
    listeners.forEach(listener -> listener.accept(ids.getLast()));
  }

  public void mayBeCancelled(List<String> ids) {
    ids.forEach(id -> record(event().setJob(id).setMark(Mark.MARK_CANCEL_ASKED)));
  }

  public void cancelled(List<String> ids) {
    ids.forEach(id -> cancelledAtMs.putIfAbsent(id, world.nowMs()));
    listeners.forEach(listener -> listener.accept(ids.getLast()));
  }

  /** A job that was not found has only its ID. */
  public void read(Job job, long sentMs) {
    Event.Builder read = Evidence.read(AbortRules.asReported(job), sentMs, world.nowMs());
    if (cancelledAtMs.getOrDefault(job.getId(), Long.MAX_VALUE) < sentMs) {
      read.getReadBuilder().setOwn(Read.Own.OWN_CANCEL);
    }
    trace.note("read of %d: %s@%d %s", sentMs, job.getId(), job.getEpoch(), job.getState());
    if (!(isMissing(job) && deletionsBegun && isMissing(truth.job(job.getId())))) {
      record(read);
    }
  }

  /** From now on a read may miss a job, if the log shows that it is indeed gone. */
  public void beginDeletions() {
    deletionsBegun = true;
  }

  private static boolean isMissing(Job job) {
    return job.getState() == JobState.JOB_STATE_UNSPECIFIED;
  }

  /** For a restored cluster, whose jobs and checkpoints no client here has been told of. */
  public void stopJudging() {
    judging = false;
  }

  /** Makes the checks that need the whole history. */
  public void finish() {
    report(checker.finish());
  }

  /**
   * The checker knows no retries, and a worker is not told of one. A failure that uses one up is
   * like a release: it ends only the lease, and a repeat of it is refused.
   */
  private boolean ledToRetry(Event event) {
    Job job = truth.job(event.getJob());
    return job.getResult().getEpoch() != event.getEpoch()
        && job.getAttemptsList().stream()
            .anyMatch(a -> a.getEpoch() == event.getEpoch() && RETRIED.contains(a.getOutcome()));
  }

  private Event.Builder event() {
    return Event.newBuilder().setAtMs(world.nowMs());
  }

  private void record(Event.Builder event) {
    trace.mix(event.getJob().hashCode());
    if (judging) {
      checker.accept(event.build());
      report(checker.violations());
    }
  }

  private void report(List<Violation> violations) {
    for (Violation violation : violations) {
      Check promise = PROMISES.get(violation.promise() - 1);
      trace.fail(promise, violation.jobId() + ": " + violation.detail(), null);
    }
  }
}
