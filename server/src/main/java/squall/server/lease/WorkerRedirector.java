package squall.server.lease;

import squall.api.Order;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.config.Thresholds;

/**
 * Sends workers that have room away from a server that is cut off from a partition, or has gone
 * back in time. A worker leaves by itself only when its own leases cannot be renewed, so an idle
 * one would wait here for ever. A server that is slow, or that alone lacks the store, sends all its
 * workers away, if the others have room. The front's loop owns it.
 */
public final class WorkerRedirector {
  private static final int STEP_MS = 1_000;

  /** Far longer than an election. */
  private static final int PATIENCE_STEPS = 5;

  /** They go a share at a time, since every other server may be cut off as well. */
  private static final int SHARES = 20;

  /** The others are known to be well. */
  private static final int SHARES_IF_UNFIT = 3;

  /**
   * A large fleet's handshakes would delay calls everywhere, and a slow spell is often brief. A
   * worker whose leases are in danger does not wait to be sent.
   */
  private static final int MOST_IN_A_STEP = 250;

  private final FrontParts parts;
  private final Sessions sessions;
  private long stepsCutOff;
  private long fleet;

  public WorkerRedirector(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
  }

  /** Takes a step, now and from now on. */
  public void start() {
    boolean ailing = parts.cluster().isSlow() || parts.store().health().isDownOnlyHere();
    // It takes each server to be like this one, as the Balancer keeps them even. But the workers
    // that have left it since it fell ill still need their places.
    fleet =
        Math.max(ailing ? fleet : 0, (long) sessions.count() * parts.cluster().members().size());
    boolean unfit = ailing && othersHaveRoom();
    boolean cutOff =
        parts.cluster().hasGoneBack()
            || (parts.board().anyStalled()
                && !parts.cluster().members().stream().allMatch(Cluster.Member::reachable));
    stepsCutOff = cutOff || unfit ? stepsCutOff + 1 : 0;
    if (unfit || stepsCutOff > PATIENCE_STEPS) {
      int shares = unfit ? SHARES_IF_UNFIT : SHARES;
      sessions
          .alive()
          .filter(session -> session.id() % shares == stepsCutOff % shares)
          .filter(session -> unfit || session.pull().freeSlots() > 0)
          .limit(MOST_IN_A_STEP)
          .forEach(session -> session.order(Order.ORDER_MOVE));
    }
    parts.loop().schedule(STEP_MS, this::start);
  }

  private boolean othersHaveRoom() {
    long others = parts.cluster().members().stream().filter(Cluster.Member::reachable).count() - 1;
    int places = Thresholds.workersAmong(parts.config().thresholds().connections());
    return fleet <= places * Math.max(1, others);
  }
}
