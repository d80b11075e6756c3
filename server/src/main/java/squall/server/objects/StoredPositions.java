package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.platform.Bucket;
import squall.platform.Bucket.Item;
import squall.server.FrontParts;
import squall.server.proto.Place;

/**
 * Shows the positions that the store holds to the partitions, as a caller's are. One that lacks any
 * calls nothing unneeded, since it answers nobody. See {@link PositionWriter}. The front's loop
 * owns it.
 */
final class StoredPositions {
  private static final int MOST_BYTES = 1 << 20;
  private static final int MOST_DELETED = 1_000;

  private record Note(Place place, Item item, String position) {}

  private final FrontParts parts;
  private final ObjectStore store;
  private final PartitionRecords records;
  private @Nullable CompletableFuture<List<Note>> shown;
  private long shownMs;

  StoredPositions(FrontParts parts) {
    this.parts = parts;
    store = parts.store();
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

  /** Writes one that covers them, once the directory and every partition have them all. */
  CompletableFuture<Boolean> advance() {
    return shown()
        .thenCompose(
            notes ->
                records
                    .hearFromAll()
                    .thenCompose(_ -> store.latest())
                    .thenCompose(_ -> store.writePosition())
                    .thenCompose(_ -> deleteOld(notes)));
  }

  /** A round's tasks share one read. */
  private CompletableFuture<List<Note>> shown() {
    if (shown == null || parts.loop().nowMs() - shownMs >= Collector.EVERY_MS / 2) {
      shownMs = parts.loop().nowMs();
      shown =
          store
              .inOwnPlaces(place -> store.link(place).send(bucket -> read(bucket, place)))
              .thenApply(
                  places -> {
                    List<Note> notes = places.stream().flatMap(List::stream).toList();
                    notes.forEach(note -> store.positions().require(note.position));
                    return notes;
                  });
    }
    return shown;
  }

  private static List<Note> read(Bucket bucket, Place place) throws IOException {
    List<Note> notes = new ArrayList<>();
    for (Item item : Listings.whole(bucket, place, PositionWriter.folder(place))) {
      if (PositionWriter.wrote(item.name())) {
        byte[] text = bucket.read(item.name(), 0, MOST_BYTES);
        notes.add(new Note(place, item, new String(text, UTF_8)));
      }
    }
    return notes;
  }

  /** Only those whose names are out of use, so that they still are what was read. */
  private CompletableFuture<Boolean> deleteOld(List<Note> notes) {
    Place place = store.ownPlaces().getLast();
    List<Item> items = notes.stream().filter(it -> it.place.equals(place)).map(Note::item).toList();
    long newestMs = items.stream().mapToLong(Item::writtenMs).max().orElse(0);
    List<Item> old =
        items.stream()
            .filter(item -> newestMs - item.writtenMs() > 2 * PositionWriter.NAME_LIFE_MS)
            .limit(MOST_DELETED)
            .toList();
    return store.link(place).delete(old);
  }
}
