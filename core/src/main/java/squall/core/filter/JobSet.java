package squall.core.filter;

import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobSpec;
import squall.core.model.Materials;

/** Jobs that were submitted together, known by their indexes. All that a filter asks of them. */
public interface JobSet {
  /** Callers must not change the result. */
  RoaringBitmap all();

  /** What they share. */
  JobSpec spec();

  default Materials materials() {
    return Materials.of(spec());
  }

  /** Those whose name and tags pass a test. Callers must not change the result. */
  default RoaringBitmap withLabels(Predicate<JobSpec> test, RoaringBitmap among) {
    return test.test(spec()) ? among : new RoaringBitmap();
  }

  /** In any letter case. */
  boolean hasColumn(String name);

  /** Parameters that all its jobs have alike, among them any that a rerun has set. */
  Map<String, String> overrides();

  RoaringBitmap withValue(String column, String value, RoaringBitmap among);

  /** Those that have any of these values. */
  default RoaringBitmap withAnyValue(String column, Set<String> values, RoaringBitmap among) {
    return RoaringBitmap.or(values.stream().map(one -> withValue(column, one, among)).iterator());
  }

  /**
   * As {@link #withValue}, and the jobs that were cancelled since their rows are lost. They may
   * have had any value, and a gate on some value must not pass without them.
   */
  RoaringBitmap perhapsWithValue(String column, String value, RoaringBitmap among);

  /** Those that were cancelled as {@link Fold#LOST}. */
  RoaringBitmap lost(RoaringBitmap among);

  /** Those that were cancelled after a failure. */
  RoaringBitmap cancelledAfterFailure(RoaringBitmap among);

  /** The ID of their sweep, if they have one. */
  String sweep();

  /** Those that passed or failed when a newer sweep of their family already had a result there. */
  RoaringBitmap failedAfter(String newer, RoaringBitmap among);

  /** The state is one of {@link Scopes#STATES}. Any other gives none. */
  RoaringBitmap inState(String state, RoaringBitmap among);
}
