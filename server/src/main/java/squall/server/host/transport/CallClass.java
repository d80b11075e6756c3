package squall.server.host.transport;

/** How much a call matters when a server cannot do everything. The first matters most. */
enum CallClass {
  // Name; rank; budget; window; calls in a round; longest round that earns them all; longest wait.
  WORKER("workers' calls", 0, 0, Integer.MAX_VALUE, 512, 200, 2_000),

  /** An admin's calls about servers and tokens. No other role can take their memory. */
  ADMINISTRATION("administration", 1, 3, 96, 256, 100, 4_000),
  CHANGE("submissions and actions", 1, 1, 96, 256, 100, 4_000),
  READ("reads", 2, 2, 128, 128, 20, 750),

  /** Reads whose replies may be megabytes. Few are in progress at once. */
  PAGE("large reads", 2, 2, 2, 8, 50, 3_000);

  static final int BUDGETS = 4;

  /** Classes of one rank matter equally. */
  final int rank;

  /** Classes with one budget share their memory. */
  final int budget;

  /** How many may be in progress on one loop. */
  final int window;

  final int longestWaitMs;
  final ReadyRefusals tooMany;
  private final int callsInRound;
  private final int fullRoundMs;

  CallClass(
      String label,
      int rank,
      int budget,
      int window,
      int callsInRound,
      int fullRoundMs,
      int longestWaitMs) {
    this.rank = rank;
    this.budget = budget;
    this.window = window;
    this.callsInRound = callsInRound;
    this.fullRoundMs = fullRoundMs;
    this.longestWaitMs = longestWaitMs;
    tooMany = new ReadyRefusals("This server has more " + label + " than it can take.");
  }

  boolean isRead() {
    return rank == READ.rank;
  }

  /** Whether callers make these by the thousand, and expect each answer within a second. */
  boolean isQuick() {
    return this == CHANGE || this == READ;
  }

  /** How many calls may begin after a round that took this long. */
  int credit(long roundMs) {
    return Math.clamp((long) callsInRound * fullRoundMs / Math.max(1, roundMs), 2, callsInRound);
  }
}
