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

  /**
   * How many may be in flight just after a timeout. Only new work is held back, and a light load of
   * submissions must still pass on slow disks.
   */
  int narrowestWindow() {
    return switch (this) {
      case GRANTS -> 1;
      case SUBMISSIONS -> 32;
      case RENEWALS, RESULTS, CHECKPOINTS, LARGE_CHECKPOINTS, ACTIONS -> Integer.MAX_VALUE;
    };
  }

  /** The most that a link has in flight. Checkpoints get one entry's share, however many fly. */
  int unansweredBytes() {
    return this == CHECKPOINTS || this == LARGE_CHECKPOINTS ? entryBytes : Integer.MAX_VALUE;
  }
}
