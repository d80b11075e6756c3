package squall.simulation.check;

import squall.platform.sim.World;

/** Tasks take next to no time, so no other check sees one that only queues itself again. */
public final class SpinWatch {
  /** In a second. A loop that never rests makes 95,000. */
  private static final int SPINNING_STEPS = 80_000;

  /** A message that waited out a pause is read, and then handed to its replica. */
  private static final int STEPS_FOR_A_HELD_ONE = 2;

  private SpinWatch() {}

  public static void start(World world, Trace trace) {
    long before = newSteps(world);
    world.after(
        1_000,
        () -> {
          long steps = newSteps(world) - before;
          trace.require(steps < SPINNING_STEPS, Check.BOUNDED, "%d tasks ran in a second.", steps);
          start(world, trace);
        });
  }

  private static long newSteps(World world) {
    return world.steps() - STEPS_FOR_A_HELD_ONE * world.heldSteps();
  }
}
