package squall.server.jobs.read;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.api.Limits.ROWS_IN_PAGE;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import squall.core.model.BatchIds;
import squall.core.proto.EncodedJob;
import squall.core.proto.JobRef;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.ReplyPage;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Cursor;

/**
 * Fills one page of a sweep's jobs in the order of their indexes. Every partition is asked from the
 * same index, and what they give is good up to where the first of them stopped.
 *
 * <p>Partitions hold indexes in turns of 64. When jobs are so large that a page cannot take a turn
 * of each, most of what was read would be thrown away, so the query is then narrowed to a window of
 * indexes that the page can take.
 */
final class IndexWalk {
  private static final long END = 1L << 31;
  private static final int MAX_ROUNDS = 32;

  private final Finder finder;
  private final Target target;
  private final ScanQuery query;
  private final ReplyPage<EncodedJob> page;
  private long from;

  /**
   * Reruns may put several tests at one index. Those at {@code from} start with the one that this
   * sweep ran first.
   */
  private long fromSweep;

  /** What the last round's jobs weighed, for each index that it passed. */
  private long bytesPerIndex;

  private int rounds;

  IndexWalk(
      Finder finder, Target target, ScanQuery query, ReplyPage<EncodedJob> page, String token) {
    this.finder = finder;
    this.target = target;
    this.query = query;
    this.page = page;
    long[] start = Cursor.SWEEP_JOBS.decode(token, 3);
    from = start[0];
    bytesPerIndex = start[1];
    fromSweep = start[2];
    if (from >= END) {
      throw Cursor.foreign(token);
    }
  }

  /** Gives the token of the next page. */
  CompletableFuture<String> fill() {
    if (from >= END) {
      return completedFuture("");
    }
    if (page.isMostlyFull() || rounds++ == MAX_ROUNDS) {
      return completedFuture(Cursor.SWEEP_JOBS.encode(from, bytesPerIndex, fromSweep));
    }
    int cycle = BatchIds.isSpread(target.batch()) ? finder.partitionCount() : 1;
    long affordableTurns = page.roomBytes() / Math.max(1, bytesPerIndex) / ROWS_IN_PAGE;
    int turns = Math.clamp(affordableTurns, 1, cycle);
    long before = turns < cycle ? Math.min(END, from + (long) turns * ROWS_IN_PAGE) : END;
    int givers = Math.ceilDiv(turns * target.partitions().size(), cycle);
    int turnsEach = Math.ceilDiv(page.room(), givers * ROWS_IN_PAGE);
    ScanQuery.Builder round =
        query.toBuilder()
            .setFrom(JobRef.newBuilder().setIndex((int) from).setBatch(fromSweep))
            .setBeforeIndex(before)
            .setLimit(Math.min(page.room(), turnsEach * ROWS_IN_PAGE))
            .setLimitBytes(Math.max(1, page.roomBytes() / givers));
    return finder
        .askAll(target, Query.newBuilder().setList(round).build())
        .thenCompose(
            replies -> {
              merge(replies, before);
              return fill();
            });
  }

  private void merge(List<QueryReply> replies, long before) {
    Optional<JobRef> stop =
        replies.stream()
            .filter(QueryReply::hasNext)
            .map(QueryReply::getNext)
            .min(comparingInt(JobRef::getIndex));
    long complete = stop.isPresent() ? stop.get().getIndex() : before;
    // One partition has all the jobs of an index, so any at the index where it stopped come first.
    List<EncodedJob> jobs =
        replies.stream()
            .flatMap(reply -> reply.getEncodedJobsList().stream())
            .filter(job -> job.getIndex() <= complete)
            .sorted(comparingInt(EncodedJob::getIndex))
            .toList();
    long bytesBefore = page.bytes();
    long next = complete;
    fromSweep = stop.map(JobRef::getBatch).orElse(0L);
    for (EncodedJob job : jobs) {
      if (!page.canTake(List.of(job))) {
        next = job.getIndex();
        fromSweep = job.getBatch();
        break;
      }
      page.add(job);
    }
    bytesPerIndex = (page.bytes() - bytesBefore) / Math.max(1, next - from);
    from = next;
  }
}
