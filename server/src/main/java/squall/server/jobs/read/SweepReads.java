package squall.server.jobs.read;

import static java.lang.Math.toIntExact;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.NOT_FOUND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import squall.api.Counts;
import squall.api.ExplainReply;
import squall.api.GetSweepRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.Spread;
import squall.api.Sweep;
import squall.api.Usage;
import squall.core.model.BatchIds;
import squall.core.proto.BatchHeader;
import squall.core.proto.LengthCounts;
import squall.core.proto.Part;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.jobs.explain.Obstacles;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.ReadLimit;
import squall.server.jobs.find.ReplyPage;
import squall.server.jobs.find.SharedReads;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.SweepIndex;
import squall.server.jobs.find.Target;
import squall.server.jobs.forecast.Capacity;
import squall.server.jobs.forecast.Forecaster;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Cursor;

/** Describes sweeps from their counters. Callers who watch the same sweep share their reads. */
public final class SweepReads {
  private static final int DEFAULT_PAGE = 50;

  /** A sweep's description may take a quarter of a megabyte. */
  private static final int MAX_PAGE = 100;

  private static final int MAX_ROUNDS = 20;
  private static final int PAGES_AT_ONCE = 8;

  private final Loop loop;
  private final Finder finder;
  private final Obstacles obstacles;
  private final ReadLimit listings;
  private final RecentOutlooks<Question> outlooks;
  private final SharedReads<Long, Standing> counts;
  private final SharedReads<Question, Sweep> details = new SharedReads<>(this::readDetail);
  private final SharedReads<ListSweepsRequest, ListSweepsReply> pages =
      new SharedReads<>(this::page);

  private record Question(long sweep, long deadlineMs) {}

  public SweepReads(Loop loop, Finder finder, Obstacles obstacles) {
    this.loop = loop;
    this.finder = finder;
    this.obstacles = obstacles;
    listings = new ReadLimit(loop, PAGES_AT_ONCE);
    outlooks = new RecentOutlooks<>(loop);
    counts = new SharedReads<>(sweep -> Standings.WITH_HEADER.read(finder, sweep));
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<Sweep>> get(GetSweepRequest request) {
    Target target = Target.of(request.getId(), finder.partitionCount());
    if (!target.isSweep()) {
      throw NOT_FOUND.because(target.id() + " would be a job, and this call takes a sweep.");
    }
    return request.getDetail()
        ? () -> detail(new Question(target.batch(), request.getDeadlineMs()))
        : () -> counts.get(target.batch()).thenApply(standing -> summary(standing).build());
  }

  /** Likewise. */
  public Supplier<CompletableFuture<ListSweepsReply>> list(ListSweepsRequest request) {
    var _ = Checks.pageSize(request.getPageSize(), DEFAULT_PAGE, MAX_PAGE);
    var _ = Cursor.SWEEPS.decode(request.getPageToken(), finder.partitionCount());
    return () -> pages.get(request);
  }

  private CompletableFuture<ListSweepsReply> page(ListSweepsRequest request) {
    SweepIndex index = new SweepIndex(finder, request);
    return listings.run(() -> fill(request, index, ListSweepsReply.newBuilder(), MAX_ROUNDS));
  }

  /** The counts and notes are always fresh. */
  private CompletableFuture<Sweep> detail(Question question) {
    Sweep recent = outlooks.find(question);
    if (recent == null) {
      return details.get(question);
    }
    return counts
        .get(question.sweep)
        .thenCompose(
            standing ->
                RecentOutlooks.isBusy(toIntExact(standing.counts().getRunning()))
                    ? describe(standing, recent)
                    : details.get(question));
  }

  private CompletableFuture<Sweep> readDetail(Question question) {
    return Standings.WITH_DETAIL
        .read(finder, question.sweep)
        .thenCompose(
            standing -> {
              Sweep outlook = outlook(standing, question.deadlineMs);
              outlooks.keep(question, toIntExact(standing.counts().getRunning()), outlook);
              return describe(standing, outlook);
            });
  }

  private CompletableFuture<ListSweepsReply> fill(
      ListSweepsRequest request, SweepIndex index, ListSweepsReply.Builder page, int roundsLeft) {
    int room =
        Checks.pageSize(request.getPageSize(), DEFAULT_PAGE, MAX_PAGE) - page.getSweepsCount();
    long bytes = page.getSweepsList().stream().mapToLong(Sweep::getSerializedSize).sum();
    if (room == 0 || bytes >= ReplyPage.BYTES / 4 * 3 || roundsLeft == 0 || index.atEnd()) {
      return completedFuture(page.setNextPageToken(index.token()).build());
    }
    return index
        .next(room)
        .thenCompose(sweeps -> standings(request.getDetail()).read(finder, sweeps))
        .thenCompose(
            sweeps ->
                Calls.all(
                    sweeps.stream()
                        .filter(Standing::exists)
                        .filter(sweep -> !request.getUnfinishedOnly() || sweep.unfinished() > 0)
                        .map(
                            sweep ->
                                request.getDetail()
                                    ? describe(sweep, outlook(sweep, 0))
                                    : completedFuture(summary(sweep).build()))
                        .toList()))
        .thenCompose(sweeps -> fill(request, index, page.addAllSweeps(sweeps), roundsLeft - 1));
  }

  private static Standings standings(boolean detail) {
    return detail ? Standings.WITH_DETAIL : Standings.WITH_HEADER;
  }

  /** Notes may need a question to every server, so they come only with the detail. */
  private CompletableFuture<Sweep> describe(Standing standing, Sweep outlook) {
    Sweep.Builder sweep = summary(standing).mergeFrom(outlook);
    return obstacles
        .of(standing)
        .thenApply(
            found -> sweep.addAllNotes(found.stream().map(ExplainReply::getText).toList()).build());
  }

  /** Its usage and forecast alone, from a standing with detail. */
  private Sweep outlook(Standing standing, long otherDeadlineMs) {
    Sweep.Builder sweep = summary(standing);
    Sweep.Builder outlook = Sweep.newBuilder();
    Histogram runMs = standing.histogram(part -> part.getUsage().getRunMs());
    if (runMs.getTotalCount() > 0) {
      outlook.setUsage(usage(standing, runMs));
    }
    long deadlineMs = otherDeadlineMs != 0 ? otherDeadlineMs : sweep.getOptions().getDeadlineMs();
    Histogram startedMs = standing.histogram(Part::getStartedMs);
    List<LengthCounts> lengths =
        standing.parts().stream().flatMap(part -> part.getLengthsList().stream()).toList();
    Capacity capacity = Capacity.of(sweep, standing.parts());
    Forecaster.fromEstimates(sweep, capacity, runMs, lengths, loop.wallMs(), deadlineMs)
        .or(() -> Forecaster.forecast(sweep, capacity, runMs, startedMs, loop.wallMs(), deadlineMs))
        .ifPresent(outlook::setForecast);
    return outlook.build();
  }

  private static Sweep.Builder summary(Standing standing) {
    Counts counts = standing.counts();
    BatchHeader header = standing.header();
    long original = header.getSweep().getRerunOf();
    List<Long> reruns = standing.home().getRerunsList();
    return Sweep.newBuilder()
        .setId(BatchIds.sweepText(standing.batch()))
        .setTotal(toIntExact(counts.getTotal()))
        .setQueued(toIntExact(counts.getQueued()))
        .setRunning(toIntExact(counts.getRunning()))
        .setSucceeded(toIntExact(counts.getSucceeded()))
        .setFailed(toIntExact(counts.getFailed()))
        .setCancelled(toIntExact(counts.getCancelled()))
        .setHeld(toIntExact(counts.getHeld()))
        .setFlaky(toIntExact(counts.getFlaky()))
        .setSkipped(toIntExact(counts.getSkipped()))
        .setWaived(toIntExact(counts.getWaived()))
        .setJob(header.getSpec())
        .setOptions(header.getSweep().getOptions())
        .addAllColumns(header.getSweep().getColumnsList())
        .setSubmittedMs(header.getSubmittedMs())
        .setSubmittedBy(header.getSubmittedBy())
        .setRerunOf(original == 0 ? "" : BatchIds.sweepText(original))
        .addAllReruns(reruns.stream().map(BatchIds::sweepText).toList());
  }

  /** Workers that measure nothing leave CPU and memory absent, rather than 0. */
  private static Usage.Builder usage(Standing standing, Histogram runMs) {
    Usage.Builder usage = Usage.newBuilder().setRunMs(spread(runMs));
    Histogram cpuMs = standing.histogram(part -> part.getUsage().getCpuMs());
    if (cpuMs.getTotalCount() > 0) {
      usage
          .setCpuMs(spread(cpuMs))
          .setPeakMemoryMib(spread(standing.histogram(p -> p.getUsage().getPeakMemoryMib())));
    }
    return usage;
  }

  private static Spread.Builder spread(Histogram histogram) {
    return Spread.newBuilder()
        .setP50((double) histogram.getValueAtPercentile(50))
        .setP90((double) histogram.getValueAtPercentile(90))
        .setP99((double) histogram.getValueAtPercentile(99))
        .setMax((double) histogram.getMaxValue());
  }
}
