package squall.worker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Attempt;
import squall.api.Case;
import squall.api.Cause;
import squall.api.Checkpoint;
import squall.api.CompleteRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Strikes;

/** A job: how it behaves when it runs, and what the fake servers have on record. */
public final class FakeJob {
  public final String id;
  public long runMs;
  public final JobSpec.Builder spec = JobSpec.newBuilder().setQueue("default");
  public final List<Attempt> attempts = new ArrayList<>();
  final List<Case> owed = new ArrayList<>();
  int exitCode;

  int lastExitCode;

  boolean failedInDoubt;
  int diskNeed;
  public int losses;
  public int executions;
  public JobState state = JobState.JOB_STATE_QUEUED;
  public int epoch;
  String holder = "";
  long expiresAtMs;
  long endedAtMs;
  public Checkpoint checkpoint = Checkpoint.getDefaultInstance();

  @Nullable CompleteRequest provisional;

  FakeJob(String id, long runMs) {
    this.id = id;
    this.runMs = runMs;
  }

  @Override
  public String toString() {
    return id + attempts.stream().map(it -> it.getWorker() + " " + it.getOutcome()).toList();
  }

  public List<Outcome> outcomes() {
    return attempts.stream().map(Attempt::getOutcome).toList();
  }

  boolean isHeldWith(int leaseEpoch) {
    return state == JobState.JOB_STATE_RUNNING && epoch == leaseEpoch;
  }

  Lease grant(String worker, int ttlMs) {
    state = JobState.JOB_STATE_RUNNING;
    holder = worker;
    Lease.Builder lease = Lease.newBuilder();
    return (provisional == null ? lease : lease.setProvisional(provisional))
        .setJobId(id)
        .setEpoch(++epoch)
        .setTtlMs(ttlMs)
        .setSpec(spec)
        .setLosses(losses)
        .setCheckpoint(checkpoint)
        .setSetupKey(spec.getSetupScript())
        .addAllAttempts(attempts)
        .build();
  }

  void setLastCause(Cause cause) {
    attempts.add(attempts.removeLast().toBuilder().setCause(cause).build());
    if (Strikes.isTrouble(attempts.getLast())
        || cause == Cause.CAUSE_TERM_TO_ALL
        || cause == Cause.CAUSE_STOPPED_WORKER) {
      strike();
    }
  }

  /** Counts its last attempt as the real servers do, if it made no progress. See StrikesTest. */
  private void strike() {
    Attempt last = attempts.removeLast();
    boolean byChance =
        Strikes.isTrouble(last)
            ? attempts.stream().anyMatch(Strikes::isTrouble)
                && attempts.stream()
                    .filter(Strikes::isTrouble)
                    .allMatch(it -> it.getWorker().equals(holder))
            : Strikes.isTermToAll(last)
                && (attempts.isEmpty() || !attempts.getLast().getWorker().equals(holder));
    losses = byChance && !Strikes.areBeyondChance(attempts) ? 1 : losses + 1;
    attempts.add(last.toBuilder().setStrike(true).build());
  }

  void endAttempt(Outcome outcome, JobState next) {
    endAttempt(outcome, "", next);
  }

  void endAttempt(Outcome outcome, String detail, JobState next) {
    attempts.add(
        Attempt.newBuilder()
            .setEpoch(epoch)
            .setWorker(holder)
            .setOutcome(outcome)
            .setDetail(detail)
            .setStrike(outcome == Outcome.OUTCOME_LOST)
            .build());
    state = next;
  }
}
