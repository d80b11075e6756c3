package squall.cli.exports;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.FailedAttempts;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.output.JobText;
import squall.cli.output.Text;
import squall.cli.select.Selectors;
import squall.core.filter.Conditions;
import squall.core.filter.Fold;
import squall.core.filter.Scopes;
import squall.core.model.BatchIds;
import squall.core.proto.Scope;

/**
 * What one command needs of an export: every sweep, and the jobs of the ID or queue that it names.
 */
final class Excerpt implements ExportFile.Visitor {
  private final Spool spool;
  private final Predicate<FieldDescriptor> fields;
  private final Map<String, Sweep> sweeps = new HashMap<>();

  /** By sweep: each job's index, above its number in the spool. */
  private final Map<String, ImmutableLongArray.Builder> places = new HashMap<>();

  private final Map<String, long[]> sortedPlaces = new HashMap<>();
  private final Map<String, StateIndex> statesBySweep = new HashMap<>();
  private final RoaringBitmap unsettled = new RoaringBitmap();
  private final Multiset<String> jobsBySweep = HashMultiset.create();
  private final Multiset<String> cancelledBySweep = HashMultiset.create();

  private Selector asked;
  private Selector exported = Selector.getDefaultInstance();
  private @Nullable Set<String> family;
  private long madeMs;
  private long unfinished;
  private boolean lacksFailedAfter;
  private boolean lacksFailuresBeforeCancels;
  private boolean marksSkipsOnlyBySweep;
  private boolean lacksAttemptsReports;
  private @Nullable String lackingCases;

  Excerpt(Selector asked, Spool spool, Predicate<FieldDescriptor> fields) {
    this.asked = asked;
    this.spool = spool;
    this.fields = fields;
  }

  @Override
  public boolean wants(FieldDescriptor field) {
    return fields.test(field);
  }

  @Override
  public void header(Selector selector, long atMs) {
    exported = selector;
    madeMs = atMs;
    if (asked.getId().isEmpty() && asked.getQueue().isEmpty()) {
      asked = exported.toBuilder().mergeFrom(asked).build();
      if (asked.getWithReruns() && !Ids.isSweep(asked.getId())) {
        throw CliException.usage(
            "This needs the export of one sweep. Write one with: squall export SWEEP --out FILE");
      }
    }
  }

  @Override
  public void apiLevel(int level) {
    lacksFailuresBeforeCancels = level < 2;
    marksSkipsOnlyBySweep = level < 5;
    lacksAttemptsReports = level >= 2 && level < 4;
  }

  @Override
  public void sweep(Sweep sweep) {
    sweeps.put(sweep.getId(), sweep);
    family = null;
  }

  @Override
  public void job(Job written) throws IOException {
    Job job = withSkippedFailure(written);
    String sweep = Ids.sweepOf(job.getId());
    boolean wanted =
        asked.getId().isEmpty()
            ? isInAskedQueue(job.getSpec())
            : asked.getId().equals(job.getId()) || family().contains(sweep);
    if (wanted) {
      long place = (long) job.getIndex() << Integer.SIZE | spool.add(job);
      if (job.hasIndex() && !asked.getId().isEmpty()) {
        places.computeIfAbsent(sweep, _ -> ImmutableLongArray.builder()).add(place);
        statesOf(sweep).add(job);
        if (job.getUnsettled()) {
          unsettled.add(job.getIndex());
        }
      }
      if (job.hasIndex()) {
        jobsBySweep.add(sweep);
        cancelledBySweep.add(sweep, job.getState() == JobState.JOB_STATE_CANCELLED ? 1 : 0);
      }
      if (lacksAttemptsReports && FailedAttempts.anyWithoutCases(job)) {
        lackingCases = job.getId();
      }
      unfinished += JobCounts.hasEnded(job) && !job.getUnsettled() ? 0 : 1;
    }
  }

  /** If only its sweep says that some skip hid a failure, each of its skips may be that one. */
  private Job withSkippedFailure(Job job) {
    Sweep sweep =
        marksSkipsOnlyBySweep && job.getResult().getSkipped()
            ? sweeps.get(Ids.sweepOf(job.getId()))
            : null;
    return sweep != null && sweep.getSkippedFailure()
        ? job.toBuilder().setSkippedFailure(true).build()
        : job;
  }

  @Override
  public void lacksFailedAfter() {
    lacksFailedAfter = true;
  }

  private boolean isInAskedQueue(JobSpec spec) {
    return asked.getQueue().isEmpty() || asked.getQueue().equals(JobText.queue(spec));
  }

  /** What the file lacks of the sweeps that were asked about, though its selector takes it. */
  Optional<String> gap() {
    for (String sweep : jobsBySweep.elementSet()) {
      Sweep line = sweeps.get(sweep);
      if (line == null) {
        return Optional.of("it has jobs of " + sweep + ", but not that sweep");
      }
      if (marksSkipsOnlyBySweep && line.getSkippedFailure() && line.getSkipped() == 0) {
        return Optional.of("an older command left out which pass of " + sweep + " is in doubt");
      }
    }
    if (Selectors.isNarrowed(exported) || Selectors.isOneJob(exported)) {
      return Optional.empty();
    }
    return sweeps.values().stream()
        .filter(
            sweep ->
                asked.getId().isEmpty()
                    ? isInAskedQueue(sweep.getJob())
                    : family().contains(sweep.getId()))
        .filter(sweep -> jobsBySweep.count(sweep.getId()) != sweep.getTotal())
        .findFirst()
        .map(
            sweep ->
                "%s has %s, and it holds %s"
                    .formatted(
                        sweep.getId(),
                        Text.count(sweep.getTotal(), "job"),
                        Text.count(jobsBySweep.count(sweep.getId()))));
  }

  /**
   * A sweep whose cancelled jobs may have failures that the file lacks, and that would stand over
   * other runs. Its line tells of those, unless the cancel came after that was written.
   */
  Optional<String> lackingFailures() {
    if (!lacksFailuresBeforeCancels || family().size() == 1) {
      return Optional.empty();
    }
    return sweeps.values().stream()
        .filter(
            sweep ->
                sweep.getNotesList().contains(Fold.CANCELLED_AFTER_FAILURE)
                    || cancelledBySweep.count(sweep.getId()) > sweep.getCancelled())
        .map(Sweep::getId)
        .filter(family()::contains)
        .findFirst();
  }

  /** A job with a failed attempt whose cases the command of 0.5.0 may have left out. */
  Optional<String> lackingCases() {
    return Optional.ofNullable(lackingCases);
  }

  /** With the export's own selector, if it named no ID or queue. */
  Selector asked() {
    return asked;
  }

  Selector exported() {
    return exported;
  }

  long madeMs() {
    return madeMs;
  }

  long unfinished() {
    return unfinished;
  }

  @Nullable Sweep findSweep(String id) {
    return sweeps.get(id);
  }

  /** The ID that was asked for, and if they were, its reruns and theirs. */
  Set<String> family() {
    if (family == null) {
      family = new LinkedHashSet<>();
      Traverser.forGraph(this::reruns).breadthFirst(asked.getId()).forEach(family::add);
    }
    return family;
  }

  /** A sweep's jobs come by index, and others in the file's order. */
  Stream<Job> select(Scope scope) {
    if (!BatchIds.isSweep(scope.getBatch())) {
      // Only a scope of one job has indexes here, and the spool then holds no other.
      Conditions conditions = new Conditions(scope.getFilter().toBuilder().clearIndexes().build());
      return IntStream.range(0, spool.size())
          .mapToObj(spool::get)
          .mapMulti((job, out) -> pick(List.of(job), conditions).forEach(out));
    }
    RoaringBitmap indexes = contested(scope);
    inAskedStates(scope).forEach(kind -> indexes.or(kind.indexes()));
    return select(scope, indexes);
  }

  /** Gives each selected job's counts and index, in any order, and reads as few jobs as it can. */
  void forEachState(Scope scope, ObjIntConsumer<Counts> each) {
    ObjIntConsumer<Counts> visitor =
        (counts, index) -> {
          boolean waits = scope.getRerunsCount() > 0 && unsettled.contains(index);
          boolean passes = JobCounts.allSucceeded(counts);
          each.accept(waits && passes ? JobCounts.undecided(1) : counts, index);
        };
    Consumer<Job> byJob = job -> visitor.accept(JobCounts.of(job), job.getIndex());
    if (!BatchIds.isSweep(scope.getBatch())
        || Scopes.keys(scope).count() != Scopes.keys(Scopes.statesOnly(scope)).count()) {
      select(scope).forEach(byJob);
      return;
    }
    RoaringBitmap contested = contested(scope);
    select(scope, contested).forEach(byJob);
    Conditions conditions = new Conditions(scope.getFilter());
    for (StateIndex.Kind kind : inAskedStates(scope)) {
      conditions.narrow(RoaringBitmap.andNot(kind.indexes(), contested)).stream()
          .forEach(index -> visitor.accept(kind.counts(), index));
    }
  }

  /** The indexes at which another run than the sweep's own may stand. */
  private RoaringBitmap contested(Scope scope) {
    RoaringBitmap indexes = statesOf(BatchIds.sweepText(scope.getBatch())).repeated.clone();
    scope.getRerunsList().forEach(rerun -> indexes.or(statesOf(BatchIds.sweepText(rerun)).all));
    return indexes;
  }

  private List<StateIndex.Kind> inAskedStates(Scope scope) {
    return statesOf(BatchIds.sweepText(scope.getBatch()))
        .passing(new Conditions(Scopes.statesOnly(scope).getFilter()));
  }

  private StateIndex statesOf(String sweep) {
    return statesBySweep.computeIfAbsent(sweep, _ -> new StateIndex());
  }

  private Stream<Job> select(Scope scope, RoaringBitmap indexes) {
    Conditions conditions = new Conditions(scope.getFilter());
    List<long[]> members =
        Stream.concat(Stream.of(scope.getBatch()), scope.getRerunsList().stream())
            .map(batch -> sortedPlaces.computeIfAbsent(BatchIds.sweepText(batch), this::sort))
            .toList();
    return Streams.stream(conditions.narrow(indexes))
        .mapMulti((index, out) -> pick(runsAt(index, members), conditions).forEach(out));
  }

  /** Of the runs at one index, oldest first: those that stand and pass, as a cluster lists them. */
  private List<Job> pick(List<Job> runs, Conditions conditions) {
    List<OneJob> members = Lists.transform(runs, job -> new OneJob(job, columnsOf(job)));
    if (runs.size() <= 1) {
      return runs.isEmpty() || members.getFirst().passes(conditions) ? runs : List.of();
    }
    SortedMap<Integer, Job> byFirstRun = new TreeMap<>();
    for (Fold.Standing<OneJob> run : Fold.of(members, members.getFirst().all())) {
      if (!conditions.pick(run.member(), run.jobs(), run.flaky()).isEmpty()) {
        Job job = run.member().job();
        byFirstRun.put(
            Fold.byFirstRun(members, run.member(), run.jobs()).firstKey(),
            run.flaky().isEmpty() ? job : job.toBuilder().setFlaky(true).build());
      }
    }
    return List.copyOf(byFirstRun.values());
  }

  private List<String> columnsOf(Job job) {
    Sweep sweep = sweeps.get(Ids.sweepOf(job.getId()));
    return sweep == null ? List.of() : sweep.getColumnsList();
  }

  private List<Job> runsAt(int index, List<long[]> members) {
    List<Job> runs = new ArrayList<>();
    for (long[] member : members) {
      int found = Arrays.binarySearch(member, (long) index << Integer.SIZE);
      int at = found < 0 ? ~found : found;
      if (at < member.length && indexOf(member[at]) == index) {
        runs.add(spool.get((int) member[at]));
      }
    }
    return lacksFailedAfter ? FailureOrder.byTime(runs) : runs;
  }

  private long[] sort(String sweep) {
    long[] sorted = places.getOrDefault(sweep, ImmutableLongArray.builder()).build().toArray();
    places.remove(sweep);
    Arrays.sort(sorted);
    return sorted;
  }

  private List<String> reruns(String id) {
    Sweep sweep = Objects.requireNonNullElse(sweeps.get(id), Sweep.getDefaultInstance());
    return asked.getWithReruns() ? sweep.getRerunsList() : List.of();
  }

  private static int indexOf(long place) {
    return (int) (place >>> Integer.SIZE);
  }
}
