package squall.worker.blame;

import java.util.Collection;
import java.util.function.Predicate;
import squall.worker.Scheduler;
import squall.worker.lease.HeldLease;

/** The jobs that run on this machine and have not failed, as evidence that it works. */
record RunningJobs(Collection<HeldLease> leases, Scheduler scheduler) {
  boolean any(Predicate<HeldLease> test) {
    return anyHasRun(0, test);
  }

  boolean anyHasRun(long ms, Predicate<HeldLease> test) {
    long nowMs = scheduler.nowMs();
    return leases.stream()
        .anyMatch(it -> it.isUnfailed() && test.test(it) && it.ranMs(nowMs) >= ms);
  }

  /** Whether like work has got past the point at which that job failed. */
  boolean outlast(ProvisionalFailure failure) {
    return anyHasRun(failure.outlastMs(), failure::isLike);
  }
}
