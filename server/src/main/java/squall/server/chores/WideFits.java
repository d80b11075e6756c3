package squall.server.chores;

import java.util.HashSet;
import java.util.Set;
import squall.platform.Loop;
import squall.server.board.Line;
import squall.server.call.Calls;
import squall.server.fleet.Machines;

/** Finds out whether any machine could run a job for which a team is about to leave slots idle. */
final class WideFits {
  private static final int ANSWER_LASTS_MS = 10_000;

  /** Each question has every server look at all its machines. */
  private static final int PAUSE_MS = 200;

  private final Loop loop;
  private final Machines machines;
  private final Set<Line> asked = new HashSet<>();
  private long nextMs = Long.MIN_VALUE;

  WideFits(Loop loop, Machines machines) {
    this.loop = loop;
    this.machines = machines;
  }

  void check(Line line) {
    if (loop.nowMs() < nextMs || !asked.add(line)) {
      return;
    }
    nextMs = loop.nowMs() + PAUSE_MS;
    long untilMs = loop.nowMs() + ANSWER_LASTS_MS;
    loop.schedule(ANSWER_LASTS_MS, () -> asked.remove(line));
    Calls.whenDone(
        machines.fit(line.key().getShape()),
        fit -> {
          if (fit.getFitting() == 0 && fit.getMachines() > 0) {
            line.noteUnfit(untilMs);
          }
        },
        _ -> {});
  }
}
