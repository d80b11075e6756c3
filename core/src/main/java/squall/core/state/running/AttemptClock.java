package squall.core.state.running;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import squall.api.Durations;
import squall.api.Outcome;
import squall.api.RunTime;
import squall.core.proto.Verdict;
import squall.core.state.ApplyContext;

/**
 * Times the attempt that a running job has in hand. Its worker's figure counts. Without one, the
 * lease clock gives a lower bound. Wall clocks may be stepped, so they only say when things were
 * recorded. See journal/run-times.md.
 */
public final class AttemptClock {
  private static final int RENEWALS_IN_LEASE = 6;
  private static final long LONGEST_MS = Durations.LONGEST.toMillis();

  /**
   * What the clock shows as an attempt ends.
   *
   * @param endedMs and {@code leastRunMs} are as in {@link squall.api.Attempt}
   */
  public record Reading(long endedMs, OptionalLong leastRunMs) {
    public RunTime runTime(Started job) {
      return new RunTime(leastRunMs.orElse(endedMs - job.startedWallMs()), leastRunMs.isPresent());
    }
  }

  private final ApplyContext now;

  public AttemptClock(ApplyContext now) {
    this.now = now;
  }

  /** For an attempt that ends now, on its worker's report or without one. */
  public Reading end(Started job, @Nullable Verdict report) {
    if (now.format < 8) {
      long tookMs =
          tookMsBeforeFormat8(job, report == null ? Verdict.getDefaultInstance() : report);
      return new Reading(job.startedWallMs() + tookMs, OptionalLong.empty());
    }
    if (report != null && isTimed(report)) {
      return new Reading(job.startedWallMs() + report.getRanMs(), OptionalLong.empty());
    }
    long withheldMs = report == null ? 0 : withheldMs(job, report);

    return new Reading(
        Math.max(job.startedWallMs(), now.wallMs - withheldMs),
        OptionalLong.of(report == null ? renewedMs(job) : leastMs(job, now.clockMs - withheldMs)));
  }

  /** Up to its last renewal, just after which a silent worker may have died. */
  public long renewedMs(Started job) {
    return leastMs(
        job, Math.min(now.clockMs, job.deadlineMs() - now.leaseMs - ApplyContext.TICK_MS));
  }

  /**
   * How long an attempt that ends now is taken to have run. A machine that is lost counts until its
   * last renewal, since nothing here says how often it renewed. One whose job is cancelled is taken
   * to be there until it has missed one.
   */
  public long likelyMs(Started job, RunTime known, Outcome outcome) {
    if (!known.atLeast()) {
      return known.ms();
    }
    int renewalMs = now.leaseMs / RENEWALS_IN_LEASE;
    int unseenMs =
        outcome == Outcome.OUTCOME_LOST && now.format < 11
            ? renewalMs / 2
            : outcome == Outcome.OUTCOME_CANCELLED ? 2 * renewalMs : 0;
    return Math.min(
        now.clockMs - job.startedClockMs(), known.ms() + ApplyContext.TICK_MS + unseenMs);
  }

  /** For one that goes on. */
  public long leastSoFarMs(Started job) {
    return leastMs(job, now.clockMs);
  }

  /** How long the job has taken up slots over all its attempts, as of a report that ends one. */
  public long heldMs(Started job, Verdict report) {
    return isTimed(report)
        ? Math.min(LONGEST_MS, job.heldBeforeMs() + report.getRanMs())
        : job.heldMs(now.clockMs) - withheldMs(job, report);
  }

  public boolean isTimed(Verdict report) {
    return now.format >= 8 && report.getRanMs() > 0 && report.getRanMs() <= LONGEST_MS;
  }

  /** The lease clock may have been a tick behind when the attempt began. */
  private static long leastMs(Started job, long untilClockMs) {
    return Math.max(0, untilClockMs - job.startedClockMs() - ApplyContext.TICK_MS);
  }

  /** The time between an attempt's end and its report, which is at most the whole attempt. */
  private long withheldMs(Started job, Verdict report) {
    long wholeMs =
        now.format < 8
            ? now.elapsedSince(job.startedWallMs(), job.startedClockMs())
            : now.clockMs - job.startedClockMs();
    return Math.clamp(wholeMs, 0, Integer.toUnsignedLong(report.getWithheldMs()));
  }

  private long tookMsBeforeFormat8(Started job, Verdict report) {
    long withheldMs = withheldMs(job, report);
    long byServers = now.elapsedSince(job.startedWallMs(), job.startedClockMs()) - withheldMs;
    long sureMs = Math.max(report.getRanMs(), now.clockMs - job.startedClockMs() - withheldMs);
    return report.getRanMs() > 0 && byServers - ApplyContext.CLOCKS_AGREE_MS > sureMs
        ? sureMs
        : byServers;
  }
}
