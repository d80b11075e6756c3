package squall.server.jobs.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.Limits;
import squall.core.Partition;
import squall.core.proto.FollowQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Cursor;

/**
 * Reads jobs as they end. Each partition numbers its ended jobs in its log's order, and a cursor is
 * one such number for each partition, so it means the same at any server and after any failover.
 */
public record Following(FrontParts parts, Finder finder) {
  private static final int DEFAULT_PAGE = 1_000;
  private static final int MAX_WAIT_MS = 60_000;
  private static final int POLL_MS = 25;

  /** How long one call searches a long history for its matches. */
  private static final int SEARCH_MS = 2_000;

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<FollowReply>> follow(FollowRequest request) {
    Call call = new Call(request);
    return () -> finder.check(call.target).thenCompose(_ -> call.read(call.target.partitions()));
  }

  private final class Call {
    final Target target;
    private final long[] positions;

    /** By partition, or 0: jobs that had ended by this entry of its log are not wanted. */
    private final long[] endedAfter;

    /** By partition: the branch of its log that these numbers belong to. */
    private final long[] branchTags;

    private final ReplyPage<Job> page;
    private final boolean brief;
    private final long waitUntilMs;

    Call(FollowRequest request) {
      target = Target.of(request.getSelector(), finder.partitionCount());
      int count = finder.partitionCount();
      String cursor = request.getCursor();
      long[] numbers =
          Cursor.ENDED_AFTER.isKindOf(cursor)
              ? Cursor.ENDED_AFTER.decode(cursor, 3 * count)
              : Cursor.ENDED.decode(cursor, count);
      positions = Arrays.copyOf(numbers, count);
      endedAfter = Arrays.copyOfRange(numbers, count, 2 * count);
      branchTags = Arrays.copyOfRange(Arrays.copyOf(numbers, 3 * count), 2 * count, 3 * count);
      if (request.getFromNow() && request.getCursor().isEmpty()) {
        target.partitions().forEach(partition -> positions[partition] = Long.MAX_VALUE);
      }
      page =
          new ReplyPage<>(
              Checks.pageSize(request.getPageSize(), DEFAULT_PAGE, Limits.ITEMS_IN_CALL));
      brief = request.getBrief();
      long waitMs = Math.min(MAX_WAIT_MS, Integer.toUnsignedLong(request.getWaitMs()));
      waitUntilMs = parts.loop().nowMs() + waitMs;
    }

    CompletableFuture<FollowReply> read(List<Integer> partitions) {
      FollowQuery.Builder query =
          FollowQuery.newBuilder()
              .setScope(target.scope())
              .setBrief(brief)
              .setLimit(Math.ceilDiv(page.room(), partitions.size()))
              .setLimitBytes(Math.ceilDiv(page.roomBytes(), partitions.size()));
      return Calls.all(partitions.stream().map(partition -> ask(partition, query)).toList())
          .thenCompose(replies -> take(partitions, replies));
    }

    private CompletableFuture<QueryReply> ask(int partition, FollowQuery.Builder query) {
      query
          .setPosition(positions[partition])
          .setEndedAfter(endedAfter[partition])
          .setBranchTag((int) branchTags[partition]);
      return finder.ask(target, partition, Query.newBuilder().setFollow(query).build());
    }

    /** An answer that the page has no room for is dropped whole, so they take turns to be first. */
    private CompletableFuture<FollowReply> take(List<Integer> asked, List<QueryReply> replies) {
      List<Integer> behind = new ArrayList<>();
      long[] before = positions.clone();
      int first = parts.loop().random().nextInt(asked.size());
      for (int i = first; i < first + asked.size(); i++) {
        int partition = asked.get(i % asked.size());
        QueryReply reply = replies.get(i % asked.size());
        if (!page.isFull() || reply.getJobsCount() == 0) {
          reply.getJobsList().forEach(page::add);
          positions[partition] = reply.getPosition();
          endedAfter[partition] = reply.getEndedAfter();
          branchTags[partition] = reply.getBranchTag();
        }
        if (!reply.getCaughtUp()) {
          behind.add(partition);
        }
      }
      if (behind.isEmpty()) {
        return page.jobs().isEmpty() ? await() : answer(false);
      }
      boolean late = parts.loop().nowMs() > waitUntilMs + SEARCH_MS;
      // A partition lists the jobs of a large queue that was cancelled a slice at each tick.
      boolean stuck = Arrays.equals(before, positions);
      if (late || page.isMostlyFull() || (stuck && !page.jobs().isEmpty())) {
        return answer(true);
      }
      return stuck
          ? Calls.after(parts.loop(), Partition.TICK_MS).thenCompose(_ -> read(target.partitions()))
          : read(behind);
    }

    /** The board knows how many jobs have ended in each partition, so waiting costs no reads. */
    private CompletableFuture<FollowReply> await() {
      if (parts.loop().nowMs() >= waitUntilMs) {
        return answer(false);
      }
      return Calls.after(parts.loop(), POLL_MS)
          .thenCompose(
              _ -> {
                List<Integer> moved =
                    target.partitions().stream()
                        .filter(p -> parts.board().totals(p).getEnded() > positions[p])
                        .toList();
                return moved.isEmpty() ? await() : read(moved);
              });
    }

    private String cursor() {
      long[] more = Longs.concat(endedAfter, branchTags);
      return Arrays.stream(more).allMatch(number -> number == 0)
          ? Cursor.ENDED.encode(positions)
          : Cursor.ENDED_AFTER.encode(Longs.concat(positions, more));
    }

    private CompletableFuture<FollowReply> answer(boolean behind) {
      return completedFuture(
          FollowReply.newBuilder()
              .addAllJobs(page.jobs())
              .setCursor(cursor())
              .setBehind(behind)
              .build());
    }
  }
}
