package squall.worker.blame;

import java.util.HashSet;
import java.util.Set;
import squall.api.Strikes;
import squall.worker.Alarm;
import squall.worker.Scheduler;
import squall.worker.lease.HeldLease;

/**
 * How many suspects, jobs that may kill machines, run here together. A machine begins with one
 * place, so that a job which kills it takes no other suspect along.
 *
 * <p>When a whole fleet has died a few times, every job is a suspect and nearly all are innocent.
 * So each suspect that is cleared earns the machine more places. One that has had another strike
 * since it became a suspect runs alone, so company costs an innocent job at most one.
 */
public final class SuspectPlaces {
  private static final int EARNED_BY_EACH = 3;

  /** The places that were earned are kept for so long after the last suspect. */
  private static final long KEPT_MS = 10_000;

  private final Scheduler scheduler;
  private final Runnable onChange;
  private final int most;
  private final Alarm lapse;
  private final Set<HeldLease> holders = new HashSet<>(0);
  private int places = 1;

  public SuspectPlaces(int slots, Scheduler scheduler, Runnable onChange) {
    this.scheduler = scheduler;
    this.onChange = onChange;
    most = slots;
    lapse = new Alarm(scheduler, this::lapse);
  }

  /** It may be negative. */
  public int free() {
    return places - holders.size();
  }

  /** Returns false if the lease is a suspect's, and it may not run here now. */
  public boolean admit(HeldLease lease) {
    if (!lease.isSuspect()) {
      return true;
    }
    places = mustRunAlone(lease) ? 1 : places;
    return free() > 0 && holders.add(lease);
  }

  boolean holds(HeldLease lease) {
    return !holders.isEmpty() && holders.contains(lease);
  }

  /** It has made progress, has run past the point of its strikes, or has passed. */
  public void clear(HeldLease lease) {
    if (holds(lease) && !mustRunAlone(lease)) {
      places = Math.min(most, places + EARNED_BY_EACH);
    }
    release(lease);
  }

  /** A shutdown just after a suspect's exit would be held against it and the next one alike. */
  public void onGone(HeldLease lease) {
    if (!holds(lease)) {
      return;
    }
    if (scheduler.nowMs() < lease.verdictStandsAtMs()) {
      scheduler.schedule(lease.verdictStandsAtMs() - scheduler.nowMs(), () -> leave(lease));
    } else {
      leave(lease);
    }
  }

  private void leave(HeldLease ended) {
    if (ended.hasPassed()) {
      clear(ended);
    } else {
      release(ended);
    }
  }

  public void release(HeldLease lease) {
    if (holds(lease)) {
      holders.remove(lease);
      lapse.setIn(KEPT_MS);
      onChange.run();
    }
  }

  private void lapse() {
    if (holders.isEmpty() && places > 1) {
      places = 1;
      onChange.run();
    }
  }

  private static boolean mustRunAlone(HeldLease suspect) {
    return suspect.strikes > Strikes.TO_SUSPECT;
  }
}
