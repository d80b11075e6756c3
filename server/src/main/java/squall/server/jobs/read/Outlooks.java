package squall.server.jobs.read;

import java.util.List;
import squall.api.Outlook;
import squall.api.Pace;
import squall.api.Sweep;
import squall.core.proto.Part;
import squall.server.jobs.explain.Obstacle;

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
    } else if (sweep.hasForecast()) {
      outlook.setPace(sweep.getForecast().getOnTrack() ? Pace.PACE_ON_TRACK : Pace.PACE_BEHIND);
    }
    return sweep.build();
  }

  /**
   * Whether somebody has to act, or it misses its deadline. A pipeline's later stage just waits.
   */
  static boolean isAtRisk(Sweep sweep) {
    return switch (sweep.getOutlook().getPace()) {
      case PACE_BEHIND, PACE_OVERDUE -> true;
      case PACE_BLOCKED -> !sweep.getOutlook().getBlockedBy().equals("after");
      case PACE_UNSPECIFIED, PACE_ON_TRACK, PACE_ENDED_LATE, UNRECOGNIZED -> false;
    };
  }
}
