package squall.worker.reports;

import squall.api.Case;

/** Takes what a reader finds in a report. */
public interface CaseSink {
  void add(Case.Builder found, Origin origin);

  /** The report is at fault, whatever its cases say. */
  void fail(String why);

  /** Tells at once of a TAP program that will fail its report. Only those of prove have names. */
  void onBrokenOff(String program, String message);

  /** The report does not reach its end. If its plan says so, some case has yet to be listed. */
  default void onCutShort(boolean lacksCases) {}

  /** A subtest has failed, and its parent's line has not come. That may yet excuse it. */
  default void onFailedSubtest(Case.Builder found) {}

  /** A case as far as its tags tell, in a report that no parser takes. */
  default void onSalvaged(Case.Builder found) {}

  /** A suite's cases were skipped before they began, as they are if its set-up fails. */
  default void onUnstarted(String suite) {}
}
