package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.NOT_FOUND;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Pin;
import squall.core.proto.LastPins;
import squall.core.proto.Names;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.platform.Bucket.Item;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.proto.BackupPin;
import squall.server.proto.Place;
import squall.server.proto.StoreSetting;

/**
 * Keeps the objects that backups need. A pin is set before its backup's cut, and a marker is
 * written to the store after it, so only the store's own clock says what was written in time.
 * Partition 0 notes the newest pin at the time that an object was first found unneeded, so that
 * later ones do not hold it. The front's loop owns it.
 */
public final class Pins {
  /** Past this, the second oldest takes over the oldest. */
  private static final int MOST = 100;

  /** After this, a backup that has written no marker has made its cut, or never will. */
  private static final int CUT_MS = 120_000;

  private static final int MARK_PATIENCE_MS = 2_000;
  private static final int MARK_TRIES = 1_000;

  private final FrontParts parts;
  private final ObjectStore store;
  private final PartitionRecords records;

  /** By a marker's name: since when this server has missed it. */
  private final Map<String, Long> missedSinceMs = new HashMap<>();

  /** {@code markedMs} is by the store's clock. */
  private record Hold(long since, long markedMs) {}

  Pins(FrontParts parts) {
    this.parts = parts;
    store = parts.store();
    records = new PartitionRecords(parts.partitions());
  }

  /** Pins the objects of the backup that {@code cut} begins. Any thread may call. */
  public <T> CompletableFuture<T> around(Supplier<CompletableFuture<T>> cut) {
    return completedFuture(true)
        .thenComposeAsync(_ -> store.change(this::add), parts.loop())
        .thenCompose(
            setting ->
                store.ownPlaces(setting).isEmpty()
                    ? cut.get()
                    : settle(setting.getPinsList().getLast(), cut.get()));
  }

  private StoreSetting.Builder add(StoreSetting.Builder setting) {
    List<String> folders = store.ownPlaces(setting).stream().map(Place::getFolder).toList();
    if (folders.isEmpty()) {
      return setting;
    }
    long nowMs = parts.loop().wallMs();
    long number = Math.max(setting.getLastPin() + 1, nowMs / 1000);
    setting
        .setLastPin(number)
        .addPinsBuilder()
        .setNumber(number)
        .setSince(number)
        .setTakenMs(nowMs)
        .addAllFolders(folders);
    if (setting.getPinsCount() > MOST) {
      setting.getPinsBuilder(1).setSince(setting.getPins(0).getSince());
      setting.removePins(0);
    }
    return setting;
  }

  /** A backup needs no store, so its answer stands whatever becomes of this. */
  private <T> CompletableFuture<T> settle(BackupPin pin, CompletableFuture<T> cut) {
    return cut.handle((_, failure) -> failure == null)
        .thenComposeAsync(
            made -> (made ? markAll(pin) : remove(id(pin))).handle((_, _) -> true), parts.loop())
        .thenCompose(_ -> cut);
  }

  private CompletableFuture<?> markAll(BackupPin pin) {
    return Calls.all(
        store.ownPlaces().stream().map(place -> markSoon(place, pin, MARK_TRIES)).toList());
  }

  /** It gives its first try. The later that a marker comes, the more it holds that it need not. */
  private CompletableFuture<Item> markSoon(Place place, BackupPin pin, int tries) {
    CompletableFuture<Item> marked = mark(place, pin);
    Calls.whenDone(
        marked,
        _ -> {},
        _ -> {
          if (tries > 1) {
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

  private CompletableFuture<Item> mark(Place place, BackupPin pin) {
    return store
        .link(place)
        .send(
            MARK_PATIENCE_MS,
            bucket -> {
              bucket.write(marker(place, pin.getNumber()), new byte[0]);
              return bucket.stat(marker(place, pin.getNumber()));
            });
  }

  /** Those that a restored cluster starts with are its original's. */
  List<Pin> list() {
    return store.ownPlaces().isEmpty()
        ? List.of()
        : store.setting().getPinsList().stream()
            .map(pin -> Pin.newBuilder().setId(id(pin)).setTakenMs(pin.getTakenMs()).build())
            .toList();
  }

  /** One that is gone already is no error, so that the call can be repeated. */
  CompletableFuture<StoreSetting> remove(String id) {
    return store.change(
        setting -> {
          List<BackupPin> rest =
              setting.getPinsList().stream().filter(pin -> !id(pin).equals(id)).toList();
          return setting.clearPins().addAllPins(rest);
        });
  }

  /** Whether this is the marker of a pin that has gone. */
  boolean isOldMarker(Place place, Item item) {
    String start = markers(place);
    Long number =
        item.name().startsWith(start)
            ? Longs.tryParse(item.name().substring(start.length()))
            : null;
    return number != null
        && number <= store.setting().getLastPin()
        && store.setting().getPinsList().stream().noneMatch(pin -> pin.getNumber() == number);
  }

  /**
   * Those of some objects that no backup needs. They must have been found unneeded before this
   * call, since a pin that it does not see then has a later cut.
   */
  CompletableFuture<List<Item>> unpinned(Place place, List<Item> unneeded) {
    return store
        .latest()
        .thenCompose(
            setting ->
                setting.getLastPin() == 0
                    ? completedFuture(unneeded)
                    : Calls.all(
                            setting.getPinsList().stream()
                                .filter(pin -> pin.getFoldersList().contains(place.getFolder()))
                                .map(pin -> hold(place, pin))
                                .toList())
                        .thenCompose(holds -> unpinned(unneeded, holds, setting.getLastPin())));
  }

  private CompletableFuture<List<Item>> unpinned(
      List<Item> unneeded, List<Hold> holds, long lastPin) {
    Names.Builder names =
        Names.newBuilder().addAllNames(unneeded.stream().map(Item::name).toList());
    return records
        .ask(0, ObjectsQuery.newBuilder().setLastPins(names))
        .thenCompose(noted -> unpinned(unneeded, noted, holds, lastPin));
  }

  private CompletableFuture<List<Item>> unpinned(
      List<Item> unneeded, ObjectsReply noted, List<Hold> holds, long lastPin) {
    List<Item> free = new ArrayList<>();
    Map<String, Long> changes = new TreeMap<>();
    for (int i = 0; i < unneeded.size(); i++) {
      Item item = unneeded.get(i);
      boolean isNoted = noted.getPins(i) != 0;
      long newest = isNoted ? noted.getPins(i) : lastPin;
      boolean held =
          holds.stream()
              .anyMatch(hold -> hold.since <= newest && item.writtenMs() <= hold.markedMs);
      if (!held) {
        free.add(item);
      }
      if (held != isNoted) {
        changes.put(item.name(), held ? lastPin : 0);
      }
    }
    LastPins.Builder order = LastPins.newBuilder().putAllByName(changes);
    return changes.isEmpty()
        ? completedFuture(free)
        : records.order(0, ObjectsOrder.newBuilder().setLastPins(order), "").thenApply(_ -> free);
  }

  /** Until a pin has its marker it holds everything. */
  private CompletableFuture<Hold> hold(Place place, BackupPin pin) {
    String marker = marker(place, pin.getNumber());
    return store
        .link(place)
        .send(bucket -> bucket.stat(marker))
        .exceptionallyCompose(
            failure -> {
              if (!NOT_FOUND.explains(failure)) {
                return failedFuture(failure);
              }
              long nowMs = parts.loop().nowMs();
              if (nowMs - missedSinceMs.computeIfAbsent(marker, _ -> nowMs) < CUT_MS) {
                return completedFuture(new Item(marker, 0, Long.MAX_VALUE, ""));
              }
              return mark(place, pin);
            })
        .thenApply(
            found -> {
              if (found.writtenMs() != Long.MAX_VALUE) {
                missedSinceMs.remove(marker);
              }
              return new Hold(pin.getSince(), found.writtenMs());
            });
  }

  private static String markers(Place place) {
    return place.getFolder() + "/pin-";
  }

  private static String marker(Place place, long number) {
    return markers(place) + number;
  }

  private static String id(BackupPin pin) {
    return "b" + Long.toString(pin.getNumber(), Character.MAX_RADIX);
  }
}
