package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.count;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Row;
import squall.api.RowSetting;
import squall.api.SettingColumns;
import squall.api.StageRowsReply;
import squall.api.StageRowsRequest;
import squall.api.Token;
import squall.api.scripts.InlineCode;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Ruling;
import squall.core.proto.StagePages;
import squall.core.proto.Staged;
import squall.core.proto.SweepDefinition;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Repeats;
import squall.server.jobs.input.Checks;
import squall.server.route.Partitions;

/** Stores a sweep's rows ahead of it, each page in the partition that will hold those jobs. */
final class Staging {
  private final Finder finder;
  private final Partitions partitions;
  private final OutboxRelay relay;
  private final Admission admission;

  /**
   * What a check of staged rows found.
   *
   * @param version of the rows in their home, which refuses the sweep if that has changed
   */
  record Checked(int largestRowBytes, long version, List<Staged> shares) {
    /** Adds what a sweep must know of its rows' settings, if they have any. */
    void describeSettings(SweepDefinition.Builder sweep) {
      sweep.setRowLanes(shares.stream().mapToInt(Staged::getCombinationsCount).sum());
      shares.stream()
          .flatMap(share -> share.getCombinationsList().stream())
          .map(RowSetting.PRIORITY::cellIn)
          .filter(cell -> !cell.isEmpty())
          .mapToInt(Integer::parseInt)
          .max()
          .ifPresent(sweep::setHighestRowPriority);
    }
  }

  Staging(Finder finder, OutboxRelay relay, Admission admission) {
    this.relay = relay;
    this.finder = finder;
    this.partitions = finder.partitions();
    this.admission = admission;
  }

  /** Checks and packs the rows, on any thread, and returns what the loop is to do. */
  Supplier<CompletableFuture<StageRowsReply>> stage(StageRowsRequest request, Token token) {
    Table table =
        Table.of(
            request.getKey(), token, request.getRowSet(), request.getOptions(), partitions.count());
    checkPlace(request);
    Map<Integer, StagePages.Builder> shares = deal(table, request);
    Order keyed = Order.newBuilder().setKey(SubmitCalls.hashKey(request.getKey(), token)).build();
    return () ->
        completedFuture(shares)
            .thenCompose(this::store)
            .exceptionallyCompose(failure -> unlessKeyIsUsed(failure, table, keyed));
  }

  private CompletableFuture<StageRowsReply> store(Map<Integer, StagePages.Builder> shares) {
    shares.keySet().forEach(admission::checkBulk);
    List<CompletableFuture<OrderReply>> sent = new ArrayList<>();
    shares.forEach(
        (partition, pages) -> {
          Order order = Order.newBuilder().setStage(pages).build();
          sent.add(admission.blamingDisks(partition, partitions.order(partition, order)));
        });
    CompletableFuture<StageRowsReply> all = Calls.all(sent).thenApply(Staging::answer);
    return sent.size() > 1 ? Calls.afterSaving(all) : all;
  }

  /**
   * A sweep whose key is used up gets its first answer or a conflict, and needs no rows for that.
   */
  private CompletableFuture<StageRowsReply> unlessKeyIsUsed(
      Throwable failure, Table table, Order keyed) {
    if (!Refusal.Kind.OVERLOADED.explains(failure)) {
      return CompletableFuture.failedFuture(failure);
    }
    return Repeats.orFirstReply(
            CompletableFuture.failedFuture(failure), finder, table.home(), keyed)
        .thenApply(_ -> StageRowsReply.getDefaultInstance());
  }

  private static StageRowsReply answer(List<OrderReply> replies) {
    if (replies.stream().anyMatch(reply -> reply.getRuling() == Ruling.RULING_KEY_CONFLICT)) {
      throw Refusal.Kind.CONFLICT.because(
          "Other rows are already stored under this `key` and row set. Do not submit the sweep:"
              + " stage its rows again with a new key.");
    }
    return StageRowsReply.getDefaultInstance();
  }

  /**
   * Refuses unless every row is stored and suits the job. An earlier sweep of these rows may be
   * being deleted. If its home has committed that, the other partitions hear of it before they are
   * asked; if not, the version will have changed.
   */
  CompletableFuture<Checked> checkStaged(Table table, JobSpec job) {
    return share(table, table.home())
        .thenCompose(
            home ->
                otherShares(table)
                    .thenApply(others -> Stream.concat(Stream.of(home), others.stream()).toList())
                    .thenApply(all -> new Checked(judge(table, job, all), home.getVersion(), all)));
  }

  private CompletableFuture<List<Staged>> otherShares(Table table) {
    if (!table.spread()) {
      return completedFuture(List.of());
    }
    IntStream others =
        IntStream.range(1, Math.min(table.pages(), partitions.count()))
            .map(page -> table.partitionOf(page, partitions.count()));
    return relay
        .flush(table.home())
        .thenCompose(_ -> Calls.all(others.mapToObj(p -> share(table, p)).toList()));
  }

  private CompletableFuture<Staged> share(Table table, int partition) {
    Query query = Query.newBuilder().setStaged(table.id()).build();
    return partitions.query(partition, query).thenApply(QueryReply::getStaged);
  }

  private static int judge(Table table, JobSpec job, List<Staged> shares) {
    int pages = shares.stream().mapToInt(Staged::getPages).sum();
    if (pages < table.pages()) {
      throw INVALID.because(
          ("Only %d of %s of 64 rows are stored. Send all rows to StageRows first, with the same"
                  + " `key`, row set and `options`.")
              .formatted(pages, count(table.pages(), "page")));
    }
    Set<Integer> marks = new HashSet<>();
    shares.forEach(share -> marks.addAll(share.getSyntaxMarksList()));
    InlineCode code = new InlineCode(job.getCommandList(), table.rows().getColumnsList());
    Checks.passes(() -> code.checkColumns((column, place) -> marks.contains(place.mark(column))));
    String timeoutColumn = job.getTimeoutColumn();
    int timeouts = table.rows().getColumnsList().indexOf(timeoutColumn);
    if (timeouts >= 0
        && shares.stream().anyMatch(s -> s.getNotDurationsList().contains(timeouts))) {
      throw INVALID.because(
          ("The column %s has values that are not durations. Give each a unit, such as 90s or"
                  + " 10m, and keep it within %dd.")
              .formatted(quote(timeoutColumn), Limits.DURATION_DAYS));
    }
    SettingColumns settings = table.settings();
    if (settings != null) {
      Set<String> combinations = new HashSet<>();
      shares.forEach(share -> combinations.addAll(share.getCombinationsList()));
      Checks.passes(() -> settings.checkCount(combinations));
    }
    return shares.stream().mapToInt(Staged::getLargestRowBytes).max().orElse(0);
  }

  private static void checkPlace(StageRowsRequest request) {
    long offset = Integer.toUnsignedLong(request.getOffset());
    long end = offset + request.getRowsCount();
    int total = request.getRowSet().getCount();
    if (end > total) {
      throw INVALID.because("These rows end at %d, but the row set has %d.".formatted(end, total));
    }
    if (offset % Limits.ROWS_IN_PAGE != 0 || (end % Limits.ROWS_IN_PAGE != 0 && end < total)) {
      throw INVALID.because(
          "`offset` must be a multiple of %d, and so must the number of rows, but for the last."
              .formatted(Limits.ROWS_IN_PAGE));
    }
  }

  private Map<Integer, StagePages.Builder> deal(Table table, StageRowsRequest request) {
    RowPages pages = new RowPages();
    BitSet notDurations = new BitSet();
    BitSet syntaxMarks = new BitSet();
    List<Integer> lengths = new ArrayList<>();
    for (Row given : request.getRowsList()) {
      int index = request.getOffset() + pages.rows() + 1;
      Row row = given.getEstimateMs() == 0 ? given : given.toBuilder().clearEstimateMs().build();
      checkRow(row, index, table.rows().getColumnsCount());
      lengths.add(table.estimates().length(given, index));
      markNotDurations(row, notDurations);
      markSyntax(row, syntaxMarks);
      pages.add(row.toByteString());
    }
    StagePages common =
        StagePages.newBuilder()
            .setRowsId(table.id())
            .setLargestRowBytes(pages.largestRowBytes())
            .addAllNotDurations(notDurations.stream().boxed().toList())
            .addAllSyntaxMarks(syntaxMarks.stream().boxed().toList())
            .build();
    Map<Integer, StagePages.Builder> shares = new TreeMap<>();
    int number = request.getOffset() / Limits.ROWS_IN_PAGE;
    Iterator<List<Integer>> byPage = Lists.partition(lengths, Limits.ROWS_IN_PAGE).iterator();
    for (byte[] page : pages.finish()) {
      shares
          .computeIfAbsent(table.partitionOf(number, partitions.count()), _ -> common.toBuilder())
          .addNumbers(number++)
          .addPages(RowPages.wrap(page))
          .addAllLengths(table.estimates().areGiven() ? byPage.next() : List.of());
    }
    if (table.settings() != null) {
      addGroups(table, table.settings(), request, shares);
    }
    return shares;
  }

  private void addGroups(
      Table table,
      SettingColumns settings,
      StageRowsRequest request,
      Map<Integer, StagePages.Builder> shares) {
    Map<String, Map<Integer, RoaringBitmap>> groups = new TreeMap<>();
    int index = request.getOffset();
    for (Row row : request.getRowsList()) {
      int partition = table.partitionOf(JobId.sweepPage(++index), partitions.count());
      groups
          .computeIfAbsent(combination(settings, row, index), _ -> new TreeMap<>())
          .computeIfAbsent(partition, _ -> new RoaringBitmap())
          .add(index);
    }
    Checks.passes(() -> settings.checkCount(groups.keySet()));
    groups.forEach(
        (combination, byPartition) ->
            byPartition.forEach(
                (partition, rows) ->
                    Objects.requireNonNull(shares.get(partition))
                        .getGroupsBuilder()
                        .putByCombination(combination, Codecs.encode(rows))));
  }

  private static String combination(SettingColumns settings, Row row, int index) {
    try {
      return settings.combination(row.getValuesList());
    } catch (IllegalArgumentException e) {
      throw INVALID.because(Checks.abridge("Row " + index + ": " + e.getMessage()));
    }
  }

  private static void checkRow(Row row, int index, int columns) {
    if (row.getValuesCount() != columns) {
      throw INVALID.because(
          "Row %d has %s, for %s."
              .formatted(index, count(row.getValuesCount(), "value"), count(columns, "column")));
    }
    if (row.getSerializedSize() > Limits.ROW_BYTES) {
      Checks.atMost("Bytes in row " + index, row.getSerializedSize(), Limits.ROW_BYTES);
    }
    for (int column = 0; column < columns; column++) {
      if (row.getValues(column).indexOf('\0') >= 0) {
        Checks.noNul("row " + index, row.getValues(column));
      }
    }
  }

  /** The command is not known yet. */
  private static void markSyntax(Row row, BitSet marks) {
    for (int column = 0; column < row.getValuesCount(); column++) {
      InlineCode.Place.markBroken(column, row.getValues(column), marks);
    }
  }

  /** Which column holds the time limits is not known yet. Most are ruled out by their first row. */
  private static void markNotDurations(Row row, BitSet notDurations) {
    for (int column = notDurations.nextClearBit(0);
        column < row.getValuesCount();
        column = notDurations.nextClearBit(column + 1)) {
      try {
        var _ = Table.checkTimeout(row.getValues(column));
      } catch (IllegalArgumentException _) {
        notDurations.set(column);
      }
    }
  }
}
