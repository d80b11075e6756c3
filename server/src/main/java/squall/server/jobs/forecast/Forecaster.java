package squall.server.jobs.forecast;

import java.util.List;
import java.util.Optional;
import org.HdrHistogram.Histogram;
import squall.api.Forecast;
import squall.api.JobSpec;
import squall.api.SweepOrBuilder;
import squall.core.proto.LengthCounts;

/**
 * When a sweep will end, if it keeps the slots that it has. Until its longest jobs have ended once,
 * that hangs on a guess, so it also gives the finish under a short guess and a long one. Nothing
 * says where a growing fleet will stop, so only the short one counts on that.
 */
public final class Forecaster {
  /** It speaks once this many jobs have ended, or a quarter of a small sweep. */
  private static final int ENOUGH_ENDED = 10;

  /** A first wave's earliest endings say little of the rest, so it awaits one in this many. */
  private static final int RUNNING_PER_ENDED = 10;

  private static final double HOUR_MS = 3_600_000;

  /** Run times may be this many times their estimates, or as few, until those are tested. */
  private static final double UNTESTED_RANGE = 1.3;

  private final Capacity capacity;
  private final long nowMs;
  private final long deadlineMs;

  private Forecaster(Capacity capacity, long nowMs, long deadlineMs) {
    this.capacity = capacity;
    this.nowMs = nowMs;
    this.deadlineMs = deadlineMs;
  }

  /**
   * Empty while too few jobs have ended.
   *
   * @param endedMs the run times of the jobs that have ended
   * @param startedMs the time held so far by those that have started and not ended
   * @param deadlineMs 0 if there is none
   */
  public static Optional<Forecast> forecast(
      SweepOrBuilder sweep,
      Capacity capacity,
      Histogram endedMs,
      Histogram startedMs,
      long nowMs,
      long deadlineMs) {
    if (!haveEnoughEnded(sweep, endedMs)) {
      return Optional.empty();
    }
    Forecaster forecaster = new Forecaster(capacity, nowMs, deadlineMs);
    JobAges seen = new JobAges(endedMs, startedMs);
    return Optional.of(
        forecaster.forecast(
            course(sweep, seen, LongRuns.likeliest(seen), startedMs),
            course(sweep, seen, LongRuns.shortest(seen), startedMs),
            course(sweep, seen, LongRuns.longest(seen), startedMs)));
  }

  /**
   * The same from a sweep's estimates, which needs no job to have ended. Empty unless most have an
   * estimate.
   *
   * @param lengths from all partitions
   */
  public static Optional<Forecast> fromEstimates(
      Capacity capacity,
      Histogram endedMs,
      List<LengthCounts> lengths,
      long nowMs,
      long deadlineMs) {
    EstimatedJobs jobs = new EstimatedJobs(lengths);
    if (!jobs.areMostlyKnown()) {
      return Optional.empty();
    }
    double factor = jobs.factor(endedMs);
    double range = Math.pow(UNTESTED_RANGE, jobs.untested());
    return Optional.of(
        new Forecaster(capacity, nowMs, deadlineMs)
            .forecast(
                new OrderedCourse(jobs, factor),
                new OrderedCourse(jobs, factor / range),
                new OrderedCourse(jobs, factor * range)));
  }

  /** What either forecast rests on, whatever the sweep's slots. */
  static Optional<Projection> likeliest(
      SweepOrBuilder sweep, Histogram endedMs, Histogram startedMs, List<LengthCounts> lengths) {
    EstimatedJobs jobs = new EstimatedJobs(lengths);
    if (jobs.areMostlyKnown()) {
      return Optional.of(new OrderedCourse(jobs, jobs.factor(endedMs)));
    }
    if (!haveEnoughEnded(sweep, endedMs)) {
      return Optional.empty();
    }
    JobAges seen = new JobAges(endedMs, startedMs);
    return Optional.of(course(sweep, seen, LongRuns.likeliest(seen), startedMs));
  }

  private static boolean haveEnoughEnded(SweepOrBuilder sweep, Histogram endedMs) {
    int enough = Math.min(ENOUGH_ENDED, Math.ceilDiv(sweep.getTotal(), 4));
    return endedMs.getTotalCount() >= Math.max(enough, sweep.getRunning() / RUNNING_PER_ENDED);
  }

  private Forecast forecast(Projection likeliest, Projection shortest, Projection longest) {
    double running = capacity.atOnce();
    long finishMs = nowMs + likeliest.finishInMs(running);
    long earliestMs = nowMs + soonestInMs(shortest);
    long latestMs = nowMs + longest.finishInMs(running);
    boolean canStillHelp = deadlineMs > nowMs && finishMs > deadlineMs;
    return Forecast.newBuilder()
        .setFinishMs(finishMs)
        .setEarliestMs(Math.min(earliestMs, finishMs))
        .setLatestMs(Math.max(latestMs, finishMs))
        .setOnTrack(finishMs <= deadlineMs)
        .setFleetGrowing(capacity.morePerMs() > 0)
        .setSlotsShort(canStillHelp ? slotsShort(likeliest, deadlineMs - nowMs) : 0)
        .setRemainingSlotHours(likeliest.workLeftMs() * capacity.slotsEach() / HOUR_MS)
        .build();
  }

  private long soonestInMs(Projection course) {
    long steadyMs = course.finishInMs(capacity.atOnce());
    return capacity.morePerMs() == 0
        ? steadyMs
        : Projection.least(0, steadyMs, inMs -> course.endsWithin(inMs, capacity.meanOver(inMs)));
  }

  /** 0 if no number would do. */
  private int slotsShort(Projection course, long inMs) {
    long most = (long) capacity.most();
    long needed = course.neededFor(inMs, (long) Math.ceil(capacity.atOnce()), most);
    long slots = Math.round((needed - capacity.atOnce()) * capacity.slotsEach());
    return needed > most ? 0 : Math.clamp(slots, 1, Integer.MAX_VALUE);
  }

  /** A time limit is for each attempt, so it bounds a job's whole life only until one is lost. */
  private static Course course(
      SweepOrBuilder sweep, JobAges seen, LongRuns tail, Histogram startedMs) {
    long waiting =
        Math.max(0, (long) sweep.getRunning() + sweep.getQueued() - startedMs.getTotalCount());
    JobSpec job = sweep.getJob();
    double limitMs = job.getTimeoutMs() * (1.0 + job.getRetries());
    boolean limited = job.getTimeoutColumn().isEmpty() && limitMs > seen.oldestMs();
    return new Course(seen, limited ? tail.cutAt(limitMs) : tail, waiting);
  }
}
