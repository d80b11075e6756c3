package squall.core.compare;

import com.google.common.base.Ascii;
import squall.api.Job;

/** How a test stands in one sweep. Of several runs that match, the last in this order counts. */
public enum Mark {
  ABSENT,
  /** A job that has passed, and whose cases stand for it. */
  PASSED_BY_CASES,
  FAILED_BY_CASES,
  SKIPPED,
  PASSED,
  FLAKY,
  WAIVED,
  CANCELLED,
  FAILED,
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

  boolean isFailure() {
    return this == FAILED || this == WAIVED;
  }

  boolean isByCases() {
    return this == PASSED_BY_CASES || this == FAILED_BY_CASES;
  }

  String word() {
    return Ascii.toLowerCase(name().replace("_BY_CASES", ""));
  }
}
