package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static squall.server.call.Refusal.Kind.INVALID;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import squall.platform.Bucket;
import squall.server.call.Calls;
import squall.server.proto.Location;
import squall.server.proto.Place;
import squall.server.proto.StoreSetting;
import squall.server.store.BucketLink;
import squall.server.store.Listings;
import squall.server.store.ObjectStore;

/**
 * The notes that a place leaves in the locations from which it has moved. There, one tells a
 * restored cluster that no collector reads its pins. In another store, it shows a copy that was
 * made after the move. It runs on the front's loop.
 */
record Departures(ObjectStore store) {
  private static final int PATIENCE_MS = 5_000;
  private static final byte[] NOTE =
      "Squall has moved this folder from one store to another.\n".getBytes(UTF_8);

  /** Oldest first, and the present one last. */
  static List<Location> locations(Place place) {
    List<Location> all = new ArrayList<>(place.getEarlierList());
    all.add(place.getLocation());
    return all;
  }

  static boolean isSameStore(Location one, Location other) {
    return one.getUrl().equals(other.getUrl()) && one.getEndpoint().equals(other.getEndpoint());
  }

  /** The location that was itself copied to a store that has the place's marker. */
  static Location source(Place place, Location store) {
    if (!isSameStore(place.getLocation(), store)) {
      return place.getLocation();
    }
    if (place.hasCopiedFrom()) {
      return place.getCopiedFrom();
    }
    return place.getEarlierCount() == 0 ? store : place.getEarlierList().getLast();
  }

  /** It never fails. A location that is away gets its note from the next `store set`. */
  CompletableFuture<?> record(StoreSetting before, StoreSetting after) {
    List<CompletableFuture<Boolean>> writes = new ArrayList<>();
    for (Place place : after.getPlacesList().stream().filter(Place::getCopied).toList()) {
      Stream.concat(before.getPlacesList().stream(), Stream.of(place))
          .filter(it -> it.getFolder().equals(place.getFolder()))
          .flatMap(it -> locations(it).stream())
          .distinct()
          .forEach(at -> writes.add(record(place, at)));
    }
    return Calls.all(writes);
  }

  private CompletableFuture<Boolean> record(Place place, Location at) {
    String notes = notes(place, mover(place), at);
    String note = note(place, at);
    BucketLink link = store.newLink(at);
    return link.send(
            PATIENCE_MS,
            bucket -> {
              List<Bucket.Item> there = Listings.whole(bucket, place, notes);
              if (isSameStore(at, place.getLocation())) {
                if (!there.isEmpty()) {
                  bucket.delete(there);
                }
              } else if (there.stream().noneMatch(it -> it.name().equals(note))) {
                bucket.write(note, NOTE);
              }
              return true;
            })
        .exceptionally(_ -> false)
        .whenComplete((_, _) -> link.close());
  }

  /** Whether a bucket has the note from an earlier location. Any thread may ask. */
  boolean isNoted(Bucket bucket, Place place, Location at) throws IOException {
    try {
      var _ = bucket.stat(note(place, at));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Refuses another cluster's place, if that cluster collects it elsewhere now. */
  CompletableFuture<Boolean> requireStayed(Place place) {
    String notes = notes(place, place.getClusterId(), place.getLocation());
    return store
        .link(place)
        .send(
            PATIENCE_MS,
            bucket -> {
              if (!Listings.whole(bucket, place, notes).isEmpty()) {
                throw INVALID.because(
                    ("That cluster has moved them from %s. Run `squall store set` here with its"
                            + " new store, and back up again.")
                        .formatted(place.getLocation().getUrl()));
              }
              return true;
            });
  }

  /** Whoever collects a place speaks for the cluster that made it. */
  private String mover(Place place) {
    return place.getAdoptedBy().equals(store.clusterId())
        ? place.getClusterId()
        : store.clusterId();
  }

  /** Other stores may have the note of an earlier stay, but lack what was stored since. */
  private String note(Place place, Location at) {
    String stay = place.getSinceReturn();
    return notes(place, mover(place), at) + "-" + stay.substring(stay.lastIndexOf('/') + 1);
  }

  /** Copies carry notes to other stores, so each names the location that it is about. */
  private static String notes(Place place, String mover, Location at) {
    return place.getFolder() + "/left-" + ObjectStore.folderOf(mover, at);
  }
}
