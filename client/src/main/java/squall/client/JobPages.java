package squall.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Ids;
import squall.api.JobsGrpc;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;

/**
 * Walks a listing, page by page. The next few travel while one is read, and no more is held.
 *
 * <p>A job is parsed only when its turn comes. A whole page of parsed jobs is ten times the size,
 * and lives just long enough for the garbage collector to copy it.
 */
final class JobPages extends AbstractIterator<Iterator<ListedJob>> {
  private static final int STRIPES = 6;
  private static final int PAGES_AHEAD = 3;

  /** A server fills only two of a connection's pages at a time, so later pages are spread. */
  private static final int SERVERS = 3;

  private final Caller caller;
  private final ListJobsRequest request;

  /** Each is asked for as soon as the one before it has come. Empty after the last page. */
  private final Deque<CompletableFuture<ListJobsReply>> ahead = new ArrayDeque<>();

  private JobPages(Caller caller, ListJobsRequest request) {
    this.caller = caller;
    this.request = request.toBuilder().setEncoded(true).build();
    ahead.add(caller.call(JobsGrpc.getListJobsMethod(), this.request));
    while (ahead.size() < PAGES_AHEAD) {
      askForMore();
    }
  }

  static Iterator<ListedJob> jobs(Caller caller, ListJobsRequest request) {
    return Iterators.concat(new JobPages(caller, request));
  }

  /**
   * The same jobs read in stripes, and a sweep's still in index order. A page can be asked for only
   * when the last has come, so with one stripe the partitions, the server and this client would
   * each wait for the others.
   */
  static Iterator<ListedJob> striped(Caller caller, ListJobsRequest request) {
    ListJobsRequest.Builder part = request.toBuilder().setStripes(STRIPES);
    Deque<JobPages> stripes = new ArrayDeque<>();
    for (int stripe = 0; stripe < STRIPES; stripe++) {
      stripes.add(new JobPages(caller, part.setStripe(stripe).build()));
    }
    if (!Ids.isSweep(request.getSelector().getId())) {
      return Iterators.concat(inTurn(stripes));
    }
    List<Iterator<ListedJob>> sorted = stripes.stream().map(Iterators::concat).toList();
    return Iterators.mergeSorted(sorted, Comparator.comparingInt(ListedJob::index));
  }

  private static Iterator<Iterator<ListedJob>> inTurn(Deque<JobPages> stripes) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Iterator<ListedJob> computeNext() {
        stripes.removeIf(stripe -> stripe.ahead.isEmpty());
        if (stripes.isEmpty()) {
          return endOfData();
        }
        stripes.add(stripes.remove());
        return stripes.getLast().next();
      }
    };
  }

  @Override
  protected @Nullable Iterator<ListedJob> computeNext() {
    if (ahead.isEmpty()) {
      return endOfData();
    }
    ListJobsReply page = SquallClient.await(ahead.remove());
    if (page.getNextPageToken().isEmpty()) {
      ahead.clear();
    } else {
      askForMore();
    }
    // A server that is too old to encode them sends the jobs as they are.
    return page.getJobsCount() > 0
        ? Iterators.transform(page.getJobsList().iterator(), ListedJob::of)
        : Iterators.transform(page.getEncodedJobsList().iterator(), ListedJob::of);
  }

  private void askForMore() {
    ahead.add(ahead.getLast().thenCompose(page -> fetch(page.getNextPageToken())));
  }

  private CompletableFuture<ListJobsReply> fetch(String token) {
    return token.isEmpty()
        ? CompletableFuture.completedFuture(ListJobsReply.getDefaultInstance())
        : caller.callShifted(
            request.getStripe() % SERVERS,
            JobsGrpc.getListJobsMethod(),
            request.toBuilder().setPageToken(token).build());
  }
}
