package squall.server.jobs.find;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.api.ListSweepsRequest;
import squall.core.model.BatchIds;
import squall.core.proto.Part;
import squall.core.proto.Query;
import squall.core.proto.SweepsQuery;
import squall.server.call.Calls;
import squall.server.jobs.input.Cursor;

/** One walk over the sweeps of a queue, or of all, newest first. It runs on the front's loop. */
public final class SweepIndex {
  /** About the most that the headers of the sweeps given at once may take. */
  private static final int STEP_BYTES = ReplyPage.BYTES / 4;

  private final Finder finder;
  private final ListSweepsRequest request;

  /** By home partition: the last sweep that was passed, or 0. */
  private final long[] before;

  private boolean atEnd;

  public SweepIndex(Finder finder, ListSweepsRequest request) {
    this.finder = finder;
    this.request = request;
    before = Cursor.SWEEPS.decode(request.getPageToken(), finder.partitionCount());
  }

  /** Gives up to this many sweeps. If unfinished ones are wanted, some may yet have ended. */
  public CompletableFuture<List<Long>> next(int count) {
    return Calls.all(IntStream.range(0, before.length).mapToObj(p -> ask(p, count + 1)).toList())
        .thenApply(homes -> merge(homes, count));
  }

  public boolean atEnd() {
    return atEnd;
  }

  /** Where another walk can carry on; empty at the end. */
  public String token() {
    return atEnd ? "" : Cursor.SWEEPS.encode(before);
  }

  private CompletableFuture<ArrayDeque<Part>> ask(int home, int limit) {
    SweepsQuery.Builder query =
        SweepsQuery.newBuilder()
            .setBefore(before[home])
            .setLimit(limit)
            .setQueue(request.getQueue())
            .setUnfinished(request.getUnfinishedOnly());
    return finder
        .partitions()
        .query(home, Query.newBuilder().setSweeps(query).build())
        .thenApply(reply -> new ArrayDeque<>(reply.getPartsList()));
  }

  /** Clocks may jump, so each home's own order is kept, and times only choose between homes. */
  private List<Long> merge(List<ArrayDeque<Part>> homes, int count) {
    PriorityQueue<ArrayDeque<Part>> newestFirst =
        new PriorityQueue<>(
            Comparator.comparingLong(home -> -home.getFirst().getHeader().getSubmittedMs()));
    homes.stream().filter(home -> !home.isEmpty()).forEach(newestFirst::add);
    List<Long> sweeps = new ArrayList<>();
    long bytes = 0;
    while (sweeps.size() < count && bytes < STEP_BYTES && !newestFirst.isEmpty()) {
      ArrayDeque<Part> home = newestFirst.remove();
      Part sweep = home.removeFirst();
      before[BatchIds.home(sweep.getBatch())] = sweep.getBatch();
      sweeps.add(sweep.getBatch());
      bytes += sweep.getHeaderBytes();
      if (!home.isEmpty()) {
        newestFirst.add(home);
      }
    }
    atEnd = newestFirst.isEmpty();
    return sweeps;
  }
}
