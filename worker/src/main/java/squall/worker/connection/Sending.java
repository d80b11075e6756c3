package squall.worker.connection;

import org.jspecify.annotations.Nullable;
import squall.api.CompleteRequest;

/** What the {@link ReportSender} and its queues keep for each lease. Nothing else touches it. */
public final class Sending {
  /** A provisional result, and what waits for the servers' answer to it. */
  record Provisional(CompleteRequest result, Runnable onAnswer) {}

  /** It goes after the checkpoint, unless the last report is ready by then. */
  @Nullable Provisional provisional;

  /** How many additions to the owed cases are unanswered. The other reports wait for them. */
  public int unansweredOwes;

  /** When the lease made the oldest report that has not been sent, if there is one. */
  long unsentSinceMs = Long.MAX_VALUE;

  /** Where it waits for its turn, if it does. */
  @Nullable ReportQueue waitsIn;

  /** It has a report that is unanswered, or that waits to be tried again. */
  boolean inFlight;
}
