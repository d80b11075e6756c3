package squall.server.route;

import squall.api.LeaseRef;

/** Hears what became of the leases in a renewal, on the front's loop. */
public interface RenewalListener {
  /** When its holder was last known to be alive, by the loop's clock. */
  long sentMs();

  void lost(LeaseRef lease);

  void reprioritized(LeaseRef lease);

  /** Its timeout has been updated. */
  void extended(LeaseRef lease);

  /** A user has ordered that attempt to end. */
  void ordered(LeaseRef lease);

  /** Called once for each lease, after any news of it, with whether its partition answered. */
  void settled(boolean answered);
}
