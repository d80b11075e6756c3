package squall.server.jobs.find;

import static squall.server.call.Refusal.Kind.INVALID;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Selector;
import squall.core.filter.Scopes;
import squall.core.model.BatchIds;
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
 * @param withReruns whether it folds in a sweep's reruns, which {@link Finder#read} then finds
 * @param partitions those that may hold its jobs
 */
public record Target(
    Scope scope, @Nullable JobId job, boolean withReruns, List<Integer> partitions) {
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
    Checks.name("the queue's name", selector.getQueue());
    Checks.atMost(
        "Conditions in `where`",
        selector.getWhereCount() + selector.getWhereNotCount(),
        MAX_CONDITIONS);
    Scope scope =
        Checks.parsed(() -> Scopes.of(selector, partitionCount))
            .orElseThrow(() -> Refusal.noSuchJob(id));
    JobId job = JobId.parse(id, partitionCount);
    List<Integer> partitions =
        job == null
            ? holders(scope.getBatch(), partitionCount)
            : List.of(job.partition(partitionCount));
    return new Target(scope, job, selector.getWithReruns(), partitions);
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
    return Scopes.keys(scope).findAny().isEmpty()
        && filter.getOwner().isEmpty()
        && (job != null || filter.getIndexes().isEmpty());
  }

  /** The states that it asks for; none if it takes any. */
  public List<String> states() {
    return Scopes.states(scope);
  }

  /** Whether it takes or leaves out jobs by their state. */
  public boolean isByState() {
    return Scopes.isByState(scope);
  }

  /** The same, but in these states instead. */
  public Target inStates(String... states) {
    return with(Scopes.inStates(scope, states));
  }

  /** The same, without the jobs of sweeps if so asked. Only a listing heeds it. */
  public Target outsideSweeps(boolean outside) {
    return with(scope.toBuilder().setOutsideSweeps(outside).build());
  }

  /** The same, but only what this owner submitted, unless that is empty. */
  public Target ownedBy(String owner) {
    return with(scope.toBuilder().setFilter(scope.getFilter().toBuilder().setOwner(owner)).build());
  }

  /** The same, in only every so many of its partitions. There may be none. */
  public Target stripe(int stripe, int stripes) {
    List<Integer> some = partitions.stream().filter(p -> p % stripes == stripe).toList();
    return new Target(scope, job, withReruns, some);
  }

  /** The same, with the sweeps that descend from it. One home numbers them all, in order. */
  Target folding(List<Long> reruns) {
    return with(
        scope.toBuilder().addAllReruns(reruns.stream().sorted().distinct().toList()).build());
  }

  /** Other jobs in the same partitions. */
  public Target with(Scope other) {
    return new Target(other, job, withReruns, partitions);
  }

  /** Whether it asks about a column or a tag. */
  boolean hasOwnKeys() {
    return Scopes.hasOwnKeys(scope);
  }

  void checkKeys(BatchHeader sweep) {
    List<String> columns = sweep.getSweep().getColumnsList();
    Checks.passes(() -> Scopes.checkKeys(scope, columns, sweep.getSpec()));
  }
}
