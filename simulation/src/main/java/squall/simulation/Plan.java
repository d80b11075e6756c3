package squall.simulation;

import static squall.server.config.FrontConfig.HEAVY_SAVE_BYTES_PER_SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import squall.replication.Tuning;
import squall.server.config.FrontConfig;
import squall.server.config.Thresholds;
import squall.simulation.client.Campaign;
import squall.simulation.cluster.Setup;
import squall.simulation.fault.Fault;

/**
 * The shape of one seed's run. Most runs are small, and each leaves much out: a few kinds of fault
 * that meet again and again find more than all kinds that seldom do.
 *
 * @param stormMs how long faults and submissions go on
 * @param mishapChance that a client's call or its answer is lost or late
 * @param lastingFault after the storm, more jobs must end while one server stays broken
 * @param brokenMachine one more worker fails every job of the campaign
 * @param moves one more worker measures that it is starved, and a user requeues running jobs
 */
record Plan(
    Setup setup,
    List<Fault> faults,
    int stormMs,
    int faultGapMs,
    int submitGapMs,
    int workers,
    int unrulyWorkers,
    double mishapChance,
    boolean spreadSweep,
    boolean steering,
    boolean caps,
    boolean following,
    boolean floods,
    boolean lastingFault,
    boolean brokenMachine,
    boolean teams,
    boolean backups,
    boolean pipelines,
    boolean files,
    boolean moves) {
  /** They take many minutes of simulated time. */
  private static final int FILES_ONE_IN = 8;

  private static final int SMALL_BUFFER_BYTES = 64 << 10;
  private static final long HEAP_BYTES = 1L << 30;

  static Plan of(long seed) {
    RandomGenerator random = new SplittableRandom(seed).split().split();
    Setup setup = setup(random);
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, random);
    int faultKinds = pick(random, 1, 2, 3, 4, 6, 10, faults.size());
    int stormMs = setup.leaseMs() + random.nextInt(2_000, 12_000);
    int faultGapMs = pick(random, 300, 700, 1_500, 2_500);
    int submitGapMs = setup.leaseMs() / pick(random, 8, 15, 30);
    int workers = random.nextInt(12) == 0 ? random.nextInt(8, 16) : random.nextInt(1, 4);
    int unrulyWorkers = pick(random, 0, 1, 1, 2);
    double mishapChance = pick(random, 0, 0, 2, 15) / 100.0;
    boolean spreadSweep = random.nextInt(8) == 0;
    boolean steering = random.nextBoolean();
    boolean caps = random.nextInt(4) == 0;
    boolean teams = new SplittableRandom(~seed).nextInt(4) == 0;
    // A team takes as much memory as a pool.
    int pools = (caps ? Campaign.POOLS.size() : 0) + (teams ? Campaign.TEAMS.size() : 0);
    setup = pools > 0 ? setup.withRoomForPools(pools) : setup;
    return new Plan(
        setup,
        faults.stream().limit(faultKinds).sorted().toList(),
        stormMs,
        faultGapMs,
        submitGapMs,
        workers,
        unrulyWorkers,
        mishapChance,
        spreadSweep,
        steering,
        caps,
        random.nextInt(4) == 0,
        setup.bufferBytes() == SMALL_BUFFER_BYTES && random.nextInt(3) == 0,
        setup.replicas() > 1 && random.nextInt(4) == 0,
        random.nextInt(4) == 0,
        teams,
        random.nextInt(4) == 0,
        setup.backlogLimit() == 0 && random.nextInt(4) == 0,
        setup.backlogLimit() == 0
            && setup.hasRoomForManyLanes()
            && random.nextInt(FILES_ONE_IN) == 0,
        random.nextInt(4) == 0);
  }

  private static Setup setup(RandomGenerator random) {
    int replicas = random.nextInt(5) == 0 ? 5 : random.nextInt(40) == 0 ? 1 : 3;
    return new Setup(
        replicas + pick(random, 0, 0, 0, 1, replicas == 5 ? 0 : 2),
        replicas,
        pick(random, 1, 2, 2, 3, 4),
        front(random),
        random.nextInt(10) == 0 ? Tuning.DEFAULT : tinyTuning(random));
  }

  private static FrontConfig front(RandomGenerator random) {
    return new FrontConfig(
        random.nextInt(40) == 0 ? 30_000 : 5_000,
        random.nextInt(6) == 0 ? random.nextInt(5, 60) : 0,
        random.nextInt(4) == 0 ? SMALL_BUFFER_BYTES : 256 << 20,
        HEAP_BYTES,
        random.nextInt(3) == 0 ? pick(random, 500, 50_000) : HEAVY_SAVE_BYTES_PER_SECOND,
        thresholds(random));
  }

  /** A threshold of 0 is always passed. One of a few is crossed as workers come and go. */
  private static Thresholds thresholds(RandomGenerator random) {
    Thresholds usual = Thresholds.DEFAULT;
    return new Thresholds(
        pick(random, 0, 0, 1, 2, usual.manyWorkers(), usual.manyWorkers()),
        pick(random, 0, 8, usual.smallFleetSlots()),
        pick(random, 1, 4, usual.jobsInFlight(), usual.jobsInFlight()),
        random.nextInt(2),
        random.nextInt(6) == 0 ? shareOfHeap(random, 2, 20) : usual.startedShare(),
        random.nextInt(6) == 0 ? shareOfHeap(random, 24, 48) : usual.lanesShare(),
        usual.connections());
  }

  private static double shareOfHeap(RandomGenerator random, int leastKib, int mostKib) {
    return (double) random.nextInt(leastKib << 10, mostKib << 10) / HEAP_BYTES;
  }

  /** Saves, cuts of the log, snapshots and replacements then happen all the time. */
  private static Tuning tinyTuning(RandomGenerator random) {
    return new Tuning(
        (long) pick(random, 2_500, 4_000, 6_000) * pick(random, 1, 2),
        pick(random, 300, 1_000, 4_000),
        4 << 10,
        pick(random, 16 << 10, 1 << 20),
        pick(random, 1 << 10, 4 << 10),
        pick(random, 64 << 10, 1 << 20));
  }

  private static int pick(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
