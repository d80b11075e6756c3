package squall.replication.store;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Platform;
import squall.replication.peers.Roster;
import squall.replication.wire.Identity;

/**
 * Whether this server may belong to a copy of its cluster. That is so for a disk that is blank, or
 * last ran in another folder or on another machine, until it has caught up beside a server that is
 * sure. If all have moved at once, only an operator can tell. The control loop owns it.
 */
public final class Provenance {
  private static final Logger LOG = LoggerFactory.getLogger(Provenance.class);

  private final Storage storage;
  private final Roster roster;

  public Provenance(Storage storage, Roster roster) {
    this.storage = storage;
    this.roster = roster;
  }

  /** Whether a disk last ran in another folder, or on another machine. */
  static boolean hasNewHome(Identity found, Platform platform) throws IOException {
    // Release 0.4.0 noted only its boot memory's place, and earlier ones nothing.
    return found.getHome().isEmpty()
        ? found.getPlacesCount() > 0 && !platform.isOwnBootPlace(found.getPlacesList().getLast())
        : !found.getHome().equals(platform.home());
  }

  /** Any thread may ask. */
  public boolean mayBeCopy() {
    return storage.identity().getMayBeCopy();
  }

  /** Only while this server has caught up. */
  public void learnFromPeers() {
    if (mayBeCopy()
        && roster.names().stream()
            .filter(roster::reachable)
            .map(roster::pulse)
            .anyMatch(pulse -> pulse.getCaughtUp() && !pulse.getMayBeCopy())) {
      confirm();
    }
  }

  public void confirm() {
    if (mayBeCopy()) {
      LOG.info("This server is confirmed to be of the real cluster, and of no copy.");
      storage.amend(Identity.Builder::clearMayBeCopy);
    }
  }
}
