package squall.server.partition;

import java.util.List;
import squall.core.Entry;
import squall.core.Partition;
import squall.core.proto.Commands;
import squall.platform.Loop;
import squall.replication.Machine.Leadership;

/**
 * Advances a partition's lease clock for one term of leadership. There is one tick in flight at a
 * time, and none is longer than a second, so the clock all but stands still while the partition
 * cannot commit or its leader is paused. A partition with no leases has no ticks.
 */
final class Ticker {
  private static final int MAX_TICK_MS = 1_000;

  /** The pause between slices of a mass expiry, in which other commands get through. */
  private static final int SLICE_PAUSE_MS = 5;

  private final Partition partition;
  private final Leadership leadership;
  private final Loop loop;
  private boolean running;
  private boolean stopped;
  private long countedUntilMs;

  Ticker(Partition partition, Leadership leadership, Loop loop) {
    this.partition = partition;
    this.leadership = leadership;
    this.loop = loop;
  }

  /** Starts ticking if the partition now has something to time. */
  void wake() {
    if (!running && partition.hasTimers()) {
      running = true;
      countedUntilMs = loop.nowMs();
      loop.schedule(Partition.TICK_MS, this::tick);
    }
  }

  void stop() {
    stopped = true;
  }

  private void tick() {
    if (stopped) {
      return;
    }
    long now = loop.nowMs();
    int elapsedMs = (int) Math.min(MAX_TICK_MS, now - countedUntilMs);
    countedUntilMs = now;
    Commands tick = Commands.newBuilder().setWallMs(loop.wallMs()).setTickMs(elapsedMs).build();
    leadership.propose(Entry.encode(tick, List.of()), _ -> planNext());
  }

  private void planNext() {
    running = partition.hasTimers();
    if (running) {
      long untilNextMs = countedUntilMs + Partition.TICK_MS - loop.nowMs();
      loop.schedule(partition.hasOverdue() ? SLICE_PAUSE_MS : Math.max(1, untilNextMs), this::tick);
    }
  }
}
