package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.objects.Departures.isSameStore;
import static squall.server.objects.Departures.locations;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import squall.api.SetStoreRequest;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.input.Stamp;
import squall.server.proto.Location;
import squall.server.proto.Place;
import squall.server.proto.StoreSetting;
import squall.server.proto.StoreSettingOrBuilder;
import squall.server.store.BucketLink;
import squall.server.store.GuestPins;
import squall.server.store.ObjectStore;
import squall.server.store.PeerTrials;
import squall.server.store.Presence;
import squall.server.store.buckets.Buckets;

/** Tries a store from every server, and then sets it. It runs on the front's loop. */
final class StoreChanges {
  private static final int PATIENCE_MS = 15_000;
  private static final int LOOK_MS = 5_000;
  private static final int MOST_PLACES = 100;

  /** One of the locations of a place. */
  private record Copy(String folder, Location location) {}

  /**
   * What the stores hold of the earlier places.
   *
   * @param here the folders of those that are to be found in the new store
   * @param copied the locations of those that were copied to it
   * @param there where they still are. It is looked up only for `only`
   */
  private record Findings(List<String> here, List<Copy> copied, List<Copy> there) {
    /** A store that is set again has its own place's marker, even if nothing was copied back. */
    boolean isUncopied(String folder, Location location) {
      return there.contains(new Copy(folder, location))
          && there.stream().anyMatch(it -> it.location.equals(location) && !copied.contains(it));
    }
  }

  private final FrontParts parts;
  private final ObjectStore store;
  private final Departures departures;

  StoreChanges(FrontParts parts) {
    this.parts = parts;
    store = parts.store();
    departures = new Departures(store);
    store.peers().serve();
  }

  CompletableFuture<StoreSetting> set(Location location, SetStoreRequest how) {
    return store
        .latest()
        .thenCompose(
            old ->
                (stamp(how).isDoneIn(parts.cluster())
                        ? completedFuture(old)
                        : set(location, how, old))
                    .thenCompose(now -> departures.record(old, now).thenApply(_ -> now)));
  }

  /** An offer of a default undoes nothing, and comes with every `squall up`. */
  private static Stamp stamp(SetStoreRequest request) {
    return request.getIfUnset() ? Stamp.NONE : Stamp.of("set store", request.getKey(), request);
  }

  private static boolean isDefault(StoreSettingOrBuilder setting, Place fresh, List<String> found) {
    if (setting.getPlacesCount() == 0) {
      return true;
    }
    Place last = setting.getPlacesList().getLast();
    boolean inherited =
        !last.getClusterId().equals(fresh.getClusterId())
            || !last.getAnchor().equals(last.getFolder());
    return found.contains(last.getFolder())
        || (inherited && last.getLocation().getUrl().startsWith("file:"));
  }

  private CompletableFuture<StoreSetting> set(
      Location location, SetStoreRequest how, StoreSetting old) {
    BucketLink link = store.newLink(location);
    Place fresh = withReturn(store.newPlace(location), old);
    CompletableFuture<Boolean> wanted =
        how.getIfUnset() && old.getPlacesCount() > 0
            ? link.send(PATIENCE_MS, bucket -> isDefault(old, fresh, foldersIn(bucket, old)))
            : completedFuture(true);
    return wanted
        .thenCompose(yes -> yes ? change(link, fresh, how, old) : completedFuture(old))
        .whenComplete((_, _) -> link.close());
  }

  /** Other stores may have its anchor's marker from its last use, but lack what is stored next. */
  private Place withReturn(Place.Builder fresh, StoreSetting old) {
    if (old.getPlacesList().stream().anyMatch(it -> it.getFolder().equals(fresh.getFolder()))) {
      Place last = old.getPlacesList().getLast();
      fresh.setSinceReturn(
          last.getFolder().equals(fresh.getFolder())
              ? last.getSinceReturn()
              : unique(fresh.getFolder() + "/return-"));
    }
    return fresh.build();
  }

  private String unique(String prefix) {
    return prefix + Long.toHexString(parts.loop().random().nextLong());
  }

  /** Nothing is marked or given up until the servers are known to see one and the same store. */
  private CompletableFuture<StoreSetting> change(
      BucketLink link, Place fresh, SetStoreRequest how, StoreSetting old) {
    return tryAtAll(link, fresh)
        .thenCompose(
            _ ->
                how.getOnly()
                    ? accountFor(link, fresh, how, old)
                    : completedFuture(List.<Copy>of()))
        .thenCompose(there -> noteIfEmptied(link, fresh, old).thenApply(_ -> there))
        .thenCompose(
            there ->
                link.send(PATIENCE_MS, bucket -> mark(bucket, fresh, old, how.getOnly(), there)))
        .exceptionally(
            failure -> {
              throw INVALID.because(Calls.cause(failure).getMessage() + " Nothing was changed.");
            })
        .thenCompose(
            found ->
                store.change(
                    setting ->
                        how.getIfUnset() && !isDefault(setting, fresh, found.here())
                            ? setting
                            : with(setting, fresh, found, how.getOnly()),
                    stamp(how)));
  }

  /** Before it is marked again, since uploads that are under way carry on from then. */
  private CompletableFuture<StoreSetting> noteIfEmptied(
      BucketLink link, Place fresh, StoreSetting old) {
    int index =
        Iterables.indexOf(old.getPlacesList(), it -> it.getFolder().equals(fresh.getFolder()));
    if (index < 0) {
      return completedFuture(old);
    }
    int turn = old.getPlaces(index).getTurn();
    return link.send(PATIENCE_MS, bucket -> Presence.isMarked(bucket, fresh.getFolder()))
        .thenCompose(
            marked -> marked ? completedFuture(old) : store.change(it -> emptied(it, turn)));
  }

  /** What was uploaded in later turns went to other places. */
  private static StoreSetting.Builder emptied(StoreSetting.Builder setting, int turn) {
    Place.Builder current = setting.getPlacesBuilderList().getLast();
    current.setTurn(Math.max(current.getTurn(), turn + 1));
    return giveUpUploads(setting, turn + 1);
  }

  private static StoreSetting.Builder giveUpUploads(StoreSetting.Builder setting, int beforeTurn) {
    return setting
        .setGeneration(setting.getGeneration() + 1)
        .setOldestTurn(Math.max(setting.getOldestTurn(), beforeTurn));
  }

  /**
   * Gives the copies that are still there. A store that is silent or not mounted looks like one
   * that is gone, so one that is not found must have been copied, or be named as gone.
   */
  private CompletableFuture<List<Copy>> accountFor(
      BucketLink link, Place fresh, SetStoreRequest how, StoreSetting old) {
    List<String> gone = how.getGoneList().stream().map(Buckets::standardUrl).toList();
    return stillThere(old)
        .thenCombine(
            link.send(PATIENCE_MS, bucket -> copiesIn(bucket, fresh.getLocation(), old)),
            (there, copied) -> {
              for (Place place : old.getPlacesList()) {
                for (Location at : locations(place)) {
                  if (!copied.contains(new Copy(place.getFolder(), at))
                      && !there.contains(new Copy(place.getFolder(), at))
                      && !isSameStore(at, fresh.getLocation())
                      && !gone.contains(at.getUrl())) {
                    throw INVALID.because(
                        "No server finds the store %s, and it was not copied. Bring it back. %s"
                            .formatted(at.getUrl(), howToGiveUp(at)));
                  }
                }
              }
              return there;
            });
  }

  static String howToGiveUp(Location at) {
    return "If it is gone for good, run `squall store set` with --only --gone "
        + at.getUrl()
        + " added.";
  }

  /** Those that any server finds, since this one may lack a mount. */
  private CompletableFuture<List<Copy>> stillThere(StoreSetting old) {
    List<CompletableFuture<Optional<Copy>>> looks = new ArrayList<>();
    for (Place place : old.getPlacesList()) {
      for (Location location : locations(place)) {
        Copy copy = new Copy(place.getFolder(), location);
        Place onlyRead = place.toBuilder().setLocation(location).clearClusterId().build();
        looks.add(
            store
                .peers()
                .tryAtAll(onlyRead, LOOK_MS)
                .thenApply(problems -> Optional.of(copy).filter(_ -> problems.containsValue(""))));
      }
    }
    return Calls.all(looks).thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  /** Uses every right that will be needed. */
  private static void tryOut(Bucket bucket, String trial) throws IOException {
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
  }

  private static List<String> foldersIn(Bucket bucket, StoreSetting old) throws IOException {
    List<String> found = new ArrayList<>();
    for (Place place : old.getPlacesList()) {
      if (holds(bucket, place)) {
        found.add(place.getFolder());
      }
    }
    return found;
  }

  /** A marker may have come by way of a store whose own copy was never finished. */
  private List<Copy> copiesIn(Bucket bucket, Location to, StoreSetting old) throws IOException {
    List<Copy> found = new ArrayList<>();
    for (Place place : old.getPlacesList()) {
      for (Location at : holds(bucket, place) ? locations(place) : List.<Location>of()) {
        if (isSameStore(at, Departures.source(place, to))
            || departures.isNoted(bucket, place, at)) {
          found.add(new Copy(place.getFolder(), at));
        }
      }
    }
    return found;
  }

  /** A restored cluster's place has its original's anchor, which older copies have too. */
  private static boolean holds(Bucket bucket, Place place) throws IOException {
    for (String folder : markedFolders(place)) {
      if (!Presence.isMarked(bucket, folder)) {
        return false;
      }
    }
    if (Presence.isMarked(bucket, place.getFolder())) {
      return true;
    }
    try (Bucket.Listing objects = bucket.list(place.getFolder() + "/")) {
      return !objects.next().isEmpty();
    }
  }

  private static List<String> markedFolders(Place place) {
    return place.getSinceReturn().isEmpty()
        ? List.of(place.getAnchor())
        : List.of(place.getAnchor(), place.getSinceReturn());
  }

  private static void mark(Bucket bucket, Place place) throws IOException {
    for (String folder : markedFolders(place)) {
      Presence.mark(bucket, folder);
    }
    if (!place.getFolder().equals(place.getAnchor())) {
      Presence.mark(bucket, place.getFolder());
    }
  }

  /** Marks the new place, and with `only`, those that are gone. */
  private Findings mark(
      Bucket bucket, Place fresh, StoreSetting old, boolean only, List<Copy> there)
      throws IOException {
    mark(bucket, fresh);
    for (Place place : old.getPlacesList()) {
      if (only && there.stream().noneMatch(it -> it.folder().equals(place.getFolder()))) {
        mark(bucket, place);
      }
    }
    return new Findings(foldersIn(bucket, old), copiesIn(bucket, fresh.getLocation(), old), there);
  }

  private static StoreSetting.Builder with(
      StoreSetting.Builder setting, Place fresh, Findings found, boolean only) {
    List<Place> places = new ArrayList<>(setting.getPlacesList());
    if (!places.isEmpty() && !places.getLast().getClusterId().equals(fresh.getClusterId())) {
      GuestPins.inherit(setting);
    }
    Place.Builder current = fresh.toBuilder();
    if (!places.isEmpty()) {
      Place last = places.getLast();
      current.setTurn(last.getTurn() + (last.getFolder().equals(fresh.getFolder()) ? 0 : 1));
    }
    places.replaceAll(
        place ->
            found.here().contains(place.getFolder()) || place.getFolder().equals(fresh.getFolder())
                ? moved(
                    place,
                    fresh.getLocation(),
                    it -> !only || found.isUncopied(place.getFolder(), it))
                : whereItStillIs(place, found.there()));
    for (Place place : List.copyOf(places)) {
      if (place.getFolder().equals(fresh.getFolder())) {
        current.addAllEarlier(place.getEarlierList()).setCopied(place.getCopied());
        if (place.getEarlierCount() > 0) {
          current.setCopiedFrom(place.getCopiedFrom());
        }
        places.remove(place);
      }
    }
    if (places.size() >= MOST_PLACES) {
      throw INVALID.because(
          "A cluster can have had at most %d stores. Set an earlier one.".formatted(MOST_PLACES));
    }
    setting.clearPlaces().addAllPlaces(places).addPlaces(current);
    return only ? giveUpUploads(setting, current.getTurn()) : setting;
  }

  /** Nobody has copied it, so whoever gives up another store may not have thought of this one. */
  private static Place whereItStillIs(Place place, List<Copy> there) {
    List<Location> left = locations(place);
    left.removeIf(it -> !there.contains(new Copy(place.getFolder(), it)));
    return left.isEmpty()
        ? place
        : place.toBuilder()
            .setCopiedFrom(Departures.source(place, place.getLocation()))
            .setLocation(left.removeLast())
            .clearEarlier()
            .addAllEarlier(left)
            .build();
  }

  private static Place moved(Place place, Location to, Predicate<Location> isKept) {
    List<Location> earlier = locations(place);
    earlier.removeIf(it -> isSameStore(it, to));
    return place.toBuilder()
        .setLocation(to)
        .setCopiedFrom(Departures.source(place, to))
        .setCopied(place.getCopied() || !earlier.isEmpty())
        .clearEarlier()
        .addAllEarlier(earlier.stream().filter(isKept).toList())
        .build();
  }

  /**
   * Each server must find a marker that only this call has written. One that does not answer finds
   * out by itself, and then sends its workers to the others.
   */
  private CompletableFuture<?> tryAtAll(BucketLink link, Place fresh) {
    String folder = unique(fresh.getFolder() + "/trial-");
    Place trial = fresh.toBuilder().setFolder(folder).setAnchor(folder).build();
    List<Bucket.Item> marker = List.of(new Bucket.Item(Presence.marker(folder), 0, 0, ""));
    return link.send(
            PATIENCE_MS,
            bucket -> {
              tryOut(bucket, folder + "/object");
              Presence.mark(bucket, folder);
              return true;
            })
        .thenCompose(_ -> store.peers().tryAtAll(trial, PATIENCE_MS))
        .thenCompose(problems -> link.delete(marker).thenApply(_ -> problems))
        .thenAccept(
            problems -> {
              String apart =
                  "It does not see what server %s writes there. Check the mounts of both."
                      .formatted(parts.cluster().self());
              problems.replaceAll((_, it) -> it.contains(Presence.lackOf(folder)) ? apart : it);
              String problem = PeerTrials.firstProblem(problems);
              if (!problem.isEmpty()) {
                throw INVALID.because(problem + " Every server must reach it.");
              }
            });
  }
}
