package squall.server.objects;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import squall.core.proto.ObjectsOrder;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.call.Ages;
import squall.server.call.Calls;
import squall.server.proto.Place;
import squall.server.proto.StoreSetting;
import squall.server.store.BucketLink;
import squall.server.store.GuestPins;
import squall.server.store.Listings;
import squall.server.store.ObjectStore;
import squall.server.store.PartitionRecords;
import squall.server.store.PositionWriter;

/**
 * Takes an operator's word that the cluster which this one was copied or restored from is gone, so
 * that this one may free its objects. It runs on the front's loop.
 */
record Adoption(FrontParts parts, ObjectStore store) {
  /** A cluster that serves writes a position three times as often. */
  private static final int QUIET_MS = 3 * Collector.EVERY_MS;

  /** Whether there is such a cluster, whose objects are kept. */
  boolean isAwaited() {
    return parts.cluster().mayBeCopy() || !store.othersPlaces().isEmpty();
  }

  CompletableFuture<Boolean> adopt() {
    return store
        .latest()
        .thenCompose(_ -> prepare(store.othersPlaces()))
        .thenCompose(folders -> store.change(setting -> adopted(setting, folders)))
        .thenCompose(
            _ ->
                Calls.<Boolean>ask(
                    done -> parts.cluster().confirmNoCopy(parts.loop(), () -> done.accept(true))))
        .thenCompose(_ -> tellPartitions());
  }

  private CompletableFuture<Boolean> tellPartitions() {
    PartitionRecords records = new PartitionRecords(parts.partitions());
    ObjectsOrder.Builder adopt = ObjectsOrder.newBuilder().setAdopt(true);
    return Calls.all(
            IntStream.range(0, records.count())
                .mapToObj(it -> records.order(it, adopt, ""))
                .toList())
        .thenApply(_ -> true);
  }

  /** A backup may name objects in any of these places, so each gets every pin. */
  private CompletableFuture<List<String>> prepare(List<Place> places) {
    return Calls.all(places.stream().map(this::markedPins).toList())
        .thenCompose(marked -> Calls.all(places.stream().map(it -> takeIn(it, marked)).toList()));
  }

  private CompletableFuture<List<String>> markedPins(Place place) {
    Ages.requireKnown(parts.cluster());
    long quietSinceMs = parts.loop().wallMs() - QUIET_MS;
    return send(
        place,
        bucket -> {
          requireQuiet(bucket, place, quietSinceMs);
          return GuestPins.markedIn(bucket, place);
        });
  }

  private CompletableFuture<String> takeIn(Place place, List<List<String>> marked) {
    StoreSetting setting = store.withOwnPlace(store.setting().toBuilder()).build();
    Set<String> pins = new TreeSet<>(GuestPins.knownTo(setting).toList());
    marked.forEach(pins::addAll);
    return send(
        place,
        bucket -> {
          GuestPins.takeIn(bucket, place, pins);
          return place.getFolder();
        });
  }

  private <T> CompletableFuture<T> send(Place place, BucketLink.Request<T> request) {
    return store
        .link(place)
        .send(request)
        .exceptionallyCompose(
            failure ->
                failedFuture(
                    UNAVAILABLE.explains(failure)
                        ? UNAVAILABLE.because(
                            "%s It may hold pins. %s"
                                .formatted(
                                    Calls.cause(failure).getMessage(),
                                    StoreChanges.howToGiveUp(place.getLocation())))
                        : failure));
  }

  private static void requireQuiet(Bucket bucket, Place place, long sinceMs) throws IOException {
    if (Listings.whole(bucket, place, PositionWriter.folder(place)).stream()
        .anyMatch(it -> it.writtenMs() > sinceMs)) {
      throw INVALID.because(
          "The cluster that this one was restored from has used the store in the last minute."
              + " Stop it for good, and try again a minute later.");
    }
  }

  private StoreSetting.Builder adopted(StoreSetting.Builder setting, List<String> folders) {
    setting.getPlacesBuilderList().stream()
        .filter(place -> folders.contains(place.getFolder()))
        .forEach(place -> place.setAdoptedBy(store.clusterId()));
    return folders.isEmpty() ? setting : store.withOwnPlace(setting).clearSourcePins();
  }
}
