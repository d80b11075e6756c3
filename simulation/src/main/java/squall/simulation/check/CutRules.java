package squall.simulation.check;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import squall.api.Lease;
import squall.platform.sim.World;

/** What must hold of a backup's cut, and of the leases of clusters that are made from it. */
public final class CutRules {
  private final World world;
  private final Trace trace;

  // By partition and index: the step in which an entry was first applied, and first answered.
  private final List<NavigableMap<Long, Long>> committed;
  private final List<NavigableMap<Long, Long>> answered;

  /** A restored cluster shares it with the original, and so with the other restores. */
  private Set<String> leases = new HashSet<>();

  private Set<String> startedOnce = new HashSet<>();
  private boolean restored;

  CutRules(World world, Trace trace, int partitions) {
    this.world = world;
    this.trace = trace;
    committed = Stream.<NavigableMap<Long, Long>>generate(TreeMap::new).limit(partitions).toList();
    answered = Stream.<NavigableMap<Long, Long>>generate(TreeMap::new).limit(partitions).toList();
  }

  /**
   * There must be an instant, after the backup was asked for, by which all of its entries were
   * committed and no other was answered. It has one index for each partition.
   */
  public void check(List<Long> cut, long askedAtStep) {
    long earliest = askedAtStep;
    long latest = Long.MAX_VALUE;
    for (int partition = 0; partition < cut.size(); partition++) {
      Map.Entry<Long, Long> last = committed.get(partition).floorEntry(cut.get(partition));
      earliest = Math.max(earliest, last == null ? 0 : last.getValue());
      for (long step : answered.get(partition).tailMap(cut.get(partition), false).values()) {
        latest = Math.min(latest, step);
      }
    }
    trace.require(earliest <= latest, Check.BACKUP, "The cut %s is of no one instant.", cut);
  }

  void restoredFrom(CutRules original) {
    leases = original.leases;
    startedOnce = original.startedOnce;
    restored = true;
  }

  void committed(int partition, long index) {
    committed.get(partition).put(index, world.steps());
  }

  void answered(int partition, long index) {
    answered.get(partition).putIfAbsent(index, world.steps());
  }

  /** A worker has begun to run the job's own command. */
  public void started(Lease lease) {
    if (lease.getSpec().getAtMostOnce()) {
      trace.count("jobs started at most once", 1);
      String job = lease.getJobId();
      trace.require(startedOnce.add(job), Check.AT_MOST_ONCE, "%s started again.", job);
    }
  }

  void granted(Lease lease) {
    String name = lease.getJobId() + "@" + lease.getEpoch();
    boolean isNew = leases.add(name);
    trace.require(isNew || !restored, Check.BACKUP, "%s was also granted elsewhere.", name);
  }
}
