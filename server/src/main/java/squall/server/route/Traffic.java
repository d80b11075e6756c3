package squall.server.route;

/**
 * The kinds of command. Each has its own line to each partition, its own share of every entry and
 * its own share of memory, so a flood of one kind never holds up another.
 */
public enum Traffic {
  // Name; KiB in an entry; percent of memory; linger in ms, usually and on a crowded server.
  RENEWALS("renewals", 1024, 15, 50, 100),
  RESULTS("results", 1024, 15, 10, 60),
  CHECKPOINTS("checkpoints", 2048, 25, 50, 100),
  LARGE_CHECKPOINTS("large checkpoints", 1024, 15, 50, 100),
  GRANTS("grants", 128, 5, 10, 60),
  ACTIONS("actions", 256, 5, 10, 10),
  SUBMISSIONS("submissions", 1024, 20, 5, 5);

  final String label;
  final int entryBytes;
  final int memoryPercent;
  private final int lingerMs;
  private final int crowdedLingerMs;

  Traffic(String label, int entryKib, int memoryPercent, int lingerMs, int crowdedLingerMs) {
    this.label = label;
    this.entryBytes = entryKib << 10;
    this.memoryPercent = memoryPercent;
    this.lingerMs = lingerMs;
    this.crowdedLingerMs = crowdedLingerMs;
  }

  /** Whether it makes way when a partition is slow. A newer checkpoint makes up for a late one. */
  boolean yields() {
    return this == CHECKPOINTS || this == LARGE_CHECKPOINTS;
  }

  /** The longest that a busy link lets such a command wait for others to share its entry. */
  int lingerMs(boolean crowded) {
    return crowded ? crowdedLingerMs : lingerMs;
  }
}
