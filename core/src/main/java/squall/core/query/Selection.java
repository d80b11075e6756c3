package squall.core.query;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Columns;
import squall.api.Counts;
import squall.core.model.IndexRanges;
import squall.core.model.Parameters;
import squall.core.proto.Filter;
import squall.core.proto.SweepDefinition;
import squall.core.state.Batch;
import squall.core.state.PartitionView;
import squall.core.state.Started;

/** A filter, ready to pick jobs from any batch. It changes nothing. */
public final class Selection {
  /** The words that `state` may be. Any other picks nothing. */
  public static final List<String> STATES =
      List.of(
          "queued",
          "running",
          "succeeded",
          "failed",
          "cancelled",
          "held",
          "flaky",
          "skipped",
          "waived");

  /** Before a key, it names a column, even one that is called "state". */
  public static final String PARAM = "param.";

  private final PartitionView partition;
  private final RowFilters rows;
  private final List<Clause> clauses = new ArrayList<>();
  private final @Nullable RoaringBitmap indexes;

  private record Clause(String key, String value, boolean negated) {}

  Selection(PartitionView partition, RowFilters rows, Filter filter) {
    this.partition = partition;
    this.rows = rows;
    filter.getWhereMap().forEach((key, value) -> clauses.add(new Clause(key, value, false)));
    filter
        .getWhereNotList()
        .forEach(not -> clauses.add(new Clause(not.getKey(), not.getValue(), true)));
    indexes = filter.getIndexes().isEmpty() ? null : IndexRanges.parse(filter.getIndexes());
  }

  /** Callers must not change the result. */
  RoaringBitmap pick(Batch batch) {
    return pick(batch, batch.all());
  }

  public RoaringBitmap pick(Batch batch, RoaringBitmap among) {
    return pick(new Family.Share(batch, among));
  }

  /** Those of some of a batch's jobs that pass. Rows are read last, and only for the rest. */
  RoaringBitmap pick(Family.Share share) {
    RoaringBitmap picked = narrow(share.jobs());
    for (boolean ofColumns : new boolean[] {false, true}) {
      for (Clause clause : clauses) {
        String column = column(share.batch(), clause.key);
        if ((column != null) == ofColumns && !picked.isEmpty()) {
          RoaringBitmap equal = equal(share, picked, clause, column);
          picked = clause.negated ? RoaringBitmap.andNot(picked, equal) : equal;
        }
      }
    }
    return picked;
  }

  private RoaringBitmap equal(
      Family.Share share, RoaringBitmap among, Clause clause, @Nullable String column) {
    if (column != null) {
      return withValues(share.batch(), among, Map.of(column, clause.value));
    }
    if (clause.key.equalsIgnoreCase("state")) {
      return inStates(share, among, clause.value);
    }
    return clause.value.equals(label(share.batch(), clause.key)) ? among : new RoaringBitmap();
  }

  /** Those of some indexes that it names, whatever else it asks of their jobs. */
  RoaringBitmap narrow(RoaringBitmap among) {
    return indexes == null ? among : RoaringBitmap.and(among, indexes);
  }

  /** The least index from this one on that it may pick, or -1. */
  long nextIndex(int least) {
    return indexes == null ? least : indexes.nextValue(least);
  }

  /** The states of jobs that have been picked. */
  Counts count(Family.Share share) {
    RoaringBitmap picked = share.jobs();
    return Counts.newBuilder()
        .setTotal(picked.getCardinality())
        .setQueued(inState(share, picked, "queued").getCardinality())
        .setRunning(inState(share, picked, "running").getCardinality())
        .setSucceeded(inState(share, picked, "succeeded").getCardinality())
        .setFailed(inState(share, picked, "failed").getCardinality())
        .setCancelled(inState(share, picked, "cancelled").getCardinality())
        .setHeld(inState(share, picked, "held").getCardinality())
        .setFlaky(inState(share, picked, "flaky").getCardinality())
        .setSkipped(inState(share, picked, "skipped").getCardinality())
        .setWaived(inState(share, picked, "waived").getCardinality())
        .build();
  }

  /** Those of some indexes at which two sweeps of one family have the same parameters. */
  RoaringBitmap withSameParameters(Batch one, Batch other, RoaringBitmap among) {
    var overrides =
        Maps.difference(
            one.header().getSweep().getOverridesMap(), other.header().getSweep().getOverridesMap());
    if (!overrides.entriesDiffering().isEmpty()) {
      return new RoaringBitmap();
    }
    RoaringBitmap same = withValues(other, among, overrides.entriesOnlyOnLeft());
    return withValues(one, same, overrides.entriesOnlyOnRight());
  }

  /** Whether picking from this batch looks at each job's parameters. */
  boolean asksForColumns(Batch batch) {
    return clauses.stream().anyMatch(clause -> column(batch, clause.key) != null);
  }

  private RoaringBitmap inStates(Family.Share share, RoaringBitmap among, String states) {
    RoaringBitmap found = new RoaringBitmap();
    for (String state :
        Sets.newHashSet(Splitter.on(',').trimResults().split(states.toLowerCase(Locale.ROOT)))) {
      found.or(inState(share, among, state));
    }
    return found;
  }

  private RoaringBitmap inState(Family.Share share, RoaringBitmap among, String state) {
    Batch batch = share.batch();
    return switch (state) {
      case "succeeded" -> RoaringBitmap.and(among, batch.succeeded());
      case "failed" -> RoaringBitmap.and(among, batch.failed());
      case "flaky" -> RoaringBitmap.and(among, share.flaky());
      case "skipped" -> RoaringBitmap.and(among, batch.skipped());
      case "waived" -> RoaringBitmap.and(among, batch.waived());
      case "cancelled" -> batch.cancelledAmong(among);
      case "running" -> started(batch, among, Started::isRunning);
      case "queued" -> queued(batch, among, false);
      case "held" -> queued(batch, among, !partition.isHeld(batch.queue()));
      default -> new RoaringBitmap();
    };
  }

  private static RoaringBitmap queued(Batch batch, RoaringBitmap among, boolean heldOnly) {
    RoaringBitmap found =
        started(batch, among, job -> !job.isRunning() && (job.held() || !heldOnly));
    batch.pools().stream()
        .filter(pool -> pool.kind().held() || !heldOnly)
        .forEach(pool -> found.or(RoaringBitmap.and(among, pool.jobs())));
    return found;
  }

  private static RoaringBitmap started(Batch batch, RoaringBitmap among, Predicate<Started> test) {
    RoaringBitmap found = new RoaringBitmap();
    batch.startedAmong(among).stream().filter(test).forEach(job -> found.add(job.index));
    return found;
  }

  private RoaringBitmap withValues(Batch batch, RoaringBitmap among, Map<String, String> wanted) {
    RoaringBitmap found = among;
    for (var column : wanted.entrySet()) {
      String value = column.getValue();
      found =
          Parameters.having(
              batch.header().getSweep(),
              column.getKey(),
              value,
              found,
              (place, some) -> rows.pick(batch, place, value, some));
    }
    return found;
  }

  /** The column that a key names, if any. */
  private static @Nullable String column(Batch batch, String key) {
    SweepDefinition sweep = batch.header().getSweep();
    if (!key.equalsIgnoreCase("state") && isColumn(sweep, key)) {
      return key;
    }
    String rest = key.substring(Math.min(key.length(), PARAM.length()));
    return key.startsWith(PARAM) && isColumn(sweep, rest) ? rest : null;
  }

  private static boolean isColumn(SweepDefinition sweep, String key) {
    return sweep.getColumnsList().stream().anyMatch(key::equalsIgnoreCase)
        || sweep.getProductList().stream().anyMatch(axis -> key.equalsIgnoreCase(axis.getName()))
        || sweep.getOverridesMap().keySet().stream().anyMatch(key::equalsIgnoreCase);
  }

  private static @Nullable String label(Batch batch, String key) {
    String tag = Columns.lookUp(batch.spec().getTagsMap(), key);
    return tag == null && key.equalsIgnoreCase("name") ? batch.spec().getName() : tag;
  }
}
