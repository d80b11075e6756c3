package squall.server.jobs.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.core.proto.EncodedJob;
import squall.core.proto.JobRef;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.ReplyPage;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Cursor;

/** Fills one page of jobs from one partition after another. */
final class PartitionWalk {
  /** Queries in a row for one page, beyond one for each partition. */
  private static final int SPARE_QUERIES = 64;

  private final Finder finder;
  private final Target target;
  private final ScanQuery query;
  private final ReplyPage<EncodedJob> page;
  private int place;
  private JobRef from;
  private int queriesLeft;

  PartitionWalk(
      Finder finder, Target target, ScanQuery query, ReplyPage<EncodedJob> page, String token) {
    this.finder = finder;
    this.target = target;
    this.query = query;
    this.page = page;
    long[] start = Cursor.JOBS.decode(token, 3);
    if (start[0] >= target.partitions().size() || start[2] > Integer.MAX_VALUE) {
      throw Cursor.foreign(token);
    }
    place = (int) start[0];
    from = JobRef.newBuilder().setBatch(start[1]).setIndex((int) start[2]).build();
    queriesLeft = target.partitions().size() + SPARE_QUERIES;
  }

  /** Gives the token of the next page. */
  CompletableFuture<String> fill() {
    if (place == target.partitions().size()) {
      return completedFuture("");
    }
    if (page.isFull() || queriesLeft-- == 0) {
      return stop();
    }
    ScanQuery.Builder rest =
        query.toBuilder().setFrom(from).setLimit(page.room()).setLimitBytes(page.bytesToAsk(1));
    return finder
        .ask(target, target.partitions().get(place), Query.newBuilder().setList(rest).build())
        .thenCompose(this::take);
  }

  private CompletableFuture<String> stop() {
    return completedFuture(Cursor.JOBS.encode(place, from.getBatch(), from.getIndex()));
  }

  private CompletableFuture<String> take(QueryReply reply) {
    List<EncodedJob> jobs = reply.getEncodedJobsList();
    if (!page.canTake(jobs)) {
      return stop();
    }
    jobs.forEach(page::add);
    from = reply.getNext();
    place += reply.hasNext() ? 0 : 1;
    return fill();
  }
}
