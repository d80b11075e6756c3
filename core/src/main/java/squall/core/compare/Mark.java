package squall.core.compare;

import com.google.common.base.Ascii;
import squall.api.Job;

/** How a test stands in one sweep. Of several runs that match, the last in this order counts. */
public enum Mark {
  ABSENT,
  /** A stand-in that is gone, as the cases that it stood for are listed. */
  SKIPPED_IN_SCOPE,
  RAN_IN_SCOPE,
  SKIPPED_BY_CASES,
  /** A job that has passed, and whose cases stand for it. */
  PASSED_BY_CASES,
  FAILED_BY_CASES,
  SKIPPED,
  PASSED,
  FLAKY,
  WAIVED,
  CANCELLED,
  /**
   * A failure of an attempt of 0.5.0. Another may have passed it, so it excuses no later failure.
   */
  FAILED_UNLISTED,
  FAILED,
  /** A job whose report could not be read to its end. The rest may hold any failure. */
  FAILED_UNREAD,
  /** A pass that is in doubt. It is always a new failure, and excuses no later one. */
  FAILED_LATE,
  UNFINISHED;

  private static final Mark[] ALL = values();

  /** For a query's reply and a comparison's table, neither of which is stored. */
  @SuppressWarnings("EnumOrdinal")
  public int code() {
    return ordinal();
  }

  public static Mark ofCode(int code) {
    return ALL[code];
  }

  static Mark of(Job job) {
    return switch (job.getState()) {
      case JOB_STATE_SUCCEEDED ->
          job.getResult().getSkipped() ? SKIPPED : job.getFlaky() ? FLAKY : PASSED;
      case JOB_STATE_FAILED -> job.hasWaiver() ? WAIVED : FAILED;
      case JOB_STATE_CANCELLED -> CANCELLED;
      default -> UNFINISHED;
    };
  }

  /** Of a job that stands, where {@link #of} goes by its result alone. */
  static Mark withDoubt(Job job) {
    return job.getInDoubt() ? FAILED_LATE : of(job);
  }

  boolean isFailure() {
    return this == FAILED || this == FAILED_UNLISTED || this == FAILED_UNREAD || this == WAIVED;
  }

  boolean isByCases() {
    return this == SKIPPED_BY_CASES || this == PASSED_BY_CASES || this == FAILED_BY_CASES;
  }

  boolean isListed() {
    return this != ABSENT && this != SKIPPED_IN_SCOPE && this != RAN_IN_SCOPE;
  }

  String word() {
    return Ascii.toLowerCase(name().replaceFirst("_.*", "").replace("RAN", "PASSED"));
  }
}
