package squall.rig.check;

import org.jspecify.annotations.Nullable;

/** What is known of one lease. There are millions of these, so its fields are plain. */
final class Attempt {
  static final int UNKNOWN = -1;

  final JobHistory job;
  final int epoch;
  final @Nullable Attempt next;

  int machine = UNKNOWN;
  int queue;
  int slots;
  int startedMs;

  /** When the job was first known to have moved past this lease. */
  int outlivedMs = Integer.MAX_VALUE;

  /** Its holder is still at work, as far as the holder knows. */
  boolean open;

  /** Its machine was paused or cut off at some time. */
  boolean disturbed;

  /** It ran nothing. */
  boolean records;

  long resumedSequence = UNKNOWN;
  int resumedDigest;
  int resumedWriter;
  int resumedWorkMs;
  int runMs;
  int restartMs;
  float extraTime;

  long savedSequence;
  int savedDigest;
  int savedWorkMs;

  Attempt(JobHistory job, int epoch, @Nullable Attempt next) {
    this.job = job;
    this.epoch = epoch;
    this.next = next;
  }

  /** Whether {@link #reachedMs} can be trusted. */
  boolean runsFreely() {
    return open && !disturbed;
  }

  /** When its job had done this much work. */
  long reachedMs(int workMs) {
    return workingFromMs() + timeForMs((long) workMs - resumedWorkMs);
  }

  /** How long so much work takes on its machine. */
  long timeForMs(long workMs) {
    return workMs + Math.round(workMs * (double) extraTime);
  }

  long workingFromMs() {
    return (long) startedMs + restartMs;
  }
}
