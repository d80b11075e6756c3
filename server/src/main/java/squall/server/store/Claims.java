package squall.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.OVERLOADED;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.core.model.ObjectName;
import squall.platform.Bucket.Item;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.proto.Place;

/**
 * What names an object can be read as soon as it is saved, and a position that covers it reaches
 * the store only later. Servers that went back in between would take the object for garbage. So a
 * claim on it lies in the store from before the save until after the position, and {@link
 * ClaimHolds} obeys that. Calls that come together share a file. The front's loop owns it.
 */
public final class Claims {
  public static final String SUFFIX = ".claim";

  private static final int PATIENCE_MS = 30_000;

  /** A write is followed by a rest for each call that shared it, so a busy server writes seldom. */
  private static final int REST_MS = 3;

  private static final int LONGEST_REST_MS = 100;

  /** By then, what was proposed has been saved or never will be. */
  private static final int SETTLED_MS = 60_000;

  /** A file beyond these stays for its week. */
  private static final int MOST_IN_DOUBT = 1_000;

  private static final class File {
    final Set<String> stems = new TreeSet<>();
    final CompletableFuture<Boolean> written = new CompletableFuture<>();
    @Nullable Place place;
    String name = "";
    int users;
    boolean inDoubt;
  }

  private final Loop loop;
  private final ObjectStore store;
  private final Deque<File> doubted = new ArrayDeque<>();
  private CompletableFuture<Boolean> rested = completedFuture(true);
  private @Nullable File next;
  private boolean settling;

  Claims(Loop loop, ObjectStore store) {
    this.loop = loop;
    this.store = store;
  }

  public static String folder(Place place) {
    return place.getFolder() + "/claims/";
  }

  /** What a claim says. A list of files may name any object of its attempt or upload. */
  public static String stem(ObjectName name) {
    return switch (name) {
      case ObjectName.Output it -> it.folder() + it.job().index() + "-" + it.epoch();
      case ObjectName.Saved it ->
          it.folder() + it.job().index() + "-" + it.epoch() + "-" + it.sequence();
      case ObjectName.Uploaded it -> it.folder();
    };
  }

  /** Saves what names these objects, and answers once the store has a position that covers it. */
  public <T> CompletableFuture<T> around(
      List<? extends ObjectName> objects,
      PartitionRecords records,
      Supplier<CompletableFuture<T>> save,
      Predicate<T> isSaved) {
    File file = next == null ? begin() : next;
    file.users++;
    objects.forEach(object -> file.stems.add(stem(object)));
    return file.written
        .thenCompose(_ -> save.get())
        .thenCompose(
            reply ->
                isSaved.test(reply)
                    ? store.writePosition().thenApply(_ -> reply)
                    : completedFuture(reply))
        .whenComplete(
            (_, failure) -> {
              file.inDoubt |= failure != null && !OVERLOADED.explains(failure);
              if (--file.users == 0) {
                drop(file, records);
              }
            });
  }

  private File begin() {
    File file = new File();
    next = file;
    rested = rested.thenComposeAsync(_ -> write(file), loop);
    return file;
  }

  /** Gives when the next may be written. */
  private CompletableFuture<Boolean> write(File file) {
    next = null;
    long restMs = Math.min(LONGEST_REST_MS, (long) file.users * REST_MS);
    byte[] text = String.join("\n", file.stems).getBytes(UTF_8);
    Calls.whenDone(
        completedFuture(true)
            .thenCompose(_ -> store.current())
            .thenCompose(
                place -> {
                  file.place = place;
                  file.name = folder(place) + Long.toHexString(loop.random().nextLong()) + SUFFIX;
                  return store
                      .link(place)
                      .sendFirst(
                          PATIENCE_MS,
                          bucket -> {
                            Presence.require(bucket, place);
                            bucket.write(file.name, text);
                            return true;
                          });
                }),
        file.written::complete,
        failure -> {
          var _ = store.health().knownProblem(); // It finds out if only this server has that.
          file.written.completeExceptionally(failure);
        });
    return file.written.handle((_, _) -> true).thenCompose(_ -> Calls.after(loop, restMs));
  }

  private void drop(File file, PartitionRecords records) {
    file.stems.clear();
    if (file.inDoubt) {
      doubt(file, records);
    } else {
      Calls.whenDone(delete(file), _ -> {}, _ -> doubt(file, records));
    }
  }

  /** The oldest are kept, since in an outage of the store the later ones were never written. */
  private void doubt(File file, PartitionRecords records) {
    if (doubted.size() < MOST_IN_DOUBT) {
      doubted.add(file);
    }
    if (!settling) {
      settling = true;
      settleLater(records);
    }
  }

  private void settleLater(PartitionRecords records) {
    List<File> due = List.copyOf(doubted);
    Calls.whenDone(
        Calls.after(loop, SETTLED_MS)
            .thenCompose(_ -> records.hearFromAll())
            .thenCompose(_ -> store.writePosition())
            .thenCompose(
                _ ->
                    Calls.all(
                        due.stream()
                            .map(it -> delete(it).thenApply(_ -> doubted.remove(it)))
                            .toList()))
            .handle((_, _) -> !doubted.isEmpty()),
        more -> {
          settling = more;
          if (more) {
            settleLater(records);
          }
        },
        _ -> {});
  }

  private CompletableFuture<Boolean> delete(File file) {
    Place place = file.place;
    return place == null
        ? completedFuture(true)
        : store
            .link(place)
            .send(
                bucket -> {
                  bucket.delete(List.of(new Item(file.name, 0, 0, "")));
                  Presence.require(bucket, place);
                  return true;
                });
  }
}
