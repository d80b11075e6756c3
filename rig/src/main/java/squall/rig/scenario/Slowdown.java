package squall.rig.scenario;

/**
 * How slowly one machine runs its jobs.
 *
 * @param starved its worker can measure that they wait for the CPU
 */
public record Slowdown(double factor, boolean starved) {
  public static final Slowdown NONE = new Slowdown(1, false);
}
