package squall.server.objects;

import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Bucket.Item;
import squall.replication.Answer;
import squall.replication.wire.CommitPosition;
import squall.server.FrontParts;
import squall.server.call.Calls;

/**
 * Keeps what another history of this cluster may need: one whose loss was accepted, or one that
 * runs beside this on copied disks. Neither can tell which of them the user means to keep. Its
 * positions in the store show it, and hold all that was stored by then, for a week. The front's
 * loop owns it.
 */
final class OtherHistories {
  private static final Logger LOG = LoggerFactory.getLogger(OtherHistories.class);

  /** For how long after a server's last position its addresses may still be written to. */
  private static final Duration UPLOADING = Duration.ofMinutes(10);

  private static final int PATIENCE_MS = 4_000;

  private final FrontParts parts;
  private long warnedThroughMs = Long.MIN_VALUE;

  OtherHistories(FrontParts parts) {
    this.parts = parts;
  }

  /** Whether a stored position is another history's, and is recent enough to hold anything. */
  CompletableFuture<Boolean> holds(Item note, String position) {
    List<CompletableFuture<Boolean>> lacked =
        parts.store().positions().read(position).stream()
            .filter(it -> it.getGroup() < parts.cluster().partitions() && isRecent(note))
            .map(this::lacks)
            .toList();
    return Calls.all(lacked).thenApply(each -> each.contains(true));
  }

  /** Those of some objects that none of these positions holds. */
  List<Item> unheld(List<Item> objects, List<Item> holders) {
    if (holders.isEmpty()) {
      return objects;
    }
    long lastMs = holders.stream().mapToLong(Item::writtenMs).max().orElseThrow();
    long throughMs = lastMs + UPLOADING.toMillis();
    if (lastMs > warnedThroughMs) {
      warnedThroughMs = throughMs;
      LOG.warn(
          "Servers on other copies of this cluster's disks have used its store. All that is stored"
              + " until they have stopped is kept for a week.");
    }
    return objects.stream().filter(it -> it.writtenMs() > throughMs).toList();
  }

  private boolean isRecent(Item note) {
    return note.writtenMs() > BranchMarkers.expiredMs(parts);
  }

  private CompletableFuture<Boolean> lacks(CommitPosition position) {
    return Calls.<Answer>ask(
            done -> parts.cluster().findPosition(position, PATIENCE_MS, parts.loop(), done))
        .thenApply(
            answer -> {
              if (answer instanceof Answer.Value(var found)) {
                return found.isEmpty();
              }
              throw UNAVAILABLE.because("Partition " + position.getGroup() + " does not answer.");
            });
  }
}
