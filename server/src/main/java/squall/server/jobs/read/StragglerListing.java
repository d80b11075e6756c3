package squall.server.jobs.read;

import static squall.server.call.Refusal.Kind.INVALID;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.ListStragglersReply;
import squall.api.ListStragglersRequest;
import squall.core.model.StragglerRule;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.StragglersQuery;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;

/** Lists a sweep's stragglers. What is usual comes from all partitions, so it takes two reads. */
public record StragglerListing(Finder finder) {
  private static final int USUALLY_LISTED = 100;
  private static final int MOST_LISTED = 10_000;

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<ListStragglersReply>> list(ListStragglersRequest request) {
    Target sweep = Target.of(request.getId(), finder.partitionCount());
    if (!sweep.isSweep()) {
      throw INVALID.because(sweep.id() + " would be a job, and only a sweep has stragglers.");
    }
    Checks.inRange("limit", request.getLimit(), MOST_LISTED);
    int limit = request.getLimit() == 0 ? USUALLY_LISTED : request.getLimit();
    return () ->
        Standings.WITH_DETAIL
            .read(finder, sweep.batch())
            .thenCompose(standing -> finder.askAll(sweep, query(standing, limit)))
            .thenApply(replies -> merge(replies, limit));
  }

  private static Query query(Standing sweep, int limit) {
    StragglersQuery.Builder query =
        StragglersQuery.newBuilder().setSweep(sweep.batch()).setLimit(limit);
    sweep.stragglerRule().fellowsMs().ifPresent(query::setFellowsMs);
    return Query.newBuilder().setStragglers(query).build();
  }

  private static ListStragglersReply merge(List<QueryReply> replies, int limit) {
    return ListStragglersReply.newBuilder()
        .setTotal(replies.stream().mapToInt(it -> it.getStragglers().getTotal()).sum())
        .addAllJobs(
            replies.stream()
                .flatMap(it -> it.getStragglers().getJobsList().stream())
                .sorted(StragglerRule.WORST_FIRST)
                .limit(limit)
                .toList())
        .build();
  }
}
