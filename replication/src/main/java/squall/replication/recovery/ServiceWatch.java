package squall.replication.recovery;

import java.util.stream.IntStream;
import squall.platform.Loop;
import squall.replication.peers.Roster;
import squall.replication.store.Storage;

/**
 * When this server last saw every group led, for {@link Spells}. It belongs to the control loop.
 */
public final class ServiceWatch {
  private static final long SAVE_EVERY_MS = 30_000;

  private final Loop loop;
  private final Roster roster;
  private final Storage storage;
  private final ClockWatch clock;
  private long servedMs;
  private long trustedFromMs = Long.MIN_VALUE;
  private long saveDueMs;

  public ServiceWatch(Loop loop, Roster roster, Storage storage) {
    this.loop = loop;
    this.roster = roster;
    this.storage = storage;
    clock = new ClockWatch(loop);
    servedMs = storage.identity().getServedMs();
    saveDueMs = loop.nowMs() + SAVE_EVERY_MS;
  }

  /** Asked once a pulse. */
  public long servedMs() {
    long wallMs = loop.wallMs();
    if (clock.hasJumped()) {
      // It saw nothing of the time that was skipped, and the elections that follow must know that.
      trustedFromMs = loop.nowMs() + 2 * Spells.GAP_MS;
    }
    if (loop.nowMs() >= trustedFromMs && isAllLed()) {
      servedMs = wallMs;
      if (loop.nowMs() >= saveDueMs) {
        save();
      }
    }
    return servedMs;
  }

  /** It saves an earlier time, so that servers which all start from their disks begin a spell. */
  public void save() {
    saveDueMs = loop.nowMs() + SAVE_EVERY_MS;
    storage.amend(identity -> identity.setServedMs(Math.max(0, servedMs - Spells.GAP_MS)));
  }

  private boolean isAllLed() {
    return IntStream.rangeClosed(0, roster.directory().getPartitions())
        .allMatch(group -> roster.leaderReport(group) != null);
  }
}
