package squall.server.lease;

import java.util.function.IntSupplier;
import squall.api.Order;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.config.Thresholds;

/**
 * Sends workers that have room away from a server that is cut off from a partition, or has gone
 * back in time. A worker leaves by itself only when its own leases cannot be renewed, so an idle
 * one would wait here for ever. A server that is slow, or that alone lacks the store, sends all its
 * workers away. None is sent while the others are known to lack room. The front's loop owns it.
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
  private final IntSupplier census;
  private long stepsCutOff;
  private long fleet;

  /** {@code census} gives the machines of the servers that last answered. */
  public WorkerRedirector(FrontParts parts, Sessions sessions, IntSupplier census) {
    this.census = census;
    this.parts = parts;
    this.sessions = sessions;
  }

  /** Takes a step, now and from now on. */
  public void start() {
    boolean ailing = parts.cluster().isSlow() || parts.store().health().isDownOnlyHere();
    // Servers may not answer the census, so it takes each to have at least as many as this one.
    // The workers that have left it since it fell ill still need their places.
    long ifAllWereAlike = (long) sessions.count() * parts.cluster().members().size();
    fleet = Math.max(ailing ? fleet : 0, Math.max(census.getAsInt(), ifAllWereAlike));
    boolean unfit = ailing && othersHaveRoom();
    boolean cutOff = parts.cluster().hasGoneBack() || (parts.board().anyStalled() && mayBeCutOff());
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

  /**
   * With a server gone, a partition that stalls here may well stall everywhere. Workers who then
   * find the others full risk their leases.
   */
  private boolean mayBeCutOff() {
    int servers = parts.cluster().members().size();
    return reached() < servers && (2 * reached() <= servers || othersHaveRoom());
  }

  private long reached() {
    return parts.cluster().members().stream().filter(Cluster.Member::reachable).count();
  }

  private boolean othersHaveRoom() {
    long others = reached() - 1;
    int places = Thresholds.workersAmong(parts.config().thresholds().connections());
    return fleet <= places * Math.max(1, others);
  }
}
