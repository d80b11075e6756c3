package squall.core;

import squall.api.Job;
import squall.core.proto.JobRef;
import squall.core.proto.JobsQuery;

/** Describes jobs by ID, one in a step. */
final class JobsRead extends Read {
  private final Batches batches;
  private final JobsQuery query;
  private final JobPage page;
  private int next;

  JobsRead(State state, JobsQuery query) {
    batches = state.batches;
    this.query = query;
    page = new JobPage(reply, state.views, 0, 0, query.getBrief());
  }

  @Override
  boolean advance() {
    if (next == query.getJobsCount()) {
      return false;
    }
    JobRef job = query.getJobs(next++);
    Batch batch = batches.holding(job);
    if (batch == null) {
      page.add(Job.newBuilder().setId(JobId.of(job).toString()).build());
    } else {
      page.add(batch, job.getIndex());
    }
    return next < query.getJobsCount() && !page.isFull();
  }

  @Override
  boolean stop() {
    return true;
  }
}
