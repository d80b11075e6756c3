package squall.server.jobs.find;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import squall.core.model.JobId;
import squall.core.proto.EncodedJob;
import squall.core.proto.JobsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.partition.PartitionMachine;
import squall.server.route.Partitions;

/**
 * Reads single jobs. Those that are asked of one partition before the same beat share a query. None
 * joins a query that has left, so each is answered as of some time after it was asked. The loop of
 * its {@link Partitions} owns it.
 */
public final class JobLookups {
  private final Partitions partitions;
  private final boolean brief;

  /** By partition: those in the query that has yet to leave. */
  private final Map<Integer, List<Lookup>> gathering = new HashMap<>();

  private record Lookup(JobId id, CompletableFuture<EncodedJob> job) {}

  public JobLookups(Partitions partitions, boolean brief) {
    this.partitions = partitions;
    this.brief = brief;
  }

  public CompletableFuture<EncodedJob> get(JobId id) {
    Lookup lookup = new Lookup(id, new CompletableFuture<>());
    int partition = id.partition(partitions.count());
    List<Lookup> lookups = gathering.get(partition);
    if (lookups != null && lookups.size() < PartitionMachine.JOBS_READ_AT_ONCE) {
      lookups.add(lookup);
    } else {
      lookups = new ArrayList<>();
      lookups.add(lookup);
      gathering.put(partition, lookups);
      ask(partition, lookups);
    }
    return lookup.job;
  }

  private void ask(int partition, List<Lookup> lookups) {
    Calls.whenDone(
        partitions.query(partition, () -> close(partition, lookups)),
        reply -> answer(partition, lookups, reply),
        failure -> fail(partition, lookups, failure));
  }

  private Query close(int partition, List<Lookup> lookups) {
    stopGathering(partition, lookups);
    JobsQuery.Builder jobs = JobsQuery.newBuilder().setBrief(brief).setEncoded(true);
    lookups.forEach(lookup -> jobs.addJobs(lookup.id.toRef()));
    return Query.newBuilder().setJobs(jobs).build();
  }

  /** Large jobs may fill the reply before all are in it. */
  private void answer(int partition, List<Lookup> lookups, QueryReply reply) {
    for (int i = 0; i < reply.getEncodedJobsCount(); i++) {
      lookups.get(i).job.complete(reply.getEncodedJobs(i));
    }
    askEachAlone(partition, lookups.subList(reply.getEncodedJobsCount(), lookups.size()));
  }

  /** A job that cannot be described must fail no other caller's read. */
  private void fail(int partition, List<Lookup> lookups, Throwable failure) {
    stopGathering(partition, lookups);
    if (failure instanceof Refusal || lookups.size() == 1) {
      lookups.forEach(lookup -> lookup.job.completeExceptionally(failure));
    } else {
      askEachAlone(partition, lookups);
    }
  }

  private void askEachAlone(int partition, List<Lookup> lookups) {
    lookups.forEach(lookup -> ask(partition, List.of(lookup)));
  }

  private void stopGathering(int partition, List<Lookup> lookups) {
    gathering.remove(partition, lookups);
  }
}
