package squall.server.jobs.act;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.CONFLICT;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.api.Job;
import squall.core.filter.Scopes;
import squall.core.model.BatchIds;
import squall.core.proto.JobRef;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.server.call.Calls;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Target;

/**
 * Looks in a queue for the keys by which an action leaves jobs out. With a slip in one, it would
 * take the very jobs that it was to spare. It runs on the front's loop.
 */
final class SparingKeys {
  private static final int JOBS_AT_ONCE = 64;

  private final Finder finder;
  private final Target queue;
  private final List<String> unseen;
  private boolean hasJobs;

  SparingKeys(Finder finder, Target target) {
    this.finder = finder;
    queue = target.with(target.scope().toBuilder().clearFilter().build());
    unseen = new ArrayList<>(Scopes.sparingKeys(target.scope()));
  }

  /** Refuses a key that none of the queue's jobs has, unless there are no jobs. */
  CompletableFuture<?> check() {
    JobRef start = JobRef.getDefaultInstance();
    return Calls.all(queue.partitions().stream().map(p -> search(p, start)).toList())
        .thenRun(
            () -> {
              if (hasJobs && !unseen.isEmpty()) {
                throw CONFLICT.because(
                    ("No job in this queue has a column or tag '%s', so the condition on it would"
                            + " leave none out. Nothing was changed. Correct the key, or drop the"
                            + " condition.")
                        .formatted(unseen.getFirst()));
              }
            });
  }

  private CompletableFuture<Boolean> search(int partition, JobRef from) {
    if (unseen.isEmpty()) {
      return completedFuture(true);
    }
    ScanQuery.Builder page =
        ScanQuery.newBuilder().setScope(queue.scope()).setFrom(from).setLimit(JOBS_AT_ONCE);
    return finder
        .ask(queue, partition, Query.newBuilder().setList(page).build())
        .thenCompose(
            reply -> {
              for (Job job : reply.getJobsList()) {
                hasJobs = true;
                unseen.removeIf(key -> Scopes.has(job, key));
              }
              return reply.hasNext() ? search(partition, next(reply)) : completedFuture(true);
            });
  }

  /**
   * The jobs of one submission have the same keys, so the rest of one that was seen is passed over.
   */
  private JobRef next(QueryReply reply) {
    long batch = reply.getNext().getBatch();
    boolean seen =
        reply.getJobsCount() > 0
            && !BatchIds.holdsSingles(batch)
            && finder.jobId(reply.getJobsList().getLast().getId()).batch() == batch;
    return seen ? JobRef.newBuilder().setBatch(batch + 1).build() : reply.getNext();
  }
}
