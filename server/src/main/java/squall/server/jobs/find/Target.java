package squall.server.jobs.find;

import static squall.core.query.Selection.PARAM;
import static squall.core.query.Selection.STATES;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Condition;
import squall.api.Selector;
import squall.core.model.BatchIds;
import squall.core.model.IndexRanges;
import squall.core.model.JobId;
import squall.core.proto.BatchHeader;
import squall.core.proto.Filter;
import squall.core.proto.Scope;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;

/**
 * A selector that has been checked, in the terms of the partitions: one job, a sweep, a queue or
 * everything. The keys of its filter are in lower case.
 *
 * @param job set if it names one job
 * @param withReruns whether it folds in a sweep's reruns, which {@link Finder#resolve} then finds
 * @param partitions those that may hold its jobs
 */
public record Target(
    Scope scope, @Nullable JobId job, boolean withReruns, List<Integer> partitions) {
  private static final String STATE = "state";
  private static final String NAME = "name";
  private static final int MAX_CONDITIONS = 64;

  /** Any thread may call this. It reads nothing, so what it names may not exist. */
  public static Target of(Selector selector, int partitionCount) {
    if (selector.getWithReruns()) {
      throw INVALID.because("`with_reruns` is only for counting, listing, failures and waivers.");
    }
    return foldable(selector, partitionCount);
  }

  /** The same, for a call that can fold in a sweep's reruns. */
  public static Target foldable(Selector selector, int partitionCount) {
    String id = selector.getId();
    if (!id.isEmpty() && !selector.getQueue().isEmpty()) {
      throw INVALID.because("A selector has an `id` or a `queue`, not both.");
    }
    Checks.name("the queue's name", selector.getQueue());
    JobId job = JobId.parse(id, partitionCount);
    long sweep = job != null || id.isEmpty() ? 0 : sweepId(id, partitionCount);
    if (selector.getWithReruns() && sweep == 0) {
      throw INVALID.because("Only a sweep has reruns. Give a sweep's ID.");
    }
    Filter.Builder filter = filter(selector, sweep != 0);
    Scope.Builder scope = Scope.newBuilder().setQueue(selector.getQueue());
    if (job == null) {
      scope.setBatch(sweep).setFilter(filter);
      return new Target(
          scope.build(), null, selector.getWithReruns(), holders(sweep, partitionCount));
    }
    scope.setBatch(job.batch()).setFilter(filter.setIndexes(Integer.toString(job.index())));
    return new Target(scope.build(), job, false, List.of(job.partition(partitionCount)));
  }

  public static Target of(String id, int partitionCount) {
    if (id.isEmpty()) {
      throw INVALID.because("The `id` is empty. Name a job or a sweep.");
    }
    return of(Selector.newBuilder().setId(id).build(), partitionCount);
  }

  /** The partitions that hold a batch, or with 0 all of them. */
  public static List<Integer> holders(long batch, int partitionCount) {
    return batch == 0 || BatchIds.isSpread(batch)
        ? IntStream.range(0, partitionCount).boxed().toList()
        : List.of(BatchIds.home(batch));
  }

  /** 0 unless it names a job or a sweep. */
  public long batch() {
    return scope.getBatch();
  }

  public boolean isSweep() {
    return job == null && batch() != 0;
  }

  /** The job or sweep that it names, or empty. */
  public String id() {
    return job != null ? job.toString() : isSweep() ? BatchIds.sweepText(batch()) : "";
  }

  /** Whether it takes all the jobs of what it names. */
  public boolean isWhole() {
    Filter filter = scope.getFilter();
    return keys().findAny().isEmpty() && (job != null || filter.getIndexes().isEmpty());
  }

  /** The states that it asks for; none if it takes any. */
  public List<String> states() {
    String states = scope.getFilter().getWhereOrDefault(STATE, "");
    return Splitter.on(',').omitEmptyStrings().splitToList(states);
  }

  /** Whether it takes or leaves out jobs by their state. */
  public boolean isByState() {
    return keys().anyMatch(STATE::equals);
  }

  /** The same, but in these states instead. */
  public Target inStates(String... states) {
    Filter.Builder filter = scope.getFilter().toBuilder().putWhere(STATE, String.join(",", states));
    return with(scope.toBuilder().setFilter(filter));
  }

  /** The same, but at these indexes instead. */
  public Target at(String indexes) {
    Filter.Builder filter = scope.getFilter().toBuilder().setIndexes(indexes);
    return with(scope.toBuilder().setFilter(filter));
  }

  /** The same, without the jobs of sweeps if so asked. Only a listing heeds it. */
  public Target outsideSweeps(boolean outside) {
    return with(scope.toBuilder().setOutsideSweeps(outside));
  }

  /** The same, in only every so many of its partitions. There may be none. */
  public Target stripe(int stripe, int stripes) {
    List<Integer> some = partitions.stream().filter(p -> p % stripes == stripe).toList();
    return new Target(scope, job, withReruns, some);
  }

  /** The same, with the sweeps that descend from it. One home numbers them all, in order. */
  Target folding(List<Long> reruns) {
    return with(scope.toBuilder().addAllReruns(reruns.stream().sorted().distinct().toList()));
  }

  private Target with(Scope.Builder changed) {
    return new Target(changed.build(), job, withReruns, partitions);
  }

  /** Whether it asks about a column or a tag. */
  boolean hasOwnKeys() {
    return keys().anyMatch(key -> !key.equals(STATE) && !key.equals(NAME));
  }

  private Stream<String> keys() {
    Filter filter = scope.getFilter();
    return Stream.concat(
        filter.getWhereMap().keySet().stream(),
        filter.getWhereNotList().stream().map(Condition::getKey));
  }

  /** A slip in a key would otherwise select nothing, and look like good news. */
  void checkKeys(BatchHeader sweep) {
    List<String> known = new ArrayList<>(List.of(STATE, NAME));
    List<String> columns = sweep.getSweep().getColumnsList();
    columns.forEach(name -> known.add(lower(name).equals(STATE) ? PARAM + name : name));
    known.addAll(new TreeMap<>(sweep.getSpec().getTagsMap()).keySet());
    for (String key : keys().toList()) {
      if (Stream.concat(known.stream(), columns.stream().map(name -> PARAM + name))
          .noneMatch(choice -> lower(choice).equals(key))) {
        throw INVALID.because(
            Checks.abridge(
                "This sweep has no column or tag %s. Choose from: %s."
                    .formatted(quote(key), String.join(", ", known))));
      }
    }
  }

  private static long sweepId(String id, int partitionCount) {
    return BatchIds.parseSweep(id, partitionCount).orElseThrow(() -> Refusal.noSuchJob(id));
  }

  private static Filter.Builder filter(Selector selector, boolean ofSweep) {
    if (!selector.getIndexes().isEmpty()) {
      if (!ofSweep) {
        throw INVALID.because("`indexes` narrows a sweep. Give the sweep's ID with it.");
      }
      var _ = Checks.parsed(() -> IndexRanges.parse(selector.getIndexes()));
    }
    Checks.atMost(
        "Conditions in `where`",
        selector.getWhereCount() + selector.getWhereNotCount(),
        MAX_CONDITIONS);
    Map<String, String> where = new TreeMap<>();
    selector
        .getWhereMap()
        .forEach(
            (key, value) -> {
              if (where.put(lower(key), checked(key, value)) != null) {
                throw INVALID.because("`where` has the key " + quote(lower(key)) + " twice.");
              }
            });
    Filter.Builder filter = Filter.newBuilder().setIndexes(selector.getIndexes());
    for (Condition not : selector.getWhereNotList()) {
      if (not.getKey().isEmpty()) {
        throw INVALID.because("A condition in `where_not` has no `key`.");
      }
      filter
          .addWhereNotBuilder()
          .setKey(lower(not.getKey()))
          .setValue(checked(not.getKey(), not.getValue()));
    }
    return filter.putAllWhere(where);
  }

  private static String checked(String key, String value) {
    return lower(key).equals(STATE) ? states(value) : value;
  }

  private static String states(String text) {
    List<String> states = Splitter.on(',').trimResults().splitToList(lower(text));
    for (String state : states) {
      if (!STATES.contains(state)) {
        throw INVALID.because(
            "%s is not a state. Choose from: %s."
                .formatted(quote(state), String.join(", ", STATES)));
      }
    }
    return String.join(",", states);
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
