package squall.server.jobs.read;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.api.Selector;
import squall.core.proto.Query;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Scan;
import squall.server.jobs.find.SharedReads;
import squall.server.jobs.find.Target;

/** Counts selected jobs by state. Callers who watch the same selection share their reads. */
public final class Counting {
  private final Finder finder;
  private final SharedReads<Target, Counts> reads;

  public Counting(Finder finder) {
    this.finder = finder;
    reads = new SharedReads<>(target -> finder.resolve(target).thenCompose(this::read));
  }

  /** Checks the selector, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<Counts>> count(Selector selector) {
    Target target = Target.foldable(selector, finder.partitionCount());
    return () -> reads.get(target);
  }

  private CompletableFuture<Counts> read(Target target) {
    Counts.Builder sum = Counts.newBuilder().setFilteredByState(!target.states().isEmpty());
    Scan scan =
        new Scan(
            page -> Query.newBuilder().setCount(page),
            reply -> JobCounts.add(sum, reply.getCounts()));
    if (target.withReruns()) {
      sum.setReruns(target.scope().getRerunsCount());
    }
    return finder.scan(target, scan).thenApply(_ -> sum.build());
  }
}
