package squall.server.route;

import java.util.concurrent.Executor;
import squall.core.proto.Hints;

/** Passes what another loop hears from the partitions to a listener on the front's loop. */
record RelayedHints(HintListener listener, Executor front) implements HintListener {
  @Override
  public long version(int partition) {
    return listener.version(partition);
  }

  /** Totals alone are not worth waking the front for, which soon hears them itself. */
  @Override
  public void heard(int partition, Hints hints) {
    if (!hints.getTotalsOnly()) {
      front.execute(() -> listener.heard(partition, hints));
    }
  }

  @Override
  public void stalled(int partition) {
    front.execute(() -> listener.stalled(partition));
  }

  @Override
  public boolean hearsByItself() {
    return true;
  }
}
