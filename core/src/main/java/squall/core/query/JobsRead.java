package squall.core.query;

import squall.api.Job;
import squall.core.model.JobId;
import squall.core.proto.JobRef;
import squall.core.proto.JobsQuery;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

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
    views = JobViews.of(state, query);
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
    } else if (!query.getEncoded()) {
      page.add(batch == null ? idAlone(job) : views.job(batch, job.getIndex(), query.getBrief()));
    } else if (batch == null) {
      page.addMissing(idAlone(job));
    } else {
      page.addEncoded(batch, job.getIndex());
    }
    return next < query.getJobsCount() && !page.isFull();
  }

  private static Job idAlone(JobRef job) {
    return Job.newBuilder().setId(JobId.of(job).toString()).build();
  }

  @Override
  boolean stop() {
    return true;
  }
}
