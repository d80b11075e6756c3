package squall.worker.lease;

import squall.api.Cause;
import squall.api.ReleaseRequest;

/** Why a worker hands a job back with no verdict. */
public sealed interface HandBackReason {
  record Leaving() implements HandBackReason {}

  /** {@code other} names a job, or describes one. */
  record MadeWay(String other) implements HandBackReason {}

  /** {@code savesBefore} is how many saves the attempt had made when it was asked for one more. */
  record SliceOver(int savesBefore) implements HandBackReason {}

  /** {@code by} names the user who ordered it. */
  record Requeued(String by) implements HandBackReason {}

  record MachineSlow() implements HandBackReason {}

  record Outgrew() implements HandBackReason {}

  record TermToAll() implements HandBackReason {}

  /** It exited just as its machine was being shut down. */
  record VoidExit(int exitCode) implements HandBackReason {}

  record NoRoom() implements HandBackReason {}

  record NoRoomForInputs() implements HandBackReason {}

  record PassUnstored() implements HandBackReason {}

  /** It was a second run that could no longer change anything. */
  record FailureStands() implements HandBackReason {}

  /** Says so in the release of a lease. */
  default void mark(ReleaseRequest.Builder release, HeldLease lease) {
    release.setDetail(
        switch (this) {
          case Leaving _ -> "its machine was leaving";
          case MadeWay(String other) -> "it made way for " + other;
          case Requeued(String by) -> by + " requeued it";
          case MachineSlow _ -> "its machine was slow";
          case Outgrew _ -> "it is to run again with more memory";
          case SliceOver _ -> "its slice was over";
          case TermToAll _ -> Signals.TERM_TO_ALL;
          case VoidExit(int code) ->
              (code < 0 ? "it ended" : "it exited with code " + code)
                  + (lease.signals.voidExits()
                      ? " after " + Signals.TERM_TO_ALL
                      : " as its machine was leaving");
          case NoRoom _ -> "its machine had no room for it";
          case NoRoomForInputs _ -> "its machine had too little disk space free for its inputs";
          case PassUnstored _ -> "it passed, but its files were not stored";
          case FailureStands _ -> "an earlier failure stands";
        });
    release.setMoved(this instanceof MachineSlow);
    if (this instanceof SliceOver(int savesBefore)) {
      // One that saves only what it resumed from would begin the same step again in every slice.
      if (lease.saves.made() == savesBefore || !lease.saves.anyIsNew()) {
        release.setCause(Cause.CAUSE_SIGNAL_UNANSWERED);
      }
      release.setSliced(release.getCause() != Cause.CAUSE_SIGNAL_UNANSWERED);
    }
  }
}
