package squall.worker.lease;

import squall.api.Attempt;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Retries;
import squall.api.Strikes;

/**
 * How much of its time limit a job has used. The time goes with the save that holds its work, so a
 * later slice or a second run is charged for just what it need not do again.
 */
public final class SpentTime {
  private final boolean carriesOn;
  private final long beforeMs;
  private long byLastSaveMs;
  private long bySentSaveMs;

  SpentTime(Lease lease) {
    beforeMs = beforeMs(lease);
    carriesOn = lease.getSpec().getSliceMs() > 0 || beforeMs > 0;
    byLastSaveMs = beforeMs;
    bySentSaveMs = beforeMs;
  }

  /** In its earlier attempts. Only a retry starts again from 0. */
  public static long beforeMs(Lease lease) {
    if (lease.getSpec().getSliceMs() == 0 && !lease.getSecondRun()) {
      return 0;
    }
    JobSpec spec = lease.getSpec();
    long spentMs = 0;
    long retriesLeft = Integer.toUnsignedLong(spec.getRetries());
    for (Attempt attempt : lease.getAttemptsList()) {
      boolean isProvisional = attempt.getFailedInDoubt() && !Strikes.isTrouble(attempt.getCause());
      retriesLeft -= isProvisional || Retries.usesOne(attempt, spec) ? 1 : 0;
      boolean nextServesAsRetry = isProvisional && retriesLeft >= 0;
      spentMs =
          switch (attempt.getOutcome()) {
            case OUTCOME_RELEASED, OUTCOME_LOST, OUTCOME_SETUP_FAILED ->
                Math.max(spentMs, attempt.getSpentMs());
            case OUTCOME_MACHINE_IN_DOUBT -> nextServesAsRetry ? 0 : attempt.getSpentMs();
            default -> 0;
          };
    }
    return spentMs;
  }

  void onSave(long ranMs) {
    byLastSaveMs = beforeMs + ranMs;
  }

  void onSaveSent() {
    bySentSaveMs = byLastSaveMs;
  }

  /**
   * What a release is to say, once its last save is sent or dropped. Without slices, only a second
   * run of a timeout tests the limit. Any other needs the time to start up again.
   */
  long inReleaseMs(boolean timedOut) {
    return carriesOn || timedOut ? bySentSaveMs : 0;
  }
}
