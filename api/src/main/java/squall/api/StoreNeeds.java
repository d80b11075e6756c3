package squall.api;

/** What a job's settings ask of the cluster's store. */
public final class StoreNeeds {
  private StoreNeeds() {}

  /** Whether it cannot run without. */
  public static boolean any(JobSpecOrBuilder job) {
    return job.getInputsCount() > 0 || forOutputs(job);
  }

  /** Whether its result may come with objects. */
  public static boolean forResult(JobSpecOrBuilder job) {
    return forOutputs(job) || job.getReportsCount() > 0;
  }

  private static boolean forOutputs(JobSpecOrBuilder job) {
    return job.getOutputsCount() + job.getOutputsOnFailureCount() + job.getKeepLogValue() > 0;
  }
}
