package squall.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;

/** Walks a listing. The next page travels while this one is read, and no more is held. */
final class JobPages extends AbstractIterator<Job> {
  private static final int STRIPES = 3;

  private final SquallClient client;
  private final ListJobsRequest request;
  private Iterator<Job> page = Collections.emptyIterator();
  private @Nullable CompletableFuture<ListJobsReply> next;

  JobPages(SquallClient client, ListJobsRequest request) {
    this.client = client;
    this.request = request;
    this.next = client.callAsync(JobsGrpc.getListJobsMethod(), request);
  }

  /**
   * A sweep's jobs in index order, read in stripes. A page can be asked for only when the last has
   * come, so on their own the partitions, the server and this client would each wait for the
   * others.
   */
  static Iterator<Job> striped(SquallClient client, ListJobsRequest request) {
    ListJobsRequest.Builder part =
        request.toBuilder().setStripes(STRIPES).setPageSize(request.getPageSize() / STRIPES);
    List<JobPages> stripes = new ArrayList<>();
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      stripes.add(new JobPages(client, part.setStripe(stripe).build()));
    }
    return Iterators.mergeSorted(stripes, Comparator.comparingInt(Job::getIndex));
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
