package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.core.model.ObjectName;
import squall.core.proto.Census;
import squall.core.proto.ObjectsOrder;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.proto.BackupPin;
import squall.server.store.ObjectStore;
import squall.server.store.PartitionRecords;

/**
 * Says when and where the store is swept, at the server that has the {@link CollectorDuty}.
 * Partitions point to their litter, and checkpoints are few, so the work follows the garbage and
 * not the size of the store. A slow sweep of everything finds the rest, such as a zombie's late
 * upload, and counts. See journal/object-store.md.
 */
final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);

  static final int EVERY_MS = 20_000;

  /** The rests after sweeps, for each object that was left. */
  private static final double CHECKPOINT_REST_MS = 0.2;

  private static final long WHOLE_REST_MS = 2;

  private final FrontParts parts;
  private final ObjectStore store;
  private final BranchMarkers branches;
  private final CollectorDuty duty;
  private final UnusedObjectScan scan;
  private final Unpinning unpinning;
  private final PartitionRecords records;
  private final StoredPositions position;
  private long wholeDueMs = Long.MIN_VALUE;
  private List<BackupPin> knownPins = List.of();
  private Census reported = Census.getDefaultInstance();

  Collector(FrontParts parts, Pins pins) {
    this.parts = parts;
    store = parts.store();
    branches = new BranchMarkers(parts);
    position = new StoredPositions(parts);
    scan = new UnusedObjectScan(parts, pins, branches, position);
    unpinning = new Unpinning(parts, pins, scan);
    duty = new CollectorDuty(parts);
    records = new PartitionRecords(parts.partitions());
  }

  void start() {
    duty.start();
    IntStream.range(0, records.count()).forEach(this::startChores);
    repeat(EVERY_MS, this::sweepCheckpoints);
    repeat(EVERY_MS, this::sweepAll);
    repeat(EVERY_MS, () -> unpinning.run().thenApply(_ -> 0.0));
    repeat(EVERY_MS, () -> position.advance().thenApply(_ -> 0.0));
  }

  private void startChores(int partition) {
    PartitionChores chores = new PartitionChores(parts, scan, partition);
    repeat(EVERY_MS, () -> branches.mark(partition).thenApply(_ -> 0.0));
    repeat(EVERY_MS, () -> chores.run().thenApply(_ -> 0.0));
  }

  /** A task gives the time for which it is to rest, beyond the usual. */
  private void repeat(double afterMs, Supplier<CompletableFuture<Double>> task) {
    parts
        .loop()
        .schedule(
            (long) afterMs,
            () ->
                Calls.whenDone(
                    duty.isHere()
                        ? position.show().thenCompose(_ -> task.get())
                        : completedFuture(0.0),
                    restMs -> repeat(EVERY_MS + restMs, task),
                    failure -> {
                      duty.taskFailed();
                      if (!(failure instanceof Refusal)) {
                        LOG.error("The store could not be swept", failure);
                      }
                      repeat(EVERY_MS, task);
                    }));
  }

  private CompletableFuture<Double> sweepCheckpoints() {
    return store
        .inOwnPlaces(
            place ->
                scan.sweep(place, ObjectName.CHECKPOINTS)
                    .thenCompose(left -> scan.sweepUnfinished(place).thenApply(_ -> left)))
        .thenApply(left -> Censuses.sum(left, 0).getObjects() * CHECKPOINT_REST_MS);
  }

  /** A pin that goes ends the rest, since it leaves a marker and changes the count. */
  private CompletableFuture<Double> sweepAll() {
    List<BackupPin> pins = store.setting().getPinsList();
    if (parts.loop().nowMs() < wholeDueMs && pins.containsAll(knownPins)) {
      knownPins = pins;
      return completedFuture(0.0);
    }
    return store
        .inOwnPlaces(scan::sweepAll)
        .thenCompose(this::report)
        .thenApply(
            census -> {
              knownPins = pins;
              wholeDueMs =
                  parts.loop().nowMs() + 2L * EVERY_MS + census.getObjects() * WHOLE_REST_MS;
              return 0.0;
            });
  }

  /** An idle cluster writes nothing. */
  private CompletableFuture<Census> report(List<Census> places) {
    Census census = Censuses.sum(places, parts.loop().wallMs());
    if (census.getObjects() == 0 && reported.getObjects() == 0) {
      return completedFuture(census);
    }
    return records
        .order(0, ObjectsOrder.newBuilder().setCensus(census), "")
        .thenApply(
            _ -> {
              reported = census;
              return census;
            });
  }
}
