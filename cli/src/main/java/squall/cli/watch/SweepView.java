package squall.cli.watch;

import java.util.Locale;
import java.util.function.LongFunction;
import squall.api.Counts;
import squall.api.Forecast;
import squall.api.Pace;
import squall.api.Spread;
import squall.api.Sweep;
import squall.api.SweepOptions;
import squall.api.Usage;
import squall.cli.output.Facts;
import squall.cli.output.JobText;
import squall.cli.output.ProgressLine;
import squall.cli.output.Text;
import squall.client.JobStates;
import squall.core.model.Lengths;

/** A sweep, for people. */
final class SweepView {
  private static final long NARROW_MS = 5_000;
  private static final int NARROW_SHARE = 10;

  private SweepView() {}

  static String of(Sweep sweep, long deadlineMs) {
    Counts counts = JobStates.counts(sweep);
    SweepOptions options = sweep.getOptions();
    Facts facts =
        new Facts()
            .add("Sweep", sweep.getId())
            .add("Jobs", JobText.counts(counts))
            .addIf(sweep.hasCases(), "Cases", JobText.cases(sweep.getCases()))
            .add("Ended", ProgressLine.bar(JobStates.ended(counts), counts.getTotal()))
            .add("Forecast", JobStates.allEnded(counts) ? "" : forecast(sweep, deadlineMs))
            .add("Cancelled", sweep.getCancelReason())
            .add("Could end", range(sweep))
            .addIf(deadlineMs > 0, "Deadline", deadline(sweep, deadlineMs))
            .addIf(sweep.getCost() > 0, "Cost", cost(sweep))
            .add(sweep.getJob())
            .add(sweep.getOptions())
            .add("Columns", String.join(", ", sweep.getColumnsList()))
            .addIf(options.getMaxRunning() > 0, "Max running", Text.count(options.getMaxRunning()))
            .addIf(
                options.getMaxFailures() > 0, "Max failures", Text.count(options.getMaxFailures()))
            .add("Submitted", Text.time(sweep.getSubmittedMs()) + " by " + sweep.getSubmittedBy())
            .add("Rerun of", sweep.getRerunOf())
            .add("Reruns", String.join(" ", sweep.getRerunsList()));
    Usage usage = sweep.getUsage();
    facts.add(
        "Run time",
        times(
            usage.hasHeldMs() ? usage.getHeldMs() : usage.getRunMs(),
            usage.hasHeldMs() ? "all attempts, each until its lease ended" : "",
            usage));
    facts.addIf(usage.hasHeldMs(), "Last attempt", times(usage.getRunMs(), "", usage));
    facts.add("Slowest", usage.getSlowest());
    facts.add("CPU time", spread(usage.getCpuMs(), Text::duration));
    facts.add("Peak memory", spread(usage.getPeakMemoryMib(), mib -> Text.bytes(mib << 20)));
    facts.addIf(
        usage.getFinallyFailed() > 0,
        "Finally failed",
        Text.count(usage.getFinallyFailed(), "job")
            + ", such as "
            + usage.getFinallyFailedExample()
            + ". To run them again: squall rerun %s --state finally_failed"
                .formatted(sweep.getId()));
    facts.addIf(
        usage.getLeftProcesses() > 0,
        "Work killed",
        "%s exited with processes still running, such as %s"
            .formatted(
                Text.count(usage.getLeftProcesses(), "job"), usage.getLeftProcessesExample()));
    StringBuilder text = new StringBuilder(facts.toString());
    sweep.getNotesList().forEach(note -> text.append("\n\n").append(Text.block(note).strip()));
    return text.toString();
  }

  private static String forecast(Sweep sweep, long deadlineMs) {
    if (!sweep.getOutlook().getBlockedBy().isEmpty()) {
      return "none while jobs cannot start (see below)";
    }
    if (!sweep.hasForecast() && sweep.getOutlook().getStragglers() > 0) {
      return "none, " + stragglers(sweep);
    }
    if (!sweep.hasForecast()) {
      return sweep.getRunning() == 0 ? "none while no job runs" : "none until more jobs have ended";
    }
    Forecast forecast = sweep.getForecast();
    String finish =
        String.format(
            Locale.ROOT,
            "ends %s, in %s%s (%,.1f slot-hours left)",
            Text.time(forecast.getFinishMs()),
            Text.duration(forecast.getFinishMs() - System.currentTimeMillis()),
            forecast.getFleetGrowing() ? ", with no more machines" : "",
            forecast.getRemainingSlotHours());
    if (isInDoubt(sweep, deadlineMs)) {
      return standing(sweep, deadlineMs) + ". At best it " + finish;
    }
    return deadlineMs == 0 ? finish : standing(sweep, deadlineMs) + ": " + finish;
  }

  private static String cost(Sweep sweep) {
    String soFar = Text.cost(sweep.getCost());
    if (sweep.getQueued() + sweep.getRunning() == 0) {
      return soFar;
    }
    double atEnd = sweep.getForecast().getCost();
    return soFar + " so far" + (atEnd > 0 ? ", about " + Text.cost(atEnd) + " at its end" : "");
  }

  private static boolean isInDoubt(Sweep sweep, long deadlineMs) {
    return sweep.getOutlook().getStragglers() > 0
        && (deadlineMs == 0 || sweep.getForecast().getFinishMs() <= deadlineMs);
  }

  private static String stragglers(Sweep sweep) {
    int count = sweep.getOutlook().getStragglers();
    return "as %s far longer than expected"
        .formatted(count == 1 ? "1 job runs" : Text.count(count, "job") + " run");
  }

  private static String deadline(Sweep sweep, long deadlineMs) {
    long lateMs = sweep.getOutlook().getLateMs();
    String late =
        sweep.getOutlook().getPace() == Pace.PACE_OVERDUE ? ", overdue by " : ", missed by ";
    int needed = sweep.hasForecast() ? 0 : sweep.getOutlook().getSlotsNeeded();
    return Text.time(deadlineMs)
        + (lateMs > 0 ? late + Text.duration(lateMs) : "")
        + (needed > 0 ? ", for which it needs about " + Text.count(needed, "slot") : "");
  }

  /** Empty once the range is too narrow to matter, and while stragglers leave it open. */
  private static String range(Sweep sweep) {
    Forecast forecast = sweep.getForecast();
    long nowMs = System.currentTimeMillis();
    long widthMs = forecast.getLatestMs() - forecast.getEarliestMs();
    if (sweep.getOutlook().getStragglers() > 0
        || widthMs <= Math.max(NARROW_MS, (forecast.getFinishMs() - nowMs) / NARROW_SHARE)) {
      return "";
    }
    return "in %s to %s, as %s"
        .formatted(
            Text.duration(forecast.getEarliestMs() - nowMs),
            Text.duration(forecast.getLatestMs() - nowMs),
            forecast.getFleetGrowing()
                ? "the fleet is still growing"
                : Lengths.areGiven(sweep.getOptions())
                    ? "its estimates may be off"
                    : "its longest jobs have not ended yet");
  }

  /** How a sweep with a forecast stands against its deadline. */
  static String standing(Sweep sweep, long deadlineMs) {
    if (isInDoubt(sweep, deadlineMs)) {
      return "in doubt, " + stragglers(sweep);
    }
    Forecast forecast = sweep.getForecast();
    boolean open = forecast.getEarliestMs() <= deadlineMs && deadlineMs < forecast.getLatestMs();
    String doubt = open ? "probably " : "";
    if (forecast.getOnTrack()) {
      return doubt + "on track";
    }
    return forecast.getSlotsShort() == 0
        ? doubt + "late with any number of slots"
        : doubt + "short by about " + Text.count(forecast.getSlotsShort(), "slot");
  }

  private static String times(Spread spread, String remark, Usage usage) {
    boolean rough = usage.getRoughTimes();
    String text = spread(spread, ms -> rough && ms == 0 ? "under 200ms" : Text.duration(ms));
    return text.isEmpty()
        ? ""
        : text + JobText.aside(remark, rough ? "rough, as workers did not time all jobs" : "");
  }

  private static String spread(Spread spread, LongFunction<String> unit) {
    if (spread.getMax() == 0) {
      return "";
    }
    return "median %s, p90 %s, p99 %s, max %s"
        .formatted(
            unit.apply(Math.round(spread.getP50())),
            unit.apply(Math.round(spread.getP90())),
            unit.apply(Math.round(spread.getP99())),
            unit.apply(Math.round(spread.getMax())));
  }
}
