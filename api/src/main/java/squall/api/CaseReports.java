package squall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Set;

/** What workers, servers and clients all know of a job's test cases. */
public final class CaseReports {
  /** The exit codes for ILL, ABRT, BUS, FPE, KILL and SEGV. No failed case accounts for those. */
  private static final Set<Integer> CRASHES = Set.of(132, 134, 135, 136, 137, 139);

  /** In a key of {@link SavedFailures}: the name for a report that had not ended. */
  public static final String UNFINISHED = "(unfinished)";

  private static final int UNFINISHED_HASH =
      Hashing.murmur3_32_fixed().hashString(UNFINISHED, UTF_8).asInt();

  /** In the problem of a report that could not be read to its end, from a worker of any release. */
  public static final String UNREAD = " is cut short or is no JUnit report: ";

  private CaseReports() {}

  /** Whether a key of {@link SavedFailures} is of a case that has failed. */
  public static boolean isFailure(long key) {
    return (int) (key >>> Integer.SIZE) != UNFINISHED_HASH;
  }

  /** Whether it fails its job, whatever the exit code. */
  public static boolean fails(CaseReport report) {
    return report.getCounts().getFailed() > 0 || !report.getProblem().isEmpty();
  }

  /** Whether it holds all its cases itself. */
  public static boolean isWhole(CaseReport report) {
    return report.getCasesCount() == report.getCounts().getTotal();
  }

  /** Whether a job's cases tell how it ended. If not, the job must be shown beside them. */
  public static boolean explain(Job job) {
    CaseReport report = job.getResult().getReport();
    return job.getState() == JobState.JOB_STATE_SUCCEEDED
        ? report.getCounts().getTotal() > 0
        : namesTheFailure(report, job.getResult().getOutcome(), job.getResult().getExitCode());
  }

  /** Whether its failed cases account for an attempt that failed so. */
  public static boolean namesTheFailure(CaseReport report, Outcome outcome, int exitCode) {
    return outcome == Outcome.OUTCOME_FAILED
        && report.getCounts().getFailed() > 0
        && report.getProblem().isEmpty()
        && !(report.getEpoch() != 0 && report.getEarlierFailureStands() && exitCode > 0)
        && !isCrash(exitCode);
  }

  public static boolean isCrash(int exitCode) {
    return CRASHES.contains(exitCode);
  }

  /** For a job whose result does not hold all its cases, and has no list. */
  public static String whyNotKept(Job job) {
    String why =
        job.getResult().getLacksFiles()
            ? "Its machine or the store was lost before the upload had ended. Run it again."
            : "The cluster had no store then, or the upload did not end. Check 'squall store', and"
                + " run it again.";
    return "The cases of %s were too many for its record, and were not stored. %s"
        .formatted(job.getId(), why);
  }

  public static void count(CaseCounts.Builder sum, Case one) {
    sum.setTotal(sum.getTotal() + 1);
    switch (one.getState()) {
      case CASE_STATE_PASSED -> sum.setPassed(sum.getPassed() + 1);
      case CASE_STATE_SKIPPED -> sum.setSkipped(sum.getSkipped() + 1);
      default -> sum.setFailed(sum.getFailed() + 1);
    }
  }

  public static CaseCounts sum(CaseCounts one, CaseCounts other) {
    return CaseCounts.newBuilder()
        .setTotal(one.getTotal() + other.getTotal())
        .setPassed(one.getPassed() + other.getPassed())
        .setFailed(one.getFailed() + other.getFailed())
        .setSkipped(one.getSkipped() + other.getSkipped())
        .build();
  }

  /** Of a run that has not failed: whether it was a skip, by its exit code or by all its cases. */
  public static boolean testedNothing(int exitCode, CaseReport report) {
    CaseCounts cases = report.getCounts();
    return exitCode != 0 || (cases.getTotal() > 0 && cases.getPassed() == 0);
  }

  /** Whether the job that made a save had itself failed a case. */
  public static boolean hasOwnFailure(SavedFailures saved) {
    return !saved.getOfOtherRuns()
        && (saved.getTooMany() || saved.getKeysList().stream().anyMatch(CaseReports::isFailure));
  }
}
