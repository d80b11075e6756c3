package squall.server.suites;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import squall.api.Case;
import squall.api.CompareReply;
import squall.api.CompareRequest;
import squall.api.FailedAttempts;
import squall.api.Job;
import squall.api.Limits;
import squall.api.ListCasesReply;
import squall.api.ListCasesRequest;
import squall.api.SuitesGrpc;
import squall.core.compare.Comparison;
import squall.core.compare.Side;
import squall.core.model.JobId;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.chores.OutboxRelay;
import squall.server.fleet.Machines;
import squall.server.jobs.explain.Obstacles;
import squall.server.jobs.find.Finder;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Cursor;
import squall.server.jobs.read.SweepReads;
import squall.server.objects.StoredCases;

/**
 * Jobs' test cases, and comparisons of sweeps. Those take seconds, and so have their own threads.
 */
public final class SuitesService extends SuitesGrpc.SuitesImplBase {
  private static final int THREADS = 2;
  private static final int MOST_WAITING = 8;
  private static final int DEFAULT_PAGE = 1_000;
  private static final int LARGEST_PAGE = 10_000;
  private static final int BUSY_MS = 2_000;

  /** Each comparison's table takes at most a sixteenth of the heap. */
  private static final int MOST_TESTS =
      (int) Math.min(8_000_000, Runtime.getRuntime().maxMemory() / 16 / Comparison.BYTES_FOR_TEST);

  private final FrontParts parts;
  private final Finder finder;
  private final SweepReads sweeps;
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          10,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().daemon().name("compare-", 0).factory());

  /** For later pages alone. A server that lacks one compares again. */
  private final Cache<Paged, Comparison> paged =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(2 * THREADS).softValues().build();

  private record Paged(CompareRequest question, long digest) {}

  /** Call it on the front's loop. */
  public SuitesService(FrontParts parts, OutboxRelay relay, Machines machines) {
    this.parts = parts;
    finder = new Finder(parts.partitions(), relay);
    sweeps = new SweepReads(parts.loop(), finder, new Obstacles(parts, machines));
    threads.allowCoreThreadTimeOut(true);
  }

  @Override
  public void listCases(ListCasesRequest request, StreamObserver<ListCasesReply> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          JobId job = finder.jobId(request.getId());
          long from = Cursor.CASES.decode(request.getPageToken(), 1)[0];
          return () ->
              finder
                  .job(job, /* brief= */ request.getEpoch() == 0)
                  .thenApply(found -> withReportOf(request.getEpoch(), found))
                  .thenCompose(new StoredCases(parts)::of)
                  .thenApply(cases -> page(cases, from));
        });
  }

  @Override
  public void compare(CompareRequest request, StreamObserver<CompareReply> caller) {
    Side cluster =
        new ClusterSide(
            parts,
            finder,
            sweeps,
            () -> caller instanceof ServerCallStreamObserver<?> call && call.isCancelled());
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          if (request.getOld().isEmpty() || request.getNew().isEmpty()) {
            throw Refusal.Kind.INVALID.because("Name two sweeps, as `old` and `new`.");
          }
          long[] cursor = Cursor.CHANGES.decode(request.getPageToken(), Comparison.LISTS + 1);
          return () -> aside(() -> compare(request, cluster, cursor));
        });
  }

  private static Job withReportOf(int epoch, Job job) {
    if (epoch == 0 || epoch == FailedAttempts.epochOf(job)) {
      return job;
    }
    return FailedAttempts.withReports(job).stream()
        .filter(it -> FailedAttempts.epochOf(it) == epoch)
        .findFirst()
        .orElseThrow(
            () ->
                Refusal.Kind.INVALID.because(
                    "%s has no report of epoch %s."
                        .formatted(job.getId(), Integer.toUnsignedString(epoch))));
  }

  private static ListCasesReply page(List<Case> cases, long from) {
    ListCasesReply.Builder reply = ListCasesReply.newBuilder();
    long next = from;
    for (int bytes = 0; next < cases.size() && bytes < Limits.PAGE_BYTES / 2; next++) {
      reply.addCases(cases.get((int) next));
      bytes += cases.get((int) next).getSerializedSize();
    }
    return reply.setNextPageToken(next < cases.size() ? Cursor.CASES.encode(next) : "").build();
  }

  private CompletableFuture<CompareReply> aside(Supplier<CompareReply> work) {
    try {
      return CompletableFuture.supplyAsync(
          () -> Checks.parsed(() -> unlessUnsettled(work)), threads);
    } catch (RejectedExecutionException e) {
      throw Refusal.busy(
          "This server is busy with other comparisons.", BUSY_MS, ThreadLocalRandom.current());
    }
  }

  private static CompareReply unlessUnsettled(Supplier<CompareReply> work) {
    try {
      return work.get();
    } catch (Comparison.Unsettled e) {
      throw Refusal.Kind.CONFLICT.because(String.valueOf(e.getMessage()));
    }
  }

  /** The cursor has a place in each list, and then the comparison's digest. */
  private CompareReply compare(CompareRequest request, Side cluster, long[] cursor) {
    CompareRequest question = request.toBuilder().clearPageToken().clearPageSize().build();
    boolean isFirst = request.getPageToken().isEmpty();
    long digest = cursor[Comparison.LISTS];
    Comparison comparison = isFirst ? null : paged.getIfPresent(new Paged(question, digest));
    if (comparison == null) {
      comparison =
          new Comparison(question, cluster, cluster, MOST_TESTS, Thread::startVirtualThread);
      digest = comparison.digest();
      if (!isFirst && digest != cursor[Comparison.LISTS]) {
        throw new Comparison.Unsettled();
      }
    }
    long[] offsets = Arrays.copyOf(cursor, Comparison.LISTS);
    int size = Checks.pageSize(request.getPageSize(), DEFAULT_PAGE, LARGEST_PAGE);
    CompareReply.Builder reply = comparison.page(cluster, cluster, offsets, size);
    if (comparison.hasMore(offsets)) {
      paged.put(new Paged(question, digest), comparison);
      reply.setNextPageToken(Cursor.CHANGES.encode(Longs.concat(offsets, new long[] {digest})));
    }
    return reply.build();
  }
}
