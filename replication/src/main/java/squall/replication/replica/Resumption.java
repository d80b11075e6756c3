package squall.replication.replica;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import squall.replication.peers.Roster;

/**
 * Whether this machine's clock was lately set forward, also while no server ran. A snapshot of its
 * memory brings back its continuity IDs, so they prove nothing if most voters may have been resumed
 * from one. Any thread may call.
 */
public final class Resumption {
  /** Machines that are resumed together have their clocks set within this time. */
  private static final long RECENT_MS = 3_600_000;

  private static final int AHEAD = 0;
  private static final int RECENT_UNTIL = Long.BYTES;

  private final Roster roster;
  private final LongSupplier bootMs;
  private final ByteBuffer memory;
  private final ClockWatch clock;

  /** The memory is the boot's. */
  public Resumption(Roster roster, LongSupplier bootMs, LongSupplier wallMs, ByteBuffer memory) {
    this.roster = roster;
    this.bootMs = bootMs;
    this.memory = memory;
    clock = new ClockWatch(bootMs, wallMs, memory.getLong(AHEAD));
  }

  public synchronized boolean isRecent() {
    if (clock.hasJumped()) {
      memory.putLong(RECENT_UNTIL, bootMs.getAsLong() + RECENT_MS);
    }
    memory.putLong(AHEAD, clock.aheadMs());
    return bootMs.getAsLong() < memory.getLong(RECENT_UNTIL);
  }

  boolean isRecentAtMost(List<String> voters) {
    return 2 * voters.stream().filter(this::isRecentAt).count() > voters.size();
  }

  private boolean isRecentAt(String server) {
    return server.equals(roster.self()) ? isRecent() : roster.pulse(server).getResumed();
  }
}
