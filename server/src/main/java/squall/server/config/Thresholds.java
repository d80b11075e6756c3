package squall.server.config;

/**
 * The sizes at which a front changes how it works. None of them bears on safety. A simulation
 * lowers them, so that its small clusters work as large ones do.
 *
 * @param manyWorkers from this many, a server's load is mostly its number of messages, so both ends
 *     send fewer
 * @param smallFleetSlots up to this many slots on a server, workers renew every second
 * @param jobsInFlight while this many jobs are being granted, further pulls wait their turn. That
 *     keeps a stampede from delaying renewals, and bounds the leases that a failure can strand on
 *     their way
 * @param smallQueueSlices 0 or 1: the slices that an act on a queue takes before it asks for all
 *     the rest at once
 * @param startedShare the part of the heap that started jobs may fill
 * @param lanesShare the part of the heap that lanes and queues may fill
 * @param connections how many a server can hold
 */
public record Thresholds(
    int manyWorkers,
    int smallFleetSlots,
    int jobsInFlight,
    int smallQueueSlices,
    double startedShare,
    double lanesShare,
    int connections) {
  public static final Thresholds DEFAULT =
      new Thresholds(500, 2_000, 20_000, 1, 0.4, 0.15, Integer.MAX_VALUE);

  /** How many of a server's connections may be workers'. The last eighth is kept for callers. */
  public static int workersAmong(int connections) {
    return connections - connections / 8;
  }

  public Thresholds withConnections(int most) {
    return new Thresholds(
        manyWorkers,
        smallFleetSlots,
        jobsInFlight,
        smallQueueSlices,
        startedShare,
        lanesShare,
        most);
  }
}
