package squall.api;

/** Which failures of a job with reports name no case, so that any case may be their cause. */
public final class Crashes {
  /** A job has it if its command did not fail, but its reports, outputs or saves did. */
  public static final int NO_EXIT_CODE = -1;

  /** What shells return for a program that they cannot start, and for one that they cannot find. */
  private static final int NOT_EXECUTABLE = 126;

  private static final int NOT_FOUND = 127;

  private Crashes() {}

  /** The outcome may be unspecified if the exit code decides. */
  public static boolean isOne(JobSpec spec, Outcome outcome, int exitCode, CaseReport report) {
    return switch (outcome) {
      case OUTCOME_TIMEOUT, OUTCOME_ABORTED, OUTCOME_OUT_OF_MEMORY, OUTCOME_KILLS_MACHINES -> true;
      case OUTCOME_UNSPECIFIED, OUTCOME_FAILED -> isOneByExit(spec, exitCode, report);
      default -> false;
    };
  }

  private static boolean isOneByExit(JobSpec spec, int exitCode, CaseReport report) {
    if (CaseReports.isCrash(exitCode) && !spec.getSkipOnList().contains(exitCode)) {
      return true;
    }
    boolean neverBegan =
        (exitCode == NOT_EXECUTABLE || exitCode == NOT_FOUND) && report.getCounts().getTotal() == 0;
    if (neverBegan || spec.getRetryOnList().contains(exitCode)) {
      return false;
    }
    boolean commandFailed =
        exitCode != 0 && exitCode != NO_EXIT_CODE && !spec.getSkipOnList().contains(exitCode);
    return !report.getProblem().isEmpty() || (commandFailed && report.getCounts().getFailed() == 0);
  }

  /** What a later run owes for one, before anything is known of the cases that had run. */
  public static OwedCase.Builder owed(Outcome outcome) {
    Case.Builder failed =
        Case.newBuilder()
            .setName(outcome == Outcome.OUTCOME_TIMEOUT ? "(timeout)" : "(crash)")
            .setScope("");
    return OwedCase.newBuilder()
        .setKind(OwedCase.Kind.KIND_CRASH)
        .setFailed(failed)
        .setForbidsSkips(true);
  }
}
