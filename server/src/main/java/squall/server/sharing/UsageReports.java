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
  private final SharedReads<UsageQuery, List<UsageRow>> reads;

  public UsageReports(FrontParts parts) {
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
            .setByQueue(request.getBy() == UsageBy.USAGE_BY_QUEUE)
            .setInDays(inDays);
    return () -> {
      long from = Math.max(0, parts.loop().wallMs() - spanMs) / unitMs;
      return reads
          .get(query.setFrom(from).build())
          .thenApply(
              rows -> UsageReply.newBuilder().addAllRows(rows).setFromMs(from * unitMs).build());
    };
  }

  private CompletableFuture<List<UsageRow>> read(UsageQuery usage) {
    Query query = Query.newBuilder().setUsage(usage).build();
    UsageSums sums = new UsageSums(Limits.USAGE_ROWS);
    return Calls.all(
            IntStream.range(0, parts.partitions().count())
                .mapToObj(partition -> parts.partitions().query(partition, query))
                .map(part -> part.thenAccept(reply -> reply.getUsageList().forEach(sums::add)))
                .toList())
        .thenApply(_ -> sums.entries().stream().map(UsageReports::row).toList());
  }

  private static UsageRow row(UsageEntry entry) {
    return UsageRow.newBuilder()
        .setName(entry.getTeam() + entry.getQueue())
        .setIsTeam(!entry.getTeam().isEmpty())
        .setSlotSeconds(Math.max(0, entry.getSlotMs()) / 1e3)
        .setJobs(entry.getJobs())
        .build();
  }
}
