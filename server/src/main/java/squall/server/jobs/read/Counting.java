package squall.server.jobs.read;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.api.Selector;
import squall.core.filter.Fold;
import squall.platform.Loop;
import squall.server.call.Refusal;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.ReadLimit;
import squall.server.jobs.find.SharedReads;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.Target;

/** Counts selected jobs by state. Callers who watch the same selection share their reads. */
public final class Counting {
  private static final int SCANS_AT_ONCE = 8;

  private final Finder finder;
  private final ReadLimit scans;
  private final SharedReads<Target, Counts> reads = new SharedReads<>(this::readInTurn);

  public Counting(Loop loop, Finder finder) {
    this.finder = finder;
    scans = new ReadLimit(loop, SCANS_AT_ONCE);
  }

  /** Checks the selector, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<Counts>> count(Selector selector) {
    Target target = Target.foldable(selector, finder.partitionCount());
    return () -> reads.get(target);
  }

  /** Whole sweeps and queues have counters, so those counts never wait behind a scan. */
  private CompletableFuture<Counts> readInTurn(Target target) {
    Supplier<CompletableFuture<Counts>> read = () -> finder.count(target);
    return (target.isWhole() && !target.withReruns() ? read.get() : scans.run(read))
        .thenCompose(counts -> checkPass(target, counts));
  }

  /** A refusal, unlike a flag, also stops the gates of clients that know nothing of losses. */
  private CompletableFuture<Counts> checkPass(Target target, Counts counts) {
    if (!target.withReruns() || !JobCounts.allSucceeded(counts)) {
      return CompletableFuture.completedFuture(counts);
    }
    return Standings.COUNTS
        .read(finder, target.batch())
        .thenApply(
            sweep -> {
              if (sweep.mayLackRuns()) {
                throw Refusal.Kind.CONFLICT.because(Fold.whyNoPass(target.id()));
              }
              return counts;
            });
  }
}
