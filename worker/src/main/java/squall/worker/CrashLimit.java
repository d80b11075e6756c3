package squall.worker;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import squall.api.Attempt;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Limits;
import squall.api.Outcome;

/**
 * Decides whether a job kills machines. The servers count the leases that ran out, but one machine
 * that is paused or cut off again and again is not many that vanished.
 */
final class CrashLimit {
  /** A job that only ever stalls the same few machines must still end. */
  private static final int MOST = 5 * Limits.LOSSES_TO_FAIL;

  /** As many as a job's history is sure to list. */
  private static final int MOST_SHUTDOWNS = 16;

  private static final int REMEMBERED = 10_000;

  private final String worker;
  private final Queue<LeaseRef> outlived = new ArrayDeque<>(0);

  CrashLimit(String worker) {
    this.worker = worker;
  }

  /** This process has lived to learn that it lost the lease. */
  void onOutlived(LeaseRef lease) {
    outlived.add(lease);
    if (outlived.size() > REMEMBERED) {
      outlived.remove();
    }
  }

  /** Whether the servers count the loss of this lease only if it has been renewed. */
  boolean needsRenewal(Lease lease) {
    return lease.getLosses() >= Limits.LOSSES_TO_SUSPECT
        || lostAttempts(lease).stream()
            .anyMatch(it -> !it.getShutDown() && it.getWorker().equals(worker));
  }

  /**
   * How long a suspect must run to be past the point at which all its machines were shut down. One
   * that has lost many, or any in another way, has no such point.
   */
  static OptionalLong clearedAfterMs(Lease lease) {
    List<Attempt> lost = lostAttempts(lease);
    if (lost.size() >= Limits.LOSSES_TO_FAIL
        || lost.size() < lease.getLosses()
        || !lost.stream().allMatch(Attempt::getShutDown)) {
      return OptionalLong.empty();
    }
    return lost.stream()
        .mapToLong(it -> it.getEndedMs() - it.getStartedMs())
        .map(ranMs -> ranMs + Limits.samePointMs(ranMs))
        .max();
  }

  /** Why the job is to be failed without being run, or "". */
  String accusation(Lease lease) {
    if (lease.getLosses() >= MOST) {
      return "Its lease ran out %d times in a row before it made progress."
          .formatted(lease.getLosses());
    }
    // It may be innocent, so each of its retries covers one more.
    long enough = Limits.LOSSES_TO_FAIL + Integer.toUnsignedLong(lease.getSpec().getRetries());
    boolean onlyShutDown = lostAttempts(lease).stream().allMatch(Attempt::getShutDown);
    if (lease.getLosses() < Limits.LOSSES_TO_FAIL
        || vanished(lease)
            < (onlyShutDown ? Math.min(enough, MOST_SHUTDOWNS) : Limits.LOSSES_TO_FAIL)) {
      return "";
    }
    boolean shutDown = lostAttempts(lease).stream().anyMatch(Attempt::getShutDown);
    return "The last %d machines that ran this job %s before it made progress."
        .formatted(vanished(lease), shutDown ? "were shut down or vanished" : "vanished");
  }

  /**
   * A name counts once. Only its bearer can tell whether it died each time, as a machine does that
   * the job reboots.
   */
  private int vanished(Lease lease) {
    List<Attempt> lost = lostAttempts(lease);
    Set<String> names = new HashSet<>();
    int machines = lease.getLosses();
    for (Attempt attempt : lost.subList(Math.max(0, lost.size() - machines), lost.size())) {
      LeaseRef ref =
          LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(attempt.getEpoch()).build();
      boolean diedHere = attempt.getWorker().equals(worker) && !outlived.contains(ref);
      if (!attempt.getShutDown() && !diedHere && !names.add(attempt.getWorker())) {
        machines--;
      }
    }
    // Attempts that are too old to be listed are taken to be repeats.
    return lost.isEmpty() ? machines : machines - Math.max(0, lease.getLosses() - lost.size());
  }

  private static List<Attempt> lostAttempts(Lease lease) {
    return lease.getAttemptsList().stream()
        .filter(it -> it.getShutDown() || it.getOutcome() == Outcome.OUTCOME_LOST)
        .toList();
  }
}
