package squall.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.function.BinaryOperator.minBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.Pin;
import squall.platform.Bucket;
import squall.platform.Bucket.Item;
import squall.server.proto.BackupPin;
import squall.server.proto.Place;
import squall.server.proto.StoreSetting;

/**
 * A restored cluster's backups name objects that only its original collects. So their pins lie in
 * the original's places, as marks that its collector obeys. It runs on the front's loop.
 */
public record GuestPins(ObjectStore store) {
  private static final int PATIENCE_MS = 2_000;
  private static final int CLUSTER_DIGITS = 6;
  private static final Pattern NAME =
      Pattern.compile(".*/guests/(b([0-9a-z]{1,10})-[0-9a-f]{6})(\\.sealed)?");

  /** The name of this cluster's mark in another's place. */
  public String marker(Place place, BackupPin pin) {
    return folder(place) + id(pin.getNumber(), store.clusterId());
  }

  private static String suffix(String clusterId) {
    return "-"
        + Hashing.sha256().hashString(clusterId, UTF_8).toString().substring(0, CLUSTER_DIGITS);
  }

  private static String id(long number, String clusterId) {
    return PinNames.id(BackupPin.newBuilder().setNumber(number).build()) + suffix(clusterId);
  }

  /** A restored cluster drops its original's pins, but notes that of its own backup. */
  public static StoreSetting.Builder inherit(StoreSetting.Builder setting) {
    if (setting.getPinsCount() > 0) {
      String original = setting.getPlacesList().getLast().getClusterId();
      setting.addSourcePins(id(setting.getPinsList().getLast().getNumber(), original));
    }
    return setting.clearPins();
  }

  /** The IDs, as guests, of the pins that a place's own cluster has marked there. */
  public static List<String> markedIn(Bucket bucket, Place place) throws IOException {
    return Listings.whole(bucket, place, PinNames.markers(place)).stream()
        .flatMap(item -> Stream.ofNullable(PinNames.numberOf(place, item)))
        .map(number -> id(number, place.getClusterId()))
        .toList();
  }

  /** Those of a cluster that has its own place, and of its sources. They may have left no mark. */
  public static Stream<String> knownTo(StoreSetting setting) {
    String own = setting.getPlacesList().getLast().getClusterId();
    return Stream.concat(
        setting.getSourcePinsList().stream(),
        setting.getPinsList().stream().map(pin -> id(pin.getNumber(), own)));
  }

  /** Makes pins the guests of a place, for the cluster that adopts it. */
  public static void takeIn(Bucket bucket, Place place, Set<String> ids) throws IOException {
    Set<String> there = guests(bucket, place).stream().map(Guest::id).collect(toSet());
    for (String id : Sets.difference(ids, there)) {
      long number = Long.parseLong(id, 1, id.indexOf('-'), Character.MAX_RADIX);
      var _ = TimeMark.readOrWrite(bucket, place, folder(place) + id, number);
    }
  }

  /** Those of some objects of an own place that no guest's backup may name. */
  public CompletableFuture<List<Item>> unheld(Place place, List<Item> unneeded) {
    return store
        .link(place)
        .send(bucket -> oldest(bucket, place))
        .thenApply(
            hold ->
                unneeded.stream()
                    .filter(item -> hold.filter(it -> it.in(place, store).covers(item)).isEmpty())
                    .toList());
  }

  /** All that a guest has is older than its first mark, so each guest's oldest will do. */
  private static Optional<TimeMark> oldest(Bucket bucket, Place place) throws IOException {
    Map<String, Guest> byCluster = new TreeMap<>();
    for (Guest guest : guests(bucket, place)) {
      byCluster.merge(guest.cluster(), guest, minBy(comparingLong(Guest::number)));
    }
    List<TimeMark> marks = new ArrayList<>();
    for (Guest guest : byCluster.values()) {
      String name = folder(place) + guest.id;
      marks.add(TimeMark.read(bucket, name, guest.number).orElse(TimeMark.FUTURE));
    }
    return marks.stream().max(comparingLong(TimeMark::throughMs));
  }

  /** None, where the store does not answer. */
  public CompletableFuture<List<Pin>> list() {
    return store
        .inOwnPlaces(place -> store.link(place).send(PATIENCE_MS, bucket -> guests(bucket, place)))
        .exceptionally(_ -> List.of())
        .thenApply(
            places ->
                places.stream()
                    .flatMap(List::stream)
                    .filter(it -> !isOfOwnPin(it))
                    .map(it -> Pin.newBuilder().setId(it.id).setTakenMs(it.number * 1000).build())
                    .distinct()
                    .toList());
  }

  private boolean isOfOwnPin(Guest guest) {
    return guest.cluster().equals(suffix(store.clusterId()))
        && store.setting().getPinsList().stream().anyMatch(it -> it.getNumber() == guest.number);
  }

  public static boolean isId(String id) {
    return id.contains("-");
  }

  /** Lets go of a guest's pin on this cluster's objects. */
  public CompletableFuture<?> remove(String id) {
    return store.inOwnPlaces(place -> remove(place, folder(place) + id));
  }

  public CompletableFuture<Boolean> remove(Place place, String marker) {
    return store
        .link(place)
        .send(
            PATIENCE_MS,
            bucket -> {
              bucket.delete(
                  Listings.whole(bucket, place, folder(place)).stream()
                      .filter(it -> List.of(marker, marker + TimeMark.SEAL).contains(it.name()))
                      .toList());
              return true;
            });
  }

  private record Guest(String id, long number) {
    String cluster() {
      return id.substring(id.indexOf('-'));
    }
  }

  private static List<Guest> guests(Bucket bucket, Place place) throws IOException {
    return Listings.whole(bucket, place, folder(place)).stream()
        .map(item -> NAME.matcher(item.name()))
        .filter(Matcher::matches)
        .map(name -> new Guest(name.group(1), Long.parseLong(name.group(2), Character.MAX_RADIX)))
        .toList();
  }

  private static String folder(Place place) {
    return place.getFolder() + "/guests/";
  }
}
