package squall.server.jobs.read;

import static java.lang.Math.toIntExact;
import static java.util.Comparator.comparingLong;
import static squall.server.call.Refusal.Kind.NOT_FOUND;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import squall.api.CaseReports;
import squall.api.Counts;
import squall.api.Forecast;
import squall.api.GetSweepRequest;
import squall.api.JobChanges;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.Spread;
import squall.api.Sweep;
import squall.api.Usage;
import squall.core.filter.Fold;
import squall.core.model.BatchIds;
import squall.core.model.Changes;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.proto.BatchHeader;
import squall.core.proto.LengthCounts;
import squall.core.proto.Part;
import squall.core.proto.UsageHistograms;
import squall.platform.Loop;
import squall.server.jobs.explain.Obstacles;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.SharedReads;
import squall.server.jobs.find.Standing;
import squall.server.jobs.find.Standings;
import squall.server.jobs.find.Target;
import squall.server.jobs.forecast.Capacity;
import squall.server.jobs.forecast.Forecaster;
import squall.server.jobs.forecast.SlotsNeeded;
import squall.server.jobs.forecast.Stragglers;

/** Describes sweeps from their counters. Callers who watch the same sweep share their reads. */
public final class SweepReads {
  private final Loop loop;
  private final Finder finder;
  private final Obstacles obstacles;
  private final RecentOutlooks<Question> outlooks;
  private final SharedReads<Long, Standing> counts;
  private final SharedReads<Question, Sweep> details = new SharedReads<>(this::readDetail);

  private record Question(long sweep, long deadlineMs) {}

  public SweepReads(Loop loop, Finder finder, Obstacles obstacles) {
    this.loop = loop;
    this.finder = finder;
    this.obstacles = obstacles;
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
                    ? describe(standing, recent, question.deadlineMs)
                    : details.get(question));
  }

  private CompletableFuture<Sweep> readDetail(Question question) {
    return Standings.WITH_DETAIL
        .read(finder, question.sweep)
        .thenCompose(
            standing -> {
              Sweep outlook = outlook(standing, question.deadlineMs);
              outlooks.keep(question, toIntExact(standing.counts().getRunning()), outlook);
              return describe(standing, outlook, question.deadlineMs);
            });
  }

  /** Notes may need a question to every server, so they come only with the detail. */
  CompletableFuture<Sweep> describe(Standing standing, Sweep outlook, long otherDeadlineMs) {
    Sweep.Builder sweep = summary(standing).mergeFrom(outlook);
    if (standing.mayLackRuns()) {
      sweep.addNotes(Fold.whyNoPass(sweep.getId()));
    }
    if (standing.cancelledAfterFailure() > 0) {
      sweep.addNotes(Fold.CANCELLED_AFTER_FAILURE);
    }
    return obstacles
        .of(standing)
        .thenApply(
            found -> {
              found.forEach(obstacle -> sweep.addNotes(obstacle.text()));
              long deadlineMs = deadlineMs(standing, otherDeadlineMs);
              return Outlooks.judge(sweep, standing.parts(), found, deadlineMs, loop.wallMs());
            });
  }

  private static long deadlineMs(Standing standing, long otherMs) {
    return otherMs != 0 ? otherMs : standing.header().getSweep().getOptions().getDeadlineMs();
  }

  /** Its usage, forecast and stragglers alone, from a standing with detail. */
  Sweep outlook(Standing standing, long otherDeadlineMs) {
    Sweep.Builder sweep = summary(standing);
    Sweep.Builder outlook = Sweep.newBuilder();
    Histogram runMs = standing.histogram(part -> part.getUsage().getRunMs());
    if (runMs.getTotalCount() > 0) {
      outlook.setUsage(usage(standing, runMs));
    }
    long deadlineMs = deadlineMs(standing, otherDeadlineMs);
    Capacity.of(sweep, standing.parts(), obstacles.machines().growth().slotsPerMs())
        .flatMap(capacity -> forecast(standing, sweep, capacity, runMs, deadlineMs))
        .ifPresent(outlook::setForecast);
    Stragglers.among(standing.parts(), standing.stragglerRule())
        .ifPresent(found -> Outlooks.addStragglers(outlook, standing.batch(), found));
    missedSaves(standing).ifPresent(outlook::addNotes);
    SweepCosts.add(outlook, standing.parts());
    if (deadlineMs != 0) {
      long held = standing.parts().stream().mapToLong(Part::getRunningSlots).sum();
      Histogram startedMs = standing.histogram(Part::getStartedMs);
      SlotsNeeded.within(deadlineMs - loop.wallMs(), sweep, standing.parts(), runMs, startedMs)
          .ifPresent(
              it ->
                  outlook
                      .getOutlookBuilder()
                      .setSlotsNeeded(it)
                      .setSlotsHeld(Ints.saturatedCast(held)));
    }
    return outlook.build();
  }

  private Optional<Forecast> forecast(
      Standing standing, Sweep.Builder sweep, Capacity capacity, Histogram runMs, long deadlineMs) {
    Histogram startedMs = standing.histogram(Part::getStartedMs);
    List<LengthCounts> lengths =
        standing.parts().stream().flatMap(part -> part.getLengthsList().stream()).toList();
    return Forecaster.fromEstimates(capacity, runMs, lengths, loop.wallMs(), deadlineMs)
        .or(
            () ->
                Forecaster.forecast(
                    withLoosestLimits(sweep, standing),
                    capacity,
                    runMs,
                    startedMs,
                    loop.wallMs(),
                    deadlineMs));
  }

  /** An update may let some of its jobs run for longer than its own settings say. */
  private static Sweep.Builder withLoosestLimits(Sweep.Builder sweep, Standing standing) {
    JobSpec job = sweep.getJob();
    JobChanges own =
        JobChanges.newBuilder()
            .setTimeoutMs(job.getTimeoutColumn().isEmpty() ? job.getTimeoutMs() : 0)
            .setRetries(job.getRetries())
            .build();
    JobChanges loosest =
        standing.parts().stream().map(Part::getLoosestLimits).reduce(own, Changes::looserLimits);
    return sweep.clone().setJob(Changes.apply(loosest, job.toBuilder()));
  }

  private static Optional<String> missedSaves(Standing standing) {
    long count = standing.parts().stream().mapToLong(it -> it.getUsage().getMissedSaves()).sum();
    return standing.parts().stream()
        .map(Part::getUsage)
        .filter(usage -> usage.getMissedSaves() > 0)
        .findFirst()
        .map(usage -> new JobId(standing.batch(), usage.getMissedSaveIndex()))
        .map(
            job ->
                "Attempts handed back without a last save: "
                    + count
                    + ". Their checkpoint signal went unanswered, or they need one. See squall"
                    + " status "
                    + job);
  }

  static Sweep.Builder summary(Standing standing) {
    Counts counts = standing.counts();
    BatchHeader header = standing.header();
    long original = header.getSweep().getRerunOf();
    List<Long> reruns = standing.home().getRerunsList();
    Sweep.Builder sweep = Sweep.newBuilder();
    if (header.getSpec().getReportsCount() > 0) {
      standing.parts().stream()
          .map(Part::getCases)
          .reduce(CaseReports::sum)
          .ifPresent(sweep::setCases);
    }
    return JobCounts.copyTo(sweep, counts)
        .setId(BatchIds.sweepText(standing.batch()))
        .setUnsettled(standing.unsettled())
        .setMayLackRuns(standing.mayLackRuns())
        .setCancelReason(
            Collections.max(
                    standing.parts(), comparingLong(part -> part.getCounts().getCancelled()))
                .getCancelReason())
        .setJob(header.getSpec())
        .setOptions(header.getSweep().getOptions())
        .addAllColumns(header.getSweep().getColumnsList())
        .setSubmittedMs(header.getSubmittedMs())
        .setSubmittedBy(header.getSubmittedBy())
        .setRerunOf(original == 0 ? "" : BatchIds.sweepText(original))
        .addAllReruns(reruns.stream().map(BatchIds::sweepText).toList());
  }

  /** Workers that measure nothing leave CPU and memory absent, rather than 0. */
  private static Usage.Builder usage(Standing standing, Histogram heldMs) {
    Histogram attemptMs = standing.histogram(part -> attemptMs(part.getUsage()));
    long longestMs =
        standing.parts().stream().mapToLong(part -> longestMs(part.getUsage())).max().orElse(0);
    Usage.Builder usage = Usage.newBuilder().setRunMs(spread(attemptMs, longestMs));
    long timed = standing.parts().stream().mapToLong(part -> part.getUsage().getTimed()).sum();
    usage.setRoughTimes(timed < heldMs.getTotalCount());
    if (!heldMs.equals(attemptMs)) {
      usage.setHeldMs(spread(heldMs));
    }
    for (Part part : standing.parts()) {
      UsageHistograms own = part.getUsage();
      usage
          .setLastResultMs(Math.max(usage.getLastResultMs(), own.getLastResultMs()))
          .setLeftProcesses(usage.getLeftProcesses() + own.getLeftProcesses())
          .setFinallyFailed(usage.getFinallyFailed() + own.getFinallyFailed());
      if (own.hasLongestIndex() && own.getLongestAttemptMs() == longestMs) {
        usage.setSlowest(new JobId(standing.batch(), own.getLongestIndex()).toString());
      }
      if (own.getLeftProcesses() > 0 && usage.getLeftProcessesExample().isEmpty()) {
        usage.setLeftProcessesExample(
            new JobId(standing.batch(), own.getLeftProcessesIndex()).toString());
      }
      if (own.getFinallyFailed() > 0 && usage.getFinallyFailedExample().isEmpty()) {
        usage.setFinallyFailedExample(
            new JobId(standing.batch(), own.getFinallyFailedIndex()).toString());
      }
    }
    Histogram cpuMs = standing.histogram(part -> part.getUsage().getCpuMs());
    if (cpuMs.getTotalCount() > 0) {
      usage
          .setCpuMs(spread(cpuMs))
          .setPeakMemoryMib(spread(standing.histogram(p -> p.getUsage().getPeakMemoryMib())));
    }
    return usage;
  }

  private static ByteString attemptMs(UsageHistograms usage) {
    return usage.getAttemptMs().isEmpty() ? usage.getRunMs() : usage.getAttemptMs();
  }

  private static long longestMs(UsageHistograms usage) {
    return usage.getLastResultMs() == 0
        ? Codecs.histogram(usage.getRunMs()).getMaxValue()
        : usage.getLongestAttemptMs();
  }

  private static Spread.Builder spread(Histogram histogram) {
    return spread(histogram, histogram.getMaxValue());
  }

  /** A histogram rounds up, which would put a run that ended in time past its timeout. */
  private static Spread.Builder spread(Histogram histogram, long max) {
    return Spread.newBuilder()
        .setP50((double) Math.min(max, histogram.getValueAtPercentile(50)))
        .setP90((double) Math.min(max, histogram.getValueAtPercentile(90)))
        .setP99((double) Math.min(max, histogram.getValueAtPercentile(99)))
        .setMax((double) max);
  }
}
