package squall.worker;

import squall.api.Cause;

/**
 * Something that went wrong with the machine during an attempt, and may explain how that ended.
 *
 * @param what a clause such as "the work disk is full"
 * @param mayBeJobsDoing the job may have caused it, and would then do so on every machine
 * @param voidsPass another may have taken the job's files, so that it found nothing to fail on
 */
public record Trouble(Cause cause, String what, boolean mayBeJobsDoing, boolean voidsPass) {
  /** A shortage. */
  public Trouble(String what, boolean mayBeJobsDoing) {
    this(Cause.CAUSE_SHORTAGE, what, mayBeJobsDoing, false);
  }
}
