package squall.server.partition;

import java.util.List;
import squall.core.Partition;
import squall.core.model.Entry;
import squall.core.proto.Commands;
import squall.platform.Loop;
import squall.replication.Machine.Leadership;

/**
 * Advances a partition's lease clock for one term of leadership. At most a second of ticks is in
 * flight, and time beyond that is dropped, so the clock all but stands still while the partition
 * cannot commit or its leader is paused. A partition with no leases has no ticks. Some ticks also
 * have the replicas compare their state.
 */
final class Ticker {
  private static final int MAX_UNANSWERED_MS = 1_000;

  /** The pause between slices of a mass expiry, in which other commands get through. */
  private static final int SLICE_PAUSE_MS = 5;

  private static final int TICKS_IN_CHECK = 5;

  private final Partition partition;
  private final Leadership leadership;
  private final Loop loop;
  private final String server;
  private long ticks;
  private boolean running;
  private boolean stopped;
  private long countedUntilMs;
  private int unansweredMs;

  Ticker(Partition partition, Leadership leadership, Loop loop, String server) {
    this.partition = partition;
    this.leadership = leadership;
    this.loop = loop;
    this.server = server;
  }

  /** Starts ticking if the partition now has something to time. */
  void wake() {
    if (!running && partition.hasTimers()) {
      running = true;
      countedUntilMs = loop.nowMs();
      loop.schedule(Partition.TICK_MS, this::beat);
    }
  }

  void stop() {
    stopped = true;
  }

  /** A tick that followed a renewal into the log would charge it for time before it was sent. */
  void tickIfDue() {
    if (loop.nowMs() - countedUntilMs >= Partition.TICK_MS) {
      tick();
    }
  }

  private void beat() {
    running = !stopped && partition.hasTimers();
    if (running) {
      tickIfDue();
      loop.schedule(countedUntilMs + Partition.TICK_MS - loop.nowMs(), this::beat);
    }
  }

  private void tick() {
    long now = loop.nowMs();
    int elapsedMs = (int) Math.min(MAX_UNANSWERED_MS - unansweredMs, now - countedUntilMs);
    countedUntilMs = now;
    if (running && !stopped && elapsedMs > 0) {
      unansweredMs += elapsedMs;
      Commands.Builder tick = Commands.newBuilder().setWallMs(loop.wallMs()).setTickMs(elapsedMs);
      if (++ticks % TICKS_IN_CHECK == 0) {
        tick.setCheck(partition.nextCheck().setSeed(loop.random().nextLong()).setLeader(server));
      }
      leadership.propose(Entry.encode(tick.build(), List.of()), _ -> answered(elapsedMs));
    }
  }

  private void answered(int elapsedMs) {
    // The end of a stall is not counted either.
    countedUntilMs = Math.max(countedUntilMs, loop.nowMs() - (MAX_UNANSWERED_MS - unansweredMs));
    unansweredMs -= elapsedMs;
    if (unansweredMs == 0 && partition.hasOverdue()) {
      loop.schedule(SLICE_PAUSE_MS, this::tick);
    }
  }
}
