package squall.server.jobs.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Ints;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.TailQuery;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.SharedRead;

/**
 * Reads what one partition's journal gains, for all of a server's followers, and wakes those whom
 * it concerns. It does nothing while nobody follows. The front's loop owns it.
 */
final class CompletionLogPoller {
  private static final int SHORTEST_PERIOD_MS = 25;
  private static final int LONGEST_PERIOD_MS = 200;

  // For the recent runs of all partitions together. A follower who falls out of them reads every
  // other's jobs to find its own, so they must outlast a spell of overload.
  private static final int LEAST_MEMORY_BYTES = 12 << 20;
  private static final int MEMORY_DIVISOR = 4;

  private final FrontParts parts;
  private final Loop loop;
  private final int partition;
  private final Sleepers sleepers;
  private final SharedRead<Boolean> reads = new SharedRead<>(this::read);
  private @Nullable RecentRuns recent;
  private @Nullable CompletableFuture<Boolean> next;
  private long lastReadMs;
  private boolean watching;

  CompletionLogPoller(FrontParts parts, int partition, Sleepers sleepers) {
    this.parts = parts;
    this.partition = partition;
    this.sleepers = sleepers;
    loop = parts.loop();
  }

  /** Null until the first {@link #refresh}. */
  @Nullable RecentRuns recent() {
    return recent;
  }

  /** Completes once {@link #recent} has all that the journal had listed before this call. */
  CompletableFuture<Boolean> refresh() {
    if (next == null) {
      long waitMs = Math.max(0, periodAfter(lastReadMs) - loop.nowMs());
      next =
          Calls.after(loop, waitMs)
              .thenCompose(
                  _ -> {
                    next = null;
                    lastReadMs = loop.nowMs();
                    return reads.get();
                  });
    }
    return next;
  }

  /** Keeps reading for as long as any call sleeps. The board says when there is more. */
  void watch() {
    if (!watching) {
      watching = true;
      loop.schedule(periodAfter(loop.nowMs()) - loop.nowMs(), this::check);
    }
  }

  private void check() {
    watching = false;
    if (!sleepers.isEmpty()) {
      if (unread() != 0 && reads.isIdle() && periodAfter(lastReadMs) <= loop.nowMs()) {
        var _ = refresh();
      }
      watch();
    }
  }

  /** All partitions are read at the same moments, so a call hears of their results together. */
  private long periodAfter(long ms) {
    int periodMs =
        Math.clamp(
            2L * parts.partitions().beat().reportsMs(), SHORTEST_PERIOD_MS, LONGEST_PERIOD_MS);
    return (Math.floorDiv(ms, periodMs) + 1) * periodMs;
  }

  private long unread() {
    return parts.board().totals(partition).getEnded() - (recent == null ? 0 : recent.end());
  }

  private CompletableFuture<Boolean> read() {
    TailQuery.Builder query = TailQuery.newBuilder().setPosition(Long.MAX_VALUE);
    if (recent != null && (!sleepers.isEmpty() || recent.couldHold(unread()))) {
      query.setPosition(recent.end()).setBranchTag(recent.branchTag());
    }
    return parts
        .partitions()
        .query(partition, Query.newBuilder().setTail(query).build())
        .thenCompose(
            reply -> {
              take(reply, query.getPosition() == Long.MAX_VALUE);
              return reply.getCaughtUp() ? completedFuture(true) : read();
            });
  }

  /** Sleepers are woken first, as they then skip all that was read while they slept. */
  private void take(QueryReply reply, boolean skipped) {
    RecentRuns runs = recent;
    if (runs == null || skipped || runs.branchTag() != reply.getBranchTag()) {
      sleepers.wakeAll();
      long all = Math.max(LEAST_MEMORY_BYTES, parts.config().bufferBytes() / MEMORY_DIVISOR);
      int bytes = Ints.saturatedCast(all / parts.partitions().count());
      runs = new RecentRuns(bytes, reply.getBranchTag(), reply.getPosition());
    }
    if (!sleepers.isEmpty()) {
      reply.getRunsList().forEach(run -> Topic.of(run).forEach(sleepers::wake));
    }
    runs.add(reply);
    recent = runs;
  }
}
