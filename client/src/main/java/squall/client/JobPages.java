package squall.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  /** Only while pages come this often. Connections that shared a slow link would each seem dead. */
  private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Caller caller;
  private final ListJobsRequest request;

  /** Each is asked for as soon as the one before it has come. Empty after the last page. */
  private final Deque<CompletableFuture<ListJobsReply>> ahead = new ArrayDeque<>();

  private volatile long askedNanos = System.nanoTime();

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
    if (token.isEmpty()) {
      return CompletableFuture.completedFuture(ListJobsReply.getDefaultInstance());
    }
    long nowNanos = System.nanoTime();
    int shift = nowNanos - askedNanos < QUICK_NANOS ? request.getStripe() % SERVERS : 0;
    askedNanos = nowNanos;
    return caller.callShifted(
        shift, JobsGrpc.getListJobsMethod(), request.toBuilder().setPageToken(token).build());
  }
}
