package squall.server.host.transport;

/** How much a call matters when a server cannot do everything. The first matters most. */
enum CallClass {
  // Name; rank; budget; least and most in progress; the delay that allows the most; longest wait.
  WORKER("workers' calls", 0, 0, 512, 512, 1, 2_000),
  /** An admin's calls about servers and tokens. No other role can take their memory. */
  ADMINISTRATION("administration", 1, 3, 96, 96, 1, 4_000),
  CHANGE("submissions and actions", 1, 1, squall.server.call.Cold.WINDOW, Math.max(384, squall.server.call.Cold.WINDOW), 120, 4_000),
  READ("reads", 2, 2, 32, 1_024, 60, 750),
  /** Apart from other reads, so that pollers cannot crowd out those who wait for results. */
  FOLLOW("followers", 2, 2, 32, 256, 60, 3_000),
  /** Reads whose replies may be megabytes. Few are in progress at once. */
  PAGE("large reads", 2, 2, 2, 2, 1, 3_000),
  /** Even a small request may take a second of a processor, so no other call waits behind one. */
  SCRIPTS("checks of scripts", 2, 2, 1, 1, 1, 3_000);

  static final int BUDGETS = 4;

  /** Classes of one rank matter equally. */
  final int rank;

  /** Classes with one budget share their memory. */
  final int budget;

  final int leastWindow;
  final int longestWaitMs;
  final ReadyRefusals tooMany;

  private final int mostWindow;
  private final int calmMs;

  CallClass(
      String label,
      int rank,
      int budget,
      int leastWindow,
      int mostWindow,
      int calmMs,
      int longestWaitMs) {
    this.rank = rank;
    this.budget = budget;
    this.leastWindow = leastWindow;
    this.mostWindow = mostWindow;
    this.calmMs = calmMs;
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

  /** How many may always begin on one loop while a round of the {@link Load} has yet to return. */
  int leastInRound() {
    return switch (this) {
      case READ -> 192;
      case CHANGE -> 256;
      case WORKER, ADMINISTRATION, FOLLOW, PAGE, SCRIPTS -> Integer.MAX_VALUE;
    };
  }

  /** Whether its calls often wait for a job, and cost nothing meanwhile. */
  boolean parks() {
    return this == WORKER || this == FOLLOW;
  }

  /**
   * How many calls may be in progress on one loop. A calm server needs many, since a call spends
   * most of its time waiting for a beat. It falls as the square of the delay, for reads first.
   */
  int window(long delayMs) {
    long calls = (long) mostWindow * calmMs * calmMs / Math.max(1, delayMs * delayMs);
    return Math.clamp(calls, leastWindow, mostWindow);
  }
}
