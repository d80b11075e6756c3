package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import squall.core.model.BatchIds;
import squall.core.proto.Order;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.find.Finder;

/**
 * Looks for {@link Cycles} through the new reruns of the partitions that this server leads. The
 * partition lists each rerun until it has been checked, so a new leader carries on. The front's
 * loop owns it.
 */
public final class RerunChecks {
  private static final int LOOK_EVERY_MS = 1_000;
  private static final int CHECKS_AT_ONCE = 16;

  private final FrontParts parts;
  private final Finder finder;
  private final OutboxRelay relay;
  private final BitSet watched = new BitSet();

  public RerunChecks(FrontParts parts, Finder finder, OutboxRelay relay) {
    this.parts = parts;
    this.finder = finder;
    this.relay = relay;
  }

  public void start() {
    parts.board().onHints(this::watch);
  }

  private void watch(int home) {
    if (parts.board().totals(home).getUncheckedRerunsCount() > 0 && !watched.get(home)) {
      watched.set(home);
      parts.loop().schedule(LOOK_EVERY_MS, () -> look(home));
    }
  }

  private void look(int home) {
    Calls.whenDone(
        parts.cluster().leadsHere(home) ? checkOldest(home) : completedFuture(true),
        _ -> watchAgain(home),
        _ -> watchAgain(home));
  }

  private void watchAgain(int home) {
    watched.clear(home);
    watch(home);
  }

  private CompletableFuture<Boolean> checkOldest(int home) {
    return Calls.all(
            parts.board().totals(home).getUncheckedRerunsList().stream()
                .limit(CHECKS_AT_ONCE)
                .map(rerun -> check(home, rerun))
                .toList())
        .thenApply(_ -> true);
  }

  /** The rerun's call may have died before it had delivered the rerun to the other partitions. */
  private CompletableFuture<Boolean> check(int home, long rerun) {
    Order checked = Order.newBuilder().setRerunChecked(rerun).build();
    return relay
        .flush(home)
        .thenCompose(_ -> Cycles.cancelIfCircular(finder, relay, BatchIds.sweepText(rerun)))
        .thenCompose(_ -> parts.partitions().order(home, checked))
        .thenApply(_ -> true);
  }
}
