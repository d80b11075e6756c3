package squall.api;

/** What a job's settings ask of the cluster's store. */
public final class StoreNeeds {
  private StoreNeeds() {}

  public static boolean any(JobSpecOrBuilder job) {
    return job.getInputsCount() > 0 || forResult(job);
  }

  /** Whether its result may come with objects. */
  public static boolean forResult(JobSpecOrBuilder job) {
    return job.getOutputsCount() + job.getOutputsOnFailureCount() + job.getKeepLogValue() > 0;
  }
}
