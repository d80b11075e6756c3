package squall.server.jobs.failures;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static squall.server.call.Refusal.Kind.INVALID;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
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
    Target target = Target.foldable(request.getSelector(), finder.partitionCount());
    if (!target.states().isEmpty() && !target.states().contains("failed")) {
      throw INVALID.because("Only failed jobs are grouped. Leave the state out of `where`.");
    }
    int limit = Checks.pageSize(request.getLimit(), DEFAULT_GROUPS, MAX_GROUPS);
    return () -> reads.get(new Question(target, limit));
  }

  private CompletableFuture<FailuresReply> read(Question question) {
    return finder.resolve(question.target).thenCompose(target -> read(target, question.limit));
  }

  private CompletableFuture<FailuresReply> read(Target target, int limit) {
    Groups groups = new Groups();
    Traits all = new Traits(SAMPLE_JOBS);
    return scan(target.inStates("failed"), groups::add)
        .thenCompose(
            _ ->
                groups.isEmpty()
                    ? completedFuture(true)
                    : sample(target.inStates("succeeded", "failed"), all::add))
        .thenApply(_ -> groups.largest(limit, all));
  }

  private CompletableFuture<Boolean> scan(Target target, Consumer<Job> visitor) {
    Scan scan =
        new Scan(
            page -> Query.newBuilder().setList(page.setLimit(PAGE_JOBS).setLimitBytes(PAGE_BYTES)),
            reply -> reply.getJobsList().forEach(visitor));
    return finder.scan(target, scan).thenApply(_ -> true);
  }

  /** A sweep's sample is drawn from all of it, as its first jobs have only its first parameters. */
  private CompletableFuture<Boolean> sample(Target ended, Consumer<Job> visitor) {
    if (ended.isSweep()) {
      return Indexes.select(finder, ended)
          .thenCompose(all -> scan(ended.at(draw(ended.batch(), all)), visitor));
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
