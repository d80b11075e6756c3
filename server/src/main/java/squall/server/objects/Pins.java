package squall.server.objects;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.store.PinNames.id;
import static squall.server.store.PinNames.marker;
import static squall.server.store.PinNames.numberOf;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.api.Pin;
import squall.core.proto.LastPins;
import squall.core.proto.Names;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.platform.Bucket.Item;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.proto.BackupPin;
import squall.server.proto.Place;
import squall.server.proto.StoreSetting;
import squall.server.proto.StoreSettingOrBuilder;
import squall.server.store.GuestPins;
import squall.server.store.ObjectStore;
import squall.server.store.PartitionRecords;
import squall.server.store.TimeMark;

/**
 * Keeps the objects that backups need. A pin is set before its backup's cut, and a {@link TimeMark}
 * is written to the store after it, so only the store's own clock says what was written in time.
 * Partition 0 notes the newest pin at the time that an object was first found unneeded, so that
 * later ones do not hold it. The front's loop owns it.
 */
public final class Pins {
  /** Over a year of hourly backups. Every server holds them, in the cluster's settings. */
  private static final int MOST = 10_000;

  /** After this, a backup that has written no marker has made its cut, or never will. */
  private static final int CUT_MS = 120_000;

  private static final int MARK_PATIENCE_MS = 2_000;
  private static final int MARK_TRIES = 1_000;

  private final FrontParts parts;
  private final ObjectStore store;
  private final PartitionRecords records;
  private final GuestPins guests;
  private final Departures departures;

  /** By a marker's name: since when this server has missed it. */
  private final Map<String, Long> missedSinceMs = new HashMap<>();

  /**
   * A backup's cut.
   *
   * @param warning names the objects that are not pinned, if any
   */
  public record Pinned<T>(T cut, String warning) {}

  Pins(FrontParts parts) {
    this.parts = parts;
    store = parts.store();
    records = new PartitionRecords(parts.partitions());
    guests = new GuestPins(store);
    departures = new Departures(store);
  }

  /**
   * Pins the objects of the backup that {@code cut} begins, and takes over the pins of earlier
   * tries with the same key. Any thread may call.
   */
  public <T> CompletableFuture<Pinned<T>> around(String key, Supplier<CompletableFuture<T>> cut) {
    ByteString hash = IdempotencyKeys.hash("backup", key);
    return completedFuture(true)
        .thenComposeAsync(_ -> store.change(setting -> add(setting, hash)), parts.loop())
        .thenCompose(
            setting ->
                setting.getPlacesCount() == 0
                    ? cut.get().thenApply(made -> new Pinned<>(made, ""))
                    : settle(setting.getPinsList().getLast(), cut.get()));
  }

  private StoreSetting.Builder add(StoreSetting.Builder setting, ByteString key) {
    if (setting.getPlacesCount() == 0) {
      return setting;
    }
    if (store.withOwnPlace(setting).getPinsCount() >= MOST) {
      throw INVALID.because(
          "%,d backups pin objects, which is the limit. Free one with `squall store unpin`."
              .formatted(MOST));
    }
    long nowMs = parts.loop().wallMs();
    long number = Math.max(setting.getLastPin() + 1, nowMs / 1000);
    setting
        .setLastPin(number)
        .addPinsBuilder()
        .setNumber(number)
        .setSince(number)
        .setKey(key)
        .setTakenMs(nowMs)
        .addAllFolders(store.ownPlaces(setting).stream().map(Place::getFolder).toList());
    return setting;
  }

  /** A backup needs no store, so its answer stands whatever becomes of this. */
  private <T> CompletableFuture<Pinned<T>> settle(BackupPin pin, CompletableFuture<T> cut) {
    return cut.handle((_, failure) -> failure == null)
        .thenComposeAsync(
            made -> made ? markAll(pin) : remove(id(pin)).handle((_, _) -> ""), parts.loop())
        .thenCompose(warning -> cut.thenApply(made -> new Pinned<>(made, warning)))
        .thenCompose(
            pinned ->
                pinned.warning.isEmpty() && !earlierTries(pin, store.setting()).isEmpty()
                    ? takeOver(pin).handle((_, _) -> pinned)
                    : completedFuture(pinned));
  }

  private static List<BackupPin> earlierTries(BackupPin pin, StoreSettingOrBuilder setting) {
    return setting.getPinsList().stream()
        .filter(it -> !it.getKey().isEmpty() && it.getKey().equals(pin.getKey()))
        .filter(it -> it.getNumber() < pin.getNumber())
        .toList();
  }

  /** It then holds all that they did, since it may be a late copy's, and one of them the file's. */
  private CompletableFuture<?> takeOver(BackupPin pin) {
    return remove(
        setting -> {
          int index = setting.getPinsList().indexOf(pin);
          List<BackupPin> tries = index < 0 ? List.of() : earlierTries(pin, setting);
          tries.stream()
              .mapToLong(BackupPin::getSince)
              .min()
              .ifPresent(since -> setting.getPinsBuilder(index).setSince(since));
          return tries;
        });
  }

  /**
   * An own place holds everything until it has its mark, but another cluster's knows nothing. A
   * mark that is there before that place moves is copied with it.
   */
  private CompletableFuture<String> markAll(BackupPin pin) {
    return Calls.all(
            store.setting().getPlacesList().stream()
                .map(
                    place ->
                        markSoon(place, pin, MARK_TRIES)
                            .thenCompose(
                                _ ->
                                    isGuest(pin, place)
                                        ? departures.requireStayed(place)
                                        : completedFuture(true))
                            .handle(
                                (_, failure) ->
                                    failure == null || !isGuest(pin, place)
                                        ? ""
                                        : unpinned(failure)))
                .toList())
        .thenApply(each -> each.stream().filter(it -> !it.isEmpty()).findFirst().orElse(""));
  }

  private static boolean isGuest(BackupPin pin, Place place) {
    return !pin.getFoldersList().contains(place.getFolder());
  }

  private static String unpinned(Throwable failure) {
    return "This backup does not pin the objects of the cluster that this one was restored from, so"
        + " keep their pin there. "
        + Calls.cause(failure).getMessage();
  }

  /** It gives its first try. The later that a marker comes, the more it holds that it need not. */
  private CompletableFuture<TimeMark> markSoon(Place place, BackupPin pin, int tries) {
    CompletableFuture<TimeMark> marked = mark(place, pin);
    Calls.whenDone(
        marked,
        _ -> {},
        _ -> {
          if (tries > 1 && store.setting().getPinsList().contains(pin)) {
            parts
                .loop()
                .schedule(
                    MARK_PATIENCE_MS,
                    () -> {
                      var _ = markSoon(place, pin, tries - 1);
                    });
          }
        });
    return marked;
  }

  private CompletableFuture<TimeMark> mark(Place place, BackupPin pin) {
    String name = isGuest(pin, place) ? guests.marker(place, pin) : marker(place, pin);
    return store
        .link(place)
        .send(
            MARK_PATIENCE_MS, bucket -> TimeMark.readOrWrite(bucket, place, name, pin.getNumber()));
  }

  /** Those that a restored cluster starts with are its original's. */
  CompletableFuture<List<Pin>> list() {
    List<BackupPin> own = store.ownPlaces().isEmpty() ? List.of() : store.setting().getPinsList();
    return guests
        .list()
        .thenApply(
            others -> Stream.concat(own.stream().map(Pins::describe), others.stream()).toList());
  }

  private static Pin describe(BackupPin pin) {
    return Pin.newBuilder().setId(id(pin)).setTakenMs(pin.getTakenMs()).build();
  }

  /** One that is gone already is no error, so that the call can be repeated. */
  CompletableFuture<?> remove(String id) {
    return GuestPins.isId(id)
        ? guests.remove(id)
        : remove(
            setting -> setting.getPinsList().stream().filter(it -> id(it).equals(id)).toList());
  }

  private CompletableFuture<?> remove(Function<StoreSetting.Builder, List<BackupPin>> choose) {
    List<BackupPin> removed = new ArrayList<>();
    return store
        .change(
            setting -> {
              removed.addAll(choose.apply(setting));
              List<BackupPin> rest = new ArrayList<>(setting.getPinsList());
              rest.removeAll(removed);
              return setting.clearPins().addAllPins(rest);
            })
        .thenCompose(_ -> Calls.all(removed.stream().flatMap(this::leaveAsGuest).toList()));
  }

  /** A mark that stays is listed by the original, where it can be let go too. */
  private Stream<CompletableFuture<Boolean>> leaveAsGuest(BackupPin pin) {
    return store.setting().getPlacesList().stream()
        .filter(place -> isGuest(pin, place))
        .map(place -> guests.remove(place, guests.marker(place, pin)).exceptionally(_ -> false));
  }

  /** Sorts objects by whether the collector has kept them for a pin before. */
  CompletableFuture<Map<Boolean, List<Item>>> partitionByHeld(List<Item> items) {
    if (items.isEmpty()) {
      return completedFuture(Map.of(true, List.of(), false, items));
    }
    return notesOn(items)
        .thenApply(
            noted ->
                IntStream.range(0, items.size())
                    .boxed()
                    .collect(
                        partitioningBy(i -> noted.getPins(i) != 0, mapping(items::get, toList()))));
  }

  private CompletableFuture<ObjectsReply> notesOn(List<Item> items) {
    Names.Builder names = Names.newBuilder().addAllNames(items.stream().map(Item::name).toList());
    return records.ask(0, ObjectsQuery.newBuilder().setLastPins(names));
  }

  /** Whether this is of the mark of a pin that has gone. */
  boolean isOldMarker(Place place, Item item) {
    Long number = numberOf(place, item);
    return number != null
        && number <= store.setting().getLastPin()
        && store.setting().getPinsList().stream().noneMatch(pin -> pin.getNumber() == number);
  }

  /**
   * Those of some objects that no backup needs. They must have been found unneeded before this
   * call, since a pin that it does not see then has a later cut.
   */
  CompletableFuture<List<Item>> unpinned(Place place, List<Item> unneeded) {
    return store.latest().thenCompose(setting -> unpinned(place, unneeded, setting));
  }

  private CompletableFuture<List<Item>> unpinned(
      Place place, List<Item> unneeded, StoreSetting setting) {
    return notesOn(unneeded)
        .thenCompose(
            noted -> {
              Map<Long, List<BackupPin>> byNote = new TreeMap<>();
              noted
                  .getPinsList()
                  .forEach(it -> byNote.computeIfAbsent(it, _ -> deciding(place, setting, it)));
              Map<BackupPin, TimeMark> marks = new HashMap<>();
              return Calls.all(
                      byNote.values().stream()
                          .flatMap(List::stream)
                          .distinct()
                          .map(pin -> hold(place, pin).thenApply(it -> marks.put(pin, it) == null))
                          .toList())
                  .thenApply(
                      _ ->
                          IntStream.range(0, unneeded.size())
                              .filter(
                                  i ->
                                      requireNonNull(byNote.get(noted.getPins(i))).stream()
                                          .map(pin -> requireNonNull(marks.get(pin)))
                                          .noneMatch(mark -> mark.covers(unneeded.get(i))))
                              .mapToObj(unneeded::get)
                              .toList())
                  .thenCompose(
                      rest -> rest.isEmpty() ? completedFuture(rest) : guests.unheld(place, rest))
                  // Guests' pins have no number here, and all of this cluster's are above 1.
                  .thenCompose(
                      free -> note(unneeded, noted, Math.max(1, setting.getLastPin()), free));
            });
  }

  /**
   * The pins whose marks say whether an object with this note is held. Of those that can hold it,
   * the newest has its mark after the cuts of all that were not taken at about the same time.
   */
  private static List<BackupPin> deciding(Place place, StoreSetting setting, long note) {
    List<BackupPin> able =
        setting.getPinsList().stream()
            .filter(pin -> !isGuest(pin, place))
            .filter(pin -> note == 0 || pin.getSince() <= note)
            .toList();
    return able.stream()
        .filter(pin -> pin.getTakenMs() >= able.getLast().getTakenMs() - 2L * CUT_MS)
        .toList();
  }

  /** Gives those that are free. */
  private CompletableFuture<List<Item>> note(
      List<Item> unneeded, ObjectsReply noted, long lastPin, List<Item> free) {
    Set<Item> going = Set.copyOf(free);
    Map<String, Long> changes = new TreeMap<>();
    for (int i = 0; i < unneeded.size(); i++) {
      Item item = unneeded.get(i);
      boolean held = !going.contains(item);
      if (held != (noted.getPins(i) != 0)) {
        changes.put(item.name(), held ? lastPin : 0);
      }
    }
    LastPins.Builder order = LastPins.newBuilder().putAllByName(changes);
    return changes.isEmpty()
        ? completedFuture(free)
        : records.order(0, ObjectsOrder.newBuilder().setLastPins(order), "").thenApply(_ -> free);
  }

  /** Until a pin has its mark it holds everything. */
  private CompletableFuture<TimeMark> hold(Place place, BackupPin pin) {
    String marker = marker(place, pin);
    return store
        .link(place)
        .send(bucket -> TimeMark.read(bucket, marker, pin.getNumber()))
        .thenCompose(
            found -> {
              if (found.isPresent()) {
                missedSinceMs.remove(marker);
                return completedFuture(found.get());
              }
              long nowMs = parts.loop().nowMs();
              return nowMs - missedSinceMs.computeIfAbsent(marker, _ -> nowMs) < CUT_MS
                  ? completedFuture(TimeMark.FUTURE)
                  : mark(place, pin);
            })
        .thenApply(mark -> mark.in(place, store));
  }
}
