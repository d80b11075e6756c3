package squall.client;

import com.google.common.collect.AbstractIterator;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;

/** Walks a listing. The next page travels while this one is read, and no more is held. */
final class JobPages extends AbstractIterator<Job> {
  private final SquallClient client;
  private final ListJobsRequest request;
  private Iterator<Job> page = Collections.emptyIterator();
  private @Nullable CompletableFuture<ListJobsReply> next;

  JobPages(SquallClient client, ListJobsRequest request) {
    this.client = client;
    this.request = request;
    this.next = client.callAsync(JobsGrpc.getListJobsMethod(), request);
  }

  @Override
  protected @Nullable Job computeNext() {
    while (!page.hasNext()) {
      if (next == null) {
        return endOfData();
      }
      ListJobsReply reply = SquallClient.await(next);
      page = reply.getJobsList().iterator();
      next = reply.getNextPageToken().isEmpty() ? null : fetch(reply.getNextPageToken());
    }
    return page.next();
  }

  private CompletableFuture<ListJobsReply> fetch(String token) {
    return client.callAsync(
        JobsGrpc.getListJobsMethod(), request.toBuilder().setPageToken(token).build());
  }
}
