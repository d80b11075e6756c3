package squall.server.sharing;

import java.util.LinkedHashMap;

/**
 * The setups of urgent jobs that have failed after a team's jobs made way for them. Such a job has
 * no lease before its victims go, so it cannot be prepared first. It may only evict ever more
 * rarely, until its setup passes somewhere.
 */
final class FailedStarts {
  private static final long FIRST_PAUSE_MS = 120_000;
  private static final long LONGEST_PAUSE_MS = 3_600_000;
  private static final int GROWTH = 4;
  private static final int MOST = 1_000;

  private static final class Tries {
    long lastMs;
    long pauseMs;
    boolean failed;
  }

  /** By setup key, the least recent first. */
  private final LinkedHashMap<String, Tries> tries = new LinkedHashMap<>();

  /** Jobs have begun to make way for one with this setup. */
  void noteEviction(String setupKey, long nowMs) {
    Tries own = tries.getOrDefault(setupKey, new Tries());
    own.lastMs = nowMs;
    own.failed = false;
    tries.putLast(setupKey, own);
    if (tries.size() > MOST) {
      tries.pollFirstEntry();
    }
  }

  void noteFailure(String setupKey) {
    Tries own = tries.get(setupKey);
    if (own != null && !own.failed) {
      own.failed = true;
      own.pauseMs = Math.clamp(GROWTH * own.pauseMs, FIRST_PAUSE_MS, LONGEST_PAUSE_MS);
    }
  }

  void notePass(String setupKey) {
    tries.remove(setupKey);
  }

  boolean pauses(String setupKey, long nowMs) {
    Tries own = tries.get(setupKey);
    return own != null && own.failed && nowMs < own.lastMs + own.pauseMs;
  }
}
