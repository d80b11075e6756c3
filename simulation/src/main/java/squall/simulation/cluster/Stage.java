package squall.simulation.cluster;

import java.io.PrintStream;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import squall.platform.sim.SimBucket;
import squall.platform.sim.World;
import squall.simulation.check.Audit;
import squall.simulation.check.History;
import squall.simulation.check.Trace;

/** What every part of one run shares: its world, its chance, and its checks. */
public record Stage(
    Setup setup, World world, Trace trace, Audit audit, History history, SimBucket bucket) {

  public static Stage of(long seed, Setup setup, @Nullable PrintStream story) {
    World world = new World(seed);
    Trace trace = new Trace(world, story);
    Audit audit = new Audit(world, trace, setup.partitions(), setup.leaseMs());
    return new Stage(
        setup,
        world,
        trace,
        audit,
        new History(world, trace, audit.truth(), setup.leaseMs()),
        new SimBucket(world));
  }

  public long nowMs() {
    return world.nowMs();
  }

  public void after(long delayMs, Runnable action) {
    world.after(delayMs, action);
  }

  /** Runs an action again and again, at random gaps with this mean, while a condition holds. */
  public void repeat(int meanGapMs, BooleanSupplier goesOn, Runnable action) {
    after(
        between(1, 2 * meanGapMs),
        () -> {
          if (goesOn.getAsBoolean()) {
            action.run();
            repeat(meanGapMs, goesOn, action);
          }
        });
  }

  public RandomGenerator random() {
    return world.random();
  }

  /** Both ends are included. */
  public int between(int least, int most) {
    return random().nextInt(least, most + 1);
  }

  /** As likely to be from 10 to 100 as from 100 to 1,000. */
  public int anyScale(int least, int most) {
    return (int) (least * StrictMath.pow((double) most / least, random().nextDouble()));
  }

  public boolean oneIn(int times) {
    return random().nextInt(times) == 0;
  }

  public <T> T any(List<T> choices) {
    return choices.get(random().nextInt(choices.size()));
  }
}
