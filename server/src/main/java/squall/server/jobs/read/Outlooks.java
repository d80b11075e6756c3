package squall.server.jobs.read;

import static java.lang.Math.toIntExact;

import java.util.List;
import squall.api.Outlook;
import squall.api.Pace;
import squall.api.Sweep;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.Part;
import squall.server.jobs.explain.Obstacle;
import squall.server.jobs.forecast.Stragglers;

/** The one place that judges a sweep against its deadline. Commands and pages only show that. */
final class Outlooks {
  private Outlooks() {}

  /**
   * Adds the outlook to a sweep that has its counts, usage and forecast. A forecast supposes that
   * every queued job starts in its turn, so a sweep that is blocked loses it.
   *
   * @param deadlineMs 0 if there is none
   */
  static Sweep judge(
      Sweep.Builder sweep,
      List<Part> parts,
      List<Obstacle> obstacles,
      long deadlineMs,
      long nowMs) {
    Outlook.Builder outlook = sweep.getOutlookBuilder();
    obstacles.stream()
        .filter(Obstacle::blocks)
        .findFirst()
        .ifPresent(
            first -> {
              outlook.setPace(Pace.PACE_BLOCKED).setBlockedBy(first.reason());
              sweep.clearForecast();
            });
    if (deadlineMs == 0) {
      return sweep.build();
    }
    boolean unfinished = sweep.getQueued() + sweep.getRunning() > 0;
    long lastResultMs = sweep.getUsage().getLastResultMs();
    boolean needsReruns = sweep.getFailed() - sweep.getWaived() + sweep.getCancelled() > 0;
    if (needsReruns) {
      for (Part part : parts) {
        unfinished |= part.getRerunsUnfinished();
        lastResultMs = Math.max(lastResultMs, part.getRerunsLastResultMs());
      }
    }
    long lateMs = (unfinished ? nowMs : lastResultMs) - deadlineMs;
    if (lateMs > 0) {
      outlook.setPace(unfinished ? Pace.PACE_OVERDUE : Pace.PACE_ENDED_LATE).setLateMs(lateMs);
    } else if (sweep.getForecast().getFinishMs() > deadlineMs) {
      outlook.setPace(Pace.PACE_BEHIND);
    } else if (outlook.getStragglers() > 0 && outlook.getPace() != Pace.PACE_BLOCKED) {
      outlook.setPace(Pace.PACE_STRAGGLING);
    } else if (sweep.hasForecast()) {
      outlook.setPace(Pace.PACE_ON_TRACK);
    }
    return sweep.build();
  }

  /** A forecast supposes that they end soon, which nothing shows. */
  static void addStragglers(Sweep.Builder sweep, long batch, Stragglers found) {
    String worst = new JobId(batch, found.worstIndex()).toString();
    sweep.getOutlookBuilder().setStragglers(toIntExact(found.count())).setWorstStraggler(worst);
    if (sweep.hasForecast()) {
      sweep.getForecastBuilder().setOnTrack(false);
    }
    sweep.addNotes(
        (found.count() == 1
                ? "The job %s has run far longer than expected, and may be hung.".formatted(worst)
                : "%d jobs have run far longer than expected, and may be hung. The worst is %s."
                    .formatted(found.count(), worst))
            + " `squall logs %s` shows its output, and `squall stragglers %s` the machine."
                .formatted(worst, BatchIds.sweepText(batch)));
  }

  /**
   * Whether somebody has to act, or it misses its deadline. A pipeline's later stage just waits.
   */
  static boolean isAtRisk(Sweep sweep) {
    return switch (sweep.getOutlook().getPace()) {
      case PACE_BEHIND, PACE_OVERDUE, PACE_STRAGGLING -> true;
      case PACE_BLOCKED -> !sweep.getOutlook().getBlockedBy().equals("after");
      case PACE_UNSPECIFIED, PACE_ON_TRACK, PACE_ENDED_LATE, UNRECOGNIZED -> false;
    };
  }
}
