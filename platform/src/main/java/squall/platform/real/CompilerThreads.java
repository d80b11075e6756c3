package squall.platform.real;

/**
 * Puts the JVM's quick compiler ahead of its optimising one. A busy processor is shared equally
 * among threads, and a lone quick compiler then leaves a new server interpreted for minutes. The
 * launcher therefore asks for several, but the JVM makes two optimising ones for each. Together
 * those are given about the weight of two ordinary threads. See
 * journal/restart-on-crowded-cores.md.
 */
public final class CompilerThreads {
  /** Linux keeps 15 letters of a name. */
  static final String OPTIMISING = "C2 CompilerThre";

  static final int STEPS = 6;

  private CompilerThreads() {}

  /** Lowers those that exist now. Does nothing on other systems than Linux. */
  public static void lowerOptimising() {
    OwnThread.named(OPTIMISING).forEach(thread -> thread.lowerBy(STEPS));
  }
}
