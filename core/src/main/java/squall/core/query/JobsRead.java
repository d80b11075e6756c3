package squall.core.query;

import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.core.model.JobId;
import squall.core.proto.JobRef;
import squall.core.proto.JobsQuery;
import squall.core.state.Batch;
import squall.core.state.PartitionView;
import squall.core.state.Started;

/** Describes jobs by ID, one in a step. */
final class JobsRead extends Read {
  private final PartitionView state;
  private final JobsQuery query;
  private final JobViews views;
  private final JobPage page;
  private int next;

  JobsRead(PartitionView state, JobsQuery query) {
    this.state = state;
    this.query = query;
    views = new JobViews(state);
    page = new JobPage(reply, views, 0, 0, query.getBrief());
  }

  @Override
  boolean advance() {
    if (next == query.getJobsCount()) {
      return false;
    }
    JobRef job = query.getJobs(next++);
    Batch batch = state.holding(job);
    if (query.getOnlyHeld()) {
      Started started = state.started(job.getBatch(), job.getIndex());
      if (batch != null && started != null && (started.held() || state.isHeld(batch.queue()))) {
        page.add(batch, job.getIndex());
      }
    } else if (query.getEncoded()) {
      page.addEncoded(describe(job, batch));
    } else {
      page.add(describe(job, batch));
    }
    return next < query.getJobsCount() && !page.isFull();
  }

  private Job describe(JobRef job, @Nullable Batch batch) {
    return batch == null
        ? Job.newBuilder().setId(JobId.of(job).toString()).build()
        : views.job(batch, job.getIndex(), query.getBrief());
  }

  @Override
  boolean stop() {
    return true;
  }
}
