package squall.rig.fleet;

import java.util.List;
import squall.rig.part.RunClock;
import squall.rig.scenario.Slowdown;
import squall.worker.Runner;
import squall.worker.Scheduler;

/** The rig's jobs for a machine that no scenario starts, such as one that an autoscaler rents. */
public final class LoneMachines {
  private LoneMachines() {}

  /** It keeps no history, so nothing checks the promises. */
  public static Runner runner(Scheduler scheduler) {
    RunClock clock = new RunClock(System.currentTimeMillis());
    return new SleepingRunner(
        new Harness(0, new Spells(List.of()), Slowdown.NONE, clock, scheduler, _ -> {}), null);
  }
}
