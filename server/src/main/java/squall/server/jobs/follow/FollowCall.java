package squall.server.jobs.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Limits;
import squall.core.Partition;
import squall.core.model.BatchIds;
import squall.core.proto.EncodedJob;
import squall.core.proto.FollowQuery;
import squall.core.proto.QueryReply;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.jobs.find.ReadLimit;
import squall.server.jobs.find.ReplyPage;
import squall.server.jobs.find.Target;
import squall.server.jobs.follow.RecentRuns.Runs;
import squall.server.jobs.input.Checks;
import squall.server.jobs.read.Encoded;

/** One Follow call. It holds jobs only during a turn of a {@link ReadLimit}. */
final class FollowCall {
  private static final int DEFAULT_PAGE = 1_000;
  private static final int MAX_WAIT_MS = 60_000;
  private static final long FAR_BEHIND = Long.MAX_VALUE;

  /** How long past its wait a call may go on searching, or waiting for its turn. */
  private static final int SEARCH_MS = 2_000;

  /** Lets the other partitions' news of the same moment arrive. */
  private static final int GATHER_MS = 5;

  /** A question about more has a query to itself. */
  private static final int FEW_JOBS = 128;

  private final Following shared;
  private final Loop loop;
  private final Target target;
  private final Topic topic;
  private final Source given;
  private final List<Place> cursor;

  /** Those in the target's partitions. */
  private final List<Place> places;

  private final int pageSize;
  private final boolean brief;
  private final boolean deflated;
  private final long waitUntilMs;

  /** Its cluster is known once the call has started. */
  private Source source;

  /** The journals' readers have read since the call began. */
  private boolean refreshed;

  /** A query for one partition. Without runs, it searches the journal. */
  private record Ask(Place place, @Nullable Runs runs, long runsEnd) {
    long jobs() {
      return runs == null ? 1 : runs.jobs();
    }
  }

  /** Any thread may make one. */
  FollowCall(Following shared, FollowRequest request) {
    this.shared = shared;
    loop = shared.loop;
    target = Target.of(request.getSelector(), shared.finder.partitionCount());
    topic = Topic.of(target.scope());
    given = Source.in(request.getCursor());
    source = Source.of(0, target.scope());
    cursor = Place.decode(Source.placesIn(request.getCursor()), shared.finder.partitionCount());
    places = target.partitions().stream().map(cursor::get).toList();
    if (request.getFromNow() && request.getCursor().isEmpty()) {
      places.forEach(place -> place.position = Long.MAX_VALUE);
    }
    pageSize = Checks.pageSize(request.getPageSize(), DEFAULT_PAGE, Limits.ITEMS_IN_CALL);
    brief = request.getBrief();
    deflated = request.getAcceptsDeflated();
    waitUntilMs = loop.nowMs() + Math.min(MAX_WAIT_MS, Integer.toUnsignedLong(request.getWaitMs()));
  }

  /** A call that has much to read already does not wait for the readers. */
  CompletableFuture<FollowReply> start() {
    return shared
        .finder
        .check(target)
        .thenCompose(_ -> shared.origin(places.getFirst().partition))
        .thenAccept(
            origin -> {
              source = Source.of(origin, target.scope());
              given.checkIs(source);
            })
        .thenCompose(_ -> knownJobs() < pageSize ? refreshAndRead() : read());
  }

  private CompletableFuture<FollowReply> refreshAndRead() {
    return Calls.all(places.stream().map(place -> reader(place).refresh()).toList())
        .thenCompose(
            _ -> {
              refreshed = true;
              return read();
            });
  }

  private CompletableFuture<FollowReply> read() {
    List<Ask> asks = plan();
    if (asks.isEmpty()) {
      return sleep();
    }
    long known = knownJobs();
    if (known == FAR_BEHIND) {
      return readInTurn(shared.searches, Following.FULL_PAGE);
    }
    // Waiting cannot make a full page fuller, and its caller would fall behind until it had to
    // search.
    if (known >= DEFAULT_PAGE) {
      return readInTurn(shared.fetches, Following.FULL_PAGE);
    }
    CompletableFuture<Boolean> turn = shared.reserve(target.scope(), asks.size(), patienceMs());
    if (turn == null) {
      return Calls.after(loop, patienceMs()).thenApply(_ -> answer(List.of(), true));
    }
    return turn.thenCompose(
        _ -> {
          long jobs = plan().stream().mapToLong(Ask::jobs).sum();
          return readInTurn(shared.fetches, Math.clamp(jobs, 1, Following.FULL_PAGE));
        });
  }

  private CompletableFuture<FollowReply> readInTurn(ReadLimit limit, int weight) {
    ReplyPage<EncodedJob> page =
        new ReplyPage<>(pageSize, ReplyPage.BYTES / Following.FULL_PAGE * weight);
    return limit
        .run(weight, patienceMs(), () -> fill(page, limit), () -> true)
        .thenCompose(
            moved -> {
              boolean behind = isBehind();
              if (!page.jobs().isEmpty() || (behind && patienceMs() == 0)) {
                return completedFuture(answer(page.jobs(), behind));
              }
              if (!behind) {
                return sleep();
              }
              // A partition lists the jobs of a large queue that was cancelled a slice at each
              // tick.
              return Calls.after(loop, moved ? 0 : Partition.TICK_MS).thenCompose(_ -> read());
            });
  }

  /** Gives whether its last queries got anywhere. */
  private CompletableFuture<Boolean> fill(ReplyPage<EncodedJob> page, ReadLimit limit) {
    List<Ask> asks = plan();
    if (!page.jobs().isEmpty()) {
      asks.removeIf(ask -> ask.place.caughtUp);
    }
    return Calls.all(asks.stream().map(ask -> send(ask, page, asks.size())).toList())
        .thenCompose(
            replies -> {
              boolean moved = take(asks, replies, page);
              boolean worthMore =
                  moved
                      && isBehind()
                      && !page.jobs().isEmpty()
                      && !page.isMostlyFull()
                      && patienceMs() > 0;
              return worthMore && !limit.hasWaiters() ? fill(page, limit) : completedFuture(moved);
            });
  }

  /** Skips what is known to be of other topics, and says what is left to ask. */
  private List<Ask> plan() {
    List<Ask> asks = new ArrayList<>();
    for (Place place : places) {
      RecentRuns recent = reader(place).recent();
      Runs runs = known(place);
      if (recent == null || runs == null) {
        asks.add(new Ask(place, null, 0));
        continue;
      }
      boolean complete = place.caughtUp || (refreshed && suffices(recent, place));
      boolean none = runs.list().isEmpty();
      place.skipTo(none ? recent.end() : runs.list().getFirst().getPosition());
      if (complete && none) {
        place.caughtUp = true;
      } else {
        asks.add(new Ask(place, complete ? runs : null, recent.end()));
      }
    }
    return asks;
  }

  /** A batch's home is always asked once, as only it can say that the batch has been deleted. */
  private boolean suffices(RecentRuns recent, Place place) {
    return place.position <= recent.end()
        && !recent.mayLack(topic)
        && (topic.batch() == 0 || place.partition != BatchIds.home(topic.batch()));
  }

  private CompletableFuture<QueryReply> send(Ask ask, ReplyPage<EncodedJob> page, int asks) {
    FollowQuery.Builder query =
        FollowQuery.newBuilder()
            .setScope(target.scope())
            .setBrief(brief)
            .setEncoded(true)
            .setDeflated(deflated)
            .setLimit(Math.ceilDiv(page.room(), asks))
            .setLimitBytes(page.bytesToAsk(asks))
            .setPosition(ask.place.position)
            .setEndedAfter(ask.place.endedAfter)
            .setBranchTag(ask.place.branchTag);
    if (ask.runs != null) {
      query.addAllRuns(ask.runs.list()).setRunsEnd(ask.runsEnd);
    }
    boolean small = ask.runs != null && ask.runs.jobs() <= FEW_JOBS;
    return shared.ask(target, ask.place.partition, query.build(), small);
  }

  /** An answer that the page has no room for is dropped whole, so they take turns to be first. */
  private boolean take(List<Ask> asks, List<QueryReply> replies, ReplyPage<EncodedJob> page) {
    boolean moved = false;
    int first = loop.random().nextInt(Math.max(1, asks.size()));
    for (int i = first; i < first + asks.size(); i++) {
      Place place = asks.get(i % asks.size()).place;
      QueryReply reply = replies.get(i % asks.size());
      boolean taken = page.canTake(reply.getEncodedJobsList());
      place.caughtUp = taken && reply.getCaughtUp();
      if (taken) {
        reply.getEncodedJobsList().forEach(page::add);
        moved |= place.position != reply.getPosition();
        place.position = reply.getPosition();
        place.endedAfter = reply.getEndedAfter();
        place.branchTag = reply.getBranchTag();
      }
    }
    return moved;
  }

  /** For a call that has caught up and has no jobs. */
  private CompletableFuture<FollowReply> sleep() {
    long waitMs = waitUntilMs - loop.nowMs();
    if (waitMs <= 0) {
      return completedFuture(answer(List.of(), false));
    }
    if (knownJobs() > 0) {
      return refreshAndRead();
    }
    places.forEach(place -> reader(place).watch());
    return shared
        .sleepers
        .sleep(topic, waitMs)
        .thenCompose(
            news -> {
              // Anything of its topic would have woken it sooner.
              places.forEach(p -> p.skipTo(Objects.requireNonNull(reader(p).recent()).end()));
              return news
                  ? Calls.after(loop, GATHER_MS).thenCompose(_ -> read())
                  : completedFuture(answer(List.of(), false));
            });
  }

  private boolean isBehind() {
    return !places.stream().allMatch(place -> place.caughtUp);
  }

  /** How many of its jobs the recent runs hold, or {@link #FAR_BEHIND} if it must search. */
  private long knownJobs() {
    long jobs = 0;
    for (Place place : places) {
      Runs runs = known(place);
      if (runs == null) {
        return FAR_BEHIND;
      }
      jobs += runs.jobs();
    }
    return jobs;
  }

  private @Nullable Runs known(Place place) {
    RecentRuns recent = reader(place).recent();
    return recent == null ? null : recent.after(topic, place);
  }

  private CompletionLogPoller reader(Place place) {
    return shared.readers.get(place.partition);
  }

  private long patienceMs() {
    return Math.max(0, waitUntilMs + SEARCH_MS - loop.nowMs());
  }

  /** A place that no partition has fixed yet would mean "from whenever this cursor is used". */
  private FollowReply answer(List<EncodedJob> jobs, boolean behind) {
    if (places.stream().anyMatch(place -> place.position == Long.MAX_VALUE)) {
      throw Refusal.overloaded("This server has too many followers waiting.", 1_000, loop.random());
    }
    return FollowReply.newBuilder()
        .setUnknownFields(Encoded.asField(FollowReply.JOBS_FIELD_NUMBER, jobs))
        .setCursor(source.cursor(Place.encode(cursor)))
        .setBehind(behind)
        .build();
  }
}
