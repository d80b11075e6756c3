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
   * @param othersOpen it has other provisional failures of like work, or is barred from a sweep
   * @param waitedInVainMs the longest of its waits for another machine that have lately run out
   * @param broken it has been found broken, for this work or other
   */
  record Machine(
      boolean hasPassed,
      boolean sound,
      boolean refuted,
      boolean inDoubt,
      boolean othersOpen,
      long waitedInVainMs,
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
        || (quorum && machine.sound())) {
      return 0;
    }
    if (machine.broken() && found.getOthers() == 0 && found.getFailedOn() == 1) {
      return UNRELIEVED_MS;
    }
    long patientMs = PATIENT_MS + 2 * failure.ranMs;
    boolean sawLikeWork = nowMs - failure.sawLikeWorkAtMs < 2 * patientMs;
    boolean suspect =
        machine.refuted()
            || machine.broken()
            || (machine.inDoubt() && (machine.othersOpen() || sawLikeWork));
    boolean lone = !failure.lease.kind.isSweep() && !suspect;
    if (failure.lease.hasRetryLeft && !failure.lease.isSecondRun && !suspect) {
      // A second run may keep the retry for a failure of the job's own, but would lack its save.
      boolean trustsSave = failure.holdsSaveForRetry() && machine.hasPassed();
      return lone || trustsSave || found.getOthers() == 0 ? 0 : patientMs;
    }
    if (found.getOthers() == 0) {
      boolean mayReturn = found.getMayMissOthers() || nowMs - failure.sawOthersAtMs < ABSENCE_MS;
      long absentSinceMs = Math.max(failure.sawOthersAtMs, failure.waitsSinceMs);
      return mayReturn && !lone ? absentSinceMs - failure.waitsSinceMs + ABSENCE_MS : 0;
    }
    boolean getsOnElsewhere = !lone && sawLikeWork;
    if (quorum && allFail(found)) {
      // Whoever runs that work has by then shown that it is sound, and is no longer in doubt.
      return getsOnElsewhere || machine.refuted() ? ProvisionalFailure.QUICK_MS + patientMs : 0;
    }
    if (getsOnElsewhere) {
      return Long.MAX_VALUE;
    }
    if (machine.refuted() || (machine.broken() && !quorum)) {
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
