package squall.server.fleet;

import java.util.concurrent.CompletableFuture;
import squall.server.FrontParts;
import squall.server.board.Board;
import squall.server.call.Refusal;

/** Keeps a server that is cut off from describing the fleet as it last knew it. */
public final class Freshness {
  private Freshness() {}

  /**
   * Brings the board up to date, and gives whether every partition was heard. It fails without the
   * one that decides the brake, so that the caller asks another server.
   */
  public static CompletableFuture<Boolean> refreshBoard(FrontParts parts) {
    return parts
        .hints()
        .refresh()
        .thenApply(
            complete -> {
              if (!complete && parts.board().isStalled(Board.POLICY_HOME)) {
                throw Refusal.Kind.UNAVAILABLE.because(
                    ("Partition %d, which has the brake, did not answer. Try again;"
                            + " `squall cluster status` may say why.")
                        .formatted(Board.POLICY_HOME));
              }
              return complete;
            });
  }
}
