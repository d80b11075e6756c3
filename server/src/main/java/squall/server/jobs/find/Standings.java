package squall.server.jobs.find;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import squall.core.model.BatchIds;
import squall.core.proto.Part;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.call.Calls;
import squall.server.call.Refusal;

/** Reads sweeps' counters, with one query for each partition however many sweeps there are. */
public enum Standings {
  COUNTS(false, false),
  WITH_LATE_WORDS(false, false),
  WITH_HEADER(true, false),
  WITH_DETAIL(true, true);

  private final boolean header;
  private final boolean detail;

  Standings(boolean header, boolean detail) {
    this.header = header;
    this.detail = detail;
  }

  /** Refuses a sweep that does not exist. */
  public CompletableFuture<Standing> read(Finder finder, long sweep) {
    return read(finder, List.of(sweep))
        .thenApply(
            found -> {
              if (!found.getFirst().exists()) {
                throw Refusal.noSuchJob(BatchIds.sweepText(sweep));
              }
              return found.getFirst();
            });
  }

  /** In the order asked for, with no sweep twice. One that does not exist is certain not to. */
  public CompletableFuture<List<Standing>> read(Finder finder, List<Long> sweeps) {
    return readOnce(finder, sweeps)
        .thenCompose(
            found -> {
              List<Long> onTheirWay =
                  found.stream()
                      .filter(sweep -> !sweep.exists() && !sweep.home().getMissing())
                      .map(Standing::batch)
                      .toList();
              return onTheirWay.isEmpty()
                  ? completedFuture(found)
                  : finder.settle(onTheirWay.stream()).thenCompose(_ -> readOnce(finder, sweeps));
            });
  }

  private CompletableFuture<List<Standing>> readOnce(Finder finder, List<Long> sweeps) {
    Map<Integer, PartsQuery.Builder> queries = new TreeMap<>();
    for (long sweep : sweeps) {
      for (int partition : Target.holders(sweep, finder.partitionCount())) {
        queries
            .computeIfAbsent(partition, _ -> PartsQuery.newBuilder())
            .setHeader(header)
            .setDetail(detail)
            .setWithLateWords(this == WITH_LATE_WORDS)
            .addBatches(sweep);
      }
    }
    List<CompletableFuture<QueryReply>> replies = new ArrayList<>();
    queries.forEach(
        (partition, query) ->
            replies.add(
                finder.partitions().query(partition, Query.newBuilder().setParts(query).build())));
    return Calls.all(replies).thenApply(heard -> gather(sweeps, heard));
  }

  private static List<Standing> gather(List<Long> sweeps, List<QueryReply> replies) {
    Map<Long, List<Part>> parts = new LinkedHashMap<>();
    sweeps.forEach(sweep -> parts.put(sweep, new ArrayList<>()));
    for (QueryReply reply : replies) {
      for (Part part : reply.getPartsList()) {
        parts.computeIfAbsent(part.getBatch(), _ -> new ArrayList<>()).add(part);
      }
    }
    return parts.entrySet().stream().map(e -> new Standing(e.getKey(), e.getValue())).toList();
  }
}
