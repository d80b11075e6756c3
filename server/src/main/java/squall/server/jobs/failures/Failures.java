package squall.server.jobs.failures;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static squall.server.call.Refusal.Kind.INVALID;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.core.failures.Causes;
import squall.core.failures.Groups;
import squall.core.failures.Traits;
import squall.core.model.BatchIds;
import squall.core.proto.Query;
import squall.core.proto.ScanQuery;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Indexes;
import squall.server.jobs.find.Scan;
import squall.server.jobs.find.SharedReads;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;

/**
 * Groups failed jobs by cause. It reads every one of them, in pages so small that the front's loop
 * is never held up, and compares each group with a sample of all the jobs that ended.
 */
public final class Failures {
  private static final List<String> STATES = List.of("failed", "waived", "flaky");
  private static final int DEFAULT_GROUPS = 20;
  private static final int MAX_GROUPS = 10_000;
  private static final int PAGE_JOBS = 256;
  private static final int PAGE_BYTES = 512 << 10;

  /** Enough to tell a share of a tenth from one of a fifth. */
  private static final int SAMPLE_JOBS = 500;

  private final Finder finder;
  private final SharedReads<Question, FailuresReply> reads = new SharedReads<>(this::read);

  /** Callers share a read only if they ask the same. */
  private record Question(Target target, FailuresRequest request) {}

  public Failures(Finder finder) {
    this.finder = finder;
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<FailuresReply>> group(FailuresRequest request) {
    Target target = Target.foldable(request.getSelector(), finder.partitionCount());
    List<String> asked = target.states().isEmpty() ? List.of("failed") : target.states();
    String[] states = asked.stream().filter(STATES::contains).toArray(String[]::new);
    if (states.length == 0) {
      throw INVALID.because(
          "Only jobs that are failed, waived or flaky are grouped. Name those, or no state.");
    }
    var _ = Checks.parsed(() -> Causes.of(request));
    int limit = Checks.pageSize(request.getLimit(), DEFAULT_GROUPS, MAX_GROUPS);
    FailuresRequest how = request.toBuilder().clearSelector().setLimit(limit).build();
    return () -> reads.get(new Question(target.inStates(states), how));
  }

  private CompletableFuture<FailuresReply> read(Question question) {
    return finder.resolve(question.target).thenCompose(target -> read(target, question.request));
  }

  private CompletableFuture<FailuresReply> read(Target target, FailuresRequest request) {
    Causes causes = Causes.of(request);
    int pageBytes = Math.min(PAGE_BYTES, causes.bytesAtOnce());
    Groups groups = new Groups(causes);
    Traits all = new Traits(SAMPLE_JOBS);
    LongSet passedInRerun = new LongOpenHashSet();
    Consumer<Job> selected =
        job -> {
          if (!groups.add(job)) {
            passedInRerun.add(identity(job));
          }
        };
    Consumer<Job> earlier =
        job -> {
          if (passedInRerun.remove(identity(job))) {
            groups.add(job.toBuilder().clearWaiver().build());
          }
        };
    CompletableFuture<Boolean> done = scan(target, pageBytes, selected);
    for (Target sweep : familyNewestFirst(target)) {
      done =
          done.thenCompose(
              _ ->
                  passedInRerun.isEmpty()
                      ? completedFuture(true)
                      : scan(sweep.inStates("failed", "flaky"), pageBytes, earlier));
    }
    return done.thenCompose(
            _ ->
                groups.isEmpty()
                    ? completedFuture(true)
                    : sample(target.inStates("succeeded", "failed"), all::add))
        .thenApply(_ -> groups.largest(request.getLimit(), all));
  }

  /** Where the failures are of jobs that passed in a rerun. */
  private List<Target> familyNewestFirst(Target target) {
    Stream<Long> family =
        Stream.concat(
            target.scope().getRerunsList().reversed().stream(), Stream.of(target.batch()));
    return target.withReruns()
        ? family.map(id -> Target.of(BatchIds.sweepText(id), finder.partitionCount())).toList()
        : List.of();
  }

  /** The same for a job and a rerun of it with the same parameters. */
  private static long identity(Job job) {
    return (long) job.getIndex() << Integer.SIZE
        | Integer.toUnsignedLong(job.getParamsMap().hashCode());
  }

  private CompletableFuture<Boolean> scan(Target target, int pageBytes, Consumer<Job> visitor) {
    Scan scan =
        new Scan(
            page -> Query.newBuilder().setList(page.setLimit(PAGE_JOBS).setLimitBytes(pageBytes)),
            reply -> reply.getJobsList().forEach(visitor));
    return finder.scan(target, scan).thenApply(_ -> true);
  }

  /** A sweep's sample is drawn from all of it, as its first jobs have only its first parameters. */
  private CompletableFuture<Boolean> sample(Target ended, Consumer<Job> visitor) {
    if (ended.isSweep()) {
      return Indexes.select(finder, ended)
          .thenCompose(all -> scan(ended.at(draw(ended.batch(), all)), PAGE_BYTES, visitor));
    }
    ScanQuery.Builder first =
        ScanQuery.newBuilder()
            .setScope(ended.scope())
            .setLimit(Math.ceilDiv(SAMPLE_JOBS, ended.partitions().size()))
            .setLimitBytes(PAGE_BYTES);
    return finder
        .askAll(ended, Query.newBuilder().setList(first).build())
        .thenApply(
            replies -> {
              replies.forEach(reply -> reply.getJobsList().forEach(visitor));
              return true;
            });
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
