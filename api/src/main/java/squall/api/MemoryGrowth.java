package squall.api;

/** How a job with {@code memory_up_to_mib} gets more memory. */
public final class MemoryGrowth {
  private MemoryGrowth() {}

  /** Whether an attempt with these settings runs again if it is killed for its memory. */
  public static boolean isPossible(JobSpec attempt) {
    return nextMib(attempt.getMemoryMib(), attempt) > attempt.getMemoryMib();
  }

  /** What follows an attempt that had this much. It is never less. */
  public static int nextMib(int mib, JobSpec spec) {
    return (int) Math.max(mib, Math.min(2L * mib, spec.getMemoryUpToMib()));
  }
}
