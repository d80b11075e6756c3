package squall.server.speed;

import static java.util.stream.Collectors.groupingBy;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.api.MovableJob;
import squall.api.Slowness;
import squall.api.SpeedReport;
import squall.server.proto.LifeTable;
import squall.server.proto.SpeedCensus;

/**
 * How fast the whole fleet runs its jobs, as of one census, and what that says of one machine. Slow
 * always means slower than the others. See journal/slow-machines.md.
 */
public final class FleetSpeed {
  public static final FleetSpeed UNKNOWN = new FleetSpeed(List.of());

  static final int MOST_CPU_FACTOR = 100;

  /** A machine is starved if its jobs wait so many times as long as those of the median machine. */
  private static final double STARVED_FACTOR = 2.5;

  // Evidence, as in Lateness. A larger fleet has more chances of a fluke, and so needs more.
  private static final double TO_SUSPECT = 4.5;
  private static final double TO_BE_SURE_OF_ONE = 5.5;
  private static final double TO_BE_SURE_OF_ANY = 11;
  private static final double TO_BE_SURE_OF_A_CHANGE = 14;

  /** If more machines than one in so many look late, it is the work that has changed. */
  private static final int MACHINES_FOR_EACH_LATE = 5;

  /** The greatest chance that a job which is started again would have ended sooner if left. */
  private static final double RESTART_RISK = 0.2;

  private static final double USUAL_SHARE = 0.25;

  private final Int2ObjectMap<Survival> byKind = new Int2ObjectOpenHashMap<>();
  private final int machines;
  private final int lateMachines;
  private final double usualCpuFactor;

  /**
   * What one report shows.
   *
   * @param slowness empty for a sound machine
   * @param looksLate its jobs do, even if that is put down to the work
   * @param sureFactor all its jobs are surely so many times slower, or 1
   */
  public record Finding(Slowness slowness, boolean looksLate, double sureFactor) {
    public static final Finding SOUND = new Finding(Slowness.getDefaultInstance(), false, 1);

    public boolean isSlow() {
      return slowness.getFactor() != 0;
    }
  }

  /** Takes each server's part. */
  public FleetSpeed(Collection<SpeedCensus> parts) {
    byKind.defaultReturnValue(Survival.UNKNOWN);
    parts.stream()
        .flatMap(part -> part.getTablesList().stream())
        .collect(groupingBy(LifeTable::getKind))
        .forEach((kind, tables) -> byKind.put((int) kind, new Survival(tables)));
    machines = parts.stream().mapToInt(SpeedCensus::getMachines).sum();
    lateMachines = parts.stream().mapToInt(SpeedCensus::getLateMachines).sum();
    usualCpuFactor = medianCpuFactor(parts, machines);
  }

  /** A machine that has measured nothing has a factor of 1. Of two middle ones the lower counts. */
  private static double medianCpuFactor(Collection<SpeedCensus> parts, int machines) {
    Map<Integer, Integer> byFactor = new TreeMap<>();
    parts.forEach(
        part -> part.getByCpuFactorMap().forEach((f, n) -> byFactor.merge(f, n, Integer::sum)));
    int seen = 0;
    for (var alike : byFactor.entrySet()) {
      seen += alike.getValue();
      if (2 * seen >= machines) {
        return alike.getKey();
      }
    }
    return 1;
  }

  public Finding judge(SpeedReport report) {
    if (machines < 2) {
      return Finding.SOUND;
    }
    Lateness lateness = Lateness.of(report, byKind);
    boolean overall =
        lateness.overall() >= Math.min(TO_BE_SURE_OF_ANY, TO_BE_SURE_OF_ONE + Math.log(machines));
    boolean sure = (overall || lateness.lately() >= TO_BE_SURE_OF_A_CHANGE) && sweepsAgree(report);
    boolean looksLate = sure || lateness.overall() >= TO_SUSPECT;
    boolean late = looksLate && lateMachines <= 1 + machines / MACHINES_FOR_EACH_LATE;
    double cpuFactor = Math.min(report.getCpuFactor(), MOST_CPU_FACTOR) / usualCpuFactor;
    boolean starved = report.getStarved() && cpuFactor >= STARVED_FACTOR;
    Slowness.Builder slowness = Slowness.newBuilder();
    if (starved || late) {
      slowness
          .setFactor((int) Math.round(starved ? cpuFactor : lateness.factor()))
          .setStarved(starved)
          .setLate(late)
          .setSure(starved || sure);
    }
    return new Finding(
        slowness.build(),
        looksLate && !starved,
        late && sure && overall ? lateness.leastFactor() : 1);
  }

  /** Whether its jobs' run times may stand for their fellows'. */
  public boolean isTypical(SpeedReport report, Finding found) {
    return !found.isSlow() && report.getCpuFactor() / usualCpuFactor < STARVED_FACTOR;
  }

  /** Outside sweeps nothing says that jobs are alike, so those alone prove nothing. */
  private boolean sweepsAgree(SpeedReport report) {
    return Lateness.of(report, kind -> kind % 2 == 0 ? Survival.UNKNOWN : byKind.get(kind)).lately()
        >= TO_SUSPECT;
  }

  /** Whether the machine holds this job up. One that sleeps loses nothing by a lack of CPU. */
  public boolean delays(Finding machine, MovableJob job) {
    return machine.slowness().getStarved()
        ? job.getCpuFactor() / usualCpuFactor >= STARVED_FACTOR
        : machine.slowness().getLate();
  }

  /**
   * Whether a job that its machine delays would surely end sooner by starting again elsewhere. It
   * would not if it is nearly done, and its fellows say how likely that is. With no fellows, each
   * doubling of a job's age is taken to be as likely to be its last as any other.
   */
  public boolean gainsByRestart(Finding machine, MovableJob job) {
    boolean starved = machine.slowness().getStarved();
    double factor = starved ? job.getCpuFactor() / usualCpuFactor : machine.sureFactor();
    if (factor < STARVED_FACTOR) {
      return false;
    }
    double doneMs = starved ? job.getServedMs() * usualCpuFactor : job.getRanMs() / factor;
    double stretch = factor / (factor - 1);
    int done = (int) Ages.position(doneMs);
    int breakEven = (int) Ages.position(doneMs * stretch);
    Survival fellows = byKind.get(job.getKind());
    if (!starved && fellows.reaches(done) < USUAL_SHARE) {
      return false; // Its machine does not explain its length, so it may be merely long.
    }
    if (!fellows.covers(0) || (!fellows.covers(breakEven) && fellows.reaches(breakEven) > 0)) {
      return job.getEstimateMs() == 0
          ? Math.log(stretch) <= RESTART_RISK
          : job.getEstimateMs() > 2 * doneMs * stretch;
    }
    return fellows.reaches(breakEven + 1) > (1 - RESTART_RISK) * fellows.reaches(done);
  }
}
