package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Pin;
import squall.core.proto.ObjectsQuery;
import squall.server.FrontParts;
import squall.server.store.PartitionRecords;

/**
 * Sweeps what only pins have kept, once one has gone. That is no partition's litter any more, but
 * partition 0 has its names. The front's loop owns it.
 */
final class Unpinning {
  private final FrontParts parts;
  private final Pins pins;
  private final PartitionRecords records;
  private final PrefixSweep sweep;

  /** As of the last sweep. Another server may have left one undone. */
  private @Nullable List<Pin> known;

  private String after = "";
  private List<String> lastSwept = List.of();

  Unpinning(FrontParts parts, Pins pins, UnusedObjectScan scan) {
    this.parts = parts;
    this.pins = pins;
    records = new PartitionRecords(parts.partitions());
    sweep = new PrefixSweep(parts, scan::sweep);
  }

  CompletableFuture<?> run() {
    return pins.list()
        .thenCompose(
            now -> {
              boolean due = known == null || !Set.copyOf(now).containsAll(known);
              after = "";
              lastSwept = List.of();
              return (due ? Repeat.whileTrue(parts.loop(), this::sweepPage) : completedFuture(true))
                  .thenRun(() -> known = now);
            });
  }

  /** A folder may have many pages of names, and is listed once. */
  private CompletableFuture<Boolean> sweepPage() {
    return records
        .ask(0, ObjectsQuery.newBuilder().setPinnedAfter(after))
        .thenCompose(
            reply -> {
              if (reply.getPinnedCount() == 0) {
                return completedFuture(false);
              }
              List<String> inPlace =
                  reply.getPinnedList().stream()
                      .map(it -> it.substring(it.indexOf('/') + 1))
                      .toList();
              List<String> before = lastSwept;
              after = reply.getPinnedList().getLast();
              lastSwept = PrefixSweep.merged(inPlace).toList();
              return sweep
                  .run(lastSwept.stream().filter(it -> !before.contains(it)).toList())
                  .thenApply(_ -> true);
            });
  }
}
