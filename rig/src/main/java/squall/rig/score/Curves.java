package squall.rig.score;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The levels that a run's figures come from. */
final class Curves {
  private static final double NEARLY = 0.99;

  final Level machines = new Level();
  final Level liveSlots = new Level();

  /** The slots of jobs that were offered and have not ended. */
  final Level wantedSlots = new Level();

  final Level usefulSlots = new Level();
  final Level busySlots = new Level();
  final Level running = new Level();
  final Level accepted = new Level();

  /** Jobs that were accepted and have not ended. */
  final Level unfinished = new Level();

  Drawn draw(long untilMs) {
    return new Drawn(untilMs);
  }

  /** The levels in steps, once all their changes are known. */
  final class Drawn {
    private final double[] machineMeans;
    private final double[] live;
    private final double[] wanted;
    private final double[] useful;
    private final double[] busy;
    private final double[] runningMeans;
    private final double[] acceptedMeans;
    private final double[] unfinishedMeans;

    private Drawn(long untilMs) {
      machineMeans = machines.means(untilMs);
      live = liveSlots.means(untilMs);
      wanted = wantedSlots.means(untilMs);
      useful = usefulSlots.means(untilMs);
      busy = busySlots.means(untilMs);
      runningMeans = running.means(untilMs);
      acceptedMeans = accepted.means(untilMs);
      unfinishedMeans = unfinished.means(untilMs);
    }

    @Nullable Double goodput(long fromMs, long untilMs) {
      double done = 0;
      double possible = 0;
      for (int step = step(fromMs); step < step(untilMs); step++) {
        done += useful[step];
        possible += Math.min(live[step], wanted[step]);
      }
      return possible <= 0 ? null : Math.round(1e6 * done / possible) / 1e6;
    }

    double machineHours(long fromMs, long untilMs) {
      int until = step(untilMs);
      double steps = Arrays.stream(machineMeans, Math.min(step(fromMs), until), until).sum();
      return steps * Level.STEP_MS / 3_600_000;
    }

    /** When nearly this many machines first had nearly all their slots busy. */
    @Nullable Double fullFleetS(int cap) {
      for (int step = 0; cap > 0 && step < live.length; step++) {
        if (machineMeans[step] >= NEARLY * cap && busy[step] >= NEARLY * Math.max(1, live[step])) {
          return (step + 1L) * Level.STEP_MS / 1000.0;
        }
      }
      return null;
    }

    long peakMachines() {
      return Math.round(Arrays.stream(machineMeans).max().orElse(0));
    }

    long peakRunning() {
      return Math.round(Arrays.stream(runningMeans).max().orElse(0));
    }

    long machinesAt(long ms) {
      return at(machineMeans, ms);
    }

    long liveSlotsAt(long ms) {
      return at(live, ms);
    }

    long runningAt(long ms) {
      return at(runningMeans, ms);
    }

    long acceptedAt(long ms) {
      return at(acceptedMeans, ms);
    }

    /** Includes orphans, from the moment that their machine vanished. */
    long queuedAt(long ms) {
      return Math.max(0, at(unfinishedMeans, ms) - runningAt(ms));
    }

    private long at(double[] means, long ms) {
      return step(ms) == 0 ? 0 : Math.round(means[step(ms) - 1]);
    }

    private int step(long ms) {
      return Math.clamp(ms / Level.STEP_MS, 0, live.length);
    }
  }
}
