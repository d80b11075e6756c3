package squall.simulation.check;

import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobState;
import squall.api.RunTime;
import squall.core.Partition;
import squall.core.proto.UsageEntry;

/** Holds each queue's usage against the attempts in its jobs' records. */
public final class UsageRules {
  private static final int KEPT_ATTEMPTS = 20;

  /** A running attempt is charged a lease late, and at most this. An ended one has no lag. */
  private static final long LAG_MS = 60_000;

  /** The most that an outage adds to a lease. */
  private static final long OUTAGE_MS = 1_000;

  private UsageRules() {}

  /** These must be all the jobs that there have been. */
  public static void check(Trace trace, Truth truth, List<Job> jobs, int leaseMs) {
    List<UsageEntry> usage = truth.usageByQueue();
    long unseenMs = Partition.TICK_MS + leaseMs / 3L;
    Multimaps.index(jobs, job -> job.getSpec().getQueue())
        .asMap()
        .forEach(
            (queue, own) -> {
              List<UsageEntry> parts =
                  usage.stream().filter(it -> it.getName().equals(queue)).toList();
              long counted = sum(parts, UsageEntry::getJobs);
              long started = sum(own, job -> job.getEpoch() == 0 ? 0 : 1);
              trace.require(
                  counted == started,
                  Check.USAGE,
                  "%s counts %d jobs of %d.",
                  queue,
                  counted,
                  started);
              long charged = sum(parts, UsageEntry::getSlotMs);
              long least = sum(own, job -> RunTime.of(job).ms() * job.getSpec().getSlots());
              long most =
                  least + unseenMs * sum(own, job -> untimed(job) * job.getSpec().getSlots());
              least -=
                  Math.min(leaseMs + OUTAGE_MS, LAG_MS)
                      * sum(
                          own,
                          job ->
                              job.getState() == JobState.JOB_STATE_RUNNING
                                  ? job.getSpec().getSlots()
                                  : 0);
              trace.count("queues charged to the millisecond", least == most && least > 0 ? 1 : 0);
              trace.require(
                  least <= charged && charged <= most,
                  Check.USAGE,
                  "%s was charged %d slot-ms, for %d to %d.",
                  queue,
                  charged,
                  least,
                  most);
            });
  }

  /** At most so many of its attempts have a run time that is only a lower bound. */
  private static long untimed(Job job) {
    return job.getAttemptsCount() < KEPT_ATTEMPTS
        ? job.getAttemptsList().stream().filter(Attempt::hasLeastRunMs).count()
        : Integer.toUnsignedLong(job.getEpoch());
  }

  private static <T> long sum(Collection<T> all, ToLongFunction<T> figure) {
    return all.stream().mapToLong(figure).sum();
  }
}
