package squall.server.jobs.follow;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.core.proto.FollowQueries;
import squall.core.proto.FollowQuery;
import squall.core.proto.JournalPlace;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Scope;
import squall.core.proto.TailQuery;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.ReadLimit;
import squall.server.jobs.find.SharedQueries;
import squall.server.jobs.find.Target;

/**
 * Reads jobs as they end. A server reads the end of each journal once for all its followers, and a
 * call then asks only for the jobs that it is known to want. One that is further behind searches
 * the journal. This holds what the calls share, which the front's loop owns.
 */
public final class Following {
  /** A page's weight is in these units, of which a full page has {@link #FULL_PAGE}. */
  static final int FULL_PAGE = 24;

  private static final int PAGES_AT_ONCE = 8;

  /** Calls that keep up share this rate. Past it each waits longer, and gets more at a time. */
  private static final int QUESTIONS_IN_MS = 2;

  /** Turns come in groups this far apart, so that their questions share queries. */
  private static final int TURNS_APART_MS = 50;

  private static final int QUESTIONS_IN_QUERY = 32;

  final Loop loop;
  final Finder finder;
  final Sleepers sleepers;
  final List<CompletionLogPoller> readers;

  // Apart, so that calls that keep up never wait behind those that search.
  final ReadLimit fetches;
  final ReadLimit searches;

  private final SharedQueries<FollowQuery, QueryReply> smallQuestions;
  private final SharedQueries<FollowQuery, QueryReply> largeQuestions;

  /** Followers of the same jobs take their turns together, and so have the same questions. */
  private final Map<Scope, CompletableFuture<Boolean>> turns = new HashMap<>();

  /** By partition, or 0 until it has been read. It never changes. */
  private final long[] origins;

  /** The time, in questions, up to which the rate has been spent. */
  private long spentUntil;

  public Following(FrontParts parts, Finder finder) {
    this.finder = finder;
    loop = parts.loop();
    sleepers = new Sleepers(loop);
    origins = new long[finder.partitionCount()];
    readers =
        IntStream.range(0, finder.partitionCount())
            .mapToObj(partition -> new CompletionLogPoller(parts, partition, sleepers))
            .toList();
    fetches = new ReadLimit(loop, PAGES_AT_ONCE * FULL_PAGE);
    searches = new ReadLimit(loop, PAGES_AT_ONCE * FULL_PAGE);
    smallQuestions = questions(finder, QUESTIONS_IN_QUERY);
    largeQuestions = questions(finder, 1);
    spentUntil = loop.nowMs() * QUESTIONS_IN_MS;
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<FollowReply>> follow(FollowRequest request) {
    return new FollowCall(this, request)::start;
  }

  /** Where a cursor stands in each partition, whatever it was given out for. */
  public static List<JournalPlace> places(String cursor, int partitions) {
    return Place.decode(Source.placesIn(cursor), partitions).stream()
        .map(
            at ->
                JournalPlace.newBuilder()
                    .setPosition(at.position)
                    .setBranchTag(at.branchTag)
                    .build())
        .toList();
  }

  /** What tells a partition from that of another cluster. */
  CompletableFuture<Long> origin(int partition) {
    if (origins[partition] != 0) {
      return CompletableFuture.completedFuture(origins[partition]);
    }
    Query end =
        Query.newBuilder().setTail(TailQuery.newBuilder().setPosition(Long.MAX_VALUE)).build();
    return finder
        .partitions()
        .query(partition, end)
        .thenApply(reply -> origins[partition] = reply.getOrigin());
  }

  /** Completes when a call may ask this many questions. Null if that is beyond its patience. */
  @Nullable CompletableFuture<Boolean> reserve(Scope scope, int questions, long patienceMs) {
    long nowMs = loop.nowMs();
    long from = Math.max(spentUntil, nowMs * QUESTIONS_IN_MS);
    long dueMs = from / QUESTIONS_IN_MS;
    long waitMs = Math.max(0, dueMs - Math.floorMod(dueMs, TURNS_APART_MS) - nowMs);
    if (waitMs > patienceMs) {
      return null;
    }
    spentUntil = from + questions;
    return turns.computeIfAbsent(
        scope, _ -> Calls.after(loop, waitMs).thenApply(_ -> turns.remove(scope) != null));
  }

  /** {@code small} says that it names only a few jobs, so that others may wait for its answer. */
  CompletableFuture<QueryReply> ask(
      Target target, int partition, FollowQuery query, boolean small) {
    var questions = small ? smallQuestions : largeQuestions;
    return finder.ask(target, partition, () -> questions.ask(partition, query));
  }

  private static SharedQueries<FollowQuery, QueryReply> questions(Finder finder, int mostInQuery) {
    return new SharedQueries<>(
        finder.partitions(),
        mostInQuery,
        all -> Query.newBuilder().setFollows(FollowQueries.newBuilder().addAllQueries(all)).build(),
        QueryReply::getRepliesList);
  }
}
