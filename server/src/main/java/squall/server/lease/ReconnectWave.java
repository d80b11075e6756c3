package squall.server.lease;

/**
 * Says when many workers are changing servers, or are about to. Their leases run down until their
 * handshakes are done, and those share a loop with all workers' saves.
 */
final class ReconnectWave {
  /** A silent server's first workers come within this time. */
  private static final int LASTS_MS = 5_000;

  /** More than one worker in so many, in a second, is no chance. */
  private static final int ONE_IN = 500;

  private long servers;
  private long reconnects;
  private long untilMs = Long.MIN_VALUE;

  void noteReconnect() {
    reconnects++;
  }

  /** Called each second. */
  void review(long reachableServers, int workers, long nowMs) {
    if (reachableServers < servers || reconnects * ONE_IN > workers) {
      untilMs = nowMs + LASTS_MS;
    }
    servers = reachableServers;
    reconnects = 0;
  }

  boolean holdsAt(long nowMs) {
    return nowMs < untilMs;
  }
}
