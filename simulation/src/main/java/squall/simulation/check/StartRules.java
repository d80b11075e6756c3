package squall.simulation.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import squall.api.After;
import squall.api.Counts;
import squall.api.Ids;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.model.TeamKeys;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueueHint;
import squall.core.proto.QueuePolicy;

/** What must hold at the moment when a job is granted. */
public final class StartRules {
  private final Trace trace;
  private final Truth truth;
  private final Multiset<String> held = HashMultiset.create();

  /** By pool: the jobs that were granted, and still ran at its last grant. */
  private final SetMultimap<String, JobId> holders = LinkedHashMultimap.create();

  /** The jobs that were granted, and still ran at the last check of a team. */
  private final Map<JobId, JobSpec> granted = new LinkedHashMap<>();

  private final Set<String> teams = new TreeSet<>();

  StartRules(Trace trace, Truth truth) {
    this.trace = trace;
    this.truth = truth;
  }

  /** A team with this name is about to be asked for. */
  public void expectTeam(String name) {
    teams.add(name);
  }

  /** A hold of a job, a sweep or a queue has been acknowledged. */
  public void held(String target) {
    held.add(target);
  }

  /** Its release is about to be asked for. */
  public void releasing(String target) {
    held.remove(target);
  }

  /** The jobs of one grant are of one queue. */
  void granted(List<Lease> leases) {
    if (!leases.isEmpty()) {
      checkQueueCap(leases.getFirst().getSpec().getQueue());
      checkAlike(leases);
      checkPool(leases);
      leases.forEach(lease -> granted.put(truth.parse(lease.getJobId()), lease.getSpec()));
      teams.forEach(team -> checkTeam(team, leases.getFirst().getSpec().getQueue()));
    }
    for (Lease lease : leases) {
      JobId job = truth.parse(lease.getJobId());
      String sweep = BatchIds.sweepText(job.batch());
      for (String target : List.of(lease.getJobId(), sweep, lease.getSpec().getQueue())) {
        trace.require(
            !held.contains(target), Check.MAY_START, "%s began with %s held.", job, target);
      }
      if (BatchIds.isSweep(job.batch())) {
        checkSweepCap(job.batch());
      }
      After.of(lease.getSpec()).forEach(after -> checkAfter(job, after));
      String each = lease.getSpec().getAfterEach();
      if (!each.isEmpty()) {
        checkAfter(job, new After(Ids.ofSweepJob(each, job.index()), false));
      }
    }
  }

  /**
   * A cap is acknowledged, and binds, once every partition has it. While one cap replaces another,
   * the higher binds.
   */
  private void checkQueueCap(String queue) {
    List<QueueHint> parts = truth.queue(queue);
    List<QueuePolicy> policies = parts.stream().map(QueueHint::getPolicy).toList();
    var generations = policies.stream().mapToLong(QueuePolicy::getGeneration).summaryStatistics();
    var caps = policies.stream().mapToInt(QueuePolicy::getMaxRunning).summaryStatistics();
    if (caps.getMin() > 0 && generations.getMax() - generations.getMin() <= 1) {
      int running = parts.stream().mapToInt(QueueHint::getRunning).sum();
      checkCap("Queue " + queue, running, caps.getMax());
    }
  }

  /** They come from one lane, for whose shape the machine has set room aside. */
  private void checkAlike(List<Lease> leases) {
    long widths = leases.stream().mapToInt(lease -> lease.getSpec().getSlots()).distinct().count();
    trace.require(
        widths == 1,
        Check.MAY_START,
        "%s came with jobs of other widths.",
        leases.getFirst().getJobId());
  }

  /**
   * It counts the jobs themselves. No partition may grant under a new size until all have it, so
   * the one that binds is that of the partition that grants.
   */
  private void checkPool(List<Lease> leases) {
    String pool = leases.getFirst().getSpec().getPool();
    if (pool.isEmpty()) {
      return;
    }
    Set<JobId> running = holders.get(pool);
    leases.forEach(lease -> running.add(truth.parse(lease.getJobId())));
    running.removeIf(job -> truth.job(job, true).getState() != JobState.JOB_STATE_RUNNING);
    int partition = truth.partitionOf(leases.getFirst().getJobId());

    trace.count("grants from a pool", 1);
    checkCap("Pool " + pool, running.size(), truth.poolSize(pool, partition));
  }

  /** It counts the jobs' own slots. A limit binds once every partition has it. */
  private void checkTeam(String team, String queue) {
    List<QueuePolicy> policies =
        truth.queue(TeamKeys.of(team)).stream().map(QueueHint::getPolicy).toList();
    QueuePolicy policy = policies.getFirst();
    if (policy.getMaxRunning() == 0
        || !queue.startsWith(policy.getQueuePrefix())
        || policies.stream().anyMatch(other -> other.getGeneration() != policy.getGeneration())) {
      return;
    }
    granted.keySet().removeIf(job -> truth.job(job, true).getState() != JobState.JOB_STATE_RUNNING);
    int slots =
        granted.values().stream()
            .filter(job -> job.getQueue().startsWith(policy.getQueuePrefix()))
            .mapToInt(JobSpec::getSlots)
            .sum();
    trace.count("grants under a team's limit", 1);
    checkCap("Team " + team, slots, policy.getMaxRunning());
  }

  private void checkSweepCap(long sweep) {
    PartsQuery.Builder header = PartsQuery.newBuilder().addBatches(sweep).setHeader(true);
    int cap =
        truth
            .partition(BatchIds.home(sweep))
            .query(Query.newBuilder().setParts(header))
            .getParts(0)
            .getHeader()
            .getSweep()
            .getOptions()
            .getMaxRunning();
    if (cap > 0) {
      checkCap("Sweep " + BatchIds.sweepText(sweep), truth.counts(sweep).getRunning(), cap);
    }
  }

  private void checkCap(String what, long running, int cap) {
    trace.count("grants under a cap", 1);
    trace.require(
        running <= cap, Check.MAY_START, "%s runs %d with a cap of %d.", what, running, cap);
  }

  /** A rerun that came later may be running by now, so a run that passed at any time will do. */
  private void checkAfter(JobId job, After after) {
    Counts before = truth.counts(after.id());
    boolean ready =
        JobCounts.allEnded(before)
            && (after.anyEnd() || truth.everPassed(after.id()) == before.getTotal());
    trace.require(ready, Check.MAY_START, "%s did not wait for %s.", job, after.id());
  }
}
