package squall.worker;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import squall.api.Finding;

/** What findings have shown, since this machine last passed a kind of work, of it on others. */
final class PassesElsewhere {
  private static final int MOST_KINDS = 256;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private record Seen(long passes, long gotOnAtMs) {}

  private final SequencedMap<WorkKind, Seen> byKind = new LinkedHashMap<>();

  /** Returns whether such work has passed, or outlasted this failure, within the last so long. */
  boolean hear(WorkKind kind, Finding finding, long nowMs, long withinMs) {
    Seen before = byKind.getOrDefault(kind, new Seen(finding.getLikePasses(), NEVER));
    boolean getsOn = finding.getLikeWorkGetsOn() || finding.getLikePasses() > before.passes();
    Seen now =
        new Seen(
            Math.max(before.passes(), finding.getLikePasses()),
            getsOn ? nowMs : before.gotOnAtMs());
    byKind.putLast(kind, now);
    if (byKind.size() > MOST_KINDS) {
      byKind.pollFirstEntry();
    }
    return nowMs - now.gotOnAtMs() < withinMs;
  }

  void forget(WorkKind kind) {
    byKind.remove(kind);
  }
}
