package squall.server.sharing;

import static squall.server.call.Refusal.Kind.INVALID;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import squall.api.Limits;
import squall.api.UsageBy;
import squall.api.UsageReply;
import squall.api.UsageRequest;
import squall.api.UsageRow;
import squall.core.model.UsageSums;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.UsageEntry;
import squall.core.proto.UsageQuery;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.find.ReadLimit;
import squall.server.jobs.find.SharedReads;

/** Adds up the partitions' usage. */
public final class UsageReports {
  private static final Duration USUAL_SPAN = Duration.ofDays(30);
  private static final int READS_AT_ONCE = 2;

  private final FrontParts parts;
  private final FleetCost fleetCost;
  private final SharedReads<UsageQuery, Totals> reads;

  /** {@code cost} is that of the rows, and what running attempts have yet to add to them. */
  private record Totals(List<UsageRow> rows, double cost) {}

  public UsageReports(FrontParts parts, FleetCost fleetCost) {
    this.fleetCost = fleetCost;
    this.parts = parts;
    ReadLimit limit = new ReadLimit(parts.loop(), READS_AT_ONCE);
    reads = new SharedReads<>(query -> limit.run(() -> read(query)));
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<UsageReply>> get(UsageRequest request) {
    if (request.getBy() == UsageBy.UNRECOGNIZED) {
      throw INVALID.because("`by` has a value that this server does not know.");
    }
    long spanMs = request.getSinceMs() == 0 ? USUAL_SPAN.toMillis() : request.getSinceMs();
    if (spanMs < 0 || spanMs > Duration.ofDays(Limits.USAGE_DAYS).toMillis()) {
      throw INVALID.because("Usage is kept for " + Limits.USAGE_DAYS + " days. Ask for no more.");
    }
    boolean inDays = spanMs > Duration.ofHours(Limits.USAGE_HOURS).toMillis();
    long unitMs = (inDays ? Duration.ofDays(1) : Duration.ofHours(1)).toMillis();
    UsageQuery.Builder query =
        UsageQuery.newBuilder()
            .setBy(request.getBy())
            .setByQueue(request.getBy() == UsageBy.USAGE_BY_QUEUE)
            .setInDays(inDays);
    return () -> {
      long from = Math.max(0, parts.loop().wallMs() - spanMs) / unitMs;
      return reads
          .get(query.setFrom(from).build())
          .thenApply(
              totals ->
                  UsageReply.newBuilder()
                      .addAllRows(totals.rows)
                      .setFromMs(from * unitMs)
                      .setIdleCost(Math.max(0, fleetCost.since(from * unitMs) - totals.cost))
                      .build());
    };
  }

  private CompletableFuture<Totals> read(UsageQuery usage) {
    Query query = Query.newBuilder().setUsage(usage).build();
    UsageSums sums = new UsageSums(Limits.USAGE_ROWS);
    return Calls.all(
            IntStream.range(0, parts.partitions().count())
                .mapToObj(partition -> parts.partitions().query(partition, query))
                .map(part -> part.thenApply(reply -> add(usage, reply, sums)))
                .toList())
        .thenApply(
            uncharged -> {
              List<UsageRow> rows = sums.entries().stream().map(UsageReports::row).toList();
              double charged = rows.stream().mapToDouble(UsageRow::getCost).sum();
              return new Totals(rows, charged + uncharged.stream().mapToDouble(it -> it).sum());
            });
  }

  /** Returns the partition's uncharged cost. */
  private static double add(UsageQuery query, QueryReply reply, UsageSums sums) {
    boolean isNew =
        query.getBy() == UsageBy.USAGE_BY_SWEEP || query.getBy() == UsageBy.USAGE_BY_SUBMITTER;
    if (isNew && reply.getUsageBy() != query.getBy()) {
      throw INVALID.because("Usage by sweep or submitter needs every server to be upgraded.");
    }
    reply.getUsageList().forEach(sums::add);
    return reply.getUnchargedCost();
  }

  private static UsageRow row(UsageEntry entry) {
    return UsageRow.newBuilder()
        .setName(entry.getTeam() + entry.getName())
        .setIsTeam(!entry.getTeam().isEmpty())
        .setSlotSeconds(Math.max(0, entry.getSlotMs()) / 1e3)
        .setCost(entry.getCost())
        .setLostSlotSeconds(entry.getLostSlotMs() / 1e3)
        .setJobs(entry.getJobs())
        .build();
  }
}
