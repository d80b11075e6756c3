package squall.api;

/** All that a client may assume about the shape of an ID. */
public final class Ids {
  private Ids() {}

  /** Whether this could be a sweep's ID, rather than a job's. */
  public static boolean isSweep(String id) {
    return id.startsWith("s") && id.indexOf(':') < 0;
  }

  public static String ofSweepJob(String sweep, int index) {
    return sweep + ":" + index;
  }
}
