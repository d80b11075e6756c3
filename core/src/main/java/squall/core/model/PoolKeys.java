package squall.core.model;

/**
 * A pool is kept as a capped queue that has no jobs of its own: its size is the cap, and the jobs
 * that name it count as running there too. So permits, hints and their broker serve both. Its key
 * among the queues has a NUL, which no queue's name may have.
 */
public final class PoolKeys {
  private static final String PREFIX = "\0pool ";

  private PoolKeys() {}

  public static String of(String pool) {
    return PREFIX + pool;
  }

  public static boolean isPool(String key) {
    return key.startsWith(PREFIX);
  }

  public static String name(String key) {
    return key.substring(PREFIX.length());
  }
}
