package squall.api;

/** All that a client may assume about the shape of an ID. */
public final class Ids {
  private Ids() {}

  /** Whether this could be a sweep's ID, rather than a job's. */
  public static boolean isSweep(String id) {
    return id.startsWith("s") && id.indexOf(':') < 0;
  }

  /** The same for jobs outside a sweep that can only be deleted together. Otherwise the ID. */
  public static String batchOf(String id) {
    int dash = id.indexOf('-');
    return id.startsWith("j") && dash > 0 ? id.substring(0, dash + 1) : id;
  }

  /** Empty for a job outside a sweep. */
  public static String sweepOf(String job) {
    return job.substring(0, Math.max(0, job.indexOf(':')));
  }

  public static String ofSweepJob(String sweep, int index) {
    return sweep + ":" + index;
  }
}
