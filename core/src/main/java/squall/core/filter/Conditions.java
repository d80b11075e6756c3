package squall.core.filter;

import static squall.core.filter.Scopes.PARAM;
import static squall.core.filter.Scopes.STATE;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Columns;
import squall.api.JobSpec;
import squall.core.model.IndexRanges;
import squall.core.proto.Filter;

/** A filter, ready to pick jobs from any set. */
public final class Conditions {
  private final List<Clause> clauses = new ArrayList<>();
  private final @Nullable RoaringBitmap indexes;

  private record Clause(String key, String value, boolean negated) {}

  public Conditions(Filter filter) {
    filter.getWhereMap().forEach((key, value) -> clauses.add(new Clause(key, value, false)));
    filter
        .getWhereNotList()
        .forEach(not -> clauses.add(new Clause(not.getKey(), not.getValue(), true)));
    indexes = filter.getIndexes().isEmpty() ? null : IndexRanges.parse(filter.getIndexes());
  }

  /**
   * Those of some of a set's jobs that pass. Columns are read last, and only for the rest. Callers
   * must not change the result.
   *
   * @param flaky those of its jobs that count as flaky, which a {@link Fold} may have added to
   */
  public RoaringBitmap pick(JobSet set, RoaringBitmap among, RoaringBitmap flaky) {
    RoaringBitmap picked = narrow(among);
    List<Map.Entry<String, String>> wanted = new ArrayList<>();
    Map<String, Set<String>> spared = new LinkedHashMap<>();
    for (Clause clause : clauses) {
      String column = column(set, clause.key);
      if (column != null && clause.negated) {
        spared.computeIfAbsent(column, _ -> new HashSet<>()).add(clause.value);
      } else if (column != null) {
        wanted.add(Map.entry(column, clause.value));
      } else if (!picked.isEmpty()) {
        RoaringBitmap equal = equal(set, picked, flaky, clause);
        picked = clause.negated ? RoaringBitmap.andNot(picked, equal) : equal;
      }
    }
    for (var column : wanted) {
      if (!picked.isEmpty()) {
        picked = set.perhapsWithValue(column.getKey(), column.getValue(), picked);
      }
    }
    for (var column : spared.entrySet()) {
      if (!picked.isEmpty()) {
        RoaringBitmap equal = set.withAnyValue(column.getKey(), column.getValue(), picked);
        picked = RoaringBitmap.andNot(picked, equal);
      }
    }
    return picked;
  }

  /** Those of some indexes that it names, whatever else it asks of their jobs. */
  public RoaringBitmap narrow(RoaringBitmap among) {
    return indexes == null ? among : RoaringBitmap.and(among, indexes);
  }

  /** The least index from this one on that it may pick, or -1. */
  public long nextIndex(int least) {
    return indexes == null ? least : indexes.nextValue(least);
  }

  /** Whether picking from this set looks at each job's parameters. */
  public boolean asksForColumns(JobSet set) {
    return clauses.stream().anyMatch(clause -> column(set, clause.key) != null);
  }

  private static RoaringBitmap equal(
      JobSet set, RoaringBitmap among, RoaringBitmap flaky, Clause clause) {
    if (!clause.key.equalsIgnoreCase(STATE)) {
      return set.withLabels(job -> clause.value.equals(label(job, clause.key)), among);
    }
    RoaringBitmap found = new RoaringBitmap();
    String states = clause.value.toLowerCase(Locale.ROOT);
    for (String state : Sets.newHashSet(Splitter.on(',').trimResults().split(states))) {
      found.or(state.equals("flaky") ? RoaringBitmap.and(among, flaky) : set.inState(state, among));
    }
    return found;
  }

  /** The column that a key names, if any. */
  private static @Nullable String column(JobSet set, String key) {
    if (!key.equalsIgnoreCase(STATE) && set.hasColumn(key)) {
      return key;
    }
    String rest = key.substring(Math.min(key.length(), PARAM.length()));
    return key.startsWith(PARAM) && set.hasColumn(rest) ? rest : null;
  }

  private static @Nullable String label(JobSpec job, String key) {
    String tag = Columns.lookUp(job.getTagsMap(), key);
    return tag == null && key.equalsIgnoreCase(Scopes.NAME) ? job.getName() : tag;
  }
}
