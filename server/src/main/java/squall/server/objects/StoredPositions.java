package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.platform.Bucket;
import squall.platform.Bucket.Item;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.proto.Place;
import squall.server.store.Listings;
import squall.server.store.ObjectStore;
import squall.server.store.PartitionRecords;
import squall.server.store.PositionWriter;

/**
 * Shows the positions that the store holds to the partitions, as a caller's are. One that lacks any
 * calls nothing unneeded, since it answers nobody, unless that is of one of the {@link
 * OtherHistories}. See {@link PositionWriter}. The front's loop owns it.
 */
final class StoredPositions {
  private static final int MOST_BYTES = 1 << 20;
  private static final int MOST_DELETED = 1_000;

  private record Note(Place place, Item item, String position) {}

  /** An earlier place that could not be read is not among the folders. */
  private record Reading(List<String> folders, List<Note> notes) {}

  private final FrontParts parts;
  private final ObjectStore store;
  private final PartitionRecords records;
  private final OtherHistories others;
  private @Nullable CompletableFuture<Reading> shown;
  private @Nullable CompletableFuture<List<Item>> holders;
  private long shownMs;

  StoredPositions(FrontParts parts) {
    this.parts = parts;
    store = parts.store();
    others = new OtherHistories(parts);
    records = new PartitionRecords(parts.partitions());
  }

  /** Later questions go only to histories that have them all. */
  CompletableFuture<?> show() {
    return shown();
  }

  /** The same, with all that the store holds now. This server may have been rolled back since. */
  CompletableFuture<?> showAfresh() {
    shown = null;
    return shown();
  }

  /**
   * Those of some objects that no other history may need, by the positions that were last shown.
   */
  CompletableFuture<List<Item>> unheld(Place place, List<Item> objects) {
    if (objects.isEmpty()) {
      return completedFuture(objects);
    }
    CompletableFuture<Reading> reading = shown();
    if (holders == null) {
      holders = reading.thenCompose(it -> holders(it.notes));
    }
    return holders.thenCombine(
        reading,
        (some, read) ->
            read.folders.contains(place.getFolder()) ? others.unheld(objects, some) : List.of());
  }

  private CompletableFuture<List<Item>> holders(List<Note> notes) {
    return Calls.all(notes.stream().map(it -> others.holds(it.item, it.position)).toList())
        .thenApply(
            holds ->
                IntStream.range(0, notes.size())
                    .filter(holds::get)
                    .mapToObj(i -> notes.get(i).item)
                    .toList());
  }

  /** Writes one that covers them, once the directory and every partition have them all. */
  CompletableFuture<Boolean> advance() {
    return shown()
        .thenApply(Reading::notes)
        .thenCompose(
            notes ->
                records
                    .hearFromAll()
                    .thenCompose(_ -> store.latest())
                    .thenCompose(_ -> store.writePosition())
                    .thenCompose(_ -> holders(notes))
                    .thenCompose(kept -> deleteOld(notes, kept)));
  }

  /** A round's tasks share one read. */
  private CompletableFuture<Reading> shown() {
    if (shown == null || parts.loop().nowMs() - shownMs >= Collector.EVERY_MS / 2) {
      shownMs = parts.loop().nowMs();
      holders = null;
      shown =
          store
              .inOwnPlaces(place -> store.link(place).send(bucket -> read(bucket, place)))
              .thenApply(
                  places -> {
                    List<Note> notes = places.stream().flatMap(it -> it.notes.stream()).toList();
                    notes.forEach(note -> store.positions().require(note.position));
                    return new Reading(
                        places.stream().flatMap(it -> it.folders.stream()).toList(), notes);
                  });
    }
    return shown;
  }

  private static Reading read(Bucket bucket, Place place) throws IOException {
    List<Note> notes = new ArrayList<>();
    for (Item item : Listings.whole(bucket, place, PositionWriter.folder(place))) {
      if (PositionWriter.wrote(item.name())) {
        byte[] text = bucket.read(item.name(), 0, MOST_BYTES);
        notes.add(new Note(place, item, new String(text, UTF_8)));
      }
    }
    return new Reading(List.of(place.getFolder()), notes);
  }

  /** Only those whose names are out of use, so that they still are what was read. */
  private CompletableFuture<Boolean> deleteOld(List<Note> notes, List<Item> kept) {
    Place place = store.ownPlaces().getLast();
    List<Item> items = notes.stream().filter(it -> it.place.equals(place)).map(Note::item).toList();
    long newestMs = items.stream().mapToLong(Item::writtenMs).max().orElse(0);
    List<Item> old =
        items.stream()
            .filter(item -> newestMs - item.writtenMs() > 2 * PositionWriter.NAME_LIFE_MS)
            .filter(item -> !kept.contains(item))
            .limit(MOST_DELETED)
            .toList();
    return store.link(place).delete(old);
  }
}
