package squall.rig.check;

import org.jspecify.annotations.Nullable;
import squall.api.JobState;

/** What is known of one job. A job that waits, or that ended plainly, packs into one long. */
final class JobHistory {
  private static final int TOKEN_MASK = 0xFFFF;
  private static final JobState[] ENDS = {
    JobState.JOB_STATE_UNSPECIFIED,
    JobState.JOB_STATE_SUCCEEDED,
    JobState.JOB_STATE_FAILED,
    JobState.JOB_STATE_CANCELLED
  };

  final String id;
  int source;

  /** Whole until the job is accepted; after that only its low bits are sure to be kept. */
  long token;

  boolean accepted;
  boolean granted;
  boolean cancelAsked;
  boolean orphaned;

  /** Its holder sent a signed result, and was told that it was accepted. */
  boolean signedResult;

  int acceptedMs;

  /** The furthest stage known, and when it became known; then the one before it. */
  int stage;

  int stageMs;
  int earlierStage;
  int earlierStageMs;

  /** The highest epoch known. */
  int epoch;

  JobState end = JobState.JOB_STATE_UNSPECIFIED;
  int endEpoch;
  @Nullable Attempt attempts;

  JobHistory(String id) {
    this.id = id;
  }

  boolean ended() {
    return stage == Stage.ENDED;
  }

  boolean hasToken(long other) {
    return ((token ^ other) & TOKEN_MASK) == 0;
  }

  /** The furthest stage that was known before a moment. */
  int stageBefore(long ms) {
    if (stageMs < ms) {
      return stage;
    }
    return earlierStageMs < ms ? earlierStage : 0;
  }

  void advance(int newStage, int atMs) {
    if (newStage > stage) {
      earlierStage = stage;
      earlierStageMs = stageMs;
      stage = newStage;
      stageMs = atMs;
      for (Attempt attempt = attempts; attempt != null; attempt = attempt.next) {
        if (Stage.running(attempt.epoch) < newStage) {
          attempt.outlivedMs = Math.min(attempt.outlivedMs, atMs);
        }
      }
    }
  }

  Attempt attempt(int wanted) {
    for (Attempt attempt = attempts; attempt != null; attempt = attempt.next) {
      if (attempt.epoch == wanted) {
        return attempt;
      }
    }
    Attempt added = new Attempt(this, wanted, attempts);
    if (Stage.running(wanted) < stage) {
      added.outlivedMs = stageMs;
    }
    attempts = added;
    return added;
  }

  /** A job that had several holders stays whole, since an old one may yet be heard from. */
  boolean packs() {
    if (!accepted || (attempts != null && attempts.open)) {
      return false;
    }
    if (!ended()) {
      return stage == 0;
    }
    return epoch <= 1 && endEpoch == epoch && (cancelAsked || end != JobState.JOB_STATE_CANCELLED);
  }

  /** Never 0. */
  long pack() {
    int endCode = 0;
    while (ENDS[endCode] != end) {
      endCode++;
    }
    int flags = 1 | bit(granted, 1) | bit(cancelAsked, 2) | bit(signedResult, 3);
    int low = flags | epoch << 4 | endCode << 5 | source << 8 | (int) (token & TOKEN_MASK) << 16;
    return (long) (ended() ? stageMs : acceptedMs) << 32 | Integer.toUnsignedLong(low);
  }

  static JobHistory unpack(String id, long word) {
    JobHistory job = new JobHistory(id);
    job.accepted = true;
    job.granted = (word & 2) != 0;
    job.cancelAsked = (word & 4) != 0;
    job.signedResult = (word & 8) != 0;
    job.epoch = (int) (word >> 4) & 1;
    job.endEpoch = job.epoch;
    job.end = ENDS[(int) (word >> 5) & 3];
    job.source = (int) (word >> 8) & 0xFF;
    job.token = (word >> 16) & TOKEN_MASK;
    job.acceptedMs = (int) (word >> 32);
    if (job.end != JobState.JOB_STATE_UNSPECIFIED) {
      job.advance(Stage.ENDED, (int) (word >> 32));
    }
    return job;
  }

  private static int bit(boolean set, int place) {
    return set ? 1 << place : 0;
  }
}
