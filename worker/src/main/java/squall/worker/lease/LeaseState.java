package squall.worker.lease;

import squall.api.Lease;
import squall.api.Report;
import squall.worker.AttemptResult;
import squall.worker.Runner;

/**
 * The four parts of a {@link HeldLease}'s state. They move apart from each other: a job may still
 * run after its lease is lost, and a lease is still held after its job has gone.
 */
final class LeaseState {
  private LeaseState() {}

  /** Where the job's copy on this machine is. */
  sealed interface Copy {
    /**
     * It has not started.
     *
     * @param lease kept only until the job starts, since its command and checkpoint may be large
     * @param awaitedRenewal the ID of a renewal that must be confirmed first, or 0
     */
    record Waiting(Lease lease, long awaitedRenewal) implements Copy {}

    /** From its setup until nothing of it is left. */
    record Running(Runner.Run run) implements Copy {}

    record Gone(long atMs, AttemptResult ending) implements Copy {}

    /** It never started, and never will. */
    record Withdrawn() implements Copy {}
  }

  /** What this worker has asked of the job. */
  sealed interface Course {
    record Undisturbed() implements Course {}

    /** It is stopped at its next save, however late that comes, and otherwise runs on. */
    record AskedToSave(HandBackReason why, long dueAtMs) implements Course {}

    /** It is stopped at its next save, or else when the time for that is over. */
    record MustGo(HandBackReason why) implements Course {}

    record Stopped(HandBackReason why) implements Course {}
  }

  /** Whether the job has come to an end by itself, which may be known long before it has gone. */
  sealed interface OwnEnd {
    record NotYet() implements OwnEnd {}

    /** {@code atMs} is when its processes ended, or the least long if it has none. */
    record Decided(AttemptResult verdict, long atMs) implements OwnEnd {}

    /** Its exit was put down to a shutdown, and is no verdict, whatever is learnt of it later. */
    record Voided(long atMs) implements OwnEnd {}
  }

  /** What the servers have of the lease, as far as this worker knows. */
  sealed interface Standing {
    record Held() implements Standing {}

    /** Its last report is made, but not answered. That goes after any checkpoint. */
    record Ending(Report last) implements Standing {}

    /** It is lost, or its last report has been answered. */
    record Over() implements Standing {}

    record Cancelled() implements Standing {}
  }
}
