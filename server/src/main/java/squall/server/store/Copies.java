package squall.server.store;

import static java.util.Comparator.comparing;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.NOT_FOUND;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.platform.Bucket.Item;
import squall.platform.Loop;
import squall.server.call.Calls;
import squall.server.proto.Location;
import squall.server.proto.Place;

/**
 * Finds an object of a place that was copied to another store. The copy may lack it, or have only
 * what was there of it at the time. The front's loop owns it.
 */
final class Copies {
  private static final int PATIENCE_MS = 4_000;

  /** An earlier store may be gone for good, and each read would otherwise wait for it. */
  private static final int AWAY_MS = 20_000;

  /** With neither an item nor a problem, it is missing there. */
  private record Look(Place at, @Nullable Item item, String problem) {}

  private record Absence(String problem, long untilMs) {}

  private final Loop loop;
  private final ObjectStore store;
  private final Map<Place, Absence> absences = new HashMap<>();

  Copies(Loop loop, ObjectStore store) {
    this.loop = loop;
    this.store = store;
  }

  /**
   * The place, with the location to read from: the original's, or else the oldest copy's.
   *
   * @param afterDamage every location must answer
   */
  CompletableFuture<Place> locate(Place place, String name, boolean afterDamage) {
    if (place.getEarlierCount() == 0) {
      return completedFuture(place);
    }
    List<Location> all = new ArrayList<>(place.getEarlierList());
    all.add(place.getLocation());
    all.sort(
        comparing(it -> !ObjectStore.folderOf(place.getClusterId(), it).equals(place.getFolder())));
    return Calls.all(
            all.stream().map(it -> look(place.toBuilder().setLocation(it).build(), name)).toList())
        .thenApply(looks -> choose(place, looks, afterDamage));
  }

  private CompletableFuture<Look> look(Place at, String name) {
    Absence absence = absences.get(at);
    if (absence != null && loop.nowMs() < absence.untilMs) {
      return completedFuture(new Look(at, null, absence.problem));
    }
    return store
        .link(at)
        .send(PATIENCE_MS, Presence.orMissing(at, bucket -> bucket.stat(name)))
        .handle(
            (item, failure) -> {
              if (failure == null || NOT_FOUND.explains(failure)) {
                return new Look(at, item, "");
              }
              String problem = String.valueOf(Calls.cause(failure).getMessage());
              if (at.getEarlierList().contains(at.getLocation())) {
                absences.put(at, new Absence(problem, loop.nowMs() + AWAY_MS));
              }
              return new Look(at, null, problem);
            });
  }

  /** Nothing shows that a copy is whole: it may be of an upload that was still being written. */
  private static Place choose(Place place, List<Look> looks, boolean afterDamage) {
    Place chosen = place;
    Item best = null;
    for (Look look : looks) {
      if (look.item != null && (best == null || look.item.bytes() > best.bytes())) {
        chosen = look.at;
        best = look.item;
      }
    }
    for (Look look : looks) {
      if ((best == null || afterDamage) && !look.problem.isEmpty()) {
        throw UNAVAILABLE.because(
            look.problem + " If it is gone for good, repeat `squall store set` with --only.");
      }
    }
    return chosen;
  }
}
