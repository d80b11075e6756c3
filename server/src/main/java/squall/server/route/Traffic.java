package squall.server.route;

/**
 * The kinds of command. Each has its own line to each partition, its own share of every entry and
 * its own share of memory, so a flood of one kind never holds up another.
 */
public enum Traffic {
  // Name; KiB in an entry; percent of memory; linger in ms.
  RENEWALS("renewals", 1024, 15, 50),
  RESULTS("results", 1024, 15, 10),
  CHECKPOINTS("checkpoints", 2048, 25, 50),
  LARGE_CHECKPOINTS("large checkpoints", 1024, 15, 50),
  GRANTS("grants", 128, 5, 10),
  ACTIONS("actions", 256, 5, 10),
  SUBMISSIONS("submissions", 1024, 20, 5);

  final String label;
  final int entryBytes;
  final int memoryPercent;

  /** The longest that a busy link lets such a command wait for others to share its entry. */
  final int lingerMs;

  Traffic(String label, int entryKib, int memoryPercent, int lingerMs) {
    this.label = label;
    this.entryBytes = entryKib << 10;
    this.memoryPercent = memoryPercent;
    this.lingerMs = lingerMs;
  }

  /** Whether it makes way when a partition is slow. A newer checkpoint makes up for a late one. */
  boolean yields() {
    return this == CHECKPOINTS || this == LARGE_CHECKPOINTS;
  }
}
