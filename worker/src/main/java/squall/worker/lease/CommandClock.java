package squall.worker.lease;

/** When an attempt's command began, which is after its setup. */
public final class CommandClock {
  private static final long NOT_YET = Long.MAX_VALUE;

  private long beganAtMs = NOT_YET;

  /** The same, without the wait for its process to start. */
  private long runsFromMs = NOT_YET;

  private boolean givenUp;

  void onBegin(long nowMs) {
    beganAtMs = nowMs;
    runsFromMs = nowMs;
  }

  void onWaitForProcess() {
    runsFromMs = NOT_YET;
  }

  void onProcess(long nowMs) {
    runsFromMs = nowMs;
  }

  /** Its runner has given the attempt up, and the command has certainly not begun. */
  void onGivenUp() {
    givenUp = true;
  }

  /** The greatest long if it has not. */
  public long beganAtMs() {
    return beganAtMs;
  }

  boolean hasBegun() {
    return beganAtMs != NOT_YET;
  }

  boolean wasGivenUp() {
    return givenUp;
  }

  long ranMs(long untilMs) {
    return untilMs - Math.min(untilMs, runsFromMs);
  }
}
