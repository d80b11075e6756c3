package squall.server.host.transport;

/** How much a call matters when a server cannot do everything. The first matters most. */
enum CallClass {
  // Name; rank; window; calls in a round; the longest round that earns them all; the longest wait.
  WORKER("workers' calls", 0, Integer.MAX_VALUE, 512, 200, 2_000),
  CHANGE("submissions and actions", 1, 96, 256, 100, 4_000),
  READ("reads", 2, 128, 128, 20, 750),

  /** Reads whose replies may be megabytes. Few are in progress at once. */
  PAGE("large reads", 2, 2, 8, 50, 3_000);

  /** Classes of one rank matter equally, and share their memory. */
  final int rank;

  /** How many may be in progress on one loop. */
  final int window;

  final int longestWaitMs;
  final ReadyRefusals tooMany;
  private final int callsInRound;
  private final int fullRoundMs;

  CallClass(
      String label, int rank, int window, int callsInRound, int fullRoundMs, int longestWaitMs) {
    this.rank = rank;
    this.window = window;
    this.callsInRound = callsInRound;
    this.fullRoundMs = fullRoundMs;
    this.longestWaitMs = longestWaitMs;
    tooMany = new ReadyRefusals("This server has more " + label + " than it can take.");
  }

  boolean isRead() {
    return rank == READ.rank;
  }

  /** How many calls may begin after a round that took this long. */
  int credit(long roundMs) {
    return Math.clamp((long) callsInRound * fullRoundMs / Math.max(1, roundMs), 2, callsInRound);
  }
}
