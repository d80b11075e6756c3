package squall.server.call;

/** Switches of a trial. */
public final class Cold {
  public static final int PACE_MS = Integer.getInteger("cold.pace", 0);
  public static final int WINDOW = Integer.getInteger("cold.window", 96);
  public static final boolean LARGE = Boolean.getBoolean("cold.large");
  public static final int GRANTS = Integer.getInteger("cold.grants", 0);
  private static volatile long lateNanos = System.nanoTime() - 10_000_000_000L;

  private Cold() {}

  public static void late() {
    lateNanos = System.nanoTime();
  }

  public static boolean isLate() {
    return System.nanoTime() - lateNanos < 500_000_000L;
  }
}
