package squall.worker;

/** What a machine has failed since its last pass, of any work or of one sweep. */
final class FailureRow {
  /** So many first runs that fail in a row are reason to leave that work to others. */
  private static final int TOO_MANY = 2 * Evidence.ENOUGH;

  /** Attempts that failed in a way that a second run could put down to the machine. */
  int doubtful;

  /** Jobs that first failed here, in any way. Later runs may fail by what another machine saved. */
  int firstRuns;

  int stood;

  /** The longest wait for another machine that has run out. */
  long waitedInVainMs;

  void add(ProvisionalFailure failure) {
    doubtful += failure.mayComeOfMachine ? 1 : 0;
    firstRuns += failure.lease.isFirstTry ? 1 : 0;
  }

  /** A job has got on well, but has yet to pass. */
  void interrupt() {
    doubtful = 0;
    firstRuns = 0;
  }

  boolean isLong() {
    return firstRuns >= TOO_MANY;
  }

  /** Second runs are not going to stop it. */
  boolean callsForAStop() {
    return isLong() && stood >= Evidence.ENOUGH;
  }
}
