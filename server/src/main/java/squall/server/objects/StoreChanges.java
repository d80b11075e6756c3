package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import squall.api.SetStoreRequest;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.input.Stamp;
import squall.server.proto.Location;
import squall.server.proto.Place;
import squall.server.proto.StoreSetting;

/** Tries a store from every server, and then sets it. It runs on the front's loop. */
final class StoreChanges {
  private static final int PATIENCE_MS = 15_000;
  private static final int LOOK_MS = 5_000;
  private static final int MOST_PLACES = 100;

  /** One of the locations of a place. */
  private record Copy(String anchor, Location location) {}

  /**
   * What the stores hold of the earlier places.
   *
   * @param here the anchors of those that are to be found in the new store
   * @param there where they still are. It is looked up only for `only`
   */
  private record Findings(List<String> here, List<Copy> there) {}

  private final FrontParts parts;
  private final ObjectStore store;

  StoreChanges(FrontParts parts) {
    this.parts = parts;
    store = parts.store();
    store.peers().serve();
  }

  CompletableFuture<StoreSetting> set(Location location, SetStoreRequest how) {
    return store
        .latest()
        .thenCompose(
            old ->
                stamp(how).isDoneIn(parts.cluster())
                    ? completedFuture(old)
                    : set(location, how, old));
  }

  /** An offer of a default undoes nothing, and comes with every `squall up`. */
  private static Stamp stamp(SetStoreRequest request) {
    return request.getIfUnset() ? Stamp.NONE : Stamp.of("set store", request.getKey(), request);
  }

  private static boolean isDefault(StoreSetting.Builder setting, Place fresh, List<String> found) {
    if (setting.getPlacesCount() == 0) {
      return true;
    }
    Place last = setting.getPlacesList().getLast();
    boolean inherited =
        !last.getClusterId().equals(fresh.getClusterId())
            || !last.getAnchor().equals(last.getFolder());
    return found.contains(last.getAnchor())
        || (inherited && last.getLocation().getUrl().startsWith("file:"));
  }

  private CompletableFuture<StoreSetting> set(
      Location location, SetStoreRequest how, StoreSetting old) {
    BucketLink link = store.newLink(location);
    Place fresh = store.newPlace(location).build();
    String trial =
        fresh.getFolder() + "/trial-" + Long.toHexString(parts.loop().random().nextLong());
    return noteIfEmptied(link, fresh, old)
        .thenCompose(_ -> how.getOnly() ? stillThere(old) : completedFuture(List.<Copy>of()))
        .thenCompose(
            there ->
                link.send(
                    PATIENCE_MS,
                    bucket ->
                        new Findings(
                            tryOut(bucket, fresh, trial, old, how.getOnly(), there), there)))
        .whenComplete((_, _) -> link.close())
        .exceptionally(
            failure -> {
              throw INVALID.because(Calls.cause(failure).getMessage() + " Nothing was changed.");
            })
        .thenCompose(
            found ->
                tryAtAll(fresh)
                    .thenCompose(
                        _ ->
                            store.change(
                                setting ->
                                    how.getIfUnset() && !isDefault(setting, fresh, found.here())
                                        ? setting
                                        : with(setting, fresh, found, how.getOnly()),
                                stamp(how))));
  }

  /** Before it is marked again, since uploads that are under way carry on from then. */
  private CompletableFuture<StoreSetting> noteIfEmptied(
      BucketLink link, Place fresh, StoreSetting old) {
    if (old.getPlacesList().stream().noneMatch(it -> it.getFolder().equals(fresh.getFolder()))) {
      return completedFuture(old);
    }
    return link.send(PATIENCE_MS, bucket -> Presence.isMarked(bucket, fresh.getFolder()))
        .thenCompose(marked -> marked ? completedFuture(old) : store.change(StoreChanges::emptied));
  }

  private static StoreSetting.Builder emptied(StoreSetting.Builder setting) {
    Place.Builder current = setting.getPlacesBuilderList().getLast();
    current.setTurn(current.getTurn() + 1);
    return giveUpUploads(setting);
  }

  private static StoreSetting.Builder giveUpUploads(StoreSetting.Builder setting) {
    return setting
        .setGeneration(setting.getGeneration() + 1)
        .setOldestTurn(setting.getPlacesList().getLast().getTurn());
  }

  private CompletableFuture<List<Copy>> stillThere(StoreSetting old) {
    List<CompletableFuture<Optional<Copy>>> looks = new ArrayList<>();
    for (Place place : old.getPlacesList()) {
      for (Location location : locations(place)) {
        Copy copy = new Copy(place.getAnchor(), location);
        looks.add(
            store
                .link(place.toBuilder().setLocation(location).build())
                .send(LOOK_MS, bucket -> Presence.isMarked(bucket, copy.anchor()))
                .handle(
                    (marked, failure) -> Optional.of(copy).filter(_ -> failure == null && marked)));
      }
    }
    return Calls.all(looks).thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  private static List<Location> locations(Place place) {
    List<Location> all = new ArrayList<>(place.getEarlierList());
    all.add(place.getLocation());
    return all;
  }

  /**
   * Uses every right that will be needed. Gives the anchors of the places that were copied here,
   * and with `only`, of those that are gone.
   */
  private static List<String> tryOut(
      Bucket bucket, Place fresh, String trial, StoreSetting old, boolean only, List<Copy> there)
      throws IOException {
    bucket.create();
    bucket.write(trial, new byte[1]);
    var _ = bucket.read(trial, 0, 1);
    List<Bucket.Item> made = new ArrayList<>(List.of(bucket.stat(trial)));
    made.add(new Bucket.Item(trial, 0, 0, bucket.begin(trial, 1)));
    try (Bucket.Listing objects = bucket.list(trial);
        Bucket.Listing uploads = bucket.listUnfinished(trial)) {
      var _ = List.of(objects.next(), uploads.next());
    } finally {
      bucket.delete(made);
    }
    Presence.mark(bucket, fresh.getFolder());
    List<String> found = new ArrayList<>();
    for (Place place : old.getPlacesList()) {
      if (Presence.isMarked(bucket, place.getAnchor())) {
        found.add(place.getAnchor());
      } else if (only && there.stream().noneMatch(it -> it.anchor().equals(place.getAnchor()))) {
        Presence.mark(bucket, place.getAnchor());
        found.add(place.getAnchor());
      }
    }
    return found;
  }

  private static StoreSetting.Builder with(
      StoreSetting.Builder setting, Place fresh, Findings found, boolean only) {
    List<Place> places = new ArrayList<>(setting.getPlacesList());
    if (!places.isEmpty() && !places.getLast().getClusterId().equals(fresh.getClusterId())) {
      setting.clearPins();
    }
    Place.Builder current = fresh.toBuilder();
    if (!places.isEmpty()) {
      Place last = places.getLast();
      current.setTurn(last.getTurn() + (last.getFolder().equals(fresh.getFolder()) ? 0 : 1));
    }
    places.replaceAll(
        place ->
            found.here().contains(place.getAnchor()) || place.getFolder().equals(fresh.getFolder())
                ? moved(place, fresh.getLocation(), only)
                : whereItStillIs(place, found.there()));
    for (Place place : List.copyOf(places)) {
      if (place.getFolder().equals(fresh.getFolder())) {
        current.addAllEarlier(place.getEarlierList()).setCopied(place.getCopied());
        places.remove(place);
      }
    }
    if (places.size() >= MOST_PLACES) {
      throw INVALID.because(
          "A cluster can have had at most %d stores. Set an earlier one.".formatted(MOST_PLACES));
    }
    setting.clearPlaces().addAllPlaces(places).addPlaces(current);
    return only ? giveUpUploads(setting) : setting;
  }

  /** Nobody has copied it, so whoever gives up another store may not have thought of this one. */
  private static Place whereItStillIs(Place place, List<Copy> there) {
    List<Location> left = locations(place);
    left.removeIf(it -> !there.contains(new Copy(place.getAnchor(), it)));
    return left.isEmpty()
        ? place
        : place.toBuilder()
            .setLocation(left.removeLast())
            .clearEarlier()
            .addAllEarlier(left)
            .build();
  }

  private static Place moved(Place place, Location to, boolean only) {
    List<Location> earlier = locations(place);
    earlier.removeIf(
        it -> it.getUrl().equals(to.getUrl()) && it.getEndpoint().equals(to.getEndpoint()));
    return place.toBuilder()
        .setLocation(to)
        .setCopied(place.getCopied() || !earlier.isEmpty())
        .clearEarlier()
        .addAllEarlier(only ? List.of() : earlier)
        .build();
  }

  /**
   * A server that does not answer finds out by itself, and then sends its workers to the others.
   */
  private CompletableFuture<?> tryAtAll(Place place) {
    return store
        .peers()
        .tryAtAll(place, PATIENCE_MS)
        .thenApply(PeerTrials::firstProblem)
        .thenAccept(
            problem -> {
              if (!problem.isEmpty()) {
                throw INVALID.because(
                    problem + " Every server must reach it. Nothing was changed.");
              }
            });
  }
}
