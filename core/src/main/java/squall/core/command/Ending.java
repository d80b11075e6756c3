package squall.core.command;

import squall.core.proto.Verdict;

/**
 * The ways in which an attempt can end, other than by a cancel. Each switch over them lists them
 * all, so the compiler finds every place that must know of a new one.
 */
sealed interface Ending {
  /** Its holder has ended it. */
  sealed interface Reported extends Ending {
    /** What the job's history is to show. */
    Verdict report();
  }

  /** Its holder has ended it with no result. */
  sealed interface HandBack extends Reported {}

  /** With a result: its own, or one that its lease carried. */
  record Completed(Verdict report) implements Reported {}

  /** With a result, after a user has ordered it to fail. */
  record Aborted(Verdict report) implements Reported {}

  /** For no reason of the job's, as on a reclaim warning, or to make way for another job. */
  record Released(Verdict report) implements HandBack {}

  /** On a user's order, which may keep it from that machine. */
  record Requeued(Verdict report, boolean elsewhere) implements HandBack {}

  /** Its machine was slow. */
  record Moved(Verdict report) implements HandBack {}

  /** It was killed for its memory, and may have more. */
  record Outgrew(Verdict report) implements HandBack {}

  /** Its slice was over. */
  record Sliced(Verdict report) implements HandBack {}

  record SetupFailed(Verdict report) implements HandBack {}

  /** Other things on its machine's disk left no room for its inputs. */
  record NoRoom(Verdict report) implements HandBack {}

  /** Its machine was shut down with no notice. */
  record ShutDown(Verdict report) implements HandBack {}

  /** Something sent TERM to all of its worker's processes. */
  record TermToAll(Verdict report) implements HandBack {}

  /** It sent its worker a signal to stop. */
  record StoppedWorker(Verdict report) implements HandBack {}

  /**
   * It met trouble on its machine, such as a full disk, which it may have caused.
   *
   * @param exited its command came to its own end, with the report's exit code
   */
  record Troubled(Verdict report, boolean exited) implements HandBack {}

  /** It failed, and another machine is to give it a second run. */
  record Referred(Verdict report, Verdict failure, String machine) implements HandBack {}

  /** It passed as a second run, which is no verdict yet. */
  record PassedAgain(Verdict report, Verdict pass, String machine) implements HandBack {}

  /** It failed, but its machine was found broken. */
  record Erased(Verdict report, String machine) implements HandBack {}

  /** Its lease ran out. */
  record Expired(String detail) implements Ending {}

  /** The servers ended a lease that no worker can have. */
  record TakenBack(String why) implements Ending {}
}
