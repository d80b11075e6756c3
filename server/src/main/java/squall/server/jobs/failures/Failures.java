package squall.server.jobs.failures;

import static java.util.stream.Collectors.toMap;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.core.failures.FailuresQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Indexes;
import squall.server.jobs.find.JobWalk;
import squall.server.jobs.find.SharedReads;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;

/** Reads failed jobs to group them, in pages so small that the front's loop is never held up. */
public final class Failures {
  private static final int PAGE_JOBS = 256;
  private static final int PAGE_BYTES = 512 << 10;

  private final FrontParts parts;
  private final Finder finder;
  private final SharedReads<Question, FailuresReply> reads = new SharedReads<>(this::read);

  /** Callers share a read only if they ask the same. */
  private record Question(Target target, FailuresRequest request) {}

  public Failures(FrontParts parts, Finder finder) {
    this.parts = parts;
    this.finder = finder;
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<FailuresReply>> group(FailuresRequest request) {
    Target target = Target.foldable(request.getSelector(), finder.partitionCount());
    Checks.passes(() -> FailuresQuery.check(target.scope(), request));
    return () -> reads.get(new Question(target, request.toBuilder().clearSelector().build()));
  }

  private CompletableFuture<FailuresReply> read(Question question) {
    return finder.read(
        question.target,
        target ->
            FailuresQuery.answer(
                new Pages(parts, finder, target), target.scope(), question.request));
  }

  /** Every scope lies in the target's partitions, as a sweep's reruns are laid out like it. */
  private record Pages(FrontParts parts, Finder finder, Target target)
      implements FailuresQuery.Jobs {
    /**
     * A machine may have been found broken by the jobs of any partition. One that is away is left
     * out.
     */
    @Override
    public CompletableFuture<Map<String, Long>> brokenMachines() {
      Query query = Query.newBuilder().setBrokenMachines(true).build();
      return Calls.all(
              IntStream.range(0, finder.partitionCount())
                  .filter(partition -> !parts.board().isStalled(partition))
                  .mapToObj(
                      partition ->
                          parts
                              .partitions()
                              .query(partition, query)
                              .exceptionally(_ -> QueryReply.getDefaultInstance()))
                  .toList())
          .thenApply(
              replies ->
                  replies.stream()
                      .flatMap(reply -> reply.getBrokenAtMsMap().entrySet().stream())
                      .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)));
    }

    @Override
    public CompletableFuture<?> each(Scope scope, int bytesAtOnce, Consumer<Job> visitor) {
      int bytes = Math.min(PAGE_BYTES, bytesAtOnce);
      JobWalk scan =
          new JobWalk(
              page -> Query.newBuilder().setList(page.setLimit(PAGE_JOBS).setLimitBytes(bytes)),
              reply -> reply.getJobsList().forEach(visitor));
      return finder.scan(target.with(scope), scan);
    }

    @Override
    public CompletableFuture<?> some(Scope scope, int count, Consumer<Job> visitor) {
      ScanQuery.Builder first =
          ScanQuery.newBuilder()
              .setScope(scope)
              .setLimit(Math.ceilDiv(count, target.partitions().size()))
              .setLimitBytes(PAGE_BYTES);
      return finder
          .askAll(target, Query.newBuilder().setList(first).build())
          .thenAccept(replies -> replies.forEach(reply -> reply.getJobsList().forEach(visitor)));
    }

    @Override
    public CompletableFuture<RoaringBitmap> indexes(Scope scope) {
      return Indexes.select(finder, target.with(scope));
    }
  }
}
