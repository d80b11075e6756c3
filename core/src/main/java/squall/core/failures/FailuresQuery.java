package squall.core.failures;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.core.filter.Scopes;
import squall.core.model.BatchIds;
import squall.core.proto.Scope;

/**
 * One request to group failed jobs by cause. It reads every one of them, and compares each group
 * with a sample of all the jobs that ended.
 */
public final class FailuresQuery {
  private static final List<String> STATES = List.of("failed", "waived", "flaky");
  private static final int DEFAULT_GROUPS = 20;
  private static final int MAX_GROUPS = 10_000;

  /** Enough to tell a share of a tenth from one of a fifth. */
  private static final int SAMPLE_JOBS = 500;

  /** Where the jobs are. Its visitors are called one at a time. */
  public interface Jobs {
    /** Visits them all, and if it can, no more than this many bytes of them at a stretch. */
    CompletableFuture<?> each(Scope scope, int bytesAtOnce, Consumer<Job> visitor);

    /** Visits about this many. */
    CompletableFuture<?> some(Scope scope, int count, Consumer<Job> visitor);

    /** Of a sweep. */
    CompletableFuture<RoaringBitmap> indexes(Scope scope);

    /** When each machine was last found broken, if that is known. */
    default CompletableFuture<Map<String, Long>> brokenMachines() {
      return completedFuture(Map.of());
    }
  }

  private final Jobs jobs;
  private final Causes causes;
  private final FailureGroups groups;
  private final BrokenMachineFailures onBroken;
  private final Roaring64NavigableMap passedInRerun = new Roaring64NavigableMap();

  private FailuresQuery(Jobs jobs, Causes causes, Map<String, Long> brokenAtMs) {
    onBroken = new BrokenMachineFailures(brokenAtMs);
    this.jobs = jobs;
    this.causes = causes;
    groups = new FailureGroups(causes);
  }

  /** Throws an IllegalArgumentException, for the user to read, if the request is bad. */
  public static void check(Scope scope, FailuresRequest request) {
    checkArgument(
        states(scope).length > 0,
        "Only jobs that are failed, waived or flaky are grouped. Name those, or no state.");
    var _ = Causes.of(request);
  }

  /** For a request that has been checked. The scope takes the place of its selector. */
  public static CompletableFuture<FailuresReply> answer(
      Jobs jobs, Scope scope, FailuresRequest request) {
    long asked = Integer.toUnsignedLong(request.getLimit());
    int limit = asked == 0 ? DEFAULT_GROUPS : (int) Math.min(MAX_GROUPS, asked);
    return jobs.brokenMachines()
        .thenCompose(
            broken -> new FailuresQuery(jobs, Causes.of(request), broken).answer(scope, limit));
  }

  private CompletableFuture<FailuresReply> answer(Scope scope, int limit) {
    Scope asked = Scopes.inStates(scope, states(scope));
    CompletableFuture<Boolean> done = each(asked, job -> add(job, scope.getRerunsCount() > 0));
    // Here are the failures of jobs that passed in a rerun, newest first.
    for (long sweep :
        Stream.concat(scope.getRerunsList().reversed().stream(), Stream.of(scope.getBatch()))
            .toList()) {
      Scope failed = Scopes.inStates(Scope.newBuilder().setBatch(sweep).build(), "failed", "flaky");
      done = done.thenCompose(_ -> explain(failed, this::addEarlier));
    }
    done = done.thenCompose(_ -> explain(asked, groups::addUnexplained));
    CommonTraits all = new CommonTraits(SAMPLE_JOBS);
    Scope ended = Scopes.inStates(scope, "succeeded", "failed");
    return done.thenCompose(_ -> groups.isEmpty() ? completedFuture(true) : sample(ended, all::add))
        .thenApply(
            _ ->
                groups.largest(limit, all).toBuilder()
                    .addAllBrokenMachines(onBroken.largest())
                    .build());
  }

  private void add(Job job, boolean hasReruns) {
    onBroken.add(job);
    if (groups.add(job)) {
      return;
    }
    if (hasReruns) {
      passedInRerun.addLong(identity(job));
    } else {
      groups.addUnexplained(job);
    }
  }

  private void addEarlier(Job job) {
    if (groups.add(job.toBuilder().clearWaiver().build())) {
      passedInRerun.removeLong(identity(job));
    }
  }

  /** Visits the runs in a scope of those flaky jobs whose failure has not been found yet. */
  private CompletableFuture<Boolean> explain(Scope scope, Consumer<Job> visitor) {
    if (passedInRerun.isEmpty()) {
      return completedFuture(true);
    }
    return each(
        scope,
        job -> {
          if (passedInRerun.contains(identity(job))) {
            visitor.accept(job);
          }
        });
  }

  private CompletableFuture<Boolean> each(Scope scope, Consumer<Job> visitor) {
    return jobs.each(scope, causes.bytesAtOnce(), visitor).thenApply(_ -> true);
  }

  /** A sweep's sample is drawn from all of it, as its first jobs have only its first parameters. */
  private CompletableFuture<Boolean> sample(Scope ended, Consumer<Job> visitor) {
    if (!BatchIds.isSweep(ended.getBatch())) {
      return jobs.some(ended, SAMPLE_JOBS, visitor).thenApply(_ -> true);
    }
    return jobs.indexes(ended)
        .thenCompose(all -> each(Scopes.at(ended, draw(ended.getBatch(), all)), visitor));
  }

  private static String[] states(Scope scope) {
    List<String> asked = Scopes.states(scope).isEmpty() ? List.of("failed") : Scopes.states(scope);
    return asked.stream().filter(STATES::contains).toArray(String[]::new);
  }

  /** The same for a job and a rerun of it with the same parameters. */
  private static long identity(Job job) {
    return (long) job.getIndex() << Integer.SIZE
        | Integer.toUnsignedLong(job.getParamsMap().hashCode());
  }

  /** Seeded by the sweep, so that the same state gives the same answer. */
  private static String draw(long sweep, RoaringBitmap indexes) {
    int count = indexes.getCardinality();
    IntStream ranks =
        count <= SAMPLE_JOBS
            ? IntStream.range(0, count)
            : new SplittableRandom(sweep).ints(SAMPLE_JOBS, 0, count);
    return ranks.mapToObj(rank -> Integer.toString(indexes.select(rank))).collect(joining(","));
  }
}
