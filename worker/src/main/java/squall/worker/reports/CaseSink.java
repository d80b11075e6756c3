package squall.worker.reports;

import squall.api.Case;

/** Takes what a reader finds in a report. */
public interface CaseSink {
  void add(Case.Builder found, Origin origin);

  /** The report is at fault, whatever its cases say. */
  void fail(String why);

  /** Tells at once of a TAP program that will fail its report. Only those of prove have names. */
  void onBrokenOff(String program, String message);

  /** So many cases seem to have run in the part of a report that could not be read. */
  default void onUnread(int ran) {}

  /** A suite's cases were skipped before they began, as they are if its set-up fails. */
  default void onUnstarted(String suite) {}
}
