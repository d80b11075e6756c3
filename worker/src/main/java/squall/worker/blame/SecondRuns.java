package squall.worker.blame;

import squall.api.Finding;

/**
 * Says for how long one more machine's run of a failed job is worth waiting for. After that the
 * failure stands. journal/other-machines-judge.md has the reasons for each number.
 */
final class SecondRuns {
  /** So many machines that fail a job settle it, unless all of them may be broken. */
  static final int QUORUM = 3;

  private static final int MOST_MACHINES = 8;

  /** For a lone job, whose submitter may be watching. */
  private static final long BRIEF_MS = 1_000;

  /** For a machine that may only be moving between servers. */
  private static final long ABSENCE_MS = 5_000;

  static final long PATIENT_MS = 20_000;

  /** For a failed trial that no other machine could run. The next trial may vouch for it. */
  private static final long UNRELIEVED_MS = 900_000;

  /** Longer than most jobs keep a full machine busy. */
  static final long LONGEST_MS = 3_600_000;

  /**
   * What is known of the machine that failed the job.
   *
   * @param hasPassed it has passed like work at some time
   * @param sound it has just passed or is getting on with like work, and has failed no other
   * @param refuted a job that it failed has passed elsewhere
   * @param inDoubt it fails that work far more often than the fleet does
   * @param outdone like work has lately got on elsewhere, and has not passed here since
   * @param othersOpen it has other provisional failures of like work, or is barred from a sweep
   * @param waitedInVainMs the longest of its waits for another machine that have lately run out
   * @param othersLateMs for how long it has been hearing that a server or a machine is late
   * @param broken it has been found broken, for this work or other
   */
  record Machine(
      boolean hasPassed,
      boolean sound,
      boolean refuted,
      boolean inDoubt,
      boolean outdone,
      boolean othersOpen,
      long waitedInVainMs,
      long othersLateMs,
      boolean broken) {}

  private SecondRuns() {}

  /** Whether nearly all the other machines that fit the job are failing theirs too. */
  static boolean allFail(Finding found) {
    return 10L * found.getOthersInDoubt() > 9L * found.getOthers();
  }

  static long patienceMs(ProvisionalFailure failure, Machine machine, long nowMs) {
    Finding found = failure.finding;
    boolean quorum = found.getFailedOn() >= QUORUM;
    if (failure.getsNoSecondRun()
        || found.getFailedOn() >= MOST_MACHINES
        || (quorum && machine.sound() && !found.getHasPassed())) {
      return 0;
    }
    if (machine.broken() && found.getOthers() == 0 && found.getFailedOn() == 1) {
      return UNRELIEVED_MS;
    }
    boolean refuted = machine.refuted() || found.getHasPassed();
    long patientMs = PATIENT_MS + 2 * failure.ranMs;
    boolean suspect =
        refuted
            || machine.broken()
            || (machine.inDoubt() && (machine.othersOpen() || machine.outdone()));
    boolean lone = !failure.lease.kind.isSweep() && !suspect;
    // A second run may keep the retry for a failure of the job's own, but would lack its save.
    boolean mayRetry = failure.lease.hasRetryLeft && !failure.lease.isSecondRun && !suspect;
    if (mayRetry && (lone || (failure.holdsSaveForRetry() && machine.hasPassed()))) {
      return 0;
    }
    if (found.getOthers() == 0) {
      // Machines may take much longer to give up on a silent server, but they do so only once.
      if (found.getMayMissOthers() && machine.othersLateMs() < PATIENT_MS && !lone) {
        return Long.MAX_VALUE;
      }
      long absenceMs = found.getMayMissOthers() || failure.mayHaveOthers ? ABSENCE_MS : 0;
      return lone ? 0 : Math.max(0, failure.aloneSinceMs - failure.waitsSinceMs) + absenceMs;
    }
    if (mayRetry) {
      return patientMs;
    }
    if (machine.outdone() && !lone) {
      // Even if all are in doubt. The one that passed last waits for no other, and so is soon free.
      return Long.MAX_VALUE;
    }
    if (quorum && allFail(found)) {
      return refuted ? ProvisionalFailure.QUICK_MS + patientMs : 0;
    }
    if (refuted || (machine.broken() && !quorum)) {
      return LONGEST_MS;
    }
    if (quorum && (lone || !machine.inDoubt()) && !found.getLikeWorkPassed() && !failure.referred) {
      return 0;
    }
    if (lone) {
      return BRIEF_MS;
    }
    // Beside a full fleet, nothing else keeps a machine that fails all from failing a whole sweep.
    boolean awaitsRoom = machine.inDoubt() && !quorum;
    if (machine.waitedInVainMs() >= (awaitsRoom ? LONGEST_MS : PATIENT_MS)) {
      // Just long enough to see whether like work has begun to get on.
      return failure.outlastMs() + 2 * BRIEF_MS;
    }
    return awaitsRoom ? LONGEST_MS : patientMs;
  }
}
