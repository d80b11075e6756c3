package squall.server.jobs.read;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.api.Sweep;
import squall.platform.Loop;

/**
 * Keeps a busy sweep's forecast and usage for a moment. They take a walk over all its running jobs,
 * on the loops that apply the log, and must not be worked out for each watcher. One loop owns it.
 */
final class RecentOutlooks<Q> {
  private static final int MANY_RUNNING = 1_000;
  private static final int KEEP_MS = 1_000;

  private final Loop loop;
  private final Map<Q, Sweep> outlooks = new HashMap<>();

  RecentOutlooks(Loop loop) {
    this.loop = loop;
  }

  static boolean isBusy(int running) {
    return running >= MANY_RUNNING;
  }

  /** Only its forecast, usage and stragglers are set. */
  @Nullable Sweep find(Q question) {
    return outlooks.get(question);
  }

  void keep(Q question, int running, Sweep outlook) {
    if (isBusy(running) && outlooks.putIfAbsent(question, outlook) == null) {
      loop.schedule(KEEP_MS, () -> outlooks.remove(question));
    }
  }
}
