package squall.simulation.check;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobState;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.PoolKeys;
import squall.core.model.TeamKeys;
import squall.core.proto.Filter;
import squall.core.proto.Hints;
import squall.core.proto.HintsQuery;
import squall.core.proto.JobsQuery;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.QueueHint;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsageQuery;

/** The jobs as they are after every entry that any replica has applied. No server sees this. */
public final class Truth {
  private final List<Reference> partitions;

  Truth(int count) {
    partitions = IntStream.range(0, count).mapToObj(p -> new Reference(p, count)).toList();
  }

  Reference partition(int number) {
    return partitions.get(number);
  }

  JobId parse(String id) {
    JobId job = JobId.parse(id, partitions.size());
    if (job == null) {
      throw new IllegalArgumentException(id + " is not a job's ID");
    }
    return job;
  }

  public int partitionOf(String id) {
    return parse(id).partition(partitions.size());
  }

  public Job job(String id) {
    return job(parse(id), false);
  }

  Job job(JobId id, boolean brief) {
    JobsQuery.Builder one = JobsQuery.newBuilder().addJobs(id.toRef()).setBrief(brief);
    return partition(id.partition(partitions.size()))
        .query(Query.newBuilder().setJobs(one))
        .getJobs(0);
  }

  /** Of a sweep or of one job. */
  public Counts counts(String id) {
    OptionalLong sweep = BatchIds.parseSweep(id, partitions.size());
    if (sweep.isPresent()) {
      return counts(sweep.getAsLong());
    }
    JobState state = job(parse(id), true).getState();
    Counts.Builder one = Counts.newBuilder().setTotal(1);
    return switch (state) {
      case JOB_STATE_RUNNING -> one.setRunning(1).build();
      case JOB_STATE_SUCCEEDED -> one.setSucceeded(1).build();
      case JOB_STATE_FAILED -> one.setFailed(1).build();
      case JOB_STATE_CANCELLED -> one.setCancelled(1).build();
      default -> one.setQueued(1).build();
    };
  }

  /** Whether a sweep may not be deleted until a loss is waived. */
  public boolean awaitsWaiver(String sweep) {
    long batch = BatchIds.parseSweep(sweep, partitions.size()).orElseThrow();
    return askAll(Query.newBuilder().setParts(PartsQuery.newBuilder().addBatches(batch)))
        .anyMatch(reply -> reply.getParts(0).getAwaitsWaiver());
  }

  /** Whether a sweep bears the mark of a loss, though nothing may depend on it yet. */
  public boolean mayLackRuns(String sweep) {
    long batch = BatchIds.parseSweep(sweep, partitions.size()).orElseThrow();
    return askAll(Query.newBuilder().setParts(PartsQuery.newBuilder().addBatches(batch)))
        .anyMatch(reply -> reply.getParts(0).getMayLackRuns());
  }

  Counts counts(long batch) {
    Counts.Builder sum = Counts.newBuilder();
    askAll(Query.newBuilder().setParts(PartsQuery.newBuilder().addBatches(batch)))
        .forEach(reply -> JobCounts.add(sum, reply.getParts(0).getCounts()));
    return sum.build();
  }

  /** At how many indexes of a sweep, or of one job, some run has succeeded or been waived. */
  long everPassed(String id) {
    OptionalLong sweep = BatchIds.parseSweep(id, partitions.size());
    Filter.Builder filter = Filter.newBuilder().putWhere("state", "succeeded,waived");
    if (sweep.isEmpty()) {
      filter.setIndexes(Integer.toString(parse(id).index()));
    }
    return selectWithReruns(sweep.orElseGet(() -> parse(id).batch()), filter).getCardinality();
  }

  private RoaringBitmap selectWithReruns(long batch, Filter.Builder filter) {
    RoaringBitmap found = new RoaringBitmap();
    Scope.Builder scope = Scope.newBuilder().setBatch(batch).setFilter(filter);
    askAll(Query.newBuilder().setSelect(ScanQuery.newBuilder().setScope(scope)))
        .forEach(reply -> found.or(Codecs.bitmap(reply.getBitmap())));
    partition(BatchIds.home(batch))
        .query(Query.newBuilder().setParts(PartsQuery.newBuilder().addBatches(batch)))
        .getParts(0)
        .getRerunsList()
        .forEach(rerun -> found.or(selectWithReruns(rerun, filter)));
    return found;
  }

  /** A queue's part in each partition. */
  List<QueueHint> queue(String name) {
    return hints()
        .map(
            hints ->
                hints.getQueuesList().stream()
                    .filter(queue -> queue.getName().equals(name))
                    .findAny()
                    .orElse(QueueHint.getDefaultInstance()))
        .toList();
  }

  /** As one partition knows it. 0 if it has none. */
  public int poolSize(String name, int partition) {
    return queue(PoolKeys.of(name)).get(partition).getPolicy().getMaxRunning();
  }

  /** Each partition's entries. */
  List<UsageEntry> usageByQueue() {
    return askAll(Query.newBuilder().setUsage(UsageQuery.newBuilder().setByQueue(true)))
        .flatMap(reply -> reply.getUsageList().stream())
        .toList();
  }

  public long submitted() {
    return hints().mapToLong(hints -> hints.getTotals().getSubmitted()).sum();
  }

  public long unfinished() {
    return submitted() - ended();
  }

  public long ended() {
    return hints().mapToLong(hints -> hints.getTotals().getEnded()).sum();
  }

  public long running() {
    return hints()
        .flatMap(h -> h.getQueuesList().stream())
        .filter(queue -> !PoolKeys.isPool(queue.getName()) && !TeamKeys.isTeam(queue.getName()))
        .mapToLong(QueueHint::getRunning)
        .sum();
  }

  /** Leases that ran out or were handed back. */
  public long requeued() {
    return hints().mapToLong(hints -> hints.getTotals().getRequeued()).sum();
  }

  /** Those that are still to be delivered, or to be tried again. */
  public long webhookEvents() {
    return hints().mapToLong(hints -> hints.getTotals().getWebhookEvents()).sum();
  }

  private Stream<Hints> hints() {
    return askAll(Query.newBuilder().setHints(HintsQuery.getDefaultInstance()))
        .map(QueryReply::getHints);
  }

  private Stream<QueryReply> askAll(Query.Builder query) {
    return partitions.stream().map(partition -> partition.query(query));
  }
}
