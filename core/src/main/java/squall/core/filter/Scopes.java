package squall.core.filter;

import static com.google.common.base.Preconditions.checkArgument;
import static squall.api.Columns.fold;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import squall.api.Condition;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Selector;
import squall.core.model.BatchIds;
import squall.core.model.IndexRanges;
import squall.core.model.JobId;
import squall.core.proto.Filter;
import squall.core.proto.Scope;

/**
 * Selectors that have been checked, and whose keys are in lower case. Checks throw an
 * IllegalArgumentException for the user to read.
 */
public final class Scopes {
  public static final String FINALLY_FAILED = "finally_failed";

  public static final String IN_DOUBT = "in_doubt";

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
          "waived",
          FINALLY_FAILED,
          IN_DOUBT);

  static final String STATE = "state";
  static final String NAME = "name";

  /** Before a key, it names a column, even one that is called "state". */
  static final String PARAM = "param.";

  private Scopes() {}

  /** Empty if no job or sweep of a cluster with this many partitions could have its ID. */
  public static Optional<Scope> of(Selector selector, int partitions) {
    String id = selector.getId();
    checkArgument(
        id.isEmpty() || selector.getQueue().isEmpty(),
        "A selector has an `id` or a `queue`, not both.");
    JobId job = JobId.parse(id, partitions);
    long sweep = BatchIds.parseSweep(id, partitions).orElse(0);
    if (!id.isEmpty() && job == null && sweep == 0) {
      return Optional.empty();
    }
    checkArgument(
        !selector.getWithReruns() || sweep != 0, "Only a sweep has reruns. Give a sweep's ID.");
    checkArgument(
        selector.getIndexes().isEmpty() || sweep != 0,
        "`indexes` narrows a sweep. Give the sweep's ID with it.");
    Scope.Builder scope = Scope.newBuilder().setQueue(selector.getQueue());
    scope.setBatch(job == null ? sweep : job.batch()).setFilter(filter(selector));
    return Optional.of(job == null ? scope.build() : at(scope.build(), "" + job.index()));
  }

  /** The states that it asks for; none if it takes any. */
  public static List<String> states(Scope scope) {
    String states = scope.getFilter().getWhereOrDefault(STATE, "");
    return Splitter.on(',').omitEmptyStrings().splitToList(states);
  }

  /** Whether it takes or leaves out jobs by their state. */
  public static boolean isByState(Scope scope) {
    return keys(scope).anyMatch(STATE::equals);
  }

  /** Whether it asks about a column or a tag. */
  public static boolean hasOwnKeys(Scope scope) {
    return keys(scope).anyMatch(Scopes::isOwnKey);
  }

  /** The columns and tags by which it leaves jobs out. */
  public static List<String> sparingKeys(Scope scope) {
    Stream<String> keys = scope.getFilter().getWhereNotList().stream().map(Condition::getKey);
    return keys.filter(Scopes::isOwnKey).distinct().toList();
  }

  /** Whether a key names one of a job's columns or tags. */
  public static boolean has(Job job, String key) {
    Stream<String> columns =
        job.getParamsMap().keySet().stream().flatMap(name -> Stream.of(name, PARAM + name));
    return Stream.concat(columns, job.getSpec().getTagsMap().keySet().stream())
        .anyMatch(name -> fold(name).equals(key));
  }

  private static boolean isOwnKey(String key) {
    return !key.equals(STATE) && !key.equals(NAME);
  }

  /** The same, but in these states instead. */
  public static Scope inStates(Scope scope, String... states) {
    Filter.Builder filter = scope.getFilter().toBuilder().putWhere(STATE, String.join(",", states));
    return scope.toBuilder().setFilter(filter).build();
  }

  /** The same, with no conditions but those on states. */
  public static Scope statesOnly(Scope scope) {
    Filter all = scope.getFilter();
    Filter.Builder filter = Filter.newBuilder();
    if (all.containsWhere(STATE)) {
      filter.putWhere(STATE, all.getWhereOrThrow(STATE));
    }
    all.getWhereNotList().stream()
        .filter(not -> not.getKey().equals(STATE))
        .forEach(filter::addWhereNot);
    return scope.toBuilder().setFilter(filter).build();
  }

  /** The same, but at these indexes instead. */
  public static Scope at(Scope scope, String indexes) {
    return scope.toBuilder().setFilter(scope.getFilter().toBuilder().setIndexes(indexes)).build();
  }

  /** Of all its conditions. */
  public static Stream<String> keys(Scope scope) {
    Filter filter = scope.getFilter();
    return Stream.concat(
        filter.getWhereMap().keySet().stream(),
        filter.getWhereNotList().stream().map(Condition::getKey));
  }

  /** Against a sweep. A slip in a key would otherwise select nothing, and look like good news. */
  public static void checkKeys(Scope scope, List<String> columns, JobSpec spec) {
    List<String> known = new ArrayList<>(List.of(STATE, NAME));
    columns.forEach(name -> known.add(fold(name).equals(STATE) ? PARAM + name : name));
    known.addAll(new TreeMap<>(spec.getTagsMap()).keySet());
    for (String key : keys(scope).toList()) {
      checkArgument(
          Stream.concat(known.stream(), columns.stream().map(name -> PARAM + name))
              .anyMatch(choice -> fold(choice).equals(key)),
          "This sweep has no column or tag '%s'. Choose from: %s.",
          key,
          String.join(", ", known));
    }
  }

  private static Filter filter(Selector selector) {
    if (!selector.getIndexes().isEmpty()) {
      var _ = IndexRanges.parseNew(selector.getIndexes());
    }
    Map<String, String> where = new TreeMap<>();
    selector
        .getWhereMap()
        .forEach(
            (key, value) -> {
              boolean isNew = where.put(fold(key), checked(key, value)) == null;
              checkArgument(isNew, "`where` has the key '%s' twice.", fold(key));
            });
    Filter.Builder filter = Filter.newBuilder().setIndexes(selector.getIndexes());
    for (Condition not : selector.getWhereNotList()) {
      checkArgument(!not.getKey().isEmpty(), "A condition in `where_not` has no `key`.");
      filter
          .addWhereNotBuilder()
          .setKey(fold(not.getKey()))
          .setValue(checked(not.getKey(), not.getValue()));
    }
    return filter.putAllWhere(where).build();
  }

  private static String checked(String key, String value) {
    if (!fold(key).equals(STATE)) {
      return value;
    }
    List<String> states = Splitter.on(',').trimResults().splitToList(fold(value));
    for (String state : states) {
      checkArgument(
          STATES.contains(state),
          "'%s' is not a state. Choose from: %s.",
          state,
          String.join(", ", STATES));
    }
    return String.join(",", states);
  }
}
