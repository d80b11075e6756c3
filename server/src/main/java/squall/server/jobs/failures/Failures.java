package squall.server.jobs.failures;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.core.JobId;
import squall.core.proto.Query;
import squall.core.proto.ScanQuery;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Indexes;
import squall.server.jobs.find.JobFetch;
import squall.server.jobs.find.Scan;
import squall.server.jobs.find.SharedReads;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;

/**
 * Groups failed jobs by cause. It reads every one of them, in pages so small that the front's loop
 * is never held up, and compares each group with a sample of all the jobs that ended.
 */
public final class Failures {
  private static final int DEFAULT_GROUPS = 20;
  private static final int MAX_GROUPS = 10_000;
  private static final int PAGE_JOBS = 256;
  private static final int PAGE_BYTES = 512 << 10;

  /** Enough to tell a share of a tenth from one of a fifth. */
  private static final int SAMPLE_JOBS = 500;

  private final Finder finder;
  private final SharedReads<Question, FailuresReply> reads = new SharedReads<>(this::read);

  private record Question(Target target, int limit) {}

  public Failures(Finder finder) {
    this.finder = finder;
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<FailuresReply>> group(FailuresRequest request) {
    Target target = Target.of(request.getSelector(), finder.partitionCount());
    if (!target.states().isEmpty() && !target.states().contains("failed")) {
      throw INVALID.because("Only failed jobs are grouped. Leave the state out of `where`.");
    }
    int limit = Checks.pageSize(request.getLimit(), DEFAULT_GROUPS, MAX_GROUPS);
    return () -> reads.get(new Question(target, limit));
  }

  private CompletableFuture<FailuresReply> read(Question question) {
    Target target = question.target;
    Groups groups = new Groups();
    Scan scan =
        new Scan(
            page -> Query.newBuilder().setList(page.setLimit(PAGE_JOBS).setLimitBytes(PAGE_BYTES)),
            reply -> reply.getJobsList().forEach(groups::add));
    return finder
        .check(target)
        .thenCompose(_ -> finder.scan(target.inStates("failed"), scan))
        .thenCompose(
            _ ->
                groups.isEmpty()
                    ? completedFuture(List.<Job>of())
                    : sample(target.inStates("succeeded", "failed")))
        .thenApply(
            sample -> {
              Traits all = new Traits(sample.size());
              sample.forEach(all::add);
              return groups.largest(question.limit, all);
            });
  }

  /** A sweep's sample is drawn from all of it, as its first jobs have only its first parameters. */
  private CompletableFuture<List<Job>> sample(Target ended) {
    if (ended.isSweep()) {
      return Indexes.select(finder, ended)
          .thenApply(indexes -> draw(ended.batch(), indexes))
          .thenCompose(ids -> new JobFetch(finder, ids, JobFetch.Detail.TRAITS).run());
    }
    ScanQuery.Builder first =
        ScanQuery.newBuilder()
            .setScope(ended.scope())
            .setLimit(Math.ceilDiv(SAMPLE_JOBS, ended.partitions().size()))
            .setLimitBytes(PAGE_BYTES);
    return finder
        .askAll(ended, Query.newBuilder().setList(first).build())
        .thenApply(replies -> replies.stream().flatMap(r -> r.getJobsList().stream()).toList());
  }

  /** Seeded by the sweep, so that the same state gives the same answer. */
  private static List<String> draw(long sweep, RoaringBitmap indexes) {
    int count = indexes.getCardinality();
    IntStream ranks =
        count <= SAMPLE_JOBS
            ? IntStream.range(0, count)
            : new SplittableRandom(sweep).ints(SAMPLE_JOBS, 0, count).sorted();
    return ranks.mapToObj(rank -> new JobId(sweep, indexes.select(rank)).toString()).toList();
  }
}
