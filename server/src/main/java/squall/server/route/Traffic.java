package squall.server.route;

/**
 * The kinds of command. Each has its own line to each partition, its own share of every entry and
 * its own share of memory, so a flood of one kind never holds up another.
 */
public enum Traffic {
  RENEWALS("renewals", 512, 5, Pace.LAZY),
  RESULTS("results", 1024, 15, Pace.PROMPT),
  CHECKPOINTS("checkpoints", 2048, 30, Pace.LAZY),
  LARGE_CHECKPOINTS("large checkpoints", 1024, 20, Pace.LAZY),
  GRANTS("grants", 128, 5, Pace.PROMPT),
  ACTIONS("actions", 256, 5, Pace.PROMPT),
  SUBMISSIONS("submissions", 1024, 20, Pace.PROMPT);

  /** The longest that a busy server lets a command wait for others to share its entry. */
  private static final class Pace {
    static final int PROMPT = 10;
    static final int LAZY = 50;
  }

  final String label;
  final int entryBytes;
  final int memoryPercent;
  final int lingerMs;

  Traffic(String label, int entryKib, int memoryPercent, int lingerMs) {
    this.label = label;
    this.entryBytes = entryKib << 10;
    this.memoryPercent = memoryPercent;
    this.lingerMs = lingerMs;
  }
}
