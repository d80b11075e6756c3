package squall.server.jobs.find;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.core.model.JobId;
import squall.core.proto.EncodedJob;
import squall.core.proto.JobsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.partition.PartitionMachine;
import squall.server.route.Partitions;

/** Reads single jobs, in {@link SharedQueries}. The loop of its {@link Partitions} owns it. */
public final class JobLookups {
  /** How the jobs are described. */
  public enum Form {
    BRIEF,
    FULL,
    /** In full, but outputs may stay compressed. */
    DEFLATED
  }

  private final Form form;
  private final int partitionCount;
  private final SharedQueries<JobId, EncodedJob> queries;

  public JobLookups(Partitions partitions, Form form) {
    this.form = form;
    partitionCount = partitions.count();
    queries =
        new SharedQueries<>(
            partitions,
            PartitionMachine.JOBS_READ_AT_ONCE,
            this::query,
            QueryReply::getEncodedJobsList);
  }

  public CompletableFuture<EncodedJob> get(JobId id) {
    return queries.ask(id.partition(partitionCount), id);
  }

  private Query query(List<JobId> ids) {
    JobsQuery.Builder jobs =
        JobsQuery.newBuilder()
            .setBrief(form == Form.BRIEF)
            .setDeflated(form == Form.DEFLATED)
            .setEncoded(true);
    ids.forEach(id -> jobs.addJobs(id.toRef()));
    return Query.newBuilder().setJobs(jobs).build();
  }
}
