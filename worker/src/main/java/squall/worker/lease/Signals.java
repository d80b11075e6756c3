package squall.worker.lease;

import java.util.EnumSet;
import java.util.Set;
import squall.api.Cause;
import squall.api.Lease;
import squall.api.ReleaseRequest;
import squall.api.Strikes;

/**
 * The signals that an attempt has met, though they were not meant for it. It is then handed back. A
 * job can send each of them itself, so its release names them, and they may count as {@link
 * Strikes}.
 */
public final class Signals {
  static final String TERM_TO_ALL = "TERM went to all of its worker's processes";

  enum Kind {
    /** Its machine is being shut down with no notice. */
    SHUTDOWN,
    TERM_TO_ALL,
    /** It has told its worker to stop. */
    STOPPED_WORKER
  }

  private final boolean sendsTermToAll;
  private Set<Kind> met = Set.of();

  Signals(Lease lease) {
    sendsTermToAll = sendsTermToAll(lease);
  }

  /**
   * Whether TERM to all has met the job so often that it must be its own doing, and voids nothing.
   */
  public static boolean sendsTermToAll(Lease lease) {
    return Strikes.stands(lease, Strikes::isTermToAll, /* gotOn= */ false);
  }

  void add(Kind kind) {
    if (kind != Kind.TERM_TO_ALL || !sendsTermToAll) {
      met = met.isEmpty() ? EnumSet.noneOf(Kind.class) : met;
      met.add(kind);
    }
  }

  /** The job may have been cut short, and can then save anything and exit with any code. */
  boolean voidExits() {
    return met.contains(Kind.TERM_TO_ALL);
  }

  boolean metShutdown() {
    return met.contains(Kind.SHUTDOWN);
  }

  void mark(ReleaseRequest.Builder release) {
    if (met.contains(Kind.STOPPED_WORKER)) {
      release.setCause(Cause.CAUSE_STOPPED_WORKER).setDetail("it told its worker to stop");
    } else if (voidExits()) {
      release.setCause(Cause.CAUSE_TERM_TO_ALL);
    }
  }
}
