package squall.rig.scenario;

import java.util.List;

/**
 * What the outside world does to the scheduler, with scale and speed already applied. Times are
 * milliseconds from the start of the run.
 *
 * @param backlogLimit 0 for none
 * @param goodputGate the least goodput that meets the gate
 */
public record Scenario(
    long seed,
    double scale,
    double speed,
    long durationMs,
    long warmupMs,
    long drainMs,
    long backlogLimit,
    double goodputGate,
    Fleet fleet,
    Reclaim reclaim,
    List<Team> teams,
    List<Source> sources,
    List<Traffic> traffic,
    int followers,
    List<FleetEvent> fleetEvents,
    List<ServerFault> serverFaults) {

  /**
   * The machines.
   *
   * @param idleExitMs 0 if idle machines stay
   */
  public record Fleet(
      List<Integer> shapeSlots,
      Weights shapes,
      Weights zones,
      int cap,
      int initial,
      double joinsPerMs,
      long idleExitMs,
      boolean consolidate,
      SlowMachines slow) {}

  /**
   * The machines that are slow from their start.
   *
   * @param starved the share of those whose workers can measure it
   */
  public record SlowMachines(double share, double factor, double starved) {
    static final SlowMachines NONE = new SlowMachines(0, 1, 0);
  }

  /**
   * A team that the rig makes.
   *
   * @param shareGate the share of slot time that it must get, or 0 for any
   */
  public record Team(String name, String queuePrefix, int weight, int maxSlots, double shareGate) {}

  /** Machines taken back at random. The rate is that of a fleet at its cap. */
  public record Reclaim(double perMs, double warned, long warningMs) {}

  /** No machines, jobs or faults: for a cluster whose load comes from elsewhere. */
  public static Scenario uneventful() {
    Fleet none =
        new Fleet(List.of(1), new Weights(1), new Weights(1), 0, 0, 0, 0, false, SlowMachines.NONE);
    return new Scenario(
        0,
        1,
        1,
        0,
        0,
        0,
        0,
        0,
        none,
        new Reclaim(0, 0, 0),
        List.of(),
        List.of(),
        List.of(),
        0,
        List.of(),
        List.of());
  }

  public boolean partitionsServers() {
    return serverFaults.stream().anyMatch(fault -> fault.effect().isCut());
  }

  public boolean cutsServersFromEveryone() {
    return serverFaults.stream()
        .anyMatch(fault -> fault.effect() == ServerFault.Effect.CUT_FROM_EVERYONE);
  }
}
