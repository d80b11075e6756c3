package squall.server.route;

/**
 * The kinds of command. Each has its own line to each partition, its own share of every entry and
 * its own share of memory, so a flood of one kind never holds up another.
 */
public enum Traffic {
  // Name; KiB in an entry; percent of memory.
  RENEWALS("renewals", 1024, 15),
  RESULTS("results", 1024, 15),
  CHECKPOINTS("checkpoints", 2048, 25),
  LARGE_CHECKPOINTS("large checkpoints", 1024, 15),
  GRANTS("grants", 128, 5),
  ACTIONS("actions", 256, 5),
  SUBMISSIONS("submissions", 1024, 20);

  final String label;
  final int entryBytes;
  final int memoryPercent;

  Traffic(String label, int entryKib, int memoryPercent) {
    this.label = label;
    this.entryBytes = entryKib << 10;
    this.memoryPercent = memoryPercent;
  }

  /** Whether it makes way when a partition is slow. A newer checkpoint makes up for a late one. */
  boolean yields() {
    return this == CHECKPOINTS || this == LARGE_CHECKPOINTS;
  }
}
