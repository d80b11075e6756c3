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
import squall.core.proto.QueryReply;
import squall.core.proto.SweepsQuery;
import squall.server.call.Calls;
import squall.server.jobs.input.Cursor;

/** One walk over the sweeps of a queue, or of all, newest first. It runs on the front's loop. */
public final class SweepIndex {
  /** About the most that the headers of the sweeps given at once may take. */
  private static final int STEP_BYTES = ReplyPage.BYTES / 4;

  private final Finder finder;
  private final ListSweepsRequest request;
  private final long lateAtMs;

  /** By home partition: sweeps from this ID up have been passed, or with 0 none has. */
  private final long[] before;

  private boolean atEnd;

  /** What one home has said, and has not yet been passed on. */
  private record Home(int number, ArrayDeque<Part> sweeps, QueryReply reply) {
    /** Its next sweep may be newer than any that the others have named. */
    boolean mustBeAskedAgain() {
      return sweeps.isEmpty() && !reply.getCaughtUp();
    }
  }

  public SweepIndex(Finder finder, ListSweepsRequest request, long wallMs) {
    lateAtMs = request.getLateOnly() ? wallMs : 0;
    this.finder = finder;
    this.request = request;
    before = Cursor.SWEEPS.decode(request.getPageToken(), finder.partitionCount());
  }

  /** Gives up to this many sweeps. If unfinished ones are wanted, some may yet have ended. */
  public CompletableFuture<List<Long>> next(int count) {
    return Calls.all(IntStream.range(0, before.length).mapToObj(p -> ask(p, count + 1)).toList())
        .thenApply(homes -> merge(homes, count));
  }

  /** Takes back the last sweeps that it gave. */
  public void giveBack(List<Long> sweeps) {
    sweeps.reversed().forEach(sweep -> before[BatchIds.home(sweep)] = sweep + 1);
    atEnd &= sweeps.isEmpty();
  }

  public boolean atEnd() {
    return atEnd;
  }

  /** Where another walk can carry on; empty at the end. */
  public String token() {
    return atEnd ? "" : Cursor.SWEEPS.encode(before);
  }

  private CompletableFuture<Home> ask(int home, int limit) {
    SweepsQuery.Builder query =
        SweepsQuery.newBuilder()
            .setBefore(before[home])
            .setLimit(limit)
            .setQueue(request.getQueue())
            .setSearch(request.getSearch())
            .setUnfinished(request.getUnfinishedOnly())
            .setLateAtMs(lateAtMs);
    return finder
        .partitions()
        .query(home, Query.newBuilder().setSweeps(query).build())
        .thenApply(reply -> new Home(home, new ArrayDeque<>(reply.getPartsList()), reply));
  }

  /** Clocks may jump, so each home's own order is kept, and times only choose between homes. */
  private List<Long> merge(List<Home> homes, int count) {
    PriorityQueue<Home> newestFirst =
        new PriorityQueue<>(
            Comparator.comparingLong(home -> -home.sweeps.getFirst().getHeader().getSubmittedMs()));
    homes.stream().filter(home -> !home.sweeps.isEmpty()).forEach(newestFirst::add);
    boolean stuck = homes.stream().anyMatch(Home::mustBeAskedAgain);
    List<Long> sweeps = new ArrayList<>();
    long bytes = 0;
    while (!stuck && sweeps.size() < count && bytes < STEP_BYTES && !newestFirst.isEmpty()) {
      Home home = newestFirst.remove();
      Part sweep = home.sweeps.removeFirst();
      sweeps.add(sweep.getBatch());
      bytes += sweep.getHeaderBytes();
      stuck = home.mustBeAskedAgain();
      if (!home.sweeps.isEmpty()) {
        newestFirst.add(home);
      }
    }
    for (Home home : homes) {
      before[home.number] =
          home.sweeps.isEmpty() ? home.reply.getPosition() : home.sweeps.getFirst().getBatch() + 1;
    }
    atEnd = !stuck && newestFirst.isEmpty();
    return sweeps;
  }
}
