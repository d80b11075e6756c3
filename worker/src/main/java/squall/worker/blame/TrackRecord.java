package squall.worker.blame;

import squall.api.Finding;
import squall.worker.lease.HeldLease;

/**
 * How one kind of work has gone on this machine, and on the fleet. It makes the one comparison by
 * which a machine comes into doubt: how many more jobs has it failed than the fleet's own rate of
 * failure explains? journal/compare-with-the-fleet.md has the reasons for each number.
 */
final class TrackRecord {
  /** Failures that a sound machine would have less often than this are not put down to chance. */
  private static final double CHANCE = 1.0 / 50;

  /**
   * That holds unless they all began together with a job that passed, as when a sweep starts all at
   * once. The machine would have had to break in that very second, of a life of an hour or more.
   */
  private static final double CHANCE_BESIDE_A_PASS = CHANCE / 3_600;

  private static final long TOGETHER_MS = 1_000;

  /** A fleet that fails more than this may have many broken machines, or be in a bad stretch. */
  private static final double HIGHEST_RATE = 0.5;

  /** If a job's neighbours have failed so improbably seldom, their rate replaces the sweep's. */
  private static final double CHANCE_OF_A_CHANGE = CHANCE * CHANCE;

  /** For so long after a pass here, the servers' news of like work may be of that very job. */
  private static final long ECHO_MS = 3_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** Jobs that first failed here, in any way, and that no later job has spoken against. */
  int failures;

  /** The same, with the second runs and retries that a second run could put down to the machine. */
  int failedRuns;

  /** How many failures have stood since the last pass, and how long the slowest took. */
  int stood;

  long slowestMs;

  /** The longest wait for another machine that has run out since then. */
  long waitedInVainMs;

  /** It has passed since it last gave up on a failure. */
  boolean passedLast;

  /** Since when findings have said, with no long gap, that a server or a machine is late. */
  long lateSinceMs = Long.MAX_VALUE;

  private long heardAtMs = NEVER;
  private long passedAtMs = NEVER;
  private long lastPassBeganMs = NEVER;
  private long lastFailureBeganMs = NEVER;
  private double fleetRate;
  private long fleetPasses;
  private long gotOnElsewhereAtMs = NEVER;

  void onPass(HeldLease lease, long nowMs) {
    passedLast = true;
    passedAtMs = nowMs;
    lastPassBeganMs = Math.max(lastPassBeganMs, lease.command.beganAtMs());
  }

  boolean hasPassed() {
    return lastPassBeganMs != NEVER;
  }

  /** A later try is of a job that is known to fail, perhaps by what another machine saved. */
  void onFailure(ProvisionalFailure failure) {
    boolean isFirstTry = failure.lease.isFirstTry;
    failures += isFirstTry ? 1 : 0;
    failedRuns += isFirstTry || failure.mayComeOfMachine ? 1 : 0;
    lastFailureBeganMs = Math.max(lastFailureBeganMs, failure.endedAtMs - failure.ranMs);
    slowestMs = Math.max(slowestMs, failure.ranMs);
  }

  /** A job has passed, or got on well. The failures of jobs that began after it still count. */
  void clear(int laterFailures) {
    failures = laterFailures;
    failedRuns = laterFailures;
    stood = 0;
    slowestMs = 0;
    waitedInVainMs = 0;
    fleetPasses = Long.MAX_VALUE;
    gotOnElsewhereAtMs = NEVER;
  }

  /**
   * Only failures that have stood count for the fleet's rate. Broken machines take many jobs, and
   * their provisional failures would excuse one another.
   */
  void hear(Finding found, long nowMs) {
    fleetRate = leastRate(Math.max(0, found.getLikeFailures() - stood), found.getLikePasses());
    if (chanceOfSoFew(found.getNearFailures(), found.getNearPasses()) < CHANCE_OF_A_CHANGE) {
      fleetRate = leastRate(found.getNearFailures(), found.getNearPasses());
    }
    if (nowMs - heardAtMs > SecondRuns.PATIENT_MS) {
      // All may have come back meanwhile, so this may be another outage.
      lateSinceMs = Long.MAX_VALUE;
    }
    heardAtMs = nowMs;
    lateSinceMs = found.getMayMissOthers() ? Math.min(lateSinceMs, nowMs) : Long.MAX_VALUE;
    boolean getsOn = found.getLikeWorkGetsOn() || found.getLikePasses() > fleetPasses;
    if (getsOn && nowMs - passedAtMs > ECHO_MS) {
      gotOnElsewhereAtMs = nowMs;
    }
    // A partition that does not answer leaves its passes out.
    fleetPasses =
        fleetPasses == Long.MAX_VALUE
            ? found.getLikePasses()
            : Math.max(fleetPasses, found.getLikePasses());
  }

  /** Two standard deviations low, so that four failures or fewer explain none. */
  private static double leastRate(long failed, long passed) {
    double atLeast = failed - 2 * Math.sqrt((double) failed);
    return atLeast <= 0 ? 0 : Math.min(HIGHEST_RATE, atLeast / (double) (failed + passed));
  }

  /** How often the fleet's rate would give no more failures than this among so many jobs. */
  private double chanceOfSoFew(int failed, int passed) {
    int jobs = failed + passed;
    double exactly = Math.pow(1 - fleetRate, jobs);
    double atMost = exactly;
    for (int count = 1; count <= failed; count++) {
      exactly *= fleetRate / (1 - fleetRate) * (jobs - count + 1) / count;
      atMost += exactly;
    }
    return atMost;
  }

  /** Whether all its failures began within a second of a job that passed. */
  boolean beganWithAPass() {
    return lastFailureBeganMs - lastPassBeganMs < TOGETHER_MS;
  }

  /** So many failures with no pass may come by chance: none on a good build, and at most 17. */
  int explained() {
    double chance = beganWithAPass() ? CHANCE_BESIDE_A_PASS : CHANCE;
    return fleetRate == 0 ? 0 : (int) (Math.log(chance) / Math.log(fleetRate));
  }

  /** Whether such work has passed elsewhere since then, or outlasted a failure here. */
  boolean gotOnElsewhereSince(long ms) {
    return gotOnElsewhereAtMs > ms;
  }
}
