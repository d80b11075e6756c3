package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.NOT_FOUND;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Names;
import squall.core.proto.ObjectsQuery;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.host.transport.Positions;
import squall.server.proto.Place;

/**
 * Servers that have gone back in time would take all later objects for garbage. So the store keeps
 * how far the cluster had come, and that is shown to the partitions as a caller's position is. One
 * that lacks it calls nothing unneeded, since it answers nobody. The front's loop owns it.
 */
final class StoredPosition {
  private static final int MOST_BYTES = 1 << 20;

  private final FrontParts parts;
  private final ObjectStore store;
  private final Positions positions;
  private final PartitionRecords records;
  private @Nullable CompletableFuture<Boolean> shown;
  private long shownMs;

  StoredPosition(FrontParts parts) {
    this.parts = parts;
    store = parts.store();
    positions = store.positions();
    records = new PartitionRecords(parts.partitions());
  }

  /** Later questions go only to histories that have it. A round's tasks share one read. */
  CompletableFuture<Boolean> show() {
    if (shown == null || parts.loop().nowMs() - shownMs >= Collector.EVERY_MS / 2) {
      shownMs = parts.loop().nowMs();
      Place place = store.ownPlaces().getLast();
      shown =
          store
              .link(place)
              .send(bucket -> bucket.read(name(place), 0, MOST_BYTES))
              .exceptionallyCompose(
                  failure ->
                      NOT_FOUND.explains(failure)
                          ? completedFuture(new byte[0])
                          : failedFuture(failure))
              .thenApply(
                  text -> {
                    positions.require(new String(text, UTF_8));
                    return true;
                  });
    }
    return shown;
  }

  /** Replaces the one that was shown, but only once the directory and every partition have it. */
  CompletableFuture<Boolean> advance() {
    return Calls.all(IntStream.range(0, records.count()).mapToObj(this::hearFrom).toList())
        .thenCompose(_ -> store.latest())
        .thenCompose(_ -> positions.issue().map(this::write).orElse(completedFuture(false)));
  }

  private CompletableFuture<Boolean> hearFrom(int partition) {
    return records
        .ask(partition, ObjectsQuery.newBuilder().setOpen(Names.getDefaultInstance()))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> write(String position) {
    Place place = store.ownPlaces().getLast();
    return store
        .link(place)
        .send(
            bucket -> {
              // A folder that is not mounted must not be made.
              var _ = bucket.stat(StoreHealth.marker(place.getAnchor()));
              bucket.write(name(place), position.getBytes(UTF_8));
              return true;
            });
  }

  private static String name(Place place) {
    return place.getFolder() + "/position";
  }
}
