package squall.worker;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A quarantined machine's few tries at one more job. Its victims passed elsewhere, but only later,
 * so what failed them may have been an outage that was no machine's fault.
 */
final class Probation {
  private static final int TRIES = 3;
  private static final long BETWEEN_TRIES_MS = 5_000;

  private final Scheduler scheduler;
  private final Alarm nextTry;
  private Set<String> families = Set.of();
  private long beganMs;
  private int slots;
  private int triesLeft;
  private boolean resting;

  Probation(Scheduler scheduler, Runnable onChange) {
    this.scheduler = scheduler;
    nextTry =
        new Alarm(
            scheduler,
            () -> {
              resting = false;
              onChange.run();
            });
  }

  void begin(List<Failure> victims, int busySlots) {
    families = victims.stream().map(it -> it.background().family()).collect(Collectors.toSet());
    beganMs = scheduler.nowMs();
    slots = busySlots + victims.getLast().claim().slots;
    triesLeft = TRIES;
    resting = false;
  }

  /** How many slots the machine may use. */
  int slots() {
    return triesLeft > 0 && !resting ? slots : 0;
  }

  boolean isTry(HeldLease claim) {
    return claim.commandAtMs >= beganMs;
  }

  /** Whether the machine is cleared if this job gets on well. */
  boolean isTelling(HeldLease claim, Failure.Background job) {
    return isTry(claim) && families.contains(job.family());
  }

  void onTry() {
    triesLeft--;
    resting = true;
    nextTry.setIn(BETWEEN_TRIES_MS);
  }
}
