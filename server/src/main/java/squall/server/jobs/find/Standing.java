package squall.server.jobs.find;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import squall.api.Counts;
import squall.api.JobCounts;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.StragglerRule;
import squall.core.proto.BatchHeader;
import squall.core.proto.Part;
import squall.server.call.Calls;

/**
 * How a sweep stands, from what each of its partitions holds.
 *
 * @param parts in the order of the partitions
 */
public record Standing(long batch, List<Part> parts) {
  public boolean exists() {
    return parts.stream().noneMatch(Part::getMissing);
  }

  /** The part that has the header and the reruns. */
  public Part home() {
    return parts.get(BatchIds.isSpread(batch) ? BatchIds.home(batch) : 0);
  }

  public BatchHeader header() {
    return home().getHeader();
  }

  public Counts counts() {
    Counts.Builder sum = Counts.newBuilder();
    parts.forEach(part -> JobCounts.add(sum, part.getCounts()));
    return sum.build();
  }

  public long unfinished() {
    Counts counts = counts();
    return counts.getQueued() + counts.getRunning();
  }

  /** Its cancelled jobs that may yet turn out to have failed. */
  public int unsettled() {
    return parts.stream().mapToInt(Part::getUnsettled).sum();
  }

  public long cancelledAfterFailure() {
    return parts.stream().mapToLong(Part::getCancelledAfterFailure).sum();
  }

  public boolean mayLackRuns() {
    return parts.stream().anyMatch(Part::getMayLackRuns);
  }

  /** Whether it has ended, and dependants may be waiting for a loss to be waived. */
  public boolean awaitsWaiver() {
    return unfinished() == 0 && parts.stream().anyMatch(Part::getAwaitsWaiver);
  }

  /** Whether all its jobs were cancelled, and none after a failure or in place of a lost result. */
  public boolean leftNoResult() {
    Counts counts = counts();
    return counts.getCancelled() == counts.getTotal()
        && parts.stream().noneMatch(Part::getCancelsCount);
  }

  /**
   * The newest of it and its reruns, if all are settled and nobody awaits a waiver. Until then its
   * verdict is open.
   */
  public CompletableFuture<OptionalLong> settledThrough(Finder finder) {
    if (!exists() || unfinished() > 0 || unsettled() > 0 || awaitsWaiver()) {
      return completedFuture(OptionalLong.empty());
    }
    if (home().getRerunsCount() == 0) {
      return completedFuture(OptionalLong.of(batch));
    }
    return Standings.COUNTS
        .read(finder, home().getRerunsList())
        .thenCompose(
            reruns ->
                Calls.all(
                    reruns.stream()
                        .map(
                            rerun ->
                                rerun.exists()
                                    ? rerun.settledThrough(finder)
                                    : completedFuture(OptionalLong.of(rerun.batch)))
                        .toList()))
        .thenApply(
            newest ->
                newest.contains(OptionalLong.empty())
                    ? OptionalLong.empty()
                    : newest.stream().mapToLong(OptionalLong::getAsLong).max());
  }

  /** Whether it or one of its reruns has an unsettled job. */
  public CompletableFuture<Boolean> awaitsLastWords(Finder finder) {
    if (unsettled() > 0 || home().getRerunsCount() == 0) {
      return completedFuture(unsettled() > 0);
    }
    return Standings.COUNTS
        .read(finder, home().getRerunsList())
        .thenCompose(
            reruns -> Calls.all(reruns.stream().map(it -> it.awaitsLastWords(finder)).toList()))
        .thenApply(answers -> answers.contains(true));
  }

  /** Goes by the jobs that ran to their own end, so that one which hung hides no other. */
  public StragglerRule stragglerRule() {
    Histogram endedMs = histogram(part -> part.getUsage().getRunMs());
    endedMs.subtract(histogram(part -> part.getUsage().getStoppedMs()));
    return new StragglerRule(endedMs);
  }

  /** One of the parts' histograms, added up. */
  public Histogram histogram(Function<Part, ByteString> which) {
    Histogram sum = Codecs.histogram(ByteString.EMPTY);
    parts.forEach(part -> sum.add(Codecs.histogram(which.apply(part))));
    return sum;
  }
}
